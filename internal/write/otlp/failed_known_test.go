package otlp

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownATargetThatComesUpHidesAnotherThatHasNeverBeenUp(t *testing.T) {
	const failures = 8
	r := newReadingRig(t)
	slow, down := sidecar{target: "host.name=a"}, sidecar{target: "host.name=b", offset: 5.1}
	var hiddenAfter []int
	for i := range failures + 3 {
		r.send(slow.scrape(i, i >= failures)...)
		if !slices.Contains(r.latest("up"), 0) {
			hiddenAfter = append(hiddenAfter, i)
		}
		r.send(down.scrape(i, false)...)
		require.Contains(t, r.latest("up"), 0.0)
	}
	var broken error
	if len(hiddenAfter) > 0 {
		broken = fmt.Errorf("b is down, but no up is 0 after a's scrapes %v", hiddenAfter)
	}
	knownbug.Open(t, "otlp-slow-start-hides-down-target", broken)
}
