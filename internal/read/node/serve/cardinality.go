package serve

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/tenant"
)

// seriesCount is one worker's count, of all its shards. Live series go into census, by the numbers of their pairs. Text is read
// only when that is drained into counter, once for each different pair.
type seriesCount struct {
	scope   tenant.Scope
	now     time.Time
	census  labelpool.Census
	counter *cardinality.Counter
	charged int64
}

// countSeries takes the request's End for the gateway's time.
func (q *query) countSeries(req *shardapi.LookupRequest, route *routing) ([]byte, []shardapi.Attest, error) {
	newCount := func() *seriesCount {
		return &seriesCount{scope: scopeOf(req), now: time.UnixMilli(req.End), counter: cardinality.NewCounter(req.End)}
	}
	counts, attests, err := collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(ctx context.Context, own []*seriesCount, src *source, _ []store.Series) ([]*seriesCount, error) {
			if own == nil {
				own = append(own, newCount())
			}
			return own, own[0].addShard(ctx, q, src, selectorsOf(req)[0])
		})
	if err != nil {
		return nil, nil, err
	}
	counts = append(counts, newCount()) // in case no shard could be read
	all := counts[0]
	pause := nowAndThen(func() { _ = q.worker.Pause(q.ctx) }) // If the context has ended, the rest takes no turns.
	all.counter.PauseBy(pause)
	for _, c := range counts[1:] {
		all.census.Absorb(&c.census, pause)
		all.counter.Absorb(c.counter)
	}
	all.drain(pause)
	return all.counter.Encode(), attests, nil
}

// nowAndThen returns a function that calls f once in 128 calls.
func nowAndThen(f func()) func() {
	var calls uint
	return func() {
		calls++
		if calls%128 == 0 {
			f()
		}
	}
}

func (c *seriesCount) addShard(ctx context.Context, q *query, src *source, boundary []*labels.Matcher) error {
	pause := nowAndThen(func() { _ = ctx.Err() })
	c.counter.PauseBy(pause)
	err := src.EachLiveRun(c.scope, src.admission.Hidden, func(run *store.LiveRun) error {
		c.addRun(run, pause)
		if c.bytes() < 3*c.counter.Bytes()/2 { // Shrinking would free little.
			return ctx.Err()
		}
		return cmp.Or(c.charge(q, pause), ctx.Err())
	})
	if err != nil {
		return err
	}
	err = src.EachRetired(boundary, c.now.Add(-cardinality.Window).UnixMilli(), func(v store.Vitals) {
		pause()
		if !src.hidesAny() || !src.hides(v.Labels.Get(model.MetricNameLabel)) {
			c.counter.AddRetired(c.scope.Show(v.Labels), v.Oldest)
		}
	})
	if err != nil {
		return err
	}
	return c.charge(q, pause)
}

// charge shrinks the count if memory is short, as it is near the series limit, which is when the count is needed.
func (c *seriesCount) charge(q *query, pause func()) error {
	if q.held.used.Load()+c.bytes()-c.charged > q.memory.queryLimit()*3/4 {
		c.drain(pause)
		c.counter.Shrink()
	}
	more := c.bytes() - c.charged
	c.charged += more
	return q.held.grow(more)
}

func (c *seriesCount) addRun(run *store.LiveRun, pause func()) {
	c.census.Read(run.Text)
	for i := range run.Vitals {
		v := &run.Vitals[i]
		kind := c.counter.AddUnlabelled(v.Oldest, v.Newest, v.Ended(c.now) && !v.Behind(c.now))
		c.census.Add(run.Refs[i], int(kind))
		pause()
	}
}

// bytes counts the census' pairs as the counter will need them.
func (c *seriesCount) bytes() int64 {
	return c.counter.Bytes() + int64(c.census.Pairs())*cardinality.BytesPerPair
}

func (c *seriesCount) drain(pause func()) {
	c.counter.Grow(c.census.Pairs())
	c.census.Drain(func(name, value string, counts labelpool.Counts, final bool) {
		if name == model.MetricNameLabel {
			value = c.scope.ShowMetric(value)
		}
		c.counter.AddPair(labels.Label{Name: name, Value: value}, counts, final)
		pause()
	})
}
