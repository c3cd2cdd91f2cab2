package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/storetest"
)

// point is a sample with the bits of its value, or of a histogram's count.
type point struct {
	t    int64
	bits uint64
}

func pointsOf(s *store.Samples) (list []point) {
	for i, t := range s.T {
		v := s.V[i]
		if h := s.Histogram(i); h != nil {
			v = h.Count
		}
		list = append(list, point{t, math.Float64bits(v)})
	}
	return list
}

func pointsWithin(list []point, mint, maxt int64) (within []point) {
	for _, p := range list {
		if mint <= p.t && p.t <= maxt {
			within = append(within, p)
		}
	}
	return within
}

// pairModel is a shard beside all that it was sent, and what dedup.Choose makes of that as a whole.
type pairModel struct {
	*storetest.Shard
	peer *store.Store // has an older copy of the shard, or none
	// bucket, if set, gets all files now and then.
	bucket *storetest.Bucket
	t      *testing.T
	rng    *rand.Rand
	sent   []storetest.Sample
	shown  map[string][]point
}

func (m *pairModel) choose() {
	m.shown = map[string][]point{}
	for name, list := range storetest.Shown(m.sent) {
		for _, s := range list {
			m.shown[name] = append(m.shown[name], point{s.T, math.Float64bits(s.V)})
		}
	}
}

func (m *pairModel) selectAll(ms ...*labels.Matcher) []store.Series {
	found, err := m.Select(nil, ms, math.MinInt64, math.MaxInt64)
	require.NoError(m.t, err)
	return found
}

// The store chooses a little at a time, as samples come, and keeps the result through retirement, restarts and copies. At every
// point that must equal one choice over everything, and readers must have been told of each difference.
func TestReplicasShowWhatTheFunctionChoosesAndTellEveryChange(t *testing.T) { testReplicas(t, false) }

func TestReplicasShowTheSameFromRemoteFiles(t *testing.T) { testReplicas(t, true) }

func testReplicas(t *testing.T, offloads bool) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 0))}
		if offloads {
			m.bucket = new(storetest.Bucket)
			m.bucket.Attach(m.peer)
			m.bucket.Attach(m.Store)
		}
		sc := storetest.Scrapes{
			Replicas: [][]string{{"a", "b"}, {"a", "b"}, {"", "b"}, {"", "a", "b"}, {"a", "b", "c"}}[m.rng.IntN(5)],
			Interval: []int64{2000, 15_000, 60_000, 120_000}[m.rng.IntN(4)], FaultOneIn: []int{15, 60, 150}[m.rng.IntN(3)],
			Targets: 1, Start: 1e9, Count: 90,
		}
		requests := storetest.RandomReplicas(m.rng, sc)
		for range m.rng.IntN(3) * m.rng.IntN(20) {
			i, j := m.rng.IntN(len(requests)), m.rng.IntN(len(requests))
			requests[i], requests[j] = requests[j], requests[i]
		}
		for len(requests) > 0 {
			var merged storetest.Request
			for more := true; more && len(requests) > 0; more = m.rng.IntN(3) == 0 {
				merged.Samples = append(merged.Samples, requests[0].Samples...)
				requests = requests[1:]
			}
			m.sendAndCheckNews(merged)
			m.disturb(sc)
			m.checkReads(sc)
		}
		m.checkStreams()
	})
}

// The target measures every 10 to 20 s. Each replica takes its latest measurement, and at times loses it or is away.
func TestUnevenTimestampsShowWhatTheFunctionChooses(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 1))}
		sc := storetest.Scrapes{Replicas: []string{"a", "b"}, Interval: 15_000 << (seed % 2), Start: 1e9, Count: 200}
		measured, next := sc.Start, sc.Start
		awayUntil := map[string]int{}
		for i := range 2 * sc.Count {
			now := sc.Start + int64(i)*sc.Interval/2
			for ; next <= now; next += 10_000 + 2*m.rng.Int64N(5000) {
				measured = next
			}
			s := storetest.Sample{Labels: labels.FromStrings("__name__", "m", "instance", "0"), Replica: sc.Replicas[i%2], T: measured, V: float64(measured + int64(i%2))}
			if i < awayUntil[s.Replica] {
				continue
			}
			switch m.rng.IntN(150) {
			case 0:
				s.T, s.V = now+1, math.Float64frombits(value.StaleNaN)
			case 1:
				awayUntil[s.Replica] = i + 4<<m.rng.IntN(7)
			}
			m.sendAndCheckNews(storetest.Request{Samples: []storetest.Sample{s}})
			m.disturb(sc)
			m.checkReads(sc)
		}
	})
}

// The interval changes between seconds and an hour. Guesses come in any order, and often have the time of a sample.
func TestGuessesAndLoneSamplesShowWhatTheFunctionChooses(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 2))}
		senders := [][]string{{""}, {"a", "b"}, {"", "b"}}[seed%3]
		guesses := []string{dedup.Ended.Name(), dedup.Renamed.Name(), dedup.Refuted.Name()}
		sc := storetest.Scrapes{Replicas: slices.Concat(senders, guesses), Interval: 600_000, Start: 1e9, Count: 150}
		send := func(replica string, at int64, v float64) {
			var r storetest.Request
			for _, le := range []string{"1", "2"}[:1+seed%2] {
				r.Samples = append(r.Samples, storetest.Sample{Labels: labels.FromStrings("__name__", "m", "instance", "0", "le", le), Replica: replica, T: at, V: v})
			}
			m.sendAndCheckNews(r)
			m.disturb(sc)
			m.checkReads(sc)
		}
		now, interval, guessed := sc.Start, int64(15_000), sc.Start
		for range sc.Count {
			if m.rng.IntN(20) == 0 {
				interval = []int64{15_000, 60_000, 1000_000, 1800_000, 3600_000}[m.rng.IntN(5)]
			}
			now += interval
			for i, sender := range senders {
				if at := now + int64(i)*interval*3/7; m.rng.IntN(30) > 0 {
					send(sender, at, float64(at))
				}
			}
			for m.rng.IntN(12) == 0 {
				role := m.rng.IntN(len(guesses))
				if guesses[role] != dedup.Refuted.Name() {
					guessed = now + (m.rng.Int64N(9)-4)*interval/2
				}
				send(guesses[role], guessed, math.Float64frombits(value.StaleNaN))
			}
		}
	})
}

// A backfill writes anywhere: into holes, under a backlog that is yet to come, and just after the newest sample.
func TestFilledSamplesShowWhatTheFunctionChooses(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 3))}
		sc := storetest.Scrapes{
			Replicas: [][]string{{"a"}, {"a", "b"}, {"", "b"}}[seed%3], Interval: []int64{15_000, 60_000, 180_000}[m.rng.IntN(3)],
			FaultOneIn: []int{15, 150}[m.rng.IntN(2)], Targets: 1, Start: 1e9, Count: 60,
		}
		filled := map[string]bool{}
		for _, r := range storetest.RandomReplicas(m.rng, sc) {
			m.sendAndCheckNews(r)
			s := r.Samples[0]
			s.Replica = dedup.Filled.Name()
			s.T += (3 - m.rng.Int64N(4<<m.rng.IntN(4))) * sc.Interval / 2
			if key := fmt.Sprint(s.Labels, s.T); !filled[key] && m.rng.IntN(4) == 0 {
				filled[key] = true
				m.sendAndCheckNews(storetest.Request{Samples: []storetest.Sample{s}})
			}
			m.disturb(sc)
			m.checkReads(sc)
		}
	})
}

// A repair revises any sample, some of them several times, and adds some. It may do so at the series' newest time.
func TestRevisionsShowWhatTheFunctionChooses(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := &pairModel{Shard: storetest.Open(t, storetest.NewStore(t), 7), peer: storetest.NewStore(t), t: t, rng: rand.New(rand.NewPCG(seed, 4))}
		sc := storetest.Scrapes{
			Replicas: [][]string{{""}, {""}, {"", "b"}}[seed%3], Interval: []int64{1000, 15_000, 180_000}[m.rng.IntN(3)],
			FaultOneIn: []int{15, 150}[m.rng.IntN(2)], Targets: 1, Start: 1e9, Count: 60,
		}
		revisions := map[string]int{}
		for _, r := range storetest.RandomReplicas(m.rng, sc) {
			m.sendAndCheckNews(r)
			if m.rng.IntN(3) == 0 {
				s := r.Samples[m.rng.IntN(len(r.Samples))]
				s.T += (1 - m.rng.Int64N(2<<m.rng.IntN(5))) * sc.Interval
				s.V = []float64{s.V, 0, 7, math.Float64frombits(value.StaleNaN)}[m.rng.IntN(4)]
				s.Native = s.Native && !value.IsStaleNaN(s.V)
				key := fmt.Sprint(s.Labels, s.T)
				revisions[key]++
				s.Replica = batch.RevisionStream(revisions[key])
				m.sendAndCheckNews(storetest.Request{Samples: []storetest.Sample{s}})
			}
			m.disturb(sc)
			m.checkReads(sc)
		}
	})
}

func (m *pairModel) sendAndCheckNews(r storetest.Request) {
	position, before := m.Position(), m.shown
	newestBefore := map[string]int64{}
	found := m.selectAll()
	for i, newest := range m.Newest(nil, found) {
		newestBefore[found[i].Labels().String()] = newest
	}
	m.Send(r)
	m.sent = append(m.sent, r.Samples...)
	m.choose()
	for _, s := range m.selectAll() {
		name := s.Labels().String()
		newest, known := newestBefore[name]
		if known && newest == store.Retired {
			newest = math.MaxInt64
		}
		m.checkNews(s, position, before[name], newest)
	}
}

// checkNews checks what the shard tells of a series since a position. Changes up to final must be rewrites.
func (m *pairModel) checkNews(s store.Series, since cluster.Position, before []point, final int64) {
	now, metric := m.shown[s.Labels().String()], s.Labels().Get("__name__")
	oldest, _ := m.Oldest(metric, since)
	rewrites, _ := m.Rewrites(nil, metric, since)
	listed, others := m.Late(nil, metric, nil, since)
	pulse := m.Pulses(nil, []store.ID{s.ID})[0]
	for _, p := range slices.Concat(before, now) {
		if slices.Contains(before, p) && slices.Contains(now, p) {
			continue
		}
		require.LessOrEqual(m.t, oldest, p.t, s.Labels())
		isListed := slices.ContainsFunc(listed, func(l labels.Labels) bool { return labels.Equal(l, s.Labels()) })
		require.True(m.t, isListed || others <= p.t, s.Labels())
		rewritten := slices.ContainsFunc(rewrites, func(w store.Rewrite) bool {
			isNamed := w.Series.Same(s.ID) || (w.Any && pulse.Newest != store.Retired)
			return isNamed && w.MinT <= p.t && p.t <= w.MaxT
		})
		appended := p.t > final && (p.t == pulse.Newest || p.t <= pulse.Newest-int64(pulse.Gap))
		require.True(m.t, rewritten || appended, "%v at %d", s.Labels(), p.t)
	}
	if pulse.Newest == store.Retired || len(now) == 0 {
		return
	}
	last := now[len(now)-1]
	require.True(m.t, final == math.MaxInt64 || final <= pulse.Newest)
	require.True(m.t, last.t == pulse.Newest || (pulse.Withdrawn && last.t < pulse.Newest), "%v: %+v", s.Labels(), pulse)
	if pulse.HasValue {
		require.Equal(m.t, last, point{pulse.Newest, math.Float64bits(pulse.Value)})
	}
}

func (m *pairModel) randomRange(sc storetest.Scrapes) (mint, maxt int64) {
	length := m.rng.Int64N(int64(sc.Count) * sc.Interval >> m.rng.IntN(5))
	maxt = m.sent[len(m.sent)-1].T + m.rng.Int64N(2*sc.Interval)
	if m.rng.IntN(2) == 0 {
		maxt = sc.Start + m.rng.Int64N(int64(sc.Count)*sc.Interval)
	}
	return maxt - length, maxt
}

func (m *pairModel) disturb(sc storetest.Scrapes) {
	if m.bucket != nil && m.rng.IntN(15) == 0 {
		m.Offload(m.bucket, slices.MaxFunc(m.sent, func(a, b storetest.Sample) int { return int(a.T - b.T) }).T+1)
	}
	switch n := m.rng.IntN(300); {
	case n < 30:
		m.Sweep(math.MinInt64)
	case n < 34:
		m.RetireAll()
	case n < 38:
		m.RetireAll()
		m.Flush()
	case n < 44:
		m.Flush()
		require.NoError(m.t, m.Compact())
	case n < 48:
		m.Reopen()
	case n < 49:
		mint, maxt := m.randomRange(sc)
		matcher := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "le", "2"), labels.MustNewMatcher(labels.MatchEqual, "instance", "0")}[m.rng.IntN(2)]
		m.Entry((&batch.Deletion{MinT: mint, MaxT: maxt, Selectors: [][]*labels.Matcher{{matcher}}}).Append(nil))
		last := m.sent[len(m.sent)-1]
		m.sent = slices.DeleteFunc(m.sent, func(s storetest.Sample) bool {
			return mint <= s.T && s.T <= maxt && matcher.Matches(s.Labels.Get(matcher.Name))
		})
		m.Send(storetest.Request{Samples: []storetest.Sample{last}})
		m.sent = append(m.sent, last)
		m.choose()
	case n < 53:
		m.Flush()
		export, err := m.Export()
		require.NoError(m.t, err)
		m.Shard.Shard, err = copyShard(m.t, export, m.peer, nil)
		require.NoError(m.t, err)
		m.Store, m.peer = m.peer, m.Store
	}
}

// checkReads tries every way of reading, over a random range.
func (m *pairModel) checkReads(sc storetest.Scrapes) {
	var got store.Samples
	found, shown := m.selectAll(), 0
	for _, s := range found {
		require.NoError(m.t, m.Load(s, math.MinInt64, math.MaxInt64, &got))
		require.Equal(m.t, m.shown[s.Labels().String()], pointsOf(&got), s.Labels())
		shown += min(len(got.T), 1)
	}
	require.Len(m.t, m.shown, shown)

	mint, maxt := m.randomRange(sc)
	m.checkEnds(found, store.Window{After: mint - 1, Until: maxt, Tail: m.rng.IntN(3), KeepsStale: true})
	if m.rng.IntN(2) == 0 {
		var err error
		found, err = m.Selection(nil, mint, maxt).ForOneRead(nil).Next(nil, math.MaxInt)
		require.NoError(m.t, err)
	}
	require.NoError(m.t, readTogether(m.Shard.Shard, found, store.Range{MinT: mint, MaxT: maxt}, func(i int, together *store.Samples, _ bool) error {
		want := pointsWithin(m.shown[found[i].Labels().String()], mint, maxt)
		require.NoError(m.t, m.Load(found[i], mint, maxt, &got))
		require.Equal(m.t, want, pointsOf(&got), found[i].Labels())
		wantStats, wantOK := got.Stats(store.WantSum | store.WantDrops)
		stats, ok, err := m.StatsWith(store.WantSum|store.WantDrops, found[i], mint, maxt)
		require.Equal(m.t, wantOK, ok)
		stats.Skipped = 0 // a cost, which depends on where the samples lie
		require.True(m.t, !ok || fmt.Sprint(stats) == fmt.Sprint(wantStats), "%+v, not %+v", stats, wantStats)
		require.Equal(m.t, want, pointsOf(together), found[i].Labels())
		return err
	}))
}

// checkEnds checks the lanes whose ends the store settles in memory.
func (m *pairModel) checkEnds(found []store.Series, w store.Window) {
	var (
		list store.StripList
		ends store.Ends
	)
	m.Strips(&list, found, 0, store.Range{MinT: w.After + 1, MaxT: w.Until})
	m.EachEnds(&ends, list.Strips, nil, []store.Window{w}, make([]bool, len(list.Strips)), func(strip, _ int) {
		for l := range ends.Lanes.All() {
			lset := found[list.Places[strip][l]].Labels()
			want := pointsWithin(m.shown[lset.String()], w.After+1, w.Until)
			if w.Tail > 0 {
				want = want[max(len(want)-w.Tail, 0):]
			}
			where := fmt.Sprint(lset, w)
			require.Len(m.t, want, ends.Count, where)
			if len(want) > 0 {
				require.Equal(m.t, want[len(want)-1], point{ends.LastT, math.Float64bits(ends.Last[l])}, where)
			}
			if len(want) > 1 {
				require.Equal(m.t, want[0], point{ends.FirstT, math.Float64bits(ends.First[l])}, where)
			}
		}
	})
}

// checkStreams looks for every sample that was sent.
func (m *pairModel) checkStreams() {
	want, got := map[string]bool{}, map[string]bool{}
	for _, s := range m.sent {
		want[fmt.Sprint(s.Stream(), point{s.T, math.Float64bits(s.V)})] = true
	}
	for _, s := range m.selectAll(batch.EveryStream()) {
		var samples store.Samples
		require.NoError(m.t, m.Load(s, math.MinInt64, math.MaxInt64, &samples))
		for _, p := range pointsOf(&samples) {
			require.False(m.t, got[fmt.Sprint(s.Labels(), p)], "a sample is given twice")
			got[fmt.Sprint(s.Labels(), p)] = true
		}
	}
	require.Equal(m.t, want, got)
}
