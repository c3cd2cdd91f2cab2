package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

func TestABacklogUndoesAFalseOutage(t *testing.T) {
	sh := storetest.New(t)
	writer := slices.Concat(valued(1, scrapes('a', 0, 44, 4)), valued(0, scrapes('a', 48, 76, 4)), valued(1, scrapes('a', 80, 100, 4)))
	watched(sh, "up", 110, writer, valued(1, scrapes('b', 1, 25, 4)), heldUntil(78, valued(1, scrapes('b', 29, 101, 4))))
	require.NotContains(t, storedOf(t, sh, "up").V, 0.0, "the standby always had the target")
}

// The standby is cut off for an hour. Meanwhile the writer loses the target, for a while or for good.
func TestALongBacklogUndoesAFalseOutage(t *testing.T) {
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	for name, c := range map[string]struct {
		metric string
		writer []scraped
	}{
		"up":                {"up", slices.Concat(a(15, 1200), valued(0, a(1215, 1500)), a(1515, 4200))},
		"a marker":          {"m", slices.Concat(a(15, 1200), valued(staleMarker, a(1215, 1215)), a(1515, 4200))},
		"a marker for good": {"m", slices.Concat(a(15, 1200), valued(staleMarker, a(1215, 1215)))},
	} {
		for _, offset := range []int64{1, 7, 14} {
			t.Run(name, func(t *testing.T) {
				sh, failed := storetest.New(t), func(v float64) bool { return !(v > 0) }
				watched(sh, c.metric, 4200, c.writer, scrapes('b', 15+offset, 600, 15))
				require.True(t, slices.ContainsFunc(storedOf(t, sh, c.metric).V, failed), "a standby that has stopped looks the same")
				for range 10 {
					sh.Sweep(0)
				}
				sh.Reopen()
				for _, s := range scrapes('b', 600+offset, 4200, 15) {
					offer(sh, c.metric, s)
				}
				for range 2 {
					got := storedOf(t, sh, c.metric)
					require.False(t, slices.ContainsFunc(got.V, failed), "%v", got.V)
					require.Greater(t, got.T[len(got.T)-1], int64(4170_000))
					for i := 1; i < len(got.T); i++ {
						require.InDelta(t, 15_000, got.T[i]-got.T[i-1], 7_500, "before %d", got.T[i])
					}
					sh.RetireAll()
				}
			})
		}
	}
}

func TestAFailureThatNoBacklogRefutesStays(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 200, scrapes('a', 0, 120, 15), valued(staleMarker, scrapes('a', 135, 135, 15)), scrapes('b', 2, 92, 15))
	for sweeps := 0; sh.Usage().Series > 0; sweeps++ {
		require.Less(t, sweeps, 30)
		sh.Sweep(0)
	}
	sh.Reopen()
	require.Equal(t, timesOf(scrapes('a', 0, 135, 15)), storedOf(t, sh, "m").T)
}

// Two series of a target have the same scrapes, and the writer's samples of the second come a little later.
func TestATargetsSeriesAgreeAtEveryScrape(t *testing.T) {
	a, b := func() []scraped { return scrapes('a', 0, 300, 15) }, func(offset int64) []scraped { return scrapes('b', offset, 300, 15) }
	for name, c := range map[string]struct{ a, b []scraped }{
		"a new target":   {slices.Concat(heldUntil(4, a()[:1]), a()[1:]), b(2)},
		"a stall":        {slices.Concat(a()[:5], heldUntil(85, a()[5:])), b(8)},
		"uneven scrapes": {slices.Concat(a()[:5], delayed(7, a()[5:6]), a()[6:]), b(6)},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			watched(sh, "m_bucket", 300, a(), c.b)
			watched(sh, "m_count", 300, c.a, c.b)
			require.Equal(t, storedOf(t, sh, "m_bucket").T, storedOf(t, sh, "m_count").T)
		})
	}
}

// Every series has them at once when a writer stops, so their number sets a node's memory.
func TestASeriesHasFewTentativeSamples(t *testing.T) {
	for name, a := range map[string][]scraped{"the writer stops": scrapes('a', 0, 300, 15), "there is no other": nil} {
		sh, tentative := storetest.New(t), 0
		for _, s := range byArrival(a, scrapes('b', 8, 900, 15)) {
			if len(offer(sh, "m", s).Rejects) > 0 && (a == nil || s.t > 300_000) {
				tentative++
			}
		}
		require.LessOrEqual(t, tentative, 5, name)
	}
}

// standingIn returns a shard in which b's samples from 128 s to 158 s are tentative.
func standingIn(t *testing.T, histograms bool) *storetest.Shard {
	sh := storetest.New(t)
	for _, s := range byArrival(scrapes('a', 0, 120, 15), scrapes('b', 8, 158, 15)) {
		s.asHistogram = histograms
		require.Equal(t, s.replica == 'a' && s.t >= 75_000, len(offer(sh, "m", s).Rejects) == 0, "only what stays is acknowledged: %+v", s)
	}
	return sh
}

func TestReadersLearnThatATentativeSampleHasGone(t *testing.T) {
	for _, histograms := range []bool{false, true} {
		sh := standingIn(t, histograms)
		sh.Reopen()
		require.Equal(t, timesOf(scrapes('a', 0, 120, 15), scrapes('b', 128, 158, 15)), storedOf(t, sh, "m").T)
		found, err := sh.Select(nil, nil, 150_000, 160_000)
		require.NoError(t, err)
		require.Len(t, found, 1)
		var r store.Reader
		require.NoError(t, sh.Each(&r, found, store.Range{MaxT: math.MaxInt64}, func(int) error {
			require.False(t, r.Plain)
			return nil
		}))

		before := sh.Position()
		offer(sh, "m", scraped{replica: 'a', t: 135_000, v: 135, asHistogram: histograms})
		got := storedOf(t, sh, "m")
		require.Equal(t, timesOf(scrapes('a', 0, 135, 15), scrapes('b', 143, 158, 15)), got.T)
		require.Equal(t, histograms, got.Histogram(len(got.T)-1) != nil)
		oldest, _ := sh.Oldest("m", before)
		require.LessOrEqual(t, oldest, int64(128_000))
		rewrites, _ := sh.Rewrites(nil, "m", before)
		require.Len(t, rewrites, 1)
		require.Equal(t, [2]int64{128_000, 135_000}, [2]int64{rewrites[0].MinT, rewrites[0].MaxT})
	}
}

func TestOtherWritersMeetTentativeSamples(t *testing.T) {
	a, b := timesOf(scrapes('a', 0, 120, 15)), timesOf(scrapes('b', 128, 158, 15))
	for name, c := range map[string]struct {
		act    func(*storetest.Shard)
		stored []int64
	}{
		"a deletion": {func(sh *storetest.Shard) {
			sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: 100_000, MaxT: 130_000}).Append(nil))
		}, slices.Concat(a[:7], b[1:])},
		"a plain sender": {func(sh *storetest.Shard) { require.Empty(t, sh.Append(named("m"), 143_000, 143).Rejects) }, slices.Concat(a, b)},
		"an import": {func(sh *storetest.Shard) {
			sh.Write(func(b *batch.Builder) {
				b.From(batch.Sender{Replica: batch.History, Source: 'a'})
				ref := b.Define(named("m"))
				for _, s := range scrapes('a', 0, 150, 15) {
					b.Float(ref, s.t, s.v)
				}
			})
		}, slices.Concat(a, b)},
	} {
		t.Run(name, func(t *testing.T) {
			sh := standingIn(t, false)
			c.act(sh)
			for range 3 {
				require.Equal(t, c.stored, storedOf(t, sh, "m").T)
				sh.Reopen()
				sh.RetireAll()
			}
		})
	}
}

// One copy restarts and compacts at random, while two replicas stall, fail and miss scrapes, and others write and delete.
func TestCopiesAgreeOnTentativeSamples(t *testing.T) {
	list := []uint64{68} // in which a plain sender has the time of a doubted failure
	for seed := range 3 * *seeds {
		list = append(list, seed)
	}
	for _, seed := range slices.Compact(slices.Sorted(slices.Values(list))) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			rng, steady, restless := rand.New(rand.NewPCG(seed, 3)), storetest.New(t), storetest.New(t)
			acked := map[string]float64{}
			// A third copy leaves now and then, and fetches what it has missed.
			traveller, away, trips := storetest.Open(t, storetest.NewStore(t), 7), false, rand.New(rand.NewPCG(seed, 4))
			travel := func() {
				away = !away
				if away {
					traveller.Flush()
					return
				}
				steady.Flush()
				e, err := steady.Export()
				require.NoError(t, err)
				traveller.Shard, err = copyShard(t, e, traveller.Store, nil)
				require.NoError(t, err)
				require.Equal(t, fmt.Sprint(retained(t, steady)), fmt.Sprint(retained(t, traveller)))
			}
			apply := func(entry []byte) batch.Result {
				res := steady.Entry(entry)
				if !away {
					require.Equal(t, res, traveller.Entry(entry))
				}
				require.Equal(t, res, restless.Entry(entry))
				return res
			}
			write := func(from uint32, at int64, v float64) {
				var b batch.Builder
				b.From(batch.Sender{Replica: from})
				b.Float(b.Define(named("up")), at, v)
				if len(apply(b.Append(nil)).Rejects) == 0 {
					acked[fmt.Sprint(named("up"), at)] = v
				}
			}
			var (
				unsent            [2][]scraped
				cut, lost, absent [2]int64
			)
			for now := int64(0); now < 3600_000; now += 15_000 {
				for i := range 2 {
					spell := []*int64{&cut[i], &lost[i], &absent[i]}
					if rng.IntN(12) == 0 {
						*spell[rng.IntN(3)] = now + rng.Int64N(1+rng.Int64N(900_000))
					}
					s := (scraped{t: now + int64(i)*int64(seed%3)*5000, v: 1})
					if now >= absent[i] {
						if now < lost[i] {
							s.v = []float64{0, staleMarker}[seed%2]
						}
						unsent[i] = append(unsent[i], s)
					}
					for ; now >= cut[i] && len(unsent[i]) > 0; unsent[i] = unsent[i][1:] {
						write(uint32(3+2*i), unsent[i][0].t, unsent[i][0].v)
					}
				}
				apply((&batch.Upkeep{Floor: math.MinInt64, Sweep: steady.Sweeps() + rng.Uint64N(9)/8, Releases: steady.Overdue(15 * time.Second)}).Append(nil))
				switch back := now - 15_000*rng.Int64N(8); rng.IntN(40) {
				case 0:
					write(0, back, 7)
				case 1:
					apply((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: back, MaxT: back + 20_000}).Append(nil))
					clear(acked)
				case 2, 3:
					restless.Flush()
					require.NoError(t, restless.Compact())
				case 4, 5, 6, 7:
					restless.Reopen()
				}
				if trips.IntN(8) == 0 {
					travel()
				}
				got := retained(t, restless)
				require.Equal(t, fmt.Sprint(retained(t, steady)), fmt.Sprint(got), "at %d", now)
				for sample, v := range acked {
					require.Contains(t, got, sample)
					require.Equal(t, math.Float64bits(v), math.Float64bits(got[sample]), sample)
				}
			}
			ts := storedOf(t, restless, "up").T
			require.Len(t, slices.Compact(slices.Clone(ts)), len(ts))
		})
	}
}

// The counter rises by 1 a second. The slow replica begins, and has the name that is preferred in the end, or the other.
func TestAWriterWhoseClockIsSlowHandsOverOnceAndShowsNoReset(t *testing.T) {
	for _, c := range []struct{ every, skew int64 }{{15, 25}, {15, 14}, {5, 14}, {15, 40}} {
		for _, names := range []string{"ab", "ba"} {
			for offset := int64(0); offset < c.every; offset += 4 {
				sh, takeovers := storetest.New(t), 0
				slow := changed(scrapes(names[0], 0, 1200, c.every), func(s *scraped) { s.t -= c.skew * 1000 })
				for _, s := range byArrival(slow, scrapes(names[1], 30+offset, 1200, c.every)) {
					res := offer(sh, "m", s)
					about := fmt.Sprintf("%+v, %s, at %d s: %+v", c, names, offset, s)
					got := storedOf(t, sh, "m")
					require.True(t, slices.IsSorted(got.V), "a false reset: %s in %v at %v", about, got.V, got.T)
					takeovers += res.Takeovers
					if s.arrives > 200_000 && c.skew > c.every+5 {
						require.Equal(t, s.replica == names[1], len(res.Rejects) == 0, about)
						require.Equal(t, 1, takeovers, about)
					}
					if s.arrives%90_000 == 0 {
						sh.Reopen()
					}
				}
			}
		}
	}
}

func restoring(name string, ts []int64, vs []float64) []byte {
	var b batch.Builder
	b.From(batch.Sender{Replica: batch.History, Source: batch.OwnBackup})
	ref := b.Define(named(name))
	for i, t := range ts {
		b.Float(ref, t, vs[i])
	}
	return b.Append(nil)
}

// A backup is made while its last samples are tentative.
func TestARestoreBringsBackNoSampleThatGaveWay(t *testing.T) {
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	for name, c := range map[string]struct{ early, late []scraped }{
		"the standby's sample":  {byArrival(a(0, 150), scrapes('b', 12, 162, 15)), byArrival(a(165, 300), scrapes('b', 177, 297, 15))},
		"the standby's samples": {byArrival(a(0, 150), scrapes('b', 12, 192, 15)), byArrival(a(165, 300), scrapes('b', 207, 297, 15))},
		"the writer's marker":   {byArrival(a(0, 150), valued(staleMarker, a(165, 165)), scrapes('b', 3, 153, 15)), scrapes('b', 168, 303, 15)},
	} {
		for _, retires := range []bool{false, true} {
			sh := storetest.New(t)
			watched(sh, "m", 200, c.early)
			backup := storedOf(t, sh, "m")
			watched(sh, "m", 310, heldUntil(201, c.late))
			if retires {
				sh.RetireAll()
				sh.Reopen()
			}
			before, last := storedOf(t, sh, "m").T, len(backup.T)-1
			require.NotContains(t, before, backup.T[last], name)
			for _, from := range []int{0, last} {
				sh.Entry(restoring("m", backup.T[from:], backup.V[from:]))
				require.Equal(t, before, storedOf(t, sh, "m").T, "%s, from sample %d, retired: %t", name, from, retires)
			}
			sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: 164_000, MaxT: math.MaxInt64}).Append(nil))
			sh.Entry(restoring("m", backup.T, backup.V))
			require.Equal(t, backup.T, storedOf(t, sh, "m").T, "%s: what took their place has been deleted", name)
		}
	}
}

func TestARestoreBringsBackADeletedMarkerOfAPair(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 400, scrapes('a', 0, 150, 15), valued(staleMarker, scrapes('a', 165, 165, 15)), scrapes('b', 3, 153, 15),
		valued(staleMarker, scrapes('b', 168, 168, 15)), scrapes('a', 180, 390, 15), scrapes('b', 183, 393, 15))
	backup := storedOf(t, sh, "m")
	for i, at := range backup.T {
		sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: at, MaxT: at}).Append(nil))
		sh.Entry(restoring("m", backup.T[:i+1], backup.V[:i+1]))
		require.Equal(t, backup.T, storedOf(t, sh, "m").T, at)
	}
}

func TestALoadIntoAPairsSeriesKeepsItsLastSample(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 2400, scrapes('a', 0, 885, 15), scrapes('b', 4, 889, 15), scrapes('a', 900, 2400, 60), scrapes('b', 904, 2400, 60))
	before := storedOf(t, sh, "m").T
	for _, from := range []int64{300, 600} {
		sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: from * 1000, MaxT: 600_000}).Append(nil))
		sh.Write(func(b *batch.Builder) {
			b.From(batch.Sender{Replica: batch.History})
			ref := b.Define(named("m"))
			for _, s := range scrapes('a', 300, 600, 15) {
				b.Float(ref, s.t, s.v)
			}
		})
		require.Equal(t, before, storedOf(t, sh, "m").T)
	}
}

// The standby's last samples give way to the writer's, so the series ends before the newest time that the copy knew of it.
func TestACopyKeepsASeriesThatRetiredWithItsNewestSampleWithdrawn(t *testing.T) {
	for late := range int64(4) {
		peer, own, away := storetest.New(t), storetest.Open(t, storetest.NewStore(t), 7), false
		apply := func(entry []byte) {
			peer.Entry(entry)
			if !away {
				own.Entry(entry)
			}
		}
		write := func(name string, from uint32, at int64, sweeps uint64) {
			var b batch.Builder
			b.From(batch.Sender{Replica: from})
			b.Float(b.Define(named(name)), at, float64(at))
			apply(b.Append(nil))
			if from != 3 {
				apply((&batch.Upkeep{Floor: math.MinInt64, Sweep: peer.Sweeps() + sweeps, Releases: peer.Overdue(15 * time.Second)}).Append(nil))
			}
		}
		for i := range int64(21) {
			if i <= 20-late {
				write("paired", 3, i*15_000, 0)
			}
			write("paired", 5, i*15_000+3000, 0)
		}
		for i := 21 - late; i <= 20; i++ {
			write("paired", 3, i*15_000, 0)
		}
		for i := range int64(20) {
			if i == 10 {
				away = true
				own.Flush()
			}
			write("plain", 0, 1e6+i*10_000, uint64(i/12))
		}
		peer.Flush()
		e, err := peer.Export()
		require.NoError(t, err)
		own.Shard, err = copyShard(t, e, own.Store, nil)
		require.NoError(t, err)
		require.Equal(t, retained(t, peer), retained(t, own), late)
	}
}

// The copy has a checkpoint from while the samples were tentative, and fetches the rest.
func TestACopyKnowsWhatGaveWay(t *testing.T) {
	for _, retires := range []bool{false, true} {
		peer, own := storetest.New(t), storetest.Open(t, storetest.NewStore(t), 7)
		for _, s := range byArrival(scrapes('a', 0, 150, 15), scrapes('b', 12, 177, 15)) {
			offer(peer, "m", s)
			offer(own, "m", s)
		}
		own.Flush()
		backup := storedOf(t, peer, "m")
		for _, s := range byArrival(scrapes('a', 165, 300, 15), scrapes('b', 192, 297, 15)) {
			offer(peer, "m", s)
		}
		if retires {
			peer.RetireAll()
		}
		peer.Flush()
		require.NoError(t, peer.Compact())
		e, err := peer.Export()
		require.NoError(t, err)
		own.Shard, err = copyShard(t, e, own.Store, nil)
		require.NoError(t, err)
		for _, sh := range []*storetest.Shard{peer, own} {
			require.Len(t, sh.Entry(restoring("m", backup.T, backup.V)).Rejects, 2)
			require.Equal(t, timesOf(scrapes('a', 0, 300, 15)), storedOf(t, sh, "m").T[:21])
		}
	}
}

// refutedBetweenBackups returns a shard, a backup that ends with a tentative 0, and one from after that has given way.
func refutedBetweenBackups(t *testing.T) (sh *storetest.Shard, older, newer store.Samples) {
	sh = storetest.New(t)
	watched(sh, "up", 340, scrapes('a', 15, 285, 15), valued(0, scrapes('a', 300, 300, 15)), scrapes('b', 18, 198, 15))
	older = storedOf(t, sh, "up")
	watched(sh, "up", 600, heldUntil(341, byArrival(scrapes('a', 315, 585, 15), scrapes('b', 213, 588, 15))))
	newer = storedOf(t, sh, "up")
	require.Contains(t, older.V, 0.0)
	require.NotContains(t, newer.V, 0.0)
	return sh, older, newer
}

func TestWhatGaveWayStaysOutAfterADeletionAndARestore(t *testing.T) {
	sh, older, newer := refutedBetweenBackups(t)
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MaxT: math.MaxInt64}).Append(nil))
	sh.RetireAll()
	sh.Reopen()
	require.NoError(t, sh.Compact())
	sh.Entry(restoring("up", newer.T, newer.V))
	sh.Entry(restoring("up", older.T, older.V))
	require.Equal(t, newer.T, storedOf(t, sh, "up").T)
}

func TestARefutedFailureStaysOutIfItsBackupIsRestoredFirst(t *testing.T) {
	sh, older, newer := refutedBetweenBackups(t)
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MaxT: math.MaxInt64}).Append(nil))
	sh.RetireAll()
	sh.Reopen()
	require.NoError(t, sh.Compact())
	sh.Entry(restoring("up", older.T, older.V))
	sh.Entry(restoring("up", newer.T, newer.V))
	require.Equal(t, newer.T, storedOf(t, sh, "up").T)
}

// The replicas scrape in step, so the success has the time of the failure that it refutes.
func TestARestoreKeepsASuccessAtTheTimeOfARefutedFailure(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "up", 600, scrapes('a', 15, 285, 15), valued(0, scrapes('a', 300, 300, 15)), scrapes('a', 315, 585, 15),
		scrapes('b', 15, 195, 15), heldUntil(500, scrapes('b', 210, 585, 15)))
	backup := storedOf(t, sh, "up")
	require.Contains(t, backup.V, 300.0)
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MaxT: math.MaxInt64}).Append(nil))
	sh.Entry(restoring("up", backup.T, backup.V))
	require.Equal(t, backup.V, storedOf(t, sh, "up").V)
}
