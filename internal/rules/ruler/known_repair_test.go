package ruler

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestKnownTwoGroupsWithOneMetricAndTheSameTimesKeepAnEndedSeries(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		gridOf := func(name string) any {
			return ruleset.Compile(ruleset.Namespace{Name: "test"}, ruleset.GroupSpec{Name: name, Interval: model.Duration(time.Second)}, 0).Grid
		}
		other := 0
		for gridOf(fmt.Sprint("h", other)) != gridOf("g") {
			other++
		}
		g.load(fmt.Sprintf(`groups: [{name: g, interval: 1s, rules: [{record: n, expr: absent(errors)}]}, {name: h%d, interval: 1s, rules: [{record: n, expr: load > 1}]}]`, other))
		g.sendLoad("a", 2, 0, 10*time.Second)
		g.sendLoad("a", 1, 10*time.Second, time.Minute)
		time.Sleep(20 * time.Second)
		g.send("errors", 1, 0, time.Minute)
		time.Sleep(10 * time.Second)
		g.send("errors", 1, -time.Minute, -10*time.Second)
		time.Sleep(20 * time.Second)
		require.Len(t, g.samples(`n{pod="a"}`), 10, "the other group's series")
		var kept error
		if len(g.samples("n{}")) > 0 {
			kept = errors.New("the series that late samples have refuted stays")
		}
		knownbug.Open(t, "repair-leaves-series-of-shared-times", kept)
	})
}

func TestKnownAFormerOwnersRevisionCanComeAfterTheValueIsRightAgain(t *testing.T) {
	scenario(t, `{record: n, expr: "count(load) % 2"}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(time.Minute)
		first := g.samples("n{}")[0]
		g.locked(func() { g.beforeRevising = func() { g.locked(func() { g.cut = true }) } })
		g.sendLoad("b", 1, -2*time.Minute, time.Hour)
		time.Sleep(15 * time.Second)
		g.kill()
		g.sendLoad("c", 1, -2*time.Minute, time.Hour)
		g.start("b", 0, nil)
		time.Sleep(time.Minute)

		delayed := promql.Series{Metric: labels.FromStrings("__name__", "n"), Floats: []promql.FPoint{{T: first.T, F: 0}}}
		g.locked(func() { require.NoError(t, g.revise(repair.Stream{Series: delayed, Revision: 1})) })
		time.Sleep(time.Minute)
		var wrong error
		if g.samples("n{}")[0] != first {
			wrong = errors.New("the delayed revision is shown")
		}
		knownbug.Open(t, "delayed-revision-stays", wrong)
	})
}

func TestKnownAnEditThatMakesTwinsOfTwoRulesEndsTheRepairOfTheSecond(t *testing.T) {
	const apart = `{record: n, expr: count(load), labels: {of: a}}, {record: n, expr: count(load), labels: {of: b}}`
	scenario(t, apart, func(t *testing.T, g *gateway) {
		editBeforeALateSeries(g, apart+`, {record: n, expr: errors}`)
		require.True(t, g.isLive(`min_over_time(n{of="a"}[1h]) == 2`))
		var stale error
		if !g.isLive(`min_over_time(n{of="b"}[1h]) == 2`) {
			stale = errors.New("the times before the edit lack the late series")
		}
		knownbug.Open(t, "edit-of-twins-ends-repair", stale)
	})
}

func TestKnownARepairReplacesASendersSampleWhereTheRuleHadNoResult(t *testing.T) {
	scenario(t, `{record: n, expr: sum(errors)}`, func(t *testing.T, g *gateway) {
		rule, _ := g.rule("n")
		sent := promql.FPoint{T: rule.Group.Grid.After(time.Now().Add(time.Minute).UnixMilli()), F: 9}
		_, err := g.store(promql.Series{Metric: labels.FromStrings("__name__", "n"), Floats: []promql.FPoint{sent}})
		require.NoError(t, err)
		time.Sleep(2 * time.Minute)
		g.send("errors", 1, -3*time.Minute, time.Hour)
		time.Sleep(time.Minute)
		require.Len(t, g.samples("n{}"), 18)
		var replaced error
		if !g.isLive("max_over_time(n[1h]) == 9") {
			replaced = errors.New("the sender's sample is hidden")
		}
		knownbug.Open(t, "repair-replaces-senders-sample", replaced)
	})
}

func TestKnownALoopThroughTwoGroupsGetsNoRepair(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(`groups:
- {name: g, interval: 10s, rules: [{record: peak, expr: "max(load or label_replace(copy, 'pod', 'earlier', '', ''))"}]}
- {name: h, interval: 10s, rules: [{record: copy, expr: peak}]}`)
		g.sendLoad("a", 1, -time.Minute, time.Hour)
		time.Sleep(2 * time.Minute)
		g.sendLoad("b", 5, -90*time.Second, -80*time.Second)
		time.Sleep(2 * time.Minute)
		var wrong error
		if !g.isLive("peak offset 150s == 5") {
			require.NotZero(t, g.state("peak").Repair.GivenUp, "the rule says so")
			wrong = errors.New("the peak lacks the late samples")
		}
		knownbug.Open(t, "loop-across-groups-gets-no-repair", wrong)
	})
}

func TestKnownTheTimesOfABackfillWhoseGatewayDiedGetNoRepair(t *testing.T) {
	scenario(t, `{record: n, expr: count(load)}`, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 1, -time.Hour, time.Hour)
		time.Sleep(time.Minute)
		rule, _ := g.rule("n")
		left := promql.Series{Metric: labels.FromStrings("__name__", "n")} // by a backfill that could not hand its times over
		times := rule.Group.Grid.Span(time.Now().Add(-10*time.Minute).UnixMilli(), math.MaxInt64, 20)
		for i := range times.N {
			left.Floats = append(left.Floats, promql.FPoint{T: times.At(i), F: 1})
		}
		_, err := g.store(left)
		require.NoError(t, err)
		g.mustBackfill(10 * time.Minute)
		g.sendLoad("b", 1, -time.Hour, time.Hour)
		time.Sleep(time.Minute)
		var wrong error
		if !g.isLive("min_over_time(n[1h]) == 2") {
			wrong = errors.New("the backfilled samples lack the late series")
		}
		knownbug.Open(t, "killed-backfill-gets-no-repair", wrong)
	})
}
