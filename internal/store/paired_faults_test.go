package store_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

// watched offers samples as they arrive, while a primary looks for overdue writers each second until the given one.
func watched(sh *storetest.Shard, name string, until int64, sent ...[]scraped) {
	coming := byArrival(sent...)
	for second := range until + 1 {
		for ; len(coming) > 0 && coming[0].arrives <= second*1000; coming = coming[1:] {
			offer(sh, name, coming[0])
		}
		if due := sh.Overdue(time.Second); len(due) > 0 {
			sh.Entry((&batch.Upkeep{Floor: math.MinInt64, Releases: due}).Append(nil))
		}
	}
}

func delayed(seconds int64, list []scraped) []scraped {
	return changed(list, func(s *scraped) { s.arrives += seconds * 1000 })
}

func TestWhatAPairHasStoredByThen(t *testing.T) {
	type runs = [][]scraped
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	for name, c := range map[string]struct {
		metric       string
		until        int64
		sent, stored runs
	}{
		"the writer stops, and the series ends": {
			until: 100, sent: runs{a(0, 60), b(2, 62), valued(staleMarker, b(77, 77))}, stored: runs{a(0, 60), b(77, 77)},
		},
		"the writer stops, and the series ends with no marker": {until: 100, sent: runs{a(0, 60), b(8, 68)}, stored: runs{a(0, 60), b(68, 68)}},
		"the standby stops, and the series ends": {
			until: 100, sent: runs{a(0, 60), valued(staleMarker, a(75, 75)), b(2, 62)}, stored: runs{a(0, 75)},
		},
		"the standby stops, and the target goes down": {
			metric: "up", until: 100, sent: runs{valued(1, a(0, 60)), valued(0, a(75, 90)), valued(1, b(2, 62))}, stored: runs{a(0, 90)},
		},
		"the writer of a slow target stops": {until: 100, sent: runs{delayed(13, a(0, 60)), delayed(13, b(5, 95))}, stored: runs{a(0, 60), b(80, 80)}},
		"the standby's failures come sooner than the writer's successes": {
			metric: "up", until: 200, sent: runs{delayed(9, valued(1, a(0, 180))), delayed(9, valued(1, b(22, 52))), valued(0, b(67, 187))}, stored: runs{a(0, 180)},
		},
		"nobody can write while the standby is failing": {
			metric: "up", until: 200,
			sent:   runs{valued(1, a(0, 60)), heldUntil(154, valued(1, a(75, 180))), valued(0, b(8, 68)), heldUntil(150, valued(0, b(83, 188)))},
			stored: runs{a(0, 180)},
		},
		"the writer's backlog has failures, and the standby's comes later": {
			metric: "up", until: 200,
			sent:   runs{valued(1, a(0, 60)), valued(1, b(8, 53)), heldUntil(150, slices.Concat(valued(1, a(75, 105)), valued(0, a(120, 180)))), heldUntil(154, valued(1, b(68, 188)))},
			stored: runs{a(0, 105), b(113, 188)},
		},
		"a report goes with up": {
			metric: "scrape_samples_scraped", until: 200, sent: runs{valued(9, a(0, 60)), valued(0, a(75, 180)), valued(9, b(8, 188))}, stored: runs{a(0, 60), b(68, 188)},
		},
		"a takeover is sent again": {until: 200, sent: runs{a(0, 60), b(1, 91), heldUntil(92, b(61, 91))}, stored: runs{a(0, 60), b(76, 91)}},
		"the sample at the seam comes last": {
			until: 200, sent: runs{a(0, 60), b(1, 46), b(76, 166), heldUntil(170, b(61, 61))}, stored: runs{a(0, 60), b(76, 166)},
		},
		"the interval is raised": {
			until:  400,
			sent:   runs{scrapes('a', 0, 40, 5), scrapes('b', 1, 41, 5), scrapes('a', 50, 350, 60), scrapes('b', 70, 370, 60)},
			stored: runs{scrapes('a', 0, 40, 5), a(50, 50), scrapes('a', 110, 350, 60)},
		},
		"the writer misses a scrape after both have missed many": {
			until:  400,
			sent:   runs{a(0, 60), b(1, 61), scrapes('a', 90, 240, 30), scrapes('b', 91, 211, 30), b(226, 241)},
			stored: runs{a(0, 60), scrapes('a', 90, 210, 30), b(226, 226), a(240, 240)},
		},
		"a late backlog has a reset": {
			until: 500,
			sent: runs{a(0, 60), a(150, 450), b(8, 53), heldUntil(460, b(203, 443)),
				heldUntil(470, slices.Concat(b(68, 83), changed(b(98, 128), func(s *scraped) { s.v -= 90 })))},
			stored: runs{a(0, 60), b(68, 128), a(150, 450)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			sh, metric := storetest.New(t), c.metric
			if metric == "" {
				metric = "m"
			}
			watched(sh, metric, c.until, c.sent...)
			require.Equal(t, timesOf(c.stored...), storedOf(t, sh, metric).T)
		})
	}
}

func TestSeriesWithDifferentPastsEndWithTheSameWriter(t *testing.T) {
	sh := storetest.New(t)
	a, b := scrapes('a', 0, 900, 15), scrapes('b', 8, 908, 15)
	watched(sh, "whole", 900, a, b)
	watched(sh, "lost_a_request", 900, a[:10], a[11:], b)
	watched(sh, "came_back_from_retirement", 900, a[11:], b[10:])
	for _, name := range []string{"whole", "lost_a_request", "came_back_from_retirement"} {
		got := storedOf(t, sh, name).T
		require.Equal(t, timesOf(a[35:]), got[len(got)-26:], name)
	}
}

func TestASeriesThatRetiresBetweenScrapesIsStoredOnce(t *testing.T) {
	sh, a := storetest.New(t), scrapes('a', 0, 5400, 900)
	for i, b := range scrapes('b', 100, 5500, 900) {
		offer(sh, "m", a[i])
		offer(sh, "m", b)
		sh.RetireAll()
	}
	require.Equal(t, timesOf(a), storedOf(t, sh, "m").T)
}

func TestAStandbyMayWriteAnythingWhereAllWasDeleted(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 1200, scrapes('a', 0, 1200, 60), scrapes('b', 7, 1147, 60))
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MaxT: math.MaxInt64}).Append(nil))
	corrected := changed(scrapes('b', 7, 1192, 15), func(s *scraped) { s.v = float64(s.t % 200_000) })
	for _, s := range corrected {
		require.Empty(t, offer(sh, "m", s).Rejects)
	}
	require.Equal(t, timesOf(corrected), storedOf(t, sh, "m").T)
}

// Some copies applied these entries under 0.2.0, which stores b's sample at 61 s when it comes again.
func TestEntriesOfTheLastReleaseKeepTheirOutcome(t *testing.T) {
	sent := slices.Concat(byArrival(scrapes('a', 0, 60, 15), scrapes('b', 1, 91, 15)), scrapes('b', 61, 61, 15), scrapes('a', 99, 99, 15))
	for reopenAt := range sent {
		sh := storetest.New(t)
		for i, s := range sent {
			var b batch.Builder
			b.From(batch.Sender{Replica: 2*uint32(s.replica) + 1})
			b.Float(b.Define(named("m")), s.t, s.v)
			entry := b.Append(nil)
			entry[0] = 2 // the version
			sh.Entry(entry)
			if i == reopenAt {
				sh.Reopen()
			}
		}
		require.Equal(t, timesOf(scrapes('a', 0, 60, 15), scrapes('b', 61, 91, 15)), storedOf(t, sh, "m").T)

		// The writer, the interval and the held sample carry over.
		require.NotEmpty(t, offer(sh, "m", scrapes('a', 92, 92, 15)[0]).Rejects)
		require.Equal(t, []batch.Reject{{Cause: batch.Standby}}, offer(sh, "m", scrapes('b', 121, 121, 15)[0]).Rejects, "it follows a hole, so it is tentative")
		require.Equal(t, []int64{91_000, 99_000, 121_000}, storedOf(t, sh, "m").T[7:])
	}
}

// A reload gives a replica a new offset, so that one gap is short. That is no new interval, even if it divides the old.
func TestOneShortGapInAReplicasScrapesDoublesNothing(t *testing.T) {
	for short := int64(1); short < 30; short++ {
		for _, offset := range []int64{2, 11, 15, 26} {
			for _, ofWriter := range []bool{true, false} {
				sh, a, b := storetest.New(t), scrapes('a', 0, 600, 30), scrapes('b', offset, 590, 30)
				if ofWriter {
					a = slices.Concat(a[:11], scrapes('a', 300+short, 620, 30))
				} else {
					b = slices.Concat(b[:11], scrapes('b', 300+offset+short, 590, 30))
				}
				for _, s := range byArrival(a, b) {
					offer(sh, "m", s)
				}
				require.Equal(t, timesOf(a), storedOf(t, sh, "m").T, "a gap of %d s, b at %d s, the writer's: %t", short, offset, ofWriter)
			}
		}
	}
}

func TestAPlainSenderCannotReplaceATentativeSample(t *testing.T) {
	sh := standingIn(t, false)
	require.Equal(t, []batch.Reject{{Cause: batch.Conflict}}, sh.Append(named("m"), 143_000, 7).Rejects)
	for range 2 {
		require.Equal(t, []float64{128, 143, 158}, storedOf(t, sh, "m").V[9:])
		sh.Reopen()
		sh.RetireAll()
	}
}

// Both replicas put a 0 at a counter's birth, less than an interval before their first scrapes.
func TestAShortFirstGapDoublesNothing(t *testing.T) {
	for _, every := range []int64{5, 15, 60} {
		for first := int64(1); first <= every; first += every/10 + 1 {
			for second := int64(1); second <= every; second += every/10 + 1 {
				sh := storetest.New(t)
				a := slices.Concat(heldUntil(first, scrapes('a', 0, 0, 1)), scrapes('a', first, 9*every+30, every))
				b := slices.Concat(heldUntil(second, scrapes('b', 0, 0, 1)), scrapes('b', second, 9*every+30, every))
				for _, s := range byArrival(a, b) {
					offer(sh, "m", s)
				}
				got := storedOf(t, sh, "m").T
				for i := 2; i < len(got); i++ {
					require.InDelta(t, every*1000, got[i]-got[i-1], float64(every*500), "every %d s, from %d and %d: %v", every, first, second, got)
				}
			}
		}
	}
}

func TestABacklogDoesNotDoubleARetiredSeriesOfOneScrape(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 20, scrapes('a', 0, 0, 15), valued(staleMarker, scrapes('a', 15, 15, 15)))
	sh.RetireAll()
	watched(sh, "m", 20, scrapes('b', 1, 1, 15), valued(staleMarker, scrapes('b', 16, 16, 15)))
	require.Equal(t, []float64{0}, slices.DeleteFunc(storedOf(t, sh, "m").V, math.IsNaN))
}

// The target is down for both replicas, or for the writer alone, while the standby is cut off. Its backlog then comes twice.
func TestABacklogKeepsATrueOutageAndUndoesAFalseOne(t *testing.T) {
	for metric, failure := range map[string]float64{"up": 0, "m": staleMarker} {
		for _, every := range []int64{2, 15} {
			for _, missed := range []int64{1, 3} {
				for offset := int64(0); offset < every*1000; offset += every * 160 {
					for _, both := range []bool{true, false} {
						scrape := func(replica byte, offset int64, fails bool) (list []scraped) {
							for n := range int64(70) {
								s := scraped{replica: replica, t: n*every*1000 + offset, arrives: n*every*1000 + offset, v: 1}
								if fails && 40 <= n && n < 40+missed {
									s.v = failure
									if metric == "m" && n > 40 {
										continue
									}
								}
								list = append(list, s)
							}
							return list
						}
						sh, b := storetest.New(t), scrape('b', offset, both)
						for _, s := range byArrival(scrape('a', 0, true), b[:20], heldUntil(62*every, b[20:]), heldUntil(66*every, slices.Clone(b[20:58]))) {
							offer(sh, metric, s)
						}
						got, failures := storedOf(t, sh, metric), int64(0)
						about := fmt.Sprintf("%s every %d s, %d missed, offset %d, by both: %t: %v %v", metric, every, missed, offset, both, got.T[38:46], got.V[38:46])
						for i := 1; i < len(got.T); i++ {
							if got.V[i] != 1 {
								failures++
							}
							if metric == "up" || !both {
								require.InDelta(t, every*1000, got.T[i]-got.T[i-1], float64(every*500), about)
							}
						}
						switch {
						case !both:
							require.Zero(t, failures, about)
						case metric == "up":
							require.Equal(t, missed, failures, about)
						default:
							require.NotZero(t, failures, about)
						}
					}
				}
			}
		}
	}
}

// All of the backlog is left out, so the series has nothing in memory that shows its end.
func TestASeriesThatAStandbysBacklogRevivesHasEnded(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	began := now.Unix() - 300
	life := func(replica byte, from int64) []scraped {
		return slices.Concat(scrapes(replica, from, from+6, 2), valued(staleMarker, scrapes(replica, from+8, from+8, 2)))
	}
	for _, s := range life('a', began) {
		offer(sh, "m", s)
	}
	sh.RetireAll()
	sh.Flush()
	for _, s := range life('b', began-1) {
		offer(sh, "m", s)
	}
	var live []store.Vitals
	sh.EachLive(func(v store.Vitals) { live = append(live, v) })
	require.Len(t, live, 1)
	require.True(t, live[0].Ended(now))
	require.GreaterOrEqual(t, live[0].Heard, now.UnixMilli(), "it came late, so others should wait for its room")
	_, found := sh.Ended(now, nil)
	require.Len(t, found, 1)
	before := storedOf(t, sh, "m").T
	sh.Entry((&batch.Upkeep{Floor: math.MinInt64, Ended: found}).Append(nil))
	require.Zero(t, sh.Usage().Series)
	require.Equal(t, before, storedOf(t, sh, "m").T)
}

// Both have ended the series. Then only a sees it, for one scrape, and later it is back for both.
func TestAMarkerStaysThatTheOtherReplicaHadNoSeriesFor(t *testing.T) {
	sh := storetest.New(t)
	once := func(replica byte, at int64) []scraped {
		return slices.Concat(scrapes(replica, at, at, 15), valued(staleMarker, scrapes(replica, at+15, at+15, 15)))
	}
	for _, s := range byArrival(once('b', 9), once('a', 15), once('a', 135), scrapes('a', 240, 345, 15), scrapes('b', 249, 354, 15)) {
		offer(sh, "m", s)
	}
	require.Contains(t, storedOf(t, sh, "m").T, int64(150_000))
}

// The standby restarts in the middle of an outage that it has seen begin.
func TestAStandbyThatWasDownRefutesNoZeroOfAnOutageThatItSaw(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	watched(sh, "up", 600, a(15, 135), valued(0, a(150, 330)), a(345, 585), b(16, 136), valued(0, b(151, 196)), b(331, 586))
	require.Contains(t, storedOf(t, sh, "up").T, int64(315_000))
}

// An agent that loses a target sends its markers at once.
func TestAnEarlyMarkerOfARetiredSeriesIsNotItsInterval(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 20, scrapes('a', 0, 0, 15), valued(staleMarker, scrapes('a', 1, 1, 15)))
	sh.RetireAll()
	for _, s := range byArrival(scrapes('a', 200, 500, 15), scrapes('b', 232, 502, 15)) {
		offer(sh, "m", s)
	}
	require.Equal(t, timesOf(scrapes('a', 200, 500, 15)), storedOf(t, sh, "m").T[2:])
}

// Every 2 s. Both end a new series after one scrape, then only a sees it once, and it is back for both within the first 40 s.
func TestAYoungSeriesThatComesAndGoesKeepsItsMarker(t *testing.T) {
	sh := storetest.New(t)
	once := func(replica byte, at int64) []scraped {
		return slices.Concat(scrapes(replica, at, at, 2), valued(staleMarker, scrapes(replica, at+2, at+2, 2)))
	}
	b := changed(slices.Concat(once('b', 1), scrapes('b', 33, 47, 2)), func(s *scraped) { s.t, s.arrives = s.t+200, s.arrives+200 })
	watched(sh, "m", 58, once('a', 2), once('a', 18), scrapes('a', 32, 46, 2), b)
	got := storedOf(t, sh, "m")
	i, _ := slices.BinarySearch(got.T, 26_000)
	require.True(t, math.IsNaN(got.V[i-1]), "neither replica had the series at 26 s, but it has %v at %v", got.V, got.T)
}

// Both have had the series for two minutes. Then each sees it for single scrapes, b's last one 38 s after a's.
func TestTheGapsBetweenASeriesAppearancesAreNotItsInterval(t *testing.T) {
	sh := storetest.New(t)
	lives := func(replica byte, from, to int64, single ...int64) []scraped {
		list := slices.Concat(scrapes(replica, from, to, 15), valued(staleMarker, scrapes(replica, to+15, to+15, 15)))
		for _, at := range single {
			list = slices.Concat(list, scrapes(replica, at, at, 15), valued(staleMarker, scrapes(replica, at+15, at+15, 15)))
		}
		return list
	}
	watched(sh, "m", 700, lives('a', 31, 136, 316, 601), lives('b', 24, 144, 174, 354))
	require.Subset(t, storedOf(t, sh, "m").T, []int64{316_000, 331_000, 354_000, 369_000, 601_000, 616_000})
}

// All that a retired series has is single scrapes, five minutes apart.
func TestTheGapsBetweenARetiredSeriesAppearancesAreNotItsInterval(t *testing.T) {
	sh := storetest.New(t)
	once := func(replica byte, at int64) []scraped {
		return slices.Concat(scrapes(replica, at, at, 15), valued(staleMarker, scrapes(replica, at+15, at+15, 15)))
	}
	watched(sh, "m", 700, once('a', 0), once('a', 300), once('a', 600))
	sh.RetireAll()
	watched(sh, "m", 700, once('b', 667))
	require.Contains(t, storedOf(t, sh, "m").T, int64(667_000))
}

// Both replicas fail one scrape. The standby's next success comes before its failure.
func TestAShuffledBacklogKeepsATrueOutage(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	watched(sh, "up", 620, a(15, 435), valued(0, a(450, 450)), a(465, 600), b(18, 303),
		heldUntil(610, slices.Concat(b(318, 438), b(468, 603))), heldUntil(612, valued(0, b(453, 453))))
	require.Contains(t, storedOf(t, sh, "up").V, 0.0)
}

// The standby is cut off while the target is down for both. Minutes later the writer alone loses the target.
func TestAStandbyThatWasLastHeardFailingUndoesALaterFalseZero(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	watched(sh, "up", 900, a(15, 135), valued(0, a(150, 150)), a(165, 435), valued(0, a(450, 450)), a(465, 885),
		b(22, 142), valued(0, b(157, 157)), heldUntil(720, b(172, 877)))
	got := storedOf(t, sh, "up").T
	require.NotContains(t, got, int64(450_000))
	require.Subset(t, got, []int64{157_000, 457_000}, "the true 0 stays, and a success takes the false one's place")
}

// The standby is down from before an outage of the target until just after it.
func TestAStandbysFirstSuccessKeepsAnOutageThatItMissed(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	watched(sh, "up", 600, a(15, 135), valued(0, a(150, 330)), a(345, 585), scrapes('b', 16, 61, 15), scrapes('b', 331, 586, 15))
	require.Contains(t, storedOf(t, sh, "up").T, int64(315_000))
}
