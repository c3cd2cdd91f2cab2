package ruler

import (
	"errors"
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

func TestKnownASendersFirstSeriesOfASelectorIsNotWaitedFor(t *testing.T) {
	scenario(t, `{record: n, expr: max(load)}`, func(t *testing.T, g *gateway) {
		g.send("up", 1, -time.Minute, time.Minute)
		g.holdUpErrors(time.Minute)
		g.send("up", 1, -time.Minute, time.Hour)
		g.sendLoad("held", 2, -40*time.Second, time.Hour)
		g.heal(time.Minute)
		var missed error
		if g.isLive("n offset 80s == 1") {
			missed = errors.New("the recorded maximum lacks the new series")
		}
		knownbug.Open(t, "rules-ignore-series-born-in-outage", missed)
	})
}

func TestKnownAnEditBetweenTwoOwnersRewritesWhatIsOwed(t *testing.T) {
	scenario(t, `{record: n, expr: vector(1)}`, func(t *testing.T, g *gateway) {
		time.Sleep(time.Minute)
		g.kill()
		time.Sleep(time.Minute)
		g.start("b", 0, nil).load(groupOf("g", `{record: n, expr: vector(2)}`))
		time.Sleep(time.Minute)
		var rewritten error
		if g.isLive("n offset 80s == 2") {
			rewritten = errors.New("a time before the edit has the new result")
		}
		knownbug.Open(t, "edit-rewrites-missed-evaluations", rewritten)
	})
}
