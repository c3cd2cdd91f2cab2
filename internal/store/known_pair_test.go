package store_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/batch"
)

// Two series of a target have the same scrapes, but the writer's samples of the second come much later, or never.
func TestKnownATargetsSeriesDifferWhereTheWritersSamplesOfOneNeverCame(t *testing.T) {
	a, b := func(to int64) []scraped { return scrapes('a', 0, to, 15) }, scrapes('b', 8, 900, 15)
	for name, c := range map[string]struct{ first, second []scraped }{
		"it dies in the middle of a scrape": {a(150), a(135)},
		"one queue stalls for two minutes":  {a(900), slices.Concat(a(135), heldUntil(270, a(900)[10:]))},
	} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			watched(sh, "m_bucket", 900, c.first, b)
			watched(sh, "m_count", 900, c.second, b)
			var err error
			if x, y := storedOf(t, sh, "m_bucket").T, storedOf(t, sh, "m_count").T; !slices.Equal(x, y) {
				err = fmt.Errorf("one has samples at %v, and the other at %v", x, y)
			}
			knownbug.Open(t, "k7-pair-mixes-replicas", err)
		})
	}
}

func TestKnownSeniorityRunsOut(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 900, scrapes('b', 0, 900, 15), scrapes('a', 68, 893, 15))
	var err error
	if got := storedOf(t, sh, "m").T; !slices.Equal(got, timesOf(scrapes('b', 0, 900, 15))) {
		err = fmt.Errorf("b has scraped for longest, but the samples are at %v", got)
	}
	knownbug.Open(t, "pair-differs-from-0.2.0", err)
}

// From 150 s the writer's scrapes time out, after 10 s.
func TestKnownAScrapesDurationStaysWithAWriterThatHasLostTheTarget(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "scrape_duration_seconds", 300, valued(0.1, scrapes('a', 0, 135, 15)), delayed(10, valued(10, scrapes('a', 150, 285, 15))), valued(0.1, scrapes('b', 8, 293, 15)))
	var err error
	if got := storedOf(t, sh, "scrape_duration_seconds").V; slices.Contains(got, 10) {
		err = fmt.Errorf("up is the standby's, but the durations are %v", got)
	}
	knownbug.Open(t, "pair-lost-target-report", err)
}

// The standby is cut off for three hours, which is longer than a failure stays tentative.
func TestKnownABacklogOfHoursLeavesAFalseOutage(t *testing.T) {
	const end = 4 * 3600
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	watched(sh, "up", end, slices.Concat(a(15, 1200), valued(0, a(1215, 1500)), a(1515, end)), scrapes('b', 22, 600, 15), heldUntil(end, scrapes('b', 607, end, 15)))
	var err error
	if slices.Contains(storedOf(t, sh, "up").V, 0) {
		err = errors.New("up is 0 although the standby always had the target")
	}
	knownbug.Open(t, "pair-false-downtime", err)
}

// With no stale marker, nothing tells the stored sample from the standby's own, at an interval of a second.
func TestKnownABacklogDoublesARetiredSeriesOfOneScrapeAndNoMarker(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 20, scrapes('a', 0, 0, 15))
	sh.RetireAll()
	watched(sh, "m", 20, scrapes('b', 1, 1, 15))
	sh.RetireAll()
	var err error
	if got := storedOf(t, sh, "m").T; len(got) > 1 {
		err = fmt.Errorf("one scrape is stored at %v", got)
	}
	knownbug.Open(t, "pair-interval-misjudged", err)
}

// The marker comes 4 s after the only scrape, and passes for the next one.
func TestKnownAnEarlyMarkerDoublesAReturningScrape(t *testing.T) {
	sh := storetest.New(t)
	life := func(replica byte, at, marker int64) []scraped {
		return slices.Concat(scrapes(replica, at, at, 15), valued(staleMarker, scrapes(replica, marker, marker, 15)))
	}
	watched(sh, "m", 300, life('a', 0, 4), life('b', 5, 9), life('a', 180, 195), life('b', 185, 200))
	got := storedOf(t, sh, "m").T
	require.Contains(t, got, int64(180_000))
	var err error
	if slices.Contains(got, 185_000) {
		err = fmt.Errorf("one scrape is stored at 180 s and 185 s: %v", got)
	}
	knownbug.Open(t, "pair-early-marker-doubles-return", err)
}

// Until the other replica has had its time, a series' first sample may prove to be the standby's.
func TestKnownATentativeSampleGets202AndMayBeReplaced(t *testing.T) {
	t.Run("the only replica", func(t *testing.T) {
		var err error
		if rejects := offer(storetest.New(t), "m", scrapes('a', 0, 0, 15)[0]).Rejects; len(rejects) > 0 {
			err = fmt.Errorf("the writer is answered with %v", rejects[0].Cause)
		}
		knownbug.Open(t, "pair-tentative-is-not-final", err)
	})
	t.Run("the first to scrape comes second", func(t *testing.T) {
		sh := storetest.New(t)
		offer(sh, "m", scrapes('b', 2, 2, 15)[0])
		require.Equal(t, []int64{2000}, storedOf(t, sh, "m").T)
		watched(sh, "m", 120, scrapes('a', 0, 120, 15), scrapes('b', 17, 120, 15))
		var err error
		if got := storedOf(t, sh, "m").T; !slices.Contains(got, 2000) {
			err = fmt.Errorf("a query saw a sample at 2000, and now sees %v", got)
		}
		knownbug.Open(t, "pair-tentative-is-not-final", err)
	})
}

// Until its backlog comes, the series has had only one replica.
func TestKnownAStandbyThatWasNeverHeardLeavesAFalseOutage(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	watched(sh, "up", 620, a(15, 285), valued(0, a(300, 330)), a(345, 600), heldUntil(610, scrapes('b', 22, 600, 15)))
	var err error
	if slices.Contains(storedOf(t, sh, "up").V, 0) {
		err = errors.New("up is 0 although the standby always had the target")
	}
	knownbug.Open(t, "pair-false-downtime", err)
}

func TestKnownAnOlderBackupBringsWhatGaveWayToAnotherCluster(t *testing.T) {
	_, older, newer := refutedBetweenBackups(t)
	sh := storetest.New(t)
	sh.Entry(restoring("up", newer.T, newer.V))
	sh.Entry(restoring("up", older.T, older.V))
	var err error
	if slices.Contains(storedOf(t, sh, "up").V, 0) {
		err = errors.New("the 0 that a backlog had refuted is back")
	}
	knownbug.Open(t, "pair-restore-revives-tentative", err)
}

// The standby is cut off while the target is down for both. Minutes later the writer alone loses the target.
func TestKnownAStandbyThatLastSentAMarkerLeavesAFalseOutage(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	watched(sh, "m", 900, a(15, 135), valued(staleMarker, a(150, 150)), a(165, 435), valued(staleMarker, a(450, 450)), a(465, 885),
		b(22, 142), valued(staleMarker, b(157, 157)), heldUntil(720, b(172, 877)))
	var err error
	if slices.Contains(storedOf(t, sh, "m").T, 450_000) {
		err = errors.New("a stale marker is stored although the standby had the target again")
	}
	knownbug.Open(t, "pair-false-outage-after-shared-one", err)
}

// The first backup ends with the standby's samples, which then give way to the writer's backlog.
func TestKnownBackupsInOrderBringBackWhatGaveWayAfterADeletion(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "m", 100, scrapes('a', 0, 60, 15), scrapes('b', 2, 92, 15))
	older := storedOf(t, sh, "m")
	watched(sh, "m", 300, heldUntil(101, byArrival(scrapes('a', 75, 285, 15), scrapes('b', 107, 287, 15))))
	newer := storedOf(t, sh, "m")
	require.NotSubset(t, newer.T, older.T)
	sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MaxT: math.MaxInt64}).Append(nil))
	sh.RetireAll()
	sh.Entry(restoring("m", older.T, older.V))
	sh.Entry(restoring("m", newer.T, newer.V))
	var err error
	if got := storedOf(t, sh, "m").T; !slices.Equal(got, newer.T) {
		err = fmt.Errorf("the samples were at %v, and are at %v", newer.T, got)
	}
	knownbug.Open(t, "pair-backups-in-order-revive-tentative", err)
}

// Both replicas fail one scrape. The standby's next success comes before its marker.
func TestKnownAShuffledBacklogTakesOutATrueMarker(t *testing.T) {
	sh := storetest.New(t)
	a := func(from, to int64) []scraped { return scrapes('a', from, to, 15) }
	b := func(from, to int64) []scraped { return scrapes('b', from, to, 15) }
	watched(sh, "m", 620, a(15, 435), valued(staleMarker, a(450, 450)), a(465, 600), b(18, 303),
		heldUntil(610, slices.Concat(b(318, 438), b(468, 603))), heldUntil(612, valued(staleMarker, b(453, 453))))
	var err error
	if !slices.ContainsFunc(storedOf(t, sh, "m").V, math.IsNaN) {
		err = errors.New("there is no stale marker, although both replicas sent one")
	}
	knownbug.Open(t, "pair-backlog-shortens-true-outage", err)
}

// The writer falls silent after a false 0. The standby's backlog ends two scrapes after the success that refutes it.
func TestKnownAFalseZeroOutlastsTheBacklogWhileTheWriterIsSilent(t *testing.T) {
	sh := storetest.New(t)
	watched(sh, "up", 600, scrapes('a', 15, 420, 15), valued(0, scrapes('a', 435, 435, 15)), scrapes('b', 18, 333, 15), heldUntil(480, scrapes('b', 348, 468, 15)))
	var err error
	if slices.Contains(storedOf(t, sh, "up").V, 0) {
		err = errors.New("up is still 0 after the backlog that refutes it")
	}
	sh.RetireAll()
	require.NotContains(t, storedOf(t, sh, "up").V, 0.0, "it is not stored for good")
	knownbug.Open(t, "pair-false-zero-outlasts-backlog", err)
}
