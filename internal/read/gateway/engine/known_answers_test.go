package engine_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownALargeSumOfCountersLacksTheWarningAboutResets(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod := range 100 {
		w.load(noon-20*minute, fmt.Sprintf(`h{pod="%d"} {{count:9 sum:9 buckets:[9]}}x%d {{count:1 sum:1 buckets:[1]}}x20`, pod, 60+pod%9))
	}
	req := engine.Request{Query: `histogram_count(sum(h))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	got, err := w.gateway(engine.Config{Memory: 1 << 20}).Query(t.Context(), req)
	want := w.expect(req)
	require.False(t, differsInValue(got, err, want), "%v", err)
	var broken error
	if differs(req.Query, got, err, want) != nil {
		broken = errors.New("raw samples that do not fit on the gateway are not searched for conflicting counter resets")
	}
	knownbug.Open(t, "k9-warnings-differ", broken)
}
