package hint_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// A sim interleaves the steps of writes, lists and queries at random, over real shards. Any of them may stop for good between two steps.
type sim struct {
	*rand.Rand
	t      *testing.T
	m      cluster.Map
	shards []*storetest.Shard
	index  hint.Index
	now    time.Duration
	tasks  [][]func()
	refs   map[string]batch.Ref // that the writing gateway remembers
	acked  []sample

	manyMetrics           bool // which come and go, and are selected by patterns
	recalls               bool // Some series get no news but that of their shard's recall.
	held, failed, skipped int
}

type sample struct {
	lset labels.Labels
	t    int64
}

func (s *sim) pod() string { return fmt.Sprint("p", len(s.acked)/20+s.IntN(6)) }
func (s *sim) metric() string {
	if s.manyMetrics && s.IntN(12) == 0 { // No later news repeats it.
		return fmt.Sprint("once", len(s.acked))
	}
	if s.manyMetrics {
		return fmt.Sprint("m", len(s.acked)/150+s.IntN(4))
	}
	return []string{"a", "b_bucket"}[s.IntN(2)]
}

// time is mostly recent, and sometimes far back.
func (s *sim) time() int64 { return int64(len(s.acked) - s.IntN(3)*s.IntN(100)) }

func (s *sim) write() []func() {
	b := labels.NewBuilder(labels.FromStrings("__name__", s.metric(), "pod", s.pod()))
	for _, name := range []string{"job", "instance", "other"} {
		if s.IntN(12) > 0 {
			b.Set(name, fmt.Sprint(b.Get("pod"), s.IntN(8)/7))
		}
	}
	x, ref, defined := sample{b.Labels(), s.time()}, batch.NoRef, false
	sh := s.shards[s.m.ShardOf(x.lset)]
	return []func(){func() {
		ref = s.refs[x.lset.String()]
		if ref == 0 || len(sh.Write(func(b *batch.Builder) { b.Float(ref, x.t, 1) }).Rejects) > 0 {
			ref, defined = sh.Append(x.lset, x.t, 1).Refs[0], true
		}
	}, func() {
		news := placement.NewsOf(x.lset)
		if defined && s.recalls && s.IntN(30) == 0 {
			s.newsShard().Entry(batch.News([]placement.Pod{placement.NewsOfRecall(s.m.ShardOf(x.lset))}))
		} else if defined {
			s.newsShard().Entry(batch.News(append(news[:], placement.NewsOfMetric(x.lset.Get("__name__")))))
		}
	}, func() {
		s.refs[x.lset.String()], s.acked = ref, append(s.acked, x)
	}}
}

func (s *sim) newsShard() *storetest.Shard {
	return s.shards[placement.NewsShards[cluster.ShardID](s.m.Layout)[s.IntN(2)]]
}

// news returns the steps of a request to each news shard, which are made at once.
func (s *sim) news() []func() {
	asks, news, first := s.index.Ask(s.m.Layout), [2]shardapi.News{}, s.IntN(2)
	answer := func(i int) {
		var whole bool
		news[i].Pods, news[i].Position, whole = s.shards[asks[i].Shard].News(asks[i].Since)
		news[i].Gap = !whole
	}
	hear := func(i int) { s.index.Hear(asks[i], news[i], s.now) }
	if s.IntN(2) == 0 {
		return []func(){func() { answer(0); answer(1) }, func() { hear(first); hear(1 - first) }}
	}
	return []func(){func() { answer(first); hear(first) }, func() { answer(1 - first); hear(1 - first) }}
}

func (s *sim) list(metric string, from int64) []func() {
	var keep func([]shardapi.Sighting)
	var seen []shardapi.Sighting
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}
	steps := append(s.news(), func() { keep = s.index.List(s.m.Directory(), metric, from) })
	for some := range slices.Chunk(s.m.ShardsFor(ms), 12) {
		steps = append(steps, func() {
			for _, id := range some {
				l := store.ListValues(placement.PodLabel).WithAllLive()
				require.NoError(s.t, s.shards[id].List(l, ms, from, math.MaxInt64))
				for pod := range l.All() {
					seen = append(seen, shardapi.SightingOf(placement.NameOf(pod), id))
				}
			}
		})
	}
	return append(steps, func() { keep(seen) })
}

func (s *sim) query() []func() {
	sel, before := hint.Selector{Directory: s.m.Directory(), Metric: s.metric(), From: s.time()}, s.acked
	pods := []string{s.pod(), s.pod()}[s.IntN(2):]
	for _, pod := range pods {
		sel.Names = append(sel.Names, placement.NameOf(pod))
	}
	guess, stale := s.index.Guess(sel)
	if (stale || s.IntN(30) == 0) && s.index.Claim(sel.Metric, s.now) {
		s.tasks = append(s.tasks, s.list(sel.Metric, sel.From-int64(s.IntN(30))))
	}
	if guess == nil {
		return nil
	}
	return append(s.news(), func() {
		if !s.index.Holds(guess) {
			s.failed++
			return
		}
		s.held, s.skipped = s.held+1, s.skipped+s.m.Layout.SpreadOf(sel.Metric)-len(guess.Shards)
		for _, x := range before {
			if x.t >= sel.From && x.lset.Get("__name__") == sel.Metric && slices.Contains(pods, x.lset.Get("pod")) {
				require.Contains(s.t, guess.Shards, s.m.ShardOf(x.lset), "%v at %d, from %d", x.lset, x.t, sel.From)
			}
		}
	})
}

func (s *sim) listMetrics(from int64) []func() {
	var keep func(*hint.Metrics)
	l := store.ListValues("__name__").WithAllLive()
	steps := append(s.news(), func() { keep = s.index.ListMetrics(s.now) })
	for some := range slices.Chunk(s.shards, 16) {
		steps = append(steps, func() {
			for _, sh := range some {
				require.NoError(s.t, sh.List(l, nil, from, math.MaxInt64))
			}
		})
	}
	return append(steps, func() { keep(&hint.Metrics{Names: l.Sorted(), From: from}) })
}

func (s *sim) queryPattern() []func() {
	from, before := s.time(), s.acked
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", []string{"m.*", "once.*"}[s.IntN(2)])}
	list, stale := s.index.Metrics(from, s.now)
	if stale && s.IntN(8) == 0 && s.index.Claim("", s.now) {
		s.tasks = append(s.tasks, s.listMetrics(from-int64(s.IntN(200))))
	}
	if list == nil {
		return nil
	}
	guess := list.Guess(s.m.Directory(), [][]*labels.Matcher{ms}, nil)
	return append(s.news(), func() {
		if !s.index.Holds(guess) {
			s.failed++
			return
		}
		s.held++
		s.skipped += len(s.shards) - len(guess.Shards)
		for _, x := range before {
			if x.t >= from && labels.Selector(ms).Matches(x.lset) {
				_, listed := slices.BinarySearch(list.Names, x.lset.Get("__name__"))
				if !listed || !slices.Contains(guess.Shards, s.m.ShardOf(x.lset)) {
					s.t.Fatalf("%v at %d is missed, from %d", x.lset, x.t, from)
				}
			}
		}
	})
}

func (s *sim) step() {
	s.now += time.Second
	switch sh, p := s.shards[s.IntN(len(s.shards))], s.IntN(1000); {
	case p < 60:
		s.tasks = append(s.tasks, s.write())
	case p < 150 && s.manyMetrics:
		s.tasks = append(s.tasks, s.queryPattern())
	case p < 150:
		s.tasks = append(s.tasks, s.query())
	case p < 160:
		sh.RetireAll()
	case p < 162:
		sh.Flush()
	case p < 163:
		sh = s.newsShard()
		sh.Flush()
		sh.Reopen()
	case p < 165:
		s.now += time.Hour
	case len(s.tasks) > 0:
		i := s.IntN(len(s.tasks))
		if task := s.tasks[i]; len(task) == 0 || s.IntN(40) == 0 {
			s.tasks = slices.Delete(s.tasks, i, i+1)
		} else {
			s.tasks[i] = task[1:]
			task[0]()
		}
	}
}

func TestAGuessThatHoldsMissesNoAcknowledgedSample(t *testing.T) {
	for seed := range uint64(18) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := &sim{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, refs: map[string]batch.Ref{}, manyMetrics: seed >= 8 && seed < 16, recalls: seed >= 14}
			s.m.Layout = placement.Layout{Shards: 64, Spread: 24, Bundled: seed%2 == 0}
			if s.manyMetrics {
				s.m.Layout.Spread = 2
			}
			st := storetest.NewStore(t)
			for id := range cluster.ShardID(s.m.Layout.Shards) {
				s.shards = append(s.shards, storetest.Open(t, st, id))
			}
			for range 40_000 {
				s.step()
			}
			require.Greater(t, s.held, 500)
			require.Positive(t, s.failed)
			require.Greater(t, s.skipped/s.held, 15)
		})
	}
}

func TestNewsThatIsTooLongIsAGap(t *testing.T) {
	sh := storetest.New(t)
	sh.Entry(batch.News([]placement.Pod{{Name: 1}}))
	first := sh.Position()
	many := make([]placement.Pod, 1<<16)
	sh.Entry(batch.News(many))
	pods, _, ok := sh.News(first)
	require.True(t, ok, "repeats take no room")
	require.Len(t, pods, 1)
	for i := range many {
		many[i].Job = uint64(i)
	}
	sh.Entry(batch.News(many))
	_, second, ok := sh.News(first)
	require.False(t, ok)
	sh.Entry(batch.News([]placement.Pod{{Name: 2}}))
	pods, _, ok = sh.News(second)
	require.True(t, ok)
	require.Equal(t, []placement.Pod{{Name: 2}}, pods)
	_, _, ok = sh.News(cluster.Position{Epoch: second.Epoch + 1, Index: second.Index})
	require.False(t, ok, "a position on another branch of the log")
}

func TestAListThatKeepsFailingIsTriedEverMoreSeldom(t *testing.T) {
	var x hint.Index
	tries, last := 0, time.Duration(0)
	for now := time.Duration(0); now < 2*time.Hour; now += time.Second {
		if x.Claim("huge", now) {
			tries++
			last = now
		}
	}
	require.Less(t, tries, 20)

	x.List(cluster.NewDirectory(placement.Default()), "huge", 0)(nil)
	require.False(t, x.Claim("huge", last+9*time.Second))
	require.True(t, x.Claim("huge", last+10*time.Second))
}
