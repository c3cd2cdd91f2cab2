package ruler

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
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

func TestKnownAPairWithNoUpIsNotWatchedBesideOneThatHasIt(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.scrapePair(-10*time.Minute, time.Hour, "__name__", "up", "job", "other")
		g.scrapePair(-10*time.Minute, time.Second, "__name__", "errors", "job", "api")
		g.scrape(4*time.Second, time.Hour, "__name__", "errors", "job", "api", "__replica__", "b")
		g.load(eachSecond)
		time.Sleep(45 * time.Second)
		var early error
		if time.Since(time.UnixMilli(g.state("High").Done)) < 10*time.Second {
			early = errors.New("the rule has not waited")
		}
		knownbug.Open(t, "a takeover goes unnoticed", early)
	})
}

// Every step of a group needs the catalog. This runs on the real clock, since a wait for a mutex stops that of synctest.
func TestKnownOtherRulesWaitWhileANamespaceIsCompiled(t *testing.T) {
	t.Parallel()
	g := &gateway{world: newWorld(t), alive: t.Context()}
	r := New(Config{Cluster: g, Logger: slog.New(slog.DiscardHandler)})
	load := func(name string) {
		key := namespacePrefix + ruleset.Namespace{Name: name}.String()
		groups := encodeGroups(nil, []ruleset.GroupSpec{{Name: "g", Rules: []ruleset.RuleSpec{{Record: name, Expr: "vector(1)"}}}}, 1)
		require.True(t, g.registers.Apply(register.Put{Register: register.Register{Key: key, Version: 1, Value: groups}}))
		require.NoError(t, r.mirror.Sync(t.Context()))
	}
	load("running")
	require.Len(t, r.catalog().groups, 1)

	var broken error
	r.compileGroup = func(ns ruleset.Namespace, spec ruleset.GroupSpec, since int64) *ruleset.Group {
		forOthers := make(chan *catalog, 1)
		go func() { forOthers <- r.catalog() }()
		select {
		case <-forOthers:
		case <-time.After(time.Second):
			broken = errors.New("the running group waits for as long as the new one takes to compile")
		}
		return ruleset.Compile(ns, spec, since)
	}
	load("huge")
	require.Len(t, r.catalog().groups, 2)
	knownbug.Open(t, "rule-regexps-kill-gateways", broken)
}
