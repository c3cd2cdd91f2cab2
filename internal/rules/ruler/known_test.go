package ruler

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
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

func TestKnownManyAlertsThatCannotWaitForTheRegistersCanHaveTwoResults(t *testing.T) {
	scenario(t, `{alert: Busiest, expr: "topk(1, load) or last_over_time(many[70s])"}`, func(t *testing.T, g *gateway) {
		g.sendLeaders()
		time.Sleep(time.Minute)
		for i := range maxUnwritten / 10 {
			g.scrape(0, time.Second, "__name__", "many", "i", fmt.Sprint(i))
		}
		g.inflict(faults{registersDown: true}, 70*time.Second)
		g.kill()
		g.heal(0)
		g = g.start("b", 0, nil)
		time.Sleep(time.Minute)
		var doubled error
		if g.isLive(`sum(count_over_time(ALERTS{pod!=""}[3m])) > 18`) {
			doubled = errors.New("some time has two results")
		}
		knownbug.Open(t, "large-result-stored-twice", doubled)
	})
}

func TestKnownAPairThatScrapesLessThanOnceAMinuteIsNotWatched(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		for at := -10 * time.Minute; at < 10*time.Minute; at += 2 * time.Minute {
			g.scrape(at+time.Second, at+2*time.Second, "__name__", "up", "job", "api", "__replica__", "b")
			if at <= 0 {
				g.scrape(at, at+time.Second, "__name__", "up", "job", "api", "__replica__", "a")
			}
		}
		g.load(groupOf("g", `{alert: High, expr: "rate(errors[5m]) > 1"}`))
		time.Sleep(200 * time.Second)
		var early error
		if time.Since(time.UnixMilli(g.state("High").Done)) < 20*time.Second {
			early = errors.New("the rule has not waited")
		}
		knownbug.Open(t, "pair-takeover-resolves-alerts", early)
	})
}

func TestKnownASmallGatewayHoldsFewerAlertsThanARuleMayHave(t *testing.T) {
	var broken error
	if !newAlertBudget(256<<20).reserve(alertAccount{}, 1, eval.MaxAlerts*alert.Alert{}.Bytes()) {
		broken = errors.New("100,000 alerts do not fit")
	}
	knownbug.Open(t, "alert-storm-kills-gateways", broken)
}
