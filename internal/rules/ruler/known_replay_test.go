package ruler

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownALERTSLacksAFiringThatIsFoundAfterwards(t *testing.T) {
	scenario(t, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		g.holdUpErrors(12 * time.Minute)
		require.Empty(t, g.notices("High"))
		g.sendMinutes(-12*time.Minute, 1, 1, 1, 1, 1, 1, 2, 1)
		g.heal(5 * time.Minute)
		require.NotEmpty(t, g.notices("High"))
		var broken error
		if !g.isLive(`count_over_time(ALERTS{alertname="High"}[1h])`) {
			broken = errors.New("the firing was sent, and ALERTS has no sample of it")
		}
		knownbug.Open(t, "j39-earlier-firings-unsent", broken)
	})
}
