package ruler

import (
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

func TestKnownASenderWhoseGatewayIsSilentForOverAMinuteLeavesADip(t *testing.T) {
	scenario(t, steadyRules, func(t *testing.T, g *gateway) {
		g.sendThrough("b").pause(91 * time.Second)
		g.send("errors", 1, -90*time.Second, time.Hour)
		time.Sleep(time.Minute)
		knownbug.Open(t, "a dip from a gateway's long silence", g.dip())
	})
}
