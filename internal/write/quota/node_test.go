package quota

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

const limit = 1600

// node is a shard with a Ledger in front, on a simulated clock.
type node struct {
	sh       *storetest.Shard
	ledger   *Ledger
	reserved Reservation // of the entry being applied

	sweptAt time.Time
	culls   bool
	ended   []batch.Ending
}

func withNode(t *testing.T, test func(*testing.T, *node)) {
	bubble.Test(t, func(t *testing.T) {
		n := &node{sh: storetest.New(t), sweptAt: time.Now()}
		n.start(New(limit))
		test(t, n)
	})
}

// start gives the shard to another Ledger, as a restart or a move does.
func (n *node) start(l *Ledger) {
	n.sh.SetCounter(nil)
	n.ledger = l
	count := l.Inherit
	n.sh.SetCounter(func(changes []store.Change, late []store.Late) {
		l.Release(n.reserved, time.Now())
		n.reserved = nil
		count(changes, time.Now())
		l.NoteLate(late, time.Now())
	})
	count = l.Count
	n.pass(0)
}

// pass lets time go by, and then does what a host does in the background.
func (n *node) pass(d time.Duration) {
	time.Sleep(d)
	if n.culls {
		var u batch.Upkeep
		u.Floor = math.MinInt64
		u.Ended, n.ended = n.sh.Ended(time.Now(), n.ended)
		if time.Since(n.sweptAt) >= store.MaxSweepEvery {
			n.sweptAt = time.Now()
			u.Sweep = n.sh.Sweeps() + 1
		}
		n.sh.Entry(u.Append(nil))
	}
	n.sh.Review(time.Now())
	n.ledger.EndReview()
}

func (n *node) live() int    { return int(n.sh.Usage().Series) }
func (n *node) counted() int { return int(n.ledger.Total().Counted) }

type source func(i int) labels.Labels

func of(job, metric string) source {
	return func(i int) labels.Labels {
		return labels.FromStrings("__name__", metric, "job", job, "id", fmt.Sprint(i))
	}
}

// request has the series from one number up to another.
type request struct {
	src      source
	from, to int
	times    []time.Time
	marked   bool // the last sample is a stale marker
	loaded   bool
}

// vet returns the series that may be logged, and how many are refused for each cause.
func (n *node) vet(r request) (admitted []labels.Labels, refused map[batch.Cause]int, _ Reservation) {
	var asks []Ask
	var fresh []labels.Labels
	span := batch.Span{Oldest: r.times[0].UnixMilli(), Newest: r.times[len(r.times)-1].UnixMilli(), Loaded: r.loaded}
	for i := r.from; i < r.to; i++ {
		if lset := r.src(i); n.sh.NeedsRoom(lset) {
			asks = append(asks, Ask{Group: store.GroupOf(lset), Weight: store.Weight(lset), Span: span})
			fresh = append(fresh, lset)
		} else {
			admitted = append(admitted, lset)
		}
	}
	causes, reserved := n.ledger.Admit(asks, time.Now())
	refused = map[batch.Cause]int{}
	for i, cause := range causes {
		if cause == 0 {
			admitted = append(admitted, fresh[i])
		} else {
			refused[cause]++
		}
	}
	return admitted, refused, reserved
}

// apply stores some series of a request, whoever has admitted them.
func (n *node) apply(r request, series []labels.Labels) {
	n.sh.Write(func(b *batch.Builder) {
		if r.loaded {
			b.From(batch.Sender{Replica: batch.History})
		}
		for _, lset := range series {
			ref := b.Define(lset)
			for i, t := range r.times {
				v := 1.0
				if r.marked && i == len(r.times)-1 {
					v = math.Float64frombits(value.StaleNaN)
				}
				b.Float(ref, t.UnixMilli(), v)
			}
		}
	})
}

// force stores all of a request, as when another primary has admitted it.
func (n *node) force(r request) {
	var series []labels.Labels
	for i := r.from; i < r.to; i++ {
		series = append(series, r.src(i))
	}
	n.apply(r, series)
}

func (n *node) write(r request) (refused map[batch.Cause]int) {
	admitted, refused, reserved := n.vet(r)
	n.reserved = reserved
	n.apply(r, admitted)
	return refused
}

func ago(durations ...time.Duration) (times []time.Time) {
	for _, d := range durations {
		times = append(times, time.Now().Add(-d))
	}
	return times
}

// scrape writes some series a second after the last scrape, and returns how many are refused.
func (n *node) scrape(src source, from, to int) int {
	n.pass(time.Second)
	refused := n.write(request{src: src, from: from, to: to, times: ago(0)})
	return refused[batch.SeriesLimit] + refused[batch.Crowded]
}

// end writes stale markers for those of some series that are live.
func (n *node) end(src source, from, to int) {
	time.Sleep(time.Millisecond)
	var live []labels.Labels
	for i := from; i < to; i++ {
		if !n.sh.NeedsRoom(src(i)) {
			live = append(live, src(i))
		}
	}
	n.apply(request{times: ago(0), marked: true}, live)
}

// load offers series of yesterday until one is refused, and returns how many got in.
func (n *node) load(src source, from int) int {
	const offered = 2 * limit
	return offered - n.write(request{src: src, from: from, to: from + offered, times: ago(24 * time.Hour), loaded: true})[batch.Crowded]
}
