package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
)

// Goroutines that wake at one instant run in any order, so a seed need not show it every time.
func TestKnownACollectorsRetriesCanFireAnAlertFalsely(t *testing.T) {
	t.Parallel()
	var broken error
	for _, seed := range slices.Repeat([]uint64{24, 20}, 3) {
		bubble.Test(t, func(t *testing.T) {
			c, from := collectThroughKills(t, rand.New(rand.NewPCG(seed, 0)), gaugeRules, 1)
			rule, _ := c.gateways["a"].rule("Foreign")
			if falsely, _ := c.wrongPages(rule, from, from+3*60_000); len(falsely) > 0 {
				broken = fmt.Errorf("these pages were false: %q", falsely)
			}
		})
		if broken != nil {
			break
		}
	}
	knownbug.Open(t, "collectors-retries-fire-alert", broken)
}
