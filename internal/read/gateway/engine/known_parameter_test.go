package engine_test

import (
	"errors"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownAParametersNewValueMissesAgain(t *testing.T) {
	w, g := steered(t)
	req := engine.Request{Query: `sum(quantile_over_time(scalar(max(share)), x[2m]))`, Start: noon, End: noon}
	g.earn(req)
	w.load(noon, `share{is="new"} 0.75`)
	var broken error
	if res := g.check(req); res.Trace.Path != engine.PathSummary {
		broken = errors.New(res.Trace.Leaves[0].Reason)
	}
	knownbug.Open(t, "k23-new-parameter", broken)
}
