package quota

import (
	"fmt"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestSeriesOfASenderThatIsBehindCountUntilTheyStopComing(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	write := func(src source, from, to int, behind time.Duration) {
		for i := from; i < to; i++ {
			last := now.Add(-behind).UnixMilli()
			sh.AppendAll(src(i), []int64{last - 60_000, last}, []float64{1, 1})
		}
	}
	write(of("app", "timely"), 0, 1, 0)
	write(of("app", "behind"), 0, 10, 20*time.Minute)
	write(of("app", "behind"), 10, 110, 25*time.Minute) // they ended earlier in the same backlog
	write(of("app", "history"), 0, 1000, 4*time.Hour)
	counted := func(at time.Time) int64 {
		c, l := NewCensus(at), New(limit)
		c.AddShard(sh.Shard)
		l.Update(c)
		n, _ := l.Size()
		return n / store.Weight(of("app", "timely")(0))
	}
	require.EqualValues(t, 11, counted(now))
	require.Zero(t, counted(time.Now().Add(4*time.Minute)))
	sh.ForgetArrivals()
	require.EqualValues(t, 1, counted(now))
}

// arrive brings a series' sample of the time at, as a store and its Ledger would take it.
func (n *node) arrive(src source, i int, at time.Time, stale bool) batch.Cause {
	lset, t := src(i), at.UnixMilli()
	v, known := n.live[lset.String()]
	if !known {
		if cause := n.ledger.Judge(lset, t); cause != 0 {
			return cause
		}
		n.ledger.Admit(lset)
		v = store.Vitals{Labels: lset, Oldest: t, Newest: t}
	}
	v.Gap, v.Newest, v.Stale = int32(t-v.Newest), t, stale
	if n.now.Sub(at) > 5*time.Second {
		v.Heard = n.now.UnixMilli()
	}
	n.live[lset.String()] = v
	return 0
}

// pass lets time go by, retires what a store would have by then, and counts.
func (n *node) pass(d time.Duration) {
	n.now = n.now.Add(d)
	maps.DeleteFunc(n.live, func(_ string, v store.Vitals) bool {
		idle := n.now.Sub(time.UnixMilli(max(v.Heard, v.Newest)))
		return idle > 12*time.Minute || (v.Stale && idle > 2*store.EndedEvery)
	})
	c := NewCensus(n.now)
	for _, v := range n.live {
		c.Add(v)
	}
	n.ledger.Update(c)
}

func TestARunawayDoesNotHideBehindASenderThatIsLessLate(t *testing.T) {
	n, series := newNode(), of("app", "m")
	for size := 100; size <= 3*limit; size += 100 {
		n.pass(10 * time.Second)
		require.NotEqual(t, batch.Crowded, n.arrive(series, -size, n.now, false), "a sender that is on time never waits for it")
		n.arrive(series, 0, n.now.Add(-time.Hour), false)
		for i := 1; i <= size; i++ {
			require.NotEqual(t, batch.Crowded, n.arrive(series, i, n.now.Add(-70*time.Minute), false))
		}
	}
	n.pass(time.Second)
	require.Less(t, len(n.live), limit+limit/8)
	counted, _ := n.ledger.Size()
	require.Greater(t, counted, int64(limit-limit/8))
}

// replay sends an hour's backlog of runs, and goes on until it is on time. Each has some series, with samples 10 s apart. It
// sends again what gets Crowded, and returns how many series were refused, and how far it fell behind.
func replay(t *testing.T, perRun int, jobOf func(run int) string, marked bool) (refused int, furthest time.Duration) {
	n := newNode()
	n.pass(0)
	for run, at := 0, n.now.Add(-time.Hour); at.Before(n.now); run, at = run+1, at.Add(10*time.Second) {
		require.Less(t, run, 3000, "the sender never catches up")
		src := of(jobOf(run), "work")
		for i := run * perRun; i < (run+1)*perRun; i++ {
			cause := n.arrive(src, i, at.Add(-10*time.Second), false)
			for ; cause == batch.Crowded; cause = n.arrive(src, i, at.Add(-10*time.Second), false) {
				n.pass(20 * time.Second)
			}
			if cause != 0 {
				refused++
			} else {
				n.arrive(src, i, at, marked)
			}
		}
		n.pass(100 * time.Millisecond)
		furthest = max(furthest, n.now.Sub(at))
		require.LessOrEqual(t, len(n.live), 2*limit+limit/4)
	}
	return refused, furthest
}

func TestABacklogOfShortLivedSeriesWaitsForRoom(t *testing.T) {
	oneJob, ownJobs := func(int) string { return "ci" }, func(run int) string { return fmt.Sprint("ci", run) }
	for name, c := range map[string]struct {
		perRun       int
		jobOf        func(int) string
		marked, fits bool
	}{
		"with stale markers":              {100, oneJob, true, true},
		"that fall silent":                {20, oneJob, false, true},
		"each of a job of its own":        {20, ownJobs, false, true},
		"too many, had they been on time": {400, oneJob, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refused, furthest := replay(t, c.perRun, c.jobOf, c.marked)
			require.Equal(t, c.fits, refused == 0, "%d series were refused", refused)
			require.Less(t, furthest, time.Hour+time.Minute)
		})
	}
}

func TestABacklogStillWaitsAfterARestart(t *testing.T) {
	sh, work, began := storetest.New(t), of("ci", "work"), time.Now().Add(-time.Hour).UnixMilli()
	sh.Write(func(b *batch.Builder) {
		for i := range int64(2*limit + limit/4) {
			ref := b.Define(work(int(i)))
			b.Float(ref, began+100*i, 1)
			b.Float(ref, began+100*i+2000, math.Float64frombits(value.StaleNaN))
		}
	})
	sh.ForgetArrivals()
	judge := func(now time.Time) batch.Cause {
		c, l := NewCensus(now), New(limit)
		c.AddShard(sh.Shard)
		l.Update(c)
		return l.Judge(work(-1), began+100*(2*limit+limit/4))
	}
	require.Equal(t, batch.Crowded, judge(time.Now()))
	require.Equal(t, batch.SeriesLimit, judge(time.Now().Add(time.Hour)), "waiting has not helped")
}

// Several primaries let history in at once, so a node can have more than each allows.
func TestASenderWaitsForALoadThatHasOvershot(t *testing.T) {
	n, api := newNode(), of("api", "x")
	n.pass(0)
	c := NewCensus(n.now)
	for i := range 3 * limit {
		at := n.now.Add(-time.Hour).UnixMilli()
		c.Add(store.Vitals{Labels: api(i), Oldest: at, Newest: at, Loaded: true})
	}
	n.ledger.Update(c)
	require.Equal(t, batch.Crowded, n.ledger.Judge(api(-1), n.now.UnixMilli()))
}

func TestARunawayWaitsForNoOtherJobThatStaysBehind(t *testing.T) {
	n, slow, runaway := newNode(), of("cloud", "a"), of("bad", "b")
	for range 10 {
		n.pass(10 * time.Second)
		for i := range limit / 4 {
			n.arrive(slow, i, n.now.Add(-10*time.Minute), false)
		}
		for i := range 2 * limit {
			require.NotEqual(t, batch.Crowded, n.arrive(runaway, i, n.now.Add(-3*time.Minute), false))
		}
	}
}
