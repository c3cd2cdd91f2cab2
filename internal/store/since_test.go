package store_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
)

func TestARuleHearsOfLateSamplesButNotOfTimelyOnes(t *testing.T) {
	const hour, none = 3600_000, int64(math.MaxInt64)
	sh := storetest.New(t)
	own, other := labels.FromStrings("__name__", "m", "team", "a"), labels.FromStrings("__name__", "m", "team", "b")
	var since cluster.Position
	var evaluated int64
	for now := int64(hour); now < 3*hour; now += 1000 {
		sh.Append(own, now-9000, 1)
		sh.Append(other, now, 1)
		if now%60_000 == 0 {
			require.Equal(t, none, sh.WrittenSince(matchersOf(t, "m"), since, evaluated), "at %d", now)
			since = sh.Position()
			evaluated = now - 15_000
		}
	}
	sh.Append(other, 2*hour+1, 1)
	sh.Entry(deleteAll(0, hour))
	sh.Entry(deleteAll(0, hour))
	for selector, want := range map[string]int64{`m`: 2*hour + 1, `{team="b"}`: 2*hour + 1, `n`: none, `{__name__=~"n|o"}`: none} {
		require.Equal(t, want, sh.WrittenSince(matchersOf(t, selector), since, evaluated), selector)
	}

	since = sh.Position()
	sh.Append(other, 2*hour+5001, 1)
	require.Equal(t, none, sh.WrittenSince(matchersOf(t, `m{team="a"}`), since, evaluated))
	require.EqualValues(t, 2*hour+5001, sh.WrittenSince(matchersOf(t, `m{team="b"}`), since, evaluated))
	sh.Reopen()
	require.LessOrEqual(t, sh.WrittenSince(matchersOf(t, `m{team="b"}`), since, evaluated), int64(2*hour+5001))
}

func TestARuleHearsOfEachDeletionThatMayConcernIt(t *testing.T) {
	sh := storetest.New(t)
	sh.AppendAll(labels.FromStrings("__name__", "m", "team", "a"), []int64{10, 20, 30}, []float64{1, 1, 1})
	since := sh.Position()
	d := batch.Deletion{Selectors: [][]*labels.Matcher{matchersOf(t, `m{team="a"}`)}, MinT: 15, MaxT: 25}
	sh.Entry(batch.Stamp{}.Append(nil, d.Append(nil)))
	deleted := []segment.Range{{MinT: 15, MaxT: 25}}
	require.Equal(t, deleted, sh.DeletedSince(matchersOf(t, `m{team=~"a|b"}`), since))
	require.Empty(t, sh.DeletedSince(matchersOf(t, `m{team="b"}`), since))
	require.Empty(t, sh.DeletedSince(matchersOf(t, `n`), since))
	require.Empty(t, sh.DeletedSince(matchersOf(t, `m`), sh.Position()))

	sh.Reopen()
	require.Equal(t, deleted, sh.DeletedSince(matchersOf(t, `m`), since))
	lost := cluster.Position{Epoch: since.Epoch, Index: since.Index + 100}
	require.Equal(t, []segment.Range{{MinT: math.MinInt64, MaxT: math.MaxInt64}}, sh.DeletedSince(matchersOf(t, `m`), lost))
}

// After its input is widened, a rule asks the new shards for all their deletions. It repairs no time that one of those overlaps.
func TestADeletionOfAnotherMetricBarsNoRepairAfterARestart(t *testing.T) {
	sh := storetest.New(t)
	for name, team := range map[string]string{"gone": "a", "cut": "a", "input": "b"} {
		sh.AppendAll(labels.FromStrings("__name__", name, "team", team), []int64{10, 20, 30}, []float64{1, 1, 1})
	}
	d := batch.Deletion{Selectors: [][]*labels.Matcher{matchersOf(t, `{team="a"}`)}, MinT: 15, MaxT: 25}
	sh.Entry(batch.Stamp{}.Append(nil, d.Append(nil)))
	sh.Flush()
	sh.Reopen()
	require.Empty(t, sh.DeletedSince(matchersOf(t, `input`), cluster.Position{}))
	for _, selector := range []string{`gone`, `cut`, `{team="a"}`} {
		require.Equal(t, []segment.Range{{MinT: 15, MaxT: 25}}, sh.DeletedSince(matchersOf(t, selector), cluster.Position{}), selector)
	}
}

// The rule reads only team b, whose samples are all there.
func TestKnownADeletionOfOtherSeriesOfItsInputBarsARepairAfterARestart(t *testing.T) {
	sh := storetest.New(t)
	sh.AppendAll(labels.FromStrings("__name__", "input", "team", "a"), []int64{10, 20, 30}, []float64{1, 1, 1})
	d := batch.Deletion{Selectors: [][]*labels.Matcher{matchersOf(t, `input{team="a"}`)}, MinT: 15, MaxT: 25}
	sh.Entry(batch.Stamp{}.Append(nil, d.Append(nil)))
	require.Empty(t, sh.DeletedSince(matchersOf(t, `input{team="b"}`), cluster.Position{}))

	sh.Reopen()
	var broken error
	if ranges := sh.DeletedSince(matchersOf(t, `input{team="b"}`), cluster.Position{}); len(ranges) > 0 {
		broken = fmt.Errorf("series that the shard has never had are said to have lost %v", ranges)
	}
	knownbug.Open(t, "other-deletion-bars-repair", broken)
}

func TestARuleHearsOnlyOfWhatADeletionTook(t *testing.T) {
	sh := storetest.New(t)
	ones := []float64{1, 1, 1}
	sh.AppendAll(labels.FromStrings("__name__", "m", "job", "test", "env", "dev"), []int64{500, 600, 700}, ones)
	sh.AppendAll(labels.FromStrings("__name__", "m", "job", "test", "env", "prod"), []int64{10, 20, 30}, ones)
	sh.AppendAll(labels.FromStrings("__name__", "m", "job", "api", "env", "stage"), []int64{10, 500, 900}, ones)
	since := sh.Position()
	d := batch.Deletion{Selectors: [][]*labels.Matcher{matchersOf(t, `{job="test"}`)}, MinT: 15, MaxT: math.MaxInt64}
	sh.Entry(batch.Stamp{}.Append(nil, d.Append(nil)))
	require.Equal(t, []segment.Range{{MinT: 15, MaxT: 30}, {MinT: 500, MaxT: 700}}, sh.DeletedSince(matchersOf(t, `m`), since))
	require.Equal(t, []segment.Range{{MinT: 15, MaxT: 30}}, sh.DeletedSince(matchersOf(t, `m{env!="dev"}`), since))
	require.Empty(t, sh.DeletedSince(matchersOf(t, `m{env="stage"}`), since))
}

func TestARuleHearsOfEverySeriesOfALargeDeletion(t *testing.T) {
	const pods = 2000
	sh := storetest.New(t)
	for pod := range int64(pods) {
		sh.Append(labels.FromStrings("__name__", "m", "job", "test", "env", "dev", "pod", fmt.Sprint(pod)), 1000+pod, 1)
	}
	sh.Flush()
	sh.Append(labels.FromStrings("__name__", "m", "job", "api"), 1e6, 1)
	since := sh.Position()
	d := batch.Deletion{Selectors: [][]*labels.Matcher{matchersOf(t, `{job="test"}`)}, MinT: math.MinInt64, MaxT: math.MaxInt64}
	sh.Entry(batch.Stamp{}.Append(nil, d.Append(nil)))
	require.Empty(t, sh.DeletedSince(matchersOf(t, `m{env="prod"}`), since))
	for pod := int64(0); pod < pods; pod += 7 {
		ranges := sh.DeletedSince(matchersOf(t, fmt.Sprintf(`m{pod="%d"}`, pod)), since)
		require.True(t, slices.ContainsFunc(ranges, func(r segment.Range) bool { return r.Overlaps(1000+pod, 1000+pod) }), pod)
		require.Less(t, ranges[len(ranges)-1].MaxT, int64(1e6))
	}
}

func TestAnotherTenantsDeletionBarsNoRepairAfterARestart(t *testing.T) {
	sh := storetest.New(t)
	stored := func(id tenant.ID, selector string) []*labels.Matcher {
		ms, err := id.Select(matchersOf(t, selector))
		require.NoError(t, err)
		return ms
	}
	named := stored("billing", "load")
	name, _ := segment.MetricOf(named)
	sh.AppendAll(labels.FromStrings("__name__", name), []int64{10, 20, 30}, []float64{1, 1, 1})
	d := batch.Deletion{Selectors: [][]*labels.Matcher{named}, MinT: 15, MaxT: 25}
	sh.Entry(batch.Stamp{}.Append(nil, d.Append(nil)))
	sh.Flush()
	sh.Reopen()
	for _, selector := range []string{`{__name__=~"lo.*"}`, `{job="api"}`} {
		require.Empty(t, sh.DeletedSince(stored("shop", selector), cluster.Position{}), selector)
		require.Empty(t, sh.DeletedSince(stored(tenant.Default, selector), cluster.Position{}), selector)
		require.NotEmpty(t, sh.DeletedSince(stored("billing", selector), cluster.Position{}), selector)
	}
}

// By this a rule tells whether retention has taken a sample from its windows.
func TestARuleHearsOfTheFirstSampleLongAfterItHasExpired(t *testing.T) {
	const hour = 3600_000
	sh := storetest.New(t)
	sh.Append(labels.FromStrings("__name__", "m", "pod", "first"), hour, 1)
	sh.Append(labels.FromStrings("__name__", "ended"), hour, 1)
	check := func() {
		for _, selector := range []string{`m`, `m{pod="first"}`, `{pod="first"}`, `ended`} {
			require.LessOrEqual(t, sh.WrittenSince(matchersOf(t, selector), cluster.Position{}, math.MaxInt64), int64(hour), selector)
		}
	}
	for now := int64(2 * hour); now < 12*hour; now += hour {
		for i := range int64(100) {
			sh.Append(labels.FromStrings("__name__", "m", "pod", "second"), now+i*1000, 1)
		}
		sh.Sweep(now - 3*hour)
		sh.Flush()
		check()
	}
	sh.Reopen()
	check()
	sh.Append(labels.FromStrings("__name__", "ended"), 12*hour, 1)
	check()
}
