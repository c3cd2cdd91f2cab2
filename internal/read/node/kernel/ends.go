package kernel

import (
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store"
)

// This file is the fast path for a few recent steps, as in a refresh or an alert. A selector, or the rate of a counter that
// has not reset, needs only the samples at the two ends of each window. The store finds those in memory without decoding the
// rows between. Strips for which it cannot do so take the general path in strips.go.

// maxEndsSteps are quicker to settle one after another from the ends of their windows than together from a strip's rows.
const maxEndsSteps = 4

// endsKernel is a rowsKernel that needs only the first and the last sample of a window.
type endsKernel interface {
	// ofEnds turns e.Last into the values of the window that ends at a time. It returns false if that has too few samples.
	ofEnds(e *store.Ends, end, reach int64) bool
}

// atEnds is the scratch for evaluating a few recent steps.
type atEnds struct {
	ends    store.Ends
	windows []store.Window
	out     []lane.Row // by strip, then by step
	samples [store.MaxEndsStrips]int32
	settled [store.MaxEndsStrips]bool

	// The strips that are not settled, and their indexes.
	rest   []store.Strip
	places []int32
}

// eachFromEnds visits the strips that the store can settle in memory, and lists the others in r.atEnds.
func (r *Runner) eachFromEnds(sh *store.Shard, strips []store.Strip, g leaf.Grid, kernel endsKernel, visit rowsVisit) error {
	a, p := &r.atEnds, r.program
	a.windows = resize(a.windows, g.N)
	for k := range a.windows {
		a.windows[k] = store.Window{After: g.At(k) - p.reach, Until: g.At(k), Tail: p.window.tail, Rises: p.window.counter != nil, KeepsStale: p.window.selects}
	}
	a.out = resize(a.out, store.MaxEndsStrips*g.N)
	a.rest = a.rest[:0]
	a.places = a.places[:0]
	for first := 0; first < len(strips); first += store.MaxEndsStrips {
		some := strips[first:min(first+store.MaxEndsStrips, len(strips))]
		clear(a.samples[:len(some)])
		sh.EachEnds(&a.ends, some, strips[first+len(some):], a.windows, a.settled[:len(some)], func(i, step int) {
			e, out := &a.ends, &a.out[i*g.N+step]
			a.samples[i] += int32(e.Count * e.Lanes.Len())
			present := kernel.ofEnds(e, a.windows[step].Until, p.reach)
			values := &e.Last
			if !present {
				values = &absentRow
			}
			copyLanes(out, values, e.Lanes, some[i].Mask)
		})
		for i := range some {
			if !a.settled[i] {
				a.rest = append(a.rest, some[i])
				a.places = append(a.places, int32(first+i))
				continue
			}
			r.SamplesRead = int64(a.samples[i])
			r.SeriesRead = min(int64(some[i].Mask.Len()), r.SamplesRead)
			if err := visit(first+i, g, some[i].Mask, a.out[i*g.N:][:g.N]); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyLanes copies some of a strip's lanes. It may copy those too that are not in the strip.
func copyLanes(dst, src *lane.Row, lanes, strip lane.Mask) {
	if lanes == strip && lanes.Len() > 2 {
		*dst = *src
		return
	}
	for l := range lanes.All {
		dst[l] = src[l]
	}
}

func (lastOfRows) ofEnds(e *store.Ends, _, _ int64) bool { return e.Count > 0 }

func (instantRateOfRows) ofEnds(e *store.Ends, _, _ int64) bool {
	if e.Count < 2 {
		return false
	}
	gap := seconds(e.LastT - e.FirstT)
	for l := range e.Lanes.All {
		e.Last[l] = instantRateOf(e.First[l], e.Last[l], gap)
	}
	return true
}

func (x extrapolation) ofEnds(e *store.Ends, end, reach int64) bool {
	if e.Count < 2 {
		return false
	}
	var w rowWindow
	x.measure(&w, e.FirstT-(end-reach), e.LastT-e.FirstT, end-e.LastT, int64(e.Count-1))
	for l := range e.Lanes.All {
		e.Last[l] = x.scale(&w, e.Last[l]-e.First[l], e.First[l])
	}
	return true
}
