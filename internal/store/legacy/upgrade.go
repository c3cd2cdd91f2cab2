package legacy

import (
	"math"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/released"
	"harborline.example/tidemark/internal/wire"
)

// In this file "released" means release 0.2.0, whose way of choosing a series' writer is in package released. A series follows
// that rule while only log entries of 0.2.0 have written it. Upgrade then converts the series to the rule of 0.3.0.

// NewReleased returns the state of a series under the rule of 0.2.0. stored ascends, and only its last two samples matter.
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

// ReadReleased decodes the state of a series that follows the rule of 0.2.0.
func ReadReleased(in *wire.Reader) *Series { return &Series{old: released.Read(in)} }

// Released reports whether p follows the rule of 0.2.0.
func (p *Series) Released() bool { return p.old != nil }

// CoveredAsReleased reports, for each imported sample in history, whether 0.2.0 would leave it out because stored samples cover its time.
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

// oldStore adapts a Store to the types of package released.
type oldStore struct{ Store }

func (st oldStore) Put(s released.Sample) batch.Cause { return st.Store.Put(Sample(s)) }

func (st oldStore) Around(t, reach int64) (before, after released.Sample) {
	a, b := st.Store.Around(t, reach)
	return released.Sample(a), released.Sample(b)
}

// Upgrade converts a series from the rule of 0.2.0 to that of 0.3.0. The series keeps its writer, and each replica its held samples.
func (p *Series) Upgrade(metric string) {
	h := p.old.Handover()
	*p = Series{
		report:    reportsFailure(metric),
		trend:     h.Trend,
		writer:    h.Writer,
		newest:    Sample(h.Newest),
		whole:     h.Newest.T,
		erased:    h.Newest.T,
		overtaken: None,
		lives:     releasedLives(h.Start, h.Steady, Sample(h.Newest)),
	}
	p.turns.give(h.Writer, h.Since, math.MaxInt64)
	for _, old := range h.Replicas {
		p.usual = least(p.usual, old.Interval)
		if old.ID == 0 { // This entry stands for the stored samples, and is no replica.
			continue
		}
		r := p.join(old.ID)
		r.began = old.Began
		r.late = old.Late
		r.wait = old.Wait
		r.last = Sample(old.Last)
		r.pace.add(r.last.T)
		for _, s := range old.Held {
			r.held = append(r.held, Sample(s))
		}
	}
}
