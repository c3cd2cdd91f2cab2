package engine_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownALargeSumOfSumsLacksTheWarningAboutResets(t *testing.T) {
	w := resettingPods(t)
	req := engine.Request{Query: `histogram_count(sum(sum by (pod) (h)))`, Start: noon - 10*minute, End: noon, Step: 15 * second}
	got, err := w.gateway(engine.Config{Memory: 1 << 20}).Query(t.Context(), req)
	want := w.expect(req)
	require.False(t, differsInValue(got, err, want), "%v", err)
	var broken error
	if differs(req.Query, got, err, want) != nil {
		broken = errors.New("only the first sum of raw samples that do not fit on the gateway is searched for conflicting counter resets")
	}
	knownbug.Open(t, "k9-warnings-differ", broken)
}
