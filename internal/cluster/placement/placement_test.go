package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func pick[T any](r *rand.Rand, list ...T) T { return list[r.IntN(len(list))] }

func layouts() (all []Layout) {
	for _, l := range [][2]int{{1024, 24}, {1, 1}, {64, 30}, {16, 16}, {8, 4}, {16, 12}, {8, 7}} {
		all = append(all, Layout{Shards: l[0], Spread: l[1], Bundled: true})
		all = append(all, Layout{Shards: l[0], Spread: l[1], Bundled: true, BySource: true})
	}
	return append(all, Default(), Layout{Shards: 2, Spread: 2, Bundled: true, BySource: true})
}

// released is the default layout of 0.2.0 and 0.3.0.
var released = Layout{Shards: 1024, Spread: 24, Bundled: true}

func TestAMetricHasItsWholeSpreadAndASourceOneBundle(t *testing.T) {
	for _, l := range layouts() {
		for _, name := range []string{"a", "b", "a_bucket"} {
			ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}
			require.Len(t, ShardsFor[uint32](l, ms), l.SpreadOf(name), "%+v", l)
			one := ShardsFor[uint32](l, append(ms, labels.MustNewMatcher(labels.MatchEqual, "job", "j"), labels.MustNewMatcher(labels.MatchEqual, "instance", "i")))
			require.Equal(t, int(one[0])/l.Bundle(), int(one[len(one)-1])/l.Bundle(), "%+v", l)
		}
	}
}

func TestShardsForOmitsNoMatchingSeries(t *testing.T) {
	const seed = 1
	t.Logf("seed %d", seed)
	r := rand.New(rand.NewPCG(seed, 0))
	names := []string{"__name__", "job", "instance", "pod", "__type__"}
	matched, pruned := 0, 0
	for range 20_000 {
		l := pick(r, layouts()...)
		l.Bundled = r.IntN(2) == 0
		require.NoError(t, l.Validate())
		ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", pick(r, "a", "a", "a|b", ".+", "a_bucket", "a|a_bucket"))}
		for range r.IntN(4) {
			kind := pick(r, labels.MatchEqual, labels.MatchRegexp, labels.MatchRegexp, labels.MatchNotEqual, labels.MatchNotRegexp)
			value := pick(r, "", "a", "b", "A", "a|b", "a|", "(a|c)?", "(?i)a", "(?i:a)|b", "[a-c]", "a.*", ".*", ".+", "^a$", "ab?")
			ms = append(ms, labels.MustNewMatcher(kind, pick(r, names...), value))
		}
		shards := ShardsFor[uint32](l, ms)
		require.NotEmpty(t, shards)
		require.True(t, slices.IsSorted(shards))
		for range 30 {
			b := labels.NewBuilder(labels.FromStrings("n", fmt.Sprint(r.Int())))
			for _, name := range names {
				b.Set(name, pick(r, "", "a", "a", "b", "c", "A", "ab", "a|b", "a_bucket"))
			}
			ls := b.Labels()
			if slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(ls.Get(m.Name)) }) {
				continue
			}
			matched++
			if len(shards) < l.Spread {
				pruned++
			}
			if !slices.Contains(shards, uint32(l.ShardOf(ls))) {
				t.Fatalf("%+v: %v matches %v, but its shard %d is not in %v", l, ls, ms, l.ShardOf(ls), shards)
			}
		}
	}
	require.Greater(t, pruned, 500, "of %d matches", matched)
}

func TestSeriesFillTheShardsThatAQueryAsks(t *testing.T) {
	job, instance := []string{"job", "j"}, []string{"instance", "i"}
	both := slices.Concat(job, instance)
	for _, c := range []struct {
		layout Layout
		metric string
		source []string
		shards int
	}{
		{released, "m", nil, 24}, {released, "m", job, 12}, {released, "m", instance, 6}, {released, "m", both, 3},
		{released, "m_bucket", nil, 48}, {released, "m_bucket", job, 24}, {released, "m_bucket", instance, 6}, {released, "m_bucket", both, 3},
		{Default(), "m", nil, 8}, {Default(), "m", job, 4}, {Default(), "m", instance, 2}, {Default(), "m", both, 1},
		{Default(), "m_bucket", nil, 16}, {Default(), "m_bucket", job, 8}, {Default(), "m_bucket", instance, 2}, {Default(), "m_bucket", both, 1},
	} {
		l := c.layout
		source := labels.FromStrings(append([]string{"__name__", c.metric}, c.source...)...)
		var ms []*labels.Matcher
		source.Range(func(lb labels.Label) { ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, lb.Name, lb.Value)) })
		held := map[int]int{}
		for i := range 1000 * c.shards {
			series := labels.NewBuilder(source).Set("n", fmt.Sprint(i))
			if l.BySource && !source.Has("job") && source.Has("instance") { // With no job, such a source is whole.
				series.Set("job", fmt.Sprint(i))
			}
			held[l.ShardOf(series.Labels())]++
		}
		asked := ShardsFor[uint32](l, ms)
		require.Len(t, asked, c.shards)
		for _, s := range asked {
			require.InDelta(t, 1000, held[int(s)], 150, "%v, shard %d", source, s)
		}
	}
}

func TestASourcesSeriesOfAMetricShareAShard(t *testing.T) {
	for _, source := range [][]string{{"job", "j", "instance", "i"}, {"instance", "i"}, {"job", "j", "pod", "p"}, {"pod", "p"}} {
		shards := map[int]bool{}
		for i := range 100 {
			shards[Default().ShardOf(labels.FromStrings(append(source, "__name__", "m", "n", fmt.Sprint(i))...))] = true
		}
		require.Len(t, shards, 1, source)
	}
}

func TestAJobsShardsOfAMetricAreOneBundle(t *testing.T) {
	l := Default()
	for i := range 100 {
		shards := ShardsFor[uint32](l, []*labels.Matcher{
			labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("m", i)),
			labels.MustNewMatcher(labels.MatchEqual, "job", "j"),
		})
		require.Equal(t, int(shards[0])/l.Bundle(), int(shards[len(shards)-1])/l.Bundle())
	}
}

func TestAHistogramsBucketsShareAShard(t *testing.T) {
	bucket := func(le int) int {
		return Default().ShardOf(labels.FromStrings("__name__", "m_bucket", "path", "/", "le", fmt.Sprint(le)))
	}
	for le := range 20 {
		require.Equal(t, bucket(0), bucket(le))
	}
}

// Stored series are where these say.
func TestTheFunctionIsPartOfTheFormat(t *testing.T) {
	for l, want := range map[Layout][]int{
		{Shards: 1024, Spread: 24}: {677, 850, 783, 504, 523, 250, 57, 336},
		released:                   {116, 808, 1021, 929, 174, 1000, 358, 450},
		{Shards: 2048, Spread: 8, BySource: true, Bundled: true}: {1382, 1382, 931, 1382, 1763, 1015, 830, 831},
	} {
		var got []int
		for _, name := range []string{"m", "m_bucket"} {
			for _, more := range [][]string{{"job", "j"}, {"instance", "i"}, {"job", "k", "instance", "h", "n", "1"}, {"n", "2"}} {
				got = append(got, l.ShardOf(labels.FromStrings(append(more, "__name__", name)...)))
			}
		}
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(got))
	}
}

func TestALargeClusterIsFoundedWithMoreShards(t *testing.T) {
	for nodes, shards := range map[int]int{3: 1024, 400: 1024, 500: 2048, 1000: 4096, 1 << 20: 1 << 16} {
		require.Equal(t, shards, For(nodes).Shards, "%d nodes", nodes)
	}
}
