package quota

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
)

const limit = 1600

// node is a store with a Ledger in front, which counts before each scrape.
type node struct {
	ledger *Ledger
	now    time.Time
	live   map[string]store.Vitals
}

func newNode() *node { return &node{New(limit), time.Unix(1e9, 0), map[string]store.Vitals{}} }

type source func(i int) labels.Labels

func of(job, metric string) source {
	return func(i int) labels.Labels {
		return labels.FromStrings("__name__", metric, "job", job, "id", fmt.Sprint(i))
	}
}

// scrape writes series from one number up to another, a second after the last scrape, and returns how many are refused.
func (n *node) scrape(src source, from, to int) (refused int) {
	n.now = n.now.Add(time.Second)
	c, t := NewCensus(n.now), n.now.UnixMilli()
	for _, v := range n.live {
		c.Add(v)
	}
	n.ledger.Update(c)
	for i := from; i < to; i++ {
		lset := src(i)
		if v, ok := n.live[lset.String()]; ok {
			n.live[lset.String()] = store.Vitals{Labels: lset, Oldest: v.Oldest, Newest: t, Gap: 60_000}
		} else if n.ledger.Judge(lset, t) == 0 {
			n.ledger.Admit(lset)
			n.live[lset.String()] = store.Vitals{Labels: lset, Oldest: t, Newest: t}
		} else {
			n.ledger.Refuse(lset)
			refused++
		}
	}
	return refused
}

func (n *node) end(src source, from, to int) {
	for i := from; i < to; i++ {
		if v, ok := n.live[src(i).String()]; ok {
			v.Stale = true
			n.live[src(i).String()] = v
		}
	}
}

func TestWhatGrowsIsHeldBackAndTheRestGetsIn(t *testing.T) {
	for name, noisy := range map[string]source{
		"a label":     of("noisy", "x"),
		"metric name": func(i int) labels.Labels { return of("noisy", fmt.Sprint("x", i))(0) },
		"job":         func(i int) labels.Labels { return of(fmt.Sprint("noisy", i), "x")(0) },
	} {
		n := newNode()
		n.scrape(of("quiet", "up"), 0, 400)
		refused := 0
		for size := 50; size <= 5000; size += 50 {
			n.scrape(of("quiet", "up"), 0, 400)
			refused = n.scrape(noisy, 0, size)
		}
		require.InDelta(t, limit, len(n.live), limit/16, name)
		require.Equal(t, refused, n.scrape(noisy, 0, 5000), "%s: being held back does not make it steady", name)
		require.Zero(t, n.scrape(of("quiet", "up"), 0, 800), name)
		require.Zero(t, n.scrape(of("newcomer", "y"), 0, 100), name)
	}
}

func TestManyThatGrowLeaveRoomForOneThatDoesNot(t *testing.T) {
	for _, ends := range []bool{false, true} {
		n := newNode()
		for size := 0; size < 1000; size += 20 {
			for i := range 8 {
				noisy := of(fmt.Sprint("noisy", i), fmt.Sprint("x", i))
				n.scrape(noisy, size, size+20)
				if ends {
					n.end(noisy, size, size+20)
				}
			}
		}
		require.Less(t, len(n.live), 3*limit)
		require.Zero(t, n.scrape(of("newcomer", "y"), 0, 10))
	}
}

func TestANoisyJobsOtherMetricsGetIn(t *testing.T) {
	n := newNode()
	require.Equal(t, 5000-limit, n.scrape(of("noisy", "x"), 0, 5000))
	require.Zero(t, n.scrape(of("noisy", "up"), 0, 50))
}

func TestARolloutThatFitsLosesNothing(t *testing.T) {
	const size = limit * 9 / 10
	job := of("api", "x")
	t.Run("new series first", func(t *testing.T) {
		n := newNode()
		n.scrape(job, 0, size)
		n.scrape(job, 0, size)
		for upTo := size; upTo <= 2*size; upTo += size / 10 {
			require.Zero(t, n.scrape(job, 0, upTo))
		}
		require.Positive(t, n.scrape(job, 0, 3*size), "no rollout needs more than twice the series")
	})
	t.Run("stale markers first", func(t *testing.T) {
		n := newNode()
		n.scrape(job, 0, size)
		n.end(job, 0, size)
		require.Zero(t, n.scrape(of("api", "renamed"), 0, size))
	})
	t.Run("old series fall silent", func(t *testing.T) {
		n := newNode()
		n.scrape(job, 0, size)
		n.scrape(job, 0, size)
		n.now = n.now.Add(3 * time.Minute)
		require.Zero(t, n.scrape(of("api", "renamed"), 0, size))
	})
}

func TestSeriesThatHaveEndedCannotFillTheMemory(t *testing.T) {
	n, noisy := newNode(), of("noisy", "x")
	for i := 0; i < 20*limit; i += 100 {
		n.scrape(noisy, i, i+100)
		n.end(noisy, i, i+100)
	}
	require.Len(t, n.live, 2*limit)
	require.Zero(t, n.scrape(of("quiet", "up"), 0, 100))
}

func TestTheReserveIsBounded(t *testing.T) {
	n := newNode()
	n.scrape(func(i int) labels.Labels { return of(fmt.Sprint(i), fmt.Sprint("x", i))(0) }, 0, 5000)
	require.Len(t, n.live, limit+limit/4)
}

func TestALoadOfHistoryLeavesRoomForLiveSeries(t *testing.T) {
	n, loaded := newNode(), 0
	n.scrape(of("api", "x"), 0, limit/2)
	for ; n.ledger.AdmitHistory(of("old", "x")(loaded)); loaded++ {
		lset := of("old", "x")(loaded)
		n.live[lset.String()] = store.Vitals{Labels: lset}
	}
	require.Equal(t, limit, loaded)
	require.Zero(t, n.scrape(of("api", "x"), 0, limit))
}

func TestSeriesThatComeBackBeyondTheLimitLeaveRoomForOthers(t *testing.T) {
	n, noisy := newNode(), of("noisy", "x")
	n.scrape(noisy, 0, limit)
	n.end(noisy, 0, limit)
	n.scrape(noisy, limit, limit+limit*3/4)
	require.Zero(t, n.scrape(noisy, 0, limit), "they are known")
	require.Equal(t, 10, n.scrape(noisy, 5*limit, 5*limit+10))
	require.Zero(t, n.scrape(of("newcomer", "y"), 0, 50))
}

func TestJobsThatComeBackBeyondTheLimitLeaveRoomForOthers(t *testing.T) {
	for _, jobs := range []int{1, 2, 3} {
		n := newNode()
		noisy := func(i int) labels.Labels { return of(fmt.Sprint("noisy", i%jobs), fmt.Sprint("x", i%7))(i) }
		n.scrape(noisy, 0, limit)
		n.end(noisy, 0, limit)
		n.scrape(noisy, limit, limit+limit*3/4)
		require.Zero(t, n.scrape(noisy, 0, limit), "they are known")
		require.Zero(t, n.scrape(of("newcomer", "y"), 0, 10), "%d jobs", jobs)
	}
}

func TestATenantThatGrowsInManyJobsLeavesRoomForOthers(t *testing.T) {
	for _, prefixes := range [][2]string{{"__tenant__/a/", "__tenant__/b/"}, {"", "__tenant__/b/"}, {"__tenant__/a/", ""}} {
		n := newNode()
		quiet := of("j0", prefixes[1]+"x0")
		n.scrape(quiet, 0, 1)
		for size := 10; size <= 300; size += 10 {
			for i := range 20 {
				n.scrape(of(fmt.Sprint("j", i), fmt.Sprint(prefixes[0], "x", i)), 0, size)
			}
		}
		require.LessOrEqual(t, len(n.live), limit+limit/8+1)
		require.Zero(t, n.scrape(quiet, 0, limit/16), prefixes)
	}
}
