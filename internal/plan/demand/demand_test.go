package demand

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

const noon = 1_700_006_400_000

func newTable() *Table { return New(Config{Now: func() time.Time { return time.UnixMilli(noon) }}) }

// missOf is the miss of a live one-hour panel.
func missOf(metric string) Observation {
	g := leaf.Between(noon-hour, noon, 15*second)
	name := labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)
	return Observation{Leaf: leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{name}, Series: leaf.Placeholder, Op: leaf.Sum}), Grid: g, Request: g}
}

func TestEveryMissIsReportedOnce(t *testing.T) {
	const senders, each = 8, 2000
	table, miss := newTable(), missOf("up")
	var sending sync.WaitGroup
	for range senders {
		sending.Go(func() {
			for range each {
				table.Record(miss)
			}
		})
	}
	needs := table.Digest().Needs
	sending.Wait()
	var misses int64
	for _, n := range append(needs, table.Digest().Needs...) {
		misses += n.Misses
	}
	require.EqualValues(t, senders*each, misses)
	require.Empty(t, table.Digest().Needs)
}

func TestAStormOfNewShapesHidesNoRepeat(t *testing.T) {
	table, quiet := newTable(), missOf("quiet")
	for i := range 30_000 {
		table.Record(missOf(fmt.Sprint("storm_", i)))
		if i%10_000 == 9_999 {
			table.Record(quiet)
		}
	}
	needs := table.Digest().Needs
	require.Less(t, len(needs), 2*maxFirsts)
	for _, n := range needs {
		if n.Key[:n.Leaf] == quiet.Leaf.Key() {
			require.EqualValues(t, 3, n.Seen, "the first counts too, although no digest had room for it")
			return
		}
	}
	t.Fatal("the repeated shape is not in the digest")
}

func TestRepeatsThatDoNotFitWaitForTheNextDigest(t *testing.T) {
	const shapes = 20_000
	table := newTable()
	for i := range 2 * shapes {
		table.Record(missOf(fmt.Sprint("metric_", i/2)))
	}
	reported, digests := map[string]bool{}, 0
	for d := table.Digest(); len(d.Needs) > 0; d = table.Digest() {
		encoded := d.Append(nil)
		require.LessOrEqual(t, len(encoded), MaxDigestBytes)
		r := wire.NewReader(encoded)
		for _, n := range ReadDigest(r).Needs {
			reported[n.Key] = true
		}
		require.NoError(t, r.Done())
		digests++
	}
	require.Len(t, reported, shapes)
	require.Greater(t, digests, 1)
}

func TestARecapRepeatsOnlyWhatIsKnownToBeRecent(t *testing.T) {
	for jump, repeated := range map[time.Duration]int{time.Minute: 1, 6 * time.Minute: 0, -time.Hour: 0} {
		now := time.Unix(1e9, 0)
		table := New(Config{Now: func() time.Time { return now }})
		l := leaf.New(leaf.Leaf{Series: "_", Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}})
		table.Record(Observation{Leaf: l, Grid: leaf.Instant(now.UnixMilli()), Request: leaf.Instant(now.UnixMilli())})
		require.Len(t, table.Digest().Needs, 1)
		now = now.Add(jump)
		table.Recap()
		require.Len(t, table.Digest().Earlier, repeated, jump)
	}
}

func TestDelayedRulesEarnNoSummaryOfOneTime(t *testing.T) {
	checkDelayedRules(t, level.Mended, 0)
	checkDelayedRules(t, level.Newest, 2*hour)
}

// checkDelayedRules asks for times that are about to slide out of a summary of instants with some lag.
func checkDelayedRules(t *testing.T, reached level.Level, lag int64) {
	o := missOf("pallets")
	delta := plan.Empty().Next(noon)
	o.Summary = delta.Add(plan.Empty(), o.Leaf, plan.Window{Lag: lag}, "")
	p, err := plan.Empty().Apply(delta)
	require.NoError(t, err)
	var now int64
	table := New(Config{
		Plan: func() *plan.Plan { return p }, Now: func() time.Time { return time.UnixMilli(now) },
		Level: func() level.Level { return reached },
	})
	wantsItsTime := func(at, delay int64) bool {
		now = at + lag + delay
		o.Grid = leaf.Instant(at)
		o.Request = o.Grid
		table.Record(o)
		return slices.ContainsFunc(table.Digest().Needs, func(n *Need) bool { return n.Window.Until != 0 })
	}

	require.True(t, wantsItsTime(noon, 55*second), "the first may be a query that is repeated verbatim")
	at := int64(noon)
	for range 20 {
		at += 30 * second
		for range 4 {
			require.False(t, wantsItsTime(at, 55*second))
		}
	}
	wantsItsTime(at-30*second, 3*minute)
	require.True(t, wantsItsTime(at, 3*minute), "a time that is still asked for two minutes later stays, beside any other")
}

func TestALoadedRuleEarnsOneSlidingSummaryAtOnce(t *testing.T) {
	for offset, window := range map[int64]plan.Window{0: {}, minute: {Span: recentPast}, hour: {Span: recentPast}, 2 * hour: {Lag: 2 * hour}} {
		table, o := newTable(), missOf("pallets")
		o.Recurring = true
		o.Grid = leaf.Instant(noon - offset)
		o.Request = o.Grid
		table.Record(o)
		needs := table.Digest().Needs
		require.Len(t, needs, 1)
		require.True(t, needs[0].Proven)
		require.Equal(t, window, needs[0].Window)
	}
}

func TestAnInstantIsCreditedOnlyWithFindingItsSeries(t *testing.T) {
	saved := func(reach int64, g leaf.Grid) int64 {
		table, o := newTable(), missOf("pallets")
		l := *o.Leaf
		l.Reach = reach
		table.Record(Observation{Leaf: leaf.New(l), Grid: g, Request: g, Series: 1000})
		return table.Digest().Needs[0].Work
	}
	panel := missOf("pallets").Grid
	require.Equal(t, saved(minute, leaf.Instant(noon)), saved(hour, leaf.Instant(noon)))
	require.Less(t, 2*saved(minute, panel), saved(hour, panel))
}
