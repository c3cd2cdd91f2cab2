package ruler

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownAFiringBehindAGatewayThatIsSilentForOverAMinuteIsNeverSent(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.start("b", 0, nil)
		paused := g.gateways["b"]
		g.locked(func() { paused.holding = true })
		g.load(`groups: [{name: g, interval: 1s, rules: [{alert: During, expr: errors == 2}, {alert: After, expr: errors == 3}]}]`)
		g.send("errors", 1, -time.Minute, time.Minute)
		time.Sleep(59 * time.Second)
		resume := make(chan struct{})
		g.locked(func() { paused.resume = resume })
		time.Sleep(70 * time.Second)
		g.locked(func() { paused.resume = nil })
		close(resume)
		g.send("errors", 1, -69*time.Second, -62*time.Second)
		g.send("errors", 2, -62*time.Second, -49*time.Second)
		g.send("errors", 1, -49*time.Second, 10*time.Second)
		g.send("errors", 3, 10*time.Second, 5*time.Minute)
		time.Sleep(time.Minute)
		require.NotEmpty(t, g.notices("After"))

		var lost error
		if len(g.notices("During")) == 0 {
			lost = errors.New("all samples are stored, but the firing was not sent")
		}
		knownbug.Open(t, "long-silence-loses-firing", lost)
	})
}
