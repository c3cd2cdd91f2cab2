package ruler

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownASenderThatLagsWithNoOutageLeavesADip(t *testing.T) {
	scenario(t, steadyRules, func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(75 * time.Second)
		g.send("errors", 1, -15*time.Second, time.Hour)
		time.Sleep(time.Minute)
		knownbug.Open(t, "a dip from a sender's own lag", g.dip())
	})
}

func TestKnownOnlyTheLatestFiringOfAnOutageIsSent(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		for i, v := range []float64{0, 2, 0, 2, 0, 0, 0, 0, 0, 0, 0, 0} {
			g.send("errors", v, time.Duration(i)*time.Minute, time.Duration(i+1)*time.Minute)
		}
		time.Sleep(30 * time.Second)
		g.inflict(faults{nodesDown: true}, 5*time.Minute)
		g.heal(5 * time.Minute)
		firings := map[int64]bool{}
		for _, n := range g.notices("High") {
			firings[n.StartsAt.UnixMilli()] = true
		}
		var lost error
		if len(firings) != 2 {
			lost = fmt.Errorf("%d of 2 firings were sent", len(firings))
		}
		knownbug.Open(t, "an earlier firing is not sent", lost)
	})
}
