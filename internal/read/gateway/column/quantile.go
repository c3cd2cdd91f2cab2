package column

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/split"
)

type bucket struct {
	bound  float64
	counts []float64
}

// A quantiler takes the quantiles of some histograms of one call.
type quantiler struct {
	*evaluator
	call *parser.Call
	q    float64

	buckets []bucket // of the current histogram, by bound
	now     promql.Buckets

	notes []annotations.Annotations // by step, or nil
}

func (ev *evaluator) histogramQuantile(n *parser.Call) (vector, bool) {
	q, ok := split.Constant(n.Args[0])
	if !ok || !(q >= 0 && q <= 1) {
		return nil, false
	}
	vec, ok := ev.vector(n.Args[1])
	if !ok {
		return nil, false
	}
	// Unlike `without (le)`, this tells metrics apart.
	histograms := allBut(labels.BucketLabel).sort(vec)
	out := make(vector, histograms.len())
	var raised []annotations.Annotations
	for _, z := range fan.Map(len(out), ev.nanosEach(histograms, 3), func(lo, hi int) *quantiler {
		z, b := &quantiler{evaluator: ev, call: n, q: q}, labels.NewScratchBuilder(8)
		for i := lo; i < hi; i++ {
			group := histograms.at(i)
			if !z.load(group) {
				return nil
			}
			out[i] = series{histograms.labels(&b, group[0].labels), z.quantiles()}
		}
		return z
	}) {
		if z == nil {
			return nil, false
		}
		if raised == nil {
			raised = z.notes
			continue
		}
		for j, more := range z.notes {
			raised[j].Merge(more)
		}
	}
	for j, some := range raised {
		if t := ev.grid.At(j); len(some) > 0 && ev.out.Notes.Raise(ev.q.SiteOf(n), t, some) {
			ev.out.TimedFrom = min(ev.out.TimedFrom, t)
		}
	}
	return dropNames(out)
}

// load makes a group the current histogram, and reports whether all its bounds are numbers.
func (z *quantiler) load(group vector) bool {
	z.buckets = z.buckets[:0]
	for _, s := range group {
		bound, err := strconv.ParseFloat(s.labels.Get(labels.BucketLabel), 64)
		if err != nil || math.IsNaN(bound) {
			return false
		}
		z.buckets = append(z.buckets, bucket{bound, s.v})
	}
	slices.SortFunc(z.buckets, func(a, b bucket) int { return cmp.Compare(a.bound, b.bound) })
	return true
}

// quantiles returns the current histogram's quantile at each step, in its first bucket's column.
func (z *quantiler) quantiles() []float64 {
	out, usual := z.buckets[0].counts, usualBounds(z.buckets)
	for j := range out {
		if v, ok := usualQuantile(z.q, z.buckets, j); usual && ok {
			out[j] = v
		} else {
			out[j] = z.anyQuantile(j)
		}
	}
	return out
}

// usualBounds reports whether there are two or more bounds, which are positive and distinct, and end with infinity.
func usualBounds(buckets []bucket) bool {
	below := 0.0
	for _, b := range buckets {
		if b.bound <= below {
			return false
		}
		below = b.bound
	}
	return len(buckets) >= 2 && math.IsInf(below, 1)
}

// usualQuantile is the quantile at step j for usualBounds, if the counts need no mending: all are there, and each
// equals the last or is clearly greater. Prometheus levels counts that are within 1e-12 of each other.
func usualQuantile(q float64, buckets []bucket, j int) (float64, bool) {
	last := len(buckets) - 1
	total := buckets[last].counts[j]
	rank, before, below, in := q*total, 0.0, 0.0, 0
	for _, b := range buckets {
		count := b.counts[j]
		if !(count > before*(1+1e-10)+1e-300) && count != before {
			return 0, false
		}
		before = count
		if count < rank {
			below, in = count, in+1
		}
	}
	switch {
	case total > 1e300:
		return 0, false
	case total == 0:
		return math.NaN(), true
	case in == last:
		return buckets[max(last-1, 0)].bound, true
	}
	low := 0.0
	if in > 0 {
		low = buckets[in-1].bound
	}
	return low + (buckets[in].bound-low)*((rank-below)/(buckets[in].counts[j]-below)), true
}

func (z *quantiler) anyQuantile(j int) float64 {
	z.now = z.now[:0]
	for _, b := range z.buckets {
		if has(b.counts[j]) {
			z.now = append(z.now, promql.Bucket{UpperBound: b.bound, Count: b.counts[j]})
		}
	}
	if len(z.now) == 0 {
		return none()
	}
	v, forced, _, low, high, diff := promql.BucketQuantile(z.q, z.now)
	if forced {
		if z.notes == nil {
			z.notes = make([]annotations.Annotations, z.grid.N)
		}
		z.notes[j].Add(annotations.NewHistogramQuantileForcedMonotonicityInfo("", z.call.Args[1].PositionRange(), z.grid.At(j), low, high, diff))
	}
	return v
}
