package store_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

// scraped is a sample of a replica, 'a' or 'b', and when it reaches the shard. Times are in milliseconds.
type scraped struct {
	replica     byte
	t, arrives  int64
	v           float64
	asHistogram bool
}

var staleMarker = math.Float64frombits(value.StaleNaN)

// scrapes returns a replica's samples of a counter over the given seconds. They arrive at once.
func scrapes(replica byte, from, to, every int64) (list []scraped) {
	for s := from; s <= to; s += every {
		list = append(list, scraped{replica: replica, t: s * 1000, arrives: s * 1000, v: float64(s)})
	}
	return list
}

func changed(list []scraped, change func(*scraped)) []scraped {
	for i := range list {
		change(&list[i])
	}
	return list
}

func valued(v float64, list []scraped) []scraped { return changed(list, func(s *scraped) { s.v = v }) }

func heldUntil(second int64, list []scraped) []scraped {
	return changed(list, func(s *scraped) { s.arrives = max(s.arrives, second*1000) })
}

func offer(sh *storetest.Shard, name string, s scraped) batch.Result {
	return sh.Write(func(b *batch.Builder) {
		ref := b.Define(named(name))
		b.From(batch.Sender{Replica: 2*uint32(s.replica) + 1})
		if s.asHistogram {
			b.Histogram(ref, s.t, nil, &histogram.FloatHistogram{Count: s.v, ZeroCount: s.v, Sum: 1})
		} else {
			b.Float(ref, s.t, s.v)
		}
	})
}

func byArrival(lists ...[]scraped) []scraped {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, func(a, b scraped) int { return cmp.Compare(a.arrives, b.arrives) })
	return all
}

func storedOf(t *testing.T, sh *storetest.Shard, name string) (out store.Samples) {
	found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	require.Len(t, found, 1)
	require.NoError(t, sh.Load(found[0], math.MinInt64, math.MaxInt64, &out))
	return out
}

func timesOf(lists ...[]scraped) (ts []int64) {
	for _, s := range slices.Concat(lists...) {
		ts = append(ts, s.t)
	}
	return ts
}

func TestWhichReplicaIsStored(t *testing.T) {
	type runs = [][]scraped
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	histograms := func(list []scraped) []scraped { return changed(list, func(s *scraped) { s.asHistogram = true }) }
	for name, c := range map[string]struct {
		metric       string
		sent, stored runs
	}{
		"both are well":                 {sent: runs{a(0, 300), b(8, 308)}, stored: runs{a(0, 300)}},
		"only the standby has it":       {sent: runs{b(8, 98)}, stored: runs{b(8, 98)}},
		"the same timestamps":           {sent: runs{a(0, 90), b(0, 150)}, stored: runs{a(0, 150)}},
		"the first to scrape is slower": {sent: runs{heldUntil(4, a(0, 90)), b(2, 92)}, stored: runs{a(0, 90)}},
		"the writer dies and returns":   {sent: runs{a(0, 60), a(200, 290), b(8, 293)}, stored: runs{a(0, 60), b(68, 293)}},
		"histograms":                    {sent: runs{histograms(a(0, 60)), histograms(b(8, 113))}, stored: runs{a(0, 60), b(68, 113)}},
		"the writer is cut off":         {sent: runs{a(0, 60), heldUntil(200, a(75, 300)), b(8, 293)}, stored: runs{a(0, 60), b(68, 293)}},
		"and for under four scrapes":    {sent: runs{a(0, 60), heldUntil(120, a(75, 300)), b(8, 293)}, stored: runs{a(0, 300)}},
		"the writer restarts quickly":   {sent: runs{a(0, 60), a(82, 142), b(8, 143)}, stored: runs{a(0, 60), b(68, 143)}},
		"each dies in turn":             {sent: runs{a(0, 60), a(150, 300), b(8, 203)}, stored: runs{a(0, 60), b(68, 203), a(225, 300)}},
		"a backlog fills a hole":        {sent: runs{a(0, 60), a(210, 300), heldUntil(400, b(8, 293))}, stored: runs{a(0, 60), b(68, 188), a(210, 300)}},
		"a backlog from before":         {sent: runs{a(300, 390), heldUntil(400, b(7, 382))}, stored: runs{b(7, 292), a(300, 390)}},
		"one scrape in 5 s is missed": {
			sent:   runs{scrapes('a', 0, 20, 5), scrapes('a', 30, 50, 5), scrapes('b', 1, 51, 5)},
			stored: runs{scrapes('a', 0, 20, 5), b(26, 26), scrapes('a', 30, 50, 5)},
		},
		"five minutes between scrapes": {
			sent:   runs{scrapes('a', 0, 1500, 300), scrapes('b', 160, 1660, 300)},
			stored: runs{scrapes('a', 0, 1500, 300)},
		},
		"a hole after the first scrape": {sent: runs{a(0, 0), a(105, 150), heldUntil(125, b(8, 158))}, stored: runs{a(0, 0), b(8, 83), a(105, 150)}},
		"a short stall":                 {sent: runs{a(0, 60), heldUntil(85, a(75, 240)), b(8, 233)}, stored: runs{a(0, 240)}},
		"a stall that recurs": {
			sent:   runs{a(0, 60), heldUntil(85, a(75, 240)), heldUntil(265, a(255, 600)), b(8, 593)},
			stored: runs{a(0, 600)},
		},
		"the writer loses the target": {sent: runs{a(0, 60), valued(staleMarker, a(75, 75)), a(150, 180), b(8, 188)}, stored: runs{a(0, 60), b(68, 188)}},
		"the standby loses it":        {sent: runs{a(0, 150), b(8, 53), valued(staleMarker, b(68, 68))}, stored: runs{a(0, 150)}},
		"the target ends": {
			sent:   runs{a(0, 60), valued(staleMarker, a(75, 75)), b(8, 68), valued(staleMarker, b(83, 83))},
			stored: runs{a(0, 60), b(68, 83)},
		},
		"up is 1 while either reaches the target": {
			metric: "up", sent: runs{valued(1, a(0, 60)), valued(0, a(75, 180)), valued(1, b(8, 188))}, stored: runs{a(0, 60), b(68, 188)},
		},
		"up is 0 once, if neither does": {metric: "up", sent: runs{valued(0, a(0, 90)), valued(0, b(8, 98))}, stored: runs{a(0, 90)}},
		"the standby's clock is ahead": {
			sent:   runs{a(0, 60), changed(b(9, 114), func(s *scraped) { s.v -= 11 })},
			stored: runs{a(0, 60), b(84, 114)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			metric := cmp.Or(c.metric, "m")
			for _, reopens := range []bool{false, true} {
				sh := storetest.New(t)
				for i, s := range byArrival(c.sent...) {
					offer(sh, metric, s)
					offer(sh, metric, s)
					if reopens && i%3 == 0 { // after a resend
						sh.Reopen()
					}
				}
				require.Equal(t, timesOf(c.stored...), storedOf(t, sh, metric).T)
			}
		})
	}
}

// The series of a target are in many requests, which arrive in any order, and one of which may be held up.
func TestSeriesWithTheSameScrapesEndWithTheSameWriter(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		every := []int64{2000, 5000, 15_000, 30_000}[seed%4]
		troubled, stalls := 30*every, seed%3 == 0
		var streams [2][]scraped
		away := r.Int64N(20) * every // both leave a hole after their first scrape, if it is not 0
		for i := range streams {
			first := r.Int64N(every)
			for at := first; at < 3*troubled+400_000; at += every {
				s := scraped{replica: byte('a' + i), t: at, v: float64(at)}
				if at < troubled && r.IntN(20) == 0 {
					s.v = staleMarker
				}
				streams[i] = append(streams[i], s)
				if at == first && seed%2 == 0 {
					at += away
				} else if at < troubled && r.IntN(15) == 0 {
					at += r.Int64N(4 * every)
				}
			}
		}
		sh := storetest.New(t)
		var ends [][]int64
		for series := range 4 {
			var sent []scraped
			for _, stream := range streams {
				flush, stall := r.Int64N(5000), r.Int64N(troubled)
				for _, s := range stream {
					s.arrives = (s.t+flush+4999)/5000*5000 - flush
					if stalls && s.t >= stall {
						s.arrives = max(s.arrives, stall+10*every)
					}
					sent = append(sent, s)
				}
			}
			name := fmt.Sprint("m", series)
			for _, s := range byArrival(sent) {
				offer(sh, name, s)
			}
			got := storedOf(t, sh, name)
			require.True(t, slices.IsSorted(slices.DeleteFunc(got.V, math.IsNaN)), "a false reset, seed %d", seed)
			ends = append(ends, got.T[len(got.T)-5:])
		}
		require.Equal(t, slices.Repeat(ends[:1], len(ends)), ends, "seed %d", seed)
	}
}

func TestAfterAHoleInBothTheFirstToScrapeWritesWhoeverArrivesFirst(t *testing.T) {
	for _, before := range []int64{0, 60} {
		for _, aIsFirst := range []int64{-2, 2} {
			for _, slow := range []byte("ab") {
				sh := storetest.New(t)
				a, b := scrapes('a', 200, 290, 15), scrapes('b', 200+aIsFirst, 290+aIsFirst, 15)
				for _, s := range byArrival(scrapes('a', 0, before, 15), changed(slices.Concat(a, b), func(s *scraped) {
					if s.replica == slow {
						s.arrives += 4000
					}
				})) {
					offer(sh, "m", s)
				}
				if aIsFirst < 0 {
					a = b
				}
				got := storedOf(t, sh, "m").T
				require.Equal(t, timesOf(a[2:]), got[len(got)-5:], "%d s before the hole, b %d s after a, %c is slow", before, aIsFirst, slow)
			}
		}
	}
}

func TestHolesThatFollowEachOtherAreAllFilled(t *testing.T) {
	for _, c := range []struct {
		every            int64
		missed           []int64
		lateFrom, lateTo int64 // the standby's scrapes that come as a backlog
	}{
		{every: 2, missed: []int64{20, 22}},
		{every: 2, missed: []int64{20, 22, 24, 25}},
		{every: 2, missed: []int64{18, 20, 21, 22, 23, 24, 25, 26, 27, 28}, lateFrom: 23, lateTo: 30},
		{every: 15, missed: []int64{18, 20, 21, 22}, lateFrom: 18, lateTo: 24},
		{every: 15, missed: []int64{20, 21, 22, 23, 24, 25, 26, 27, 29}, lateFrom: 20, lateTo: 31},
	} {
		ms := c.every * 1000
		writer := slices.DeleteFunc(scrapes('a', 0, 40*c.every, c.every), func(s scraped) bool { return slices.Contains(c.missed, s.t/ms) })
		standby := changed(scrapes('b', 0, 40*c.every, c.every), func(s *scraped) {
			if k := s.t / ms; c.lateFrom <= k && k < c.lateTo {
				s.arrives = c.lateTo * ms
			}
			s.t, s.arrives, s.v = s.t+ms*65/100, s.arrives+ms*65/100, s.v+0.65*float64(c.every)
		})
		sh := storetest.New(t)
		for _, s := range byArrival(writer, standby) {
			offer(sh, "m", s)
		}
		stored := storedOf(t, sh, "m").T
		require.GreaterOrEqual(t, stored[len(stored)-1], 39*ms)
		for i := 1; i < len(stored); i++ {
			require.LessOrEqual(t, stored[i]-stored[i-1], ms*3/2, "%+v: before %d", c, stored[i])
		}
	}
}

func TestAHistoryIsStoredWhereNoOtherReplicaIs(t *testing.T) {
	type runs = [][]scraped
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	for name, c := range map[string]struct{ live, histories, later, stored runs }{
		"over the other replica":   {live: runs{b(68, 158)}, histories: runs{a(0, 210)}, stored: runs{a(0, 60), b(68, 158), a(180, 210)}},
		"over both":                {live: runs{a(30, 60), b(38, 158)}, histories: runs{a(0, 120)}, stored: runs{a(0, 60), b(68, 158)}},
		"one sample":               {live: runs{b(8, 98)}, histories: runs{a(45, 45)}, stored: runs{b(8, 98)}},
		"both are imported":        {histories: runs{a(0, 60), a(150, 180), b(8, 173)}, stored: runs{a(0, 60), b(68, 128), a(150, 180)}},
		"past what the pair wrote": {live: runs{b(8, 38)}, histories: runs{a(0, 90)}, later: runs{b(53, 128)}, stored: runs{a(0, 0), b(8, 38), a(60, 90), b(98, 128)}},
		"b's clock is ahead": {
			live: runs{changed(b(69, 99), func(s *scraped) { s.v -= 11 })}, histories: runs{a(0, 90)}, stored: runs{a(0, 45), b(69, 99)},
		},
		"its own uneven pieces, in any order": {
			histories: runs{a(0, 30), a(63, 93), a(31, 31), a(32, 62), a(0, 30)}, stored: runs{a(0, 30), a(31, 31), a(32, 62), a(63, 93)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			for _, s := range byArrival(c.live...) {
				offer(sh, "m", s)
			}
			sh.Write(func(b *batch.Builder) {
				b.From(batch.Sender{Replica: batch.History})
				for _, history := range c.histories {
					b.EndRun()
					ref := b.Define(named("m"))
					for _, s := range history {
						b.Float(ref, s.t, s.v)
					}
				}
			})
			for _, s := range byArrival(c.later...) {
				offer(sh, "m", s)
			}
			require.Equal(t, timesOf(c.stored...), storedOf(t, sh, "m").T)
		})
	}
}

func TestAPairCarriesOnASeriesThatIsStored(t *testing.T) {
	sh := storetest.New(t)
	sh.AppendAll(named("m"), []int64{0, 15_000, 30_000}, []float64{0, 15, 30})
	for _, s := range byArrival(scrapes('b', 16, 76, 15), scrapes('a', 45, 75, 15)) {
		offer(sh, "m", s)
	}
	require.Equal(t, []int64{0, 15_000, 30_000, 46_000, 61_000, 76_000}, storedOf(t, sh, "m").T)
}

func TestAnExclusiveSenderHasASeriesUntilItRetires(t *testing.T) {
	sh, at := storetest.New(t), int64(0)
	stores := func(sender uint32) bool {
		at++
		return !slices.ContainsFunc(sh.Write(func(b *batch.Builder) {
			if sender != 0 {
				b.From(batch.Sender{Replica: sender, Past: batch.Sought})
			}
			b.Float(b.Define(named("m")), at, 1)
		}).Rejects, func(x batch.Reject) bool { return x.Cause == batch.Taken })
	}
	require.Equal(t, []bool{true, true, false}, []bool{stores(0), stores(2), stores(4)})
	sh.Reopen()
	require.Equal(t, []bool{false, true}, []bool{stores(4), stores(2)})
	sh.RetireAll()
	require.Equal(t, []bool{true, false}, []bool{stores(4), stores(2)})
	require.Equal(t, []int64{1, 2, 5, 6}, storedOf(t, sh, "m").T)
}

func TestWhatIsHeldWhenBothEndIsStored(t *testing.T) {
	sh := storetest.New(t)
	for _, s := range byArrival(scrapes('a', 0, 30, 15), scrapes('b', 10, 40, 15)) {
		offer(sh, "m", s)
	}
	sh.RetireAll()
	sh.RetireAll()
	sh.Reopen()
	require.Equal(t, []int64{0, 15_000, 30_000, 40_000}, storedOf(t, sh, "m").T)
	require.Zero(t, sh.Usage().Series)
}

func TestADeletionTakesWhatAStandbyHolds(t *testing.T) {
	for name, c := range map[string]struct {
		mint, maxt int64
		later      []scraped
		stored     []int64
	}{
		"the series does not come back":   {maxt: math.MaxInt64},
		"what is past the range stays":    {maxt: 35_000, stored: []int64{40_000}},
		"the range has only what is held": {mint: 35_000, maxt: math.MaxInt64, stored: []int64{0, 15_000, 30_000}},
		"either may fill the hole":        {maxt: math.MaxInt64, later: scrapes('b', 25, 25, 15), stored: []int64{25_000}},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			for _, s := range byArrival(scrapes('a', 0, 30, 15), scrapes('b', 10, 40, 15)) {
				offer(sh, "m", s)
			}
			sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: c.mint, MaxT: c.maxt}).Append(nil))
			for _, s := range c.later {
				offer(sh, "m", s)
			}
			sh.RetireAll()
			if c.stored != nil {
				require.Equal(t, c.stored, storedOf(t, sh, "m").T)
				return
			}
			found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
			require.NoError(t, err)
			require.Empty(t, found)
		})
	}
}

// Two replicas with Prometheus' batching scrape a counter, a little later than their timestamps say. The writer dies, and returns.
func TestRandomPairs(t *testing.T) {
	for seed := range uint64(300) {
		r, sh := rand.New(rand.NewPCG(seed, 0)), storetest.New(t)
		every := []int64{1000, 5000, 15_000, 30_000, 60_000}[seed%5]
		dies, end := 30*every+r.Int64N(every), 90*every
		phase := map[byte]int64{'a': 0, 'b': 1 + r.Int64N(every-1)}
		var sent []scraped
		for _, replica := range []byte("ab") {
			flush, slow := r.Int64N(5000), r.Int64N(min(every, 4000))
			for at := phase[replica]; at < end; at += every {
				s := scraped{replica: replica, t: at, arrives: (at+flush+4999)/5000*5000 - flush, v: float64(at + slow)}
				if replica == 'b' || s.arrives < dies || at > 60*every {
					sent = append(sent, s)
				}
			}
		}
		takeovers, tookOverAt := 0, int64(0)
		for _, s := range byArrival(sent) {
			if n := offer(sh, "m", s).Takeovers; n > 0 {
				takeovers, tookOverAt = takeovers+n, s.arrives
			}
		}
		got, about := storedOf(t, sh, "m"), fmt.Sprintf("seed %d", seed)
		require.Equal(t, 1, takeovers, about)
		require.LessOrEqual(t, tookOverAt-dies, 2*every+10_000, about)
		require.True(t, slices.IsSorted(got.V), "a false reset, %s", about)
		require.Greater(t, got.T[len(got.T)-1], end-2*every, about)
		for i := 1; i < len(got.T); i++ {
			gap := got.T[i] - got.T[i-1]
			require.True(t, gap >= every/2 && gap <= 2*every, "a gap of %d ms, %s", gap, about)
		}
	}
}
