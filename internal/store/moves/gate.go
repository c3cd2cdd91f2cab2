package moves

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/segment"
)

// A gate judges the parts of one entry of samples. Its Admission sums up those that it has refused.
type gate struct {
	widen.Admission
	mv      *Mover
	pins    []widen.Pin
	metrics []gatedMetric // those that the state or the pins name. Any other may proceed.
	closed  bool          // some of them have live series whose refs are refused
}

type gatedMetric struct {
	name  string
	hash  uint32
	byRef widen.Verdict
}

func newGate(mv *Mover, pins []widen.Pin) *gate {
	g := &gate{mv: mv, pins: pins}
	names := mv.state.Metrics()
	for _, pin := range pins {
		if !slices.Contains(names, pin.Metric) {
			names = append(names, pin.Metric)
		}
	}
	for _, name := range names {
		m := gatedMetric{name, segment.MetricHash(name), mv.state.AdmitRef(name)}
		g.closed = g.closed || (m.byRef != widen.Proceed && mv.hasLive(name))
		g.metrics = append(g.metrics, m)
	}
	return g
}

// refuseName judges a part that names its series by labels or by key.
func (g *gate) refuseName(metric string) batch.Cause {
	a := g.mv.state.AdmitDefine(metric, g.pins)
	g.Add(a)
	switch a.Verdict {
	case widen.Proceed:
		return 0
	case widen.Redirect:
		return batch.Moved
	}
	return batch.Moving
}

func (g *gate) refuseLabels(lset labels.Labels) batch.Cause {
	return g.refuseName(lset.Get(segment.NameLabel))
}

func (g *gate) refusesExemplars(s exemplar.Series) bool { return g.refuseLabels(s.Labels) != 0 }

func (g *gate) refusedDefines(b *batch.Batch) []batch.Cause {
	defines := b.EncodedDefines()
	refused := make([]batch.Cause, len(defines))
	var metric string
	for i, encoded := range defines {
		if name := batch.MetricOf(encoded); string(name) != metric {
			metric = string(name)
		}
		refused[i] = g.refuseName(metric)
	}
	return refused
}

// refusesSamples reports whether anything may have to be cut out of an entry. It follows refusedDefines.
func (g *gate) refusesSamples(b *batch.Batch) bool {
	if g.Verdict != widen.Proceed {
		return true
	}
	var done batch.Run
	for _, run := range b.Runs {
		if endsSeries(run.Claim) {
			for _, f := range b.Floats[done.Floats:run.Floats] {
				if g.refuseSample(f.Ref, run.Claim, f.V) != 0 {
					return true
				}
			}
		}
		done = run
	}
	if !g.closed {
		return false
	}
	return slices.ContainsFunc(b.Floats, func(f batch.Float) bool { return g.closedTo(f.Ref) != nil }) ||
		slices.ContainsFunc(b.Histograms, func(h batch.Histogram) bool { return g.closedTo(h.Ref) != nil })
}

func endsSeries(claim *batch.Claim) bool {
	return claim != nil && (claim.Act == batch.EndFormer || claim.Act == batch.EndOtherVersions)
}

// refuseSample judges a sample whose ref is not provisional.
func (g *gate) refuseSample(ref batch.Ref, claim *batch.Claim, v float64) batch.Cause {
	if endsSeries(claim) {
		return g.refuseEnd(claim, v)
	}
	m := g.closedTo(ref)
	switch {
	case m == nil:
		return 0
	case m.byRef == widen.Redirect:
		return batch.UnknownRef
	}
	g.Verdict = max(g.Verdict, m.byRef)
	return batch.Moving
}

func (g *gate) refuseEnd(claim *batch.Claim, v float64) batch.Cause {
	if claim.Act == batch.EndOtherVersions {
		return g.refuseLabels(claim.Labels)
	}
	var key segment.Key
	key.Hi, key.Lo = claim.FormerKey(v)
	if slot, live := g.mv.shard.Find(key); live {
		return g.refuseName(g.mv.shard.Value(slot, segment.NameLabel))
	}
	for _, m := range g.metrics {
		if m.hash == key.Metric() {
			return g.refuseName(m.name)
		}
	}
	return 0
}

// closedTo returns the metric of a live series if its refs are refused, or else nil.
func (g *gate) closedTo(ref batch.Ref) *gatedMetric {
	slot, key, live := g.mv.shard.SeriesKey(ref)
	for i := 0; live && i < len(g.metrics); i++ {
		m := &g.metrics[i]
		if m.byRef != widen.Proceed && m.hash == key.Metric() && m.name == g.mv.shard.Value(slot, segment.NameLabel) {
			return m
		}
	}
	return nil
}
