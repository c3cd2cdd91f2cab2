package engine_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/delta"
	"harborline.example/tidemark/internal/read/oracle"
)

// A delivery is a sample, with the time at which it reaches the store.
type delivery struct {
	series     *promql.Series // what the oracle has of its series
	t, arrives int64
	v          float64
	h          *histogram.FloatHistogram
	resent     bool
	replica    string
}

// A scrape is a time at which a pod gives a sample of each of its series, or else stale markers.
type scrape struct {
	t, arrives int64
	stale      bool
}

// A source gives the next value of a series.
type source func() (float64, *histogram.FloatHistogram)

// scrapes returns a pod's life. It may begin late, end early, pause, miss its beat, lag, or have a clock that is ahead.
func (c *crossing) scrapes(start, end int64) (all []scrape) {
	r := c.r
	interval, jitter := c.interval*oracle.Pick[int64](r, 1, 1, 1, 2), oracle.Pick[int64](r, 1, 1, 40, c.interval/2)
	lag := oracle.Pick(r, 0, 0, 0, 0, 0, 0, second, 90*second, -20*second)
	if r.IntN(4) == 0 {
		start += r.Int64N(end - start)
	}
	if r.IntN(4) == 0 {
		end -= r.Int64N(end - start)
	}
	var heldUntil, heldBy int64
	for at := start - start%interval + oracle.Pick(r, 0, r.Int64N(interval)); at < end; at += interval {
		s := scrape{t: at + r.Int64N(jitter)}
		s.arrives = s.t + lag
		switch r.IntN(150) {
		case 0, 1:
			s.stale, at = r.IntN(3) > 0, at+interval*r.Int64N(50)
			if r.IntN(2) == 0 { // It comes back with its newest samples first.
				heldUntil, heldBy = at+r.Int64N(2*minute), 2*minute
			}
		case 2:
			s.arrives += r.Int64N(5 * minute)
		case 3:
			heldUntil, heldBy = s.t+r.Int64N(3*minute), r.Int64N(6*minute)
		case 4:
			at = s.t + 1 + r.Int64N(interval/2) - interval
		}
		if s.t < heldUntil && !s.stale {
			s.arrives += heldBy
		}
		all = append(all, s)
	}
	return all
}

func counterSource(r *rand.Rand, scale float64) source {
	v, whole := oracle.Pick(r, 0, 1000*scale), r.IntN(2) == 0
	return func() (float64, *histogram.FloatHistogram) {
		if r.IntN(80) == 0 {
			v = 0
		}
		v += scale * (0.5 + r.Float64())
		if whole {
			v = math.Round(v)
		}
		return v, nil
	}
}

func gaugeSource(r *rand.Rand, odd bool) source {
	unit := oracle.Pick(r, 1e3, 1e17)
	return func() (float64, *histogram.FloatHistogram) {
		if odd && r.IntN(15) == 0 {
			return oracle.Pick(r, math.NaN(), math.Inf(1), math.Inf(-1), 0, -3), nil
		}
		return math.Round(unit*(5+10*r.Float64())) / unit, nil
	}
}

// histogramSource gives native histograms that reset and change their layout. If mixed, it has spells of floats and
// of custom buckets too.
func histogramSource(r *rand.Rand, mixed bool) source {
	var shape *histogram.FloatHistogram
	n, floats := 0.0, counterSource(r, 3)
	return func() (float64, *histogram.FloatHistogram) {
		if n == 0 || r.IntN(60) == 0 {
			n, shape = 0, &histogram.FloatHistogram{Schema: r.Int32N(2), PositiveSpans: []histogram.Span{{Offset: r.Int32N(2), Length: 3}}}
			shape.ZeroThreshold, shape.CounterResetHint = oracle.Pick(r, 0, 0, 0.001, 0.9), oracle.Pick(r, 0, 0, 0, 0, histogram.GaugeType)
			switch roll := r.IntN(4); {
			case mixed && roll == 0:
				shape = nil
			case mixed && roll == 1:
				shape.Schema, shape.ZeroThreshold, shape.CustomValues = histogram.CustomBucketsSchema, 0, []float64{1, 2, oracle.Pick(r, 5.0, 7), 10}
			}
		}
		n += float64(1 + r.IntN(9))
		if shape == nil {
			return floats()
		}
		h := shape.Copy()
		h.PositiveBuckets, h.Count, h.Sum = []float64{n, 2 * n, n + 7}, 4*n+7, 3.3*n
		return 0, h
	}
}

// populate schedules every sample of the history.
func (c *crossing) populate(start, end int64) {
	r := c.r
	for pod := range c.pods {
		scrapes, lacks := c.scrapes(start, end), oracle.Pick(r, "job", "instance")
		add := func(name string, next source, more ...string) {
			more = append(more, "__name__", name, "job", fmt.Sprint("j", pod%3), "pod", fmt.Sprint("p", pod), "instance", fmt.Sprint("i", pod/2),
				"peer", fmt.Sprint(pod%499))
			ls := labels.NewBuilder(labels.FromStrings(more...))
			if pod%8 == 6 { // Placement goes by these two.
				ls.Del(lacks)
			}
			if c.deltas && (pod%4 == 1 || (pod%4 > 1 && r.IntN(2) == 0)) { // A pod has no deltas, only deltas, or both kinds.
				ls.Set(delta.Label, delta.Value)
			}
			s := &promql.Series{Metric: ls.Labels()}
			c.series = append(c.series, s)
			for _, sc := range scrapes {
				d := delivery{series: s, t: sc.t, arrives: sc.arrives}
				d.v, d.h = next()
				if sc.stale || r.IntN(400) == 0 {
					d.v, d.h = math.Float64frombits(value.StaleNaN), nil
				}
				c.pending = append(c.pending, d)
				if r.IntN(200) == 0 {
					d.arrives, d.resent = d.arrives+1+r.Int64N(3*minute), true
					c.pending = append(c.pending, d)
				}
			}
		}
		add("c_total", counterSource(r, 10), "code", "200")
		add("g", gaugeSource(r, false))
		add("meta", func() (float64, *histogram.FloatHistogram) { return 1, nil }, "node", fmt.Sprint("n", pod%2))
		if pod >= 8 {
			continue
		}
		add("c_total", counterSource(r, 2), "code", "500")
		add("g2", gaugeSource(r, true))
		add("native", histogramSource(r, false))
		add("mixed", histogramSource(r, true))
		add("typed", counterSource(r, 5), "__type__", oracle.Pick(r, "counter", "gauge"))
		if pod == 7 {
			add("typed", counterSource(r, 5), "__unit__", "bytes")
		}
		for j, le := range []string{"0.1", "1", "+Inf"}[:3*max(0, min(1, 4-pod))] {
			add("h_bucket", counterSource(r, 2*math.Pow(4, float64(j))), "le", le)
		}
	}
	if c.paired {
		c.sendFromReplicas()
	}
	slices.SortFunc(c.series, func(a, b *promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
	slices.SortStableFunc(c.pending, func(a, b delivery) int { return cmp.Compare(a.arrives, b.arrives) })
}

// deliver writes what has arrived, as one log entry for each shard.
func (c *crossing) deliver() {
	n, _ := slices.BinarySearchFunc(c.pending, c.now.Load()+1, func(d delivery, t int64) int { return cmp.Compare(d.arrives, t) })
	entries, refs := make([]batch.Builder, len(c.shards)), map[crossStream]batch.Ref{}
	for _, d := range c.pending[:n] {
		s := d.series
		if d.t < c.floor {
			continue
		}
		b := &entries[c.m.ShardOf(s.Metric)]
		stream := crossStream{s, d.replica}
		if _, defined := refs[stream]; !defined {
			refs[stream] = b.Define(d.sample().Stream())
		}
		if d.h != nil {
			d.h = oracle.Respell(rand.New(rand.NewPCG(uint64(d.t), 0)), d.h)
			b.Histogram(refs[stream], d.t, nil, d.h)
		} else {
			b.Float(refs[stream], d.t, d.v)
		}
		switch {
		case d.resent:
		case c.paired:
			c.arrived = append(c.arrived, d)
		case d.h != nil:
			i, _ := slices.BinarySearchFunc(s.Histograms, d.t, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) })
			s.Histograms = slices.Insert(s.Histograms, i, promql.HPoint{T: d.t, H: d.h})
		default:
			i, _ := slices.BinarySearchFunc(s.Floats, d.t, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
			s.Floats = slices.Insert(s.Floats, i, promql.FPoint{T: d.t, F: d.v})
		}
	}
	c.pending = c.pending[n:]
	for i, sh := range c.shards {
		if res := sh.Entry(entries[i].Append(nil)); len(res.Rejects) > 0 {
			c.tb.Fatalf("rejected: %+v", res.Rejects)
		}
	}
}

// disturb does to one shard something that must change no answer.
func (w *world) disturb(r *rand.Rand) {
	switch sh := oracle.Pick(r, w.shards...); r.IntN(12) {
	case 0, 1, 2, 3, 4:
		sh.Flush()
		must(w.tb, sh.Compact())
	case 5, 6, 7:
		sh.Sweep(sh.Floor())
	case 8:
		sh.RetireAll()
	case 9:
		sh.Epoch++
	case 10:
		w.reopen.Lock()
		defer w.reopen.Unlock()
		sh.Reopen()
	}
}

// expire raises the retention floor.
func (c *crossing) expire(floor int64) {
	c.floor = max(c.floor, floor)
	for _, sh := range c.shards {
		sh.Sweep(c.floor)
	}
	for _, s := range c.series {
		s.Floats = slices.DeleteFunc(s.Floats, func(p promql.FPoint) bool { return p.T < c.floor })
		s.Histograms = slices.DeleteFunc(s.Histograms, func(p promql.HPoint) bool { return p.T < c.floor })
	}
}
