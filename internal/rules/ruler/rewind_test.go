package ruler

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/repair"
)

const highLoad = `{alert: High, expr: load > 1}`

// sendBriefLoad has a new pod's load high for 20 s from some time ago, and then low.
func (w *world) sendBriefLoad(ago time.Duration) {
	w.sendLoad("held", 2, -ago, 20*time.Second-ago)
	w.sendLoad("held", 1, 20*time.Second-ago, time.Hour)
}

func TestAFiringInTheFirstSeriesOfASenderWithoutUpIsSent(t *testing.T) {
	scenario(t, highLoad, func(t *testing.T, g *gateway) {
		g.sendThrough("b").pause(40 * time.Second)
		time.Sleep(5 * time.Minute)
		require.Nil(t, g.state("High").Replay)
		g.kill()
		g = g.gateways["b"]
		g.sendBriefLoad(5*time.Minute + 30*time.Second)
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, g.firings("High"))
		require.True(t, g.hasResolved("High"))
	})
}

func TestABookmarkFromBeforeTheUpgradeStillSendsItsFiring(t *testing.T) {
	scenarioAt(t, level.Mended, `{alert: High, expr: errors > 1}`, func(t *testing.T, g *gateway) {
		go g.sendThrough("b").kill()
		time.Sleep(2 * time.Minute)
		require.Len(t, g.state("High").Bookmarks, 1)
		g.locked(func() { g.level = level.Grown })
		time.Sleep(time.Minute)
		g.send("errors", 2, -179*time.Second, -160*time.Second)
		g.send("errors", 1, -159*time.Second, time.Hour)
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, g.firings("High"))
	})
}

func TestARuleReplaysNothingTwiceForTimelySamplesAndForgetsItsBookmark(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups: [{name: g, interval: 1m, rules: [` + highLoad + `]}]`)
		g.sendLoad("a", 1, -time.Minute, 3*time.Minute)
		g.sendThrough("b").pause(70 * time.Second)
		for range 60 {
			time.Sleep(10 * time.Second)
			g.sendLoad("b", 1, -9*time.Second, -8*time.Second)
			if replay := g.state("High").Replay; replay != nil {
				require.Zero(t, replay.Held)
			}
		}
		require.Len(t, g.state("High").Bookmarks, 1)
		g.gateways["b"].kill()
		g.kill()
		time.Sleep(2 * time.Hour)
		g = g.start("c", 0, nil)
		time.Sleep(10 * time.Minute)
		for _, b := range g.state("High").Bookmarks {
			require.WithinDuration(t, time.Now(), time.UnixMilli(b.Silence.Until), 10*time.Minute, "only that of the last outage stays")
			require.False(t, b.IsOpen)
		}
	})
}

func TestDeletedSamplesFireNoAlertInAReplay(t *testing.T) {
	scenario(t, `{alert: Gone, expr: "absent(load) or errors > 1"}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		g.sendThrough("b").pause(70 * time.Second)
		time.Sleep(5 * time.Minute)
		g.remove("load", repair.Stretch{From: math.MinInt64, To: time.Now().Add(-2 * time.Minute).UnixMilli()})
		g.send("errors", 1, -6*time.Minute, time.Hour)
		time.Sleep(5 * time.Minute)
		require.Empty(t, g.notices("Gone"))
	})
}
