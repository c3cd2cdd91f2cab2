package rule

import (
	"math"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule/released"
	"harborline.example/tidemark/internal/wire"
)

// A series that only log entries of 0.2.0 have written follows package released, until Upgrade.

// NewReleased is New for an entry of 0.2.0.
func NewReleased(metric string, stored []Sample) *Series {
	previous, newest := Sample{T: None}, Sample{T: None}
	for _, s := range stored {
		previous, newest = newest, s
	}
	if newest.T-1-previous.T > longestInterval {
		previous = Sample{T: None}
	}
	return &Series{old: released.New(metric == "up", released.Sample(previous), released.Sample(newest))}
}

// ReadReleased decodes a state for which Released held.
func ReadReleased(in *wire.Reader) *Series { return &Series{old: released.Read(in)} }

// Released reports whether p follows the rule of 0.2.0.
func (p *Series) Released() bool { return p.old != nil }

// CoveredAsReleased is Covered for an entry of 0.2.0.
func CoveredAsReleased(history []Sample, read func(mint, maxt int64) []Sample, live *Series) []bool {
	var old *released.Series
	if live != nil {
		old = live.old
	}
	list := toReleased(history)
	return released.Covered(list, toReleased(read(released.Reach(list))), old)
}

func toReleased(list []Sample) []released.Sample {
	out := make([]released.Sample, len(list))
	for i, s := range list {
		out[i] = released.Sample(s)
	}
	return out
}

type oldStore struct{ Store }

func (st oldStore) Put(s released.Sample) batch.Cause { return st.Store.Put(Sample(s)) }

func (st oldStore) Around(t, reach int64) (before, after released.Sample) {
	a, b := st.Store.Around(t, reach)
	return released.Sample(a), released.Sample(b)
}

// Upgrade makes a series for which Released holds follow this package's rule. It keeps its writer and what is held.
func (p *Series) Upgrade(metric string) {
	h := p.old.Handover()
	*p = Series{
		report: reportsFailure(metric), trend: h.Trend, writer: h.Writer, newest: Sample(h.Newest), whole: h.Newest.T, erased: h.Newest.T,
		overtaken: None, lives: releasedLives(h.Start, h.Steady, Sample(h.Newest)),
	}
	p.turns.give(h.Writer, h.Since, math.MaxInt64)
	for _, old := range h.Replicas {
		if p.usual = least(p.usual, old.Interval); old.ID == 0 {
			continue
		}
		r := p.join(old.ID)
		r.began, r.late, r.wait, r.last = old.Began, old.Late, old.Wait, Sample(old.Last)
		r.pace.add(r.last.T)
		for _, s := range old.Held {
			r.held = append(r.held, Sample(s))
		}
	}
}
