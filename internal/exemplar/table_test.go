package exemplar

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/wire"
)

type fact struct {
	metric string
	t      int64
	trace  string
}

func (f fact) from(replica string) Series {
	e := Exemplar{T: f.t, V: 1, Labels: labels.FromStrings("trace_id", f.trace).WithoutEmpty()}
	return Series{labels.FromStrings("__name__", f.metric), Records{}.Append(e, ReplicaOf(replica))}
}

func named(kind labels.MatchType, name string) [][]*labels.Matcher {
	return [][]*labels.Matcher{{labels.MustNewMatcher(kind, "__name__", name)}}
}

// facts sorts by metric, and keeps the table's order within one.
func facts(t *Table, mint, maxt int64) (all []fact) {
	for _, s := range slices.SortedFunc(t.Select(new(sync.Mutex), named(labels.MatchNotEqual, ""), mint, maxt), Series.Compare) {
		for e := range s.Records.All() {
			all = append(all, fact{s.Labels.Get("__name__"), e.T, e.Labels.Get("trace_id")})
		}
	}
	return all
}

func restore(t *testing.T, sn Snapshot) Table {
	r := wire.NewReader(sn.Append(nil))
	table := ReadTable(r)
	require.NoError(t, r.Done())
	return table
}

func TestATableAgreesWithASet(t *testing.T) {
	rng := suite.Rand(t)
	var table Table
	set := map[fact]bool{}
	sorted := func(format string) []fact {
		byKey := map[string]fact{}
		for f := range set {
			byKey[fmt.Sprintf(format, f.metric, f.t, len(f.trace), f.trace)] = f
		}
		var all []fact
		for _, key := range slices.Sorted(maps.Keys(byKey)) {
			all = append(all, byKey[key])
		}
		return all
	}
	const bySeries, byAge = "%s %04d %03d %s", "%04[2]d %[1]s %03[3]d %[4]s"
	for round := range int64(100) {
		snapshot, saved := table.Snapshot(), sorted(bySeries)
		for range 50 {
			f := fact{fmt.Sprint("m", rng.IntN(4)), 5*round + rng.Int64N(60), strings.Repeat("x", 1+50*rng.IntN(3))}
			table.Add(f.from(""))
			set[f] = true
		}
		mint := rng.Int64N(5*round + 60)
		maxt := mint + rng.Int64N(100)
		switch rng.IntN(10) {
		case 0:
			table.Delete(named(labels.MatchEqual, "m1"), mint, maxt, func(labels.Labels) bool { return true })
			maps.DeleteFunc(set, func(f fact, _ bool) bool { return f.metric == "m1" && mint <= f.t && f.t <= maxt })
		case 1:
			table.Expire(mint)
			maps.DeleteFunc(set, func(f fact, _ bool) bool { return f.t < mint })
		case 2:
			capacity := rng.Int64N(table.Bytes())
			for _, f := range sorted(byAge)[:table.Trim(capacity)] {
				delete(set, f)
			}
			require.LessOrEqual(t, table.Bytes(), capacity)
			require.Greater(t, table.Bytes(), capacity-400)
		case 3:
			restored := restore(t, table.Snapshot())
			require.Equal(t, table.Bytes(), restored.Bytes())
			table = restored
		}
		var want []fact
		for _, f := range sorted(bySeries) {
			if mint <= f.t && f.t <= maxt {
				want = append(want, f)
			}
		}
		require.Equal(t, want, facts(&table, mint, maxt))
		require.Len(t, set, int(table.Len()))
		before := restore(t, snapshot)
		require.Equal(t, saved, facts(&before, 0, math.MaxInt64), "a snapshot never changes")
	}
	table.Expire(math.MaxInt64)
	require.Zero(t, table.Bytes())
	require.Empty(t, table.metrics)
}

func TestAPairDoublesNothing(t *testing.T) {
	for name, test := range map[string]struct {
		second  fact
		replica string
		want    int64
	}{
		"the target's time":      {fact{"m", 10, "x"}, "b", 1},
		"a later scrape":         {fact{"m", 17, "x"}, "b", 1},
		"an earlier scrape":      {fact{"m", 3, "x"}, "b", 1},
		"another trace":          {fact{"m", 10, "y"}, "b", 2},
		"an hour later":          {fact{"m", 3600_000, "x"}, "b", 2},
		"an hour earlier":        {fact{"m", -3600_000, "x"}, "b", 2},
		"the same replica":       {fact{"m", 17, "x"}, "a", 2},
		"no replica":             {fact{"m", 17, "x"}, "", 2},
		"no replica at one time": {fact{"m", 10, "x"}, "", 1},
	} {
		var table Table
		for range 2 {
			table.Add(fact{"m", 10, "x"}.from("a"))
			table.Add(test.second.from(test.replica))
		}
		require.Equal(t, test.want, table.Len(), name)
	}
}

// The target gives no times. b scrapes each exemplar so long after a that a has the next by then.
func TestTwinsCountOnceWhateverLiesBetweenThem(t *testing.T) {
	for _, lag := range []int64{17_000, 47_000, 290_000} {
		var (
			table Table
			sent  []Series
			want  []fact
		)
		for i := range int64(60) {
			f := fact{"m", 15_000 * i, fmt.Sprint(i)}
			want = append(want, f)
			sent = append(sent, f.from("a"), fact{"m", 15_000*i + lag, fmt.Sprint(i)}.from("b"))
		}
		slices.SortFunc(sent, func(a, b Series) int { return a.Records.head().compare(b.Records.head()) })
		for _, s := range sent {
			table.Add(s)
		}
		require.Equal(t, want, facts(&table, 0, math.MaxInt64))
		require.Equal(t, want[40:], facts(&table, 40*15_000, math.MaxInt64), "a twin before the range counts too")
	}
}

// The target has given both times. Had it given none, these would be two scrapes of one exemplar.
func TestKnownTwoEqualExemplarsOfAPairCountAsOne(t *testing.T) {
	var table Table
	table.Add(fact{"m", 10_000, "x"}.from("a"))
	table.Add(fact{"m", 17_000, "x"}.from("b"))
	var broken error
	if table.Len() != 2 {
		broken = errors.New("the second event is not stored")
	}
	knownbug.Limit(t, "pair-histories-alike", broken)
}

func TestShare(t *testing.T) {
	require.EqualValues(t, 100, Share(nil, 100))
	require.EqualValues(t, 99, Share([]int64{0, 10, 0, 1}, 100), "a table may take what the others leave")
	require.EqualValues(t, 50, Share([]int64{70, 1, 50}, 101))
	require.EqualValues(t, 50, Share([]int64{300, 300, 0, 0}, 100), "far over the budget too, empty tables take no part")
	require.EqualValues(t, MaxTableBytes, Share([]int64{1}, math.MaxInt64))
}

func FuzzReadTable(f *testing.F) {
	var seed Table
	seed.Add(fact{"m", 2, "x"}.from("a"))
	seed.Add(fact{"m", 1, ""}.from(""))
	f.Add(seed.Snapshot().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		table := ReadTable(wire.NewReader(data))
		table.Add(fact{"m", 1, "y"}.from("b"))
		facts(&table, math.MinInt64, math.MaxInt64)
		table.Trim(0)
		require.Zero(t, table.Bytes())
	})
}

// BenchmarkAdd writes to a full table, so each exemplar evicts another.
func BenchmarkAdd(b *testing.B) {
	series := make([]labels.Labels, 2000)
	for i := range series {
		series[i] = labels.FromStrings("__name__", "request_seconds_bucket", "job", "api", "le", "0.5", "pod", fmt.Sprint("api-", i))
	}
	var (
		table         Table
		records       Records
		before, after runtime.MemStats
	)
	e := Exemplar{Labels: labels.FromStrings("trace_id", strings.Repeat("f", 32))}
	add := func() (evicted int) {
		e.T++
		records = records[:0].Append(e, 0)
		table.Add(Series{series[e.T%int64(len(series))], records})
		return table.Trim(MaxTableBytes)
	}
	runtime.GC()
	runtime.ReadMemStats(&before)
	for evicted := 0; evicted < 1e5; {
		evicted += add()
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	for b.Loop() {
		add()
	}
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(table.Len()), "heap-B/exemplar")
	b.ReportMetric(float64(table.Bytes())/float64(table.Len()), "counted-B/exemplar")
}

func TestTheTenantWithTheMostLosesItsExemplars(t *testing.T) {
	var table Table
	quiet := []fact{{"__tenant__/a/m", 1, "old"}, {"m", 2, "old"}}
	table.Add(quiet[0].from(""), quiet[1].from(""))
	for i := range int64(1000) {
		table.Add(fact{"__tenant__/noisy/m", 10 + i, "new"}.from(""))
		table.TrimByTenant(2000)
		table = restore(t, table.Snapshot())
	}
	require.LessOrEqual(t, table.Bytes(), int64(2000))
	require.Equal(t, quiet, facts(&table, 0, 900))
	table.Expire(1009)
	require.Equal(t, []fact{{"__tenant__/noisy/m", 1009, "new"}}, facts(&table, 0, 2000))
}

func TestManyTenantsAreTrimmedInFewComparisons(t *testing.T) {
	const tenants = 1000
	var atOnce, oneByOne Table
	for i := range 3 * tenants {
		f := fact{fmt.Sprintf("__tenant__/t%d/m", i*i%(2*tenants+3)), int64(i), fmt.Sprint(i)}
		atOnce.Add(f.from(""))
		oneByOne.Add(f.from(""))
	}
	capacity, comparisons := atOnce.Bytes()/4, 0
	dropped := atOnce.trim(capacity, func(a, b *part) int {
		comparisons++
		return int(b.bytes - a.bytes)
	})
	require.Less(t, comparisons, 100*dropped)
	for oneByOne.Bytes() > capacity {
		oneByOne.TrimByTenant(oneByOne.Bytes() - 1)
	}
	require.Equal(t, facts(&oneByOne, 0, math.MaxInt64), facts(&atOnce, 0, math.MaxInt64))
}
