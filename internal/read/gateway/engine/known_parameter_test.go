package engine_test

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownAParametersNewValueMissesWhereItsSamplesAreMany(t *testing.T) {
	w, _ := steered(t)
	for pod := range 1000 {
		w.load(noon-5*minute, fmt.Sprintf(`x{pod="%d"} 0+1x20`, pod))
	}
	g := w.gateway(engine.Config{Memory: 1 << 20})
	req := engine.Request{Query: ofAParameter, Start: noon, End: noon}
	g.earn(req)
	w.load(noon, `share{is="new"} 0.75`)
	var broken error
	if res := g.check(req); res.Trace.Path != engine.PathSummary {
		broken = errors.New(res.Trace.Leaves[0].Reason)
	}
	knownbug.Open(t, "k23-new-parameter", broken)
}
