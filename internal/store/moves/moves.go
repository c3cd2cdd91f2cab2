// Package moves carries a metric's samples from one shard to others, as package widen directs.
//
// moves.go applies a move's steps, and gate.go refuses the writes that must wait or go elsewhere. copy.go and tap.go read a
// source, load.go and pack.go encode what a target stores, and remains.go follows a metric that has left until its files are purged.
//
// The package holds no samples, and sees a shard only through the interfaces Shard and Source. The caller of a Mover's methods holds
// the shard's lock.
package moves

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// Shard is what a Mover sees of its shard. Every method needs the shard's lock.
type Shard interface {
	// Last is the position of the entry that is being applied, or else of the last one.
	Last() cluster.Position
	// Holds reports whether the shard's log has a position.
	Holds(cluster.Position) bool
	Floor() int64
	// LastDeletion returns the index of the last deletion that a copy must heed.
	LastDeletion() uint64
	// OldestSince returns a time no later than any sample that was written after an index.
	OldestSince(index uint64) int64

	// LiveOf counts the live series of a metric.
	LiveOf(metric string) int
	Find(key segment.Key) (slot uint32, live bool)
	// SeriesKey returns the slot and the key of a ref's series, which for a stream is the series that it is of.
	SeriesKey(ref batch.Ref) (slot uint32, key segment.Key, live bool)
	Value(slot uint32, label string) string

	// StoreLoad stores the Samples of the step in an entry. It returns false if anything could not be stored as the source has it.
	// With merges it carries out widen.MergeSamples.
	StoreLoad(samples []byte, entry *batch.Batch, merges bool) bool
	// RetireOldest retires at most so many live series of a metric, with their streams.
	RetireOldest(metric string, most int)
	// DropNotes deletes the exemplars and the suspicions of a metric.
	DropNotes(metric string)
}

// Mover keeps the State of an open shard up to date. No checkpoint has its other fields.
type Mover struct {
	state   *State
	shard   Shard
	taps    map[string]*tap // by metric
	remains remains
}

// NewMover takes the place of a shard's state.
func NewMover(state *State, shard Shard) Mover { return Mover{state: state, shard: shard} }

// State is what the log says about metrics that come to the shard or leave it.
type State struct {
	widen.State
	DroppedAt uint64 // the index of the last entry that gave up a metric, or retired series of such a one
}

// The fields of a State in a checkpoint.
const (
	movesState     wire.Field = 1
	movesDroppedAt wire.Field = 2
)

// Append encodes the state as docs/internals/formats/checkpoint.md says.
func (m State) Append(dst []byte) []byte {
	dst = movesState.AppendBytes(dst, m.State.Append(nil))
	return movesDroppedAt.AppendUint(dst, m.DroppedAt)
}

// Read reads to the end of r.
func Read(r *wire.Reader) (m State) {
	for f := range r.Fields() {
		switch f {
		case movesState:
			m.State = widen.ReadState(r)
		case movesDroppedAt:
			m.DroppedAt = r.Uvarint()
		default:
			r.Skip(f)
		}
	}
	return m
}

// ApplyStep applies an entry with any step for which Clears is false.
func (mv *Mover) ApplyStep(b *batch.Batch, res *batch.Result) {
	step := *b.Step
	next, result, effect := mv.state.Apply(mv.shard.Last(), step)
	switch effect {
	case widen.StoreSamples:
		if !mv.shard.StoreLoad(step.Samples, b, false) { // The copy would differ from its source, so the target leaves the move.
			next, result, _ = mv.state.Apply(mv.shard.Last(), widen.Entry{Step: widen.Rollback, Metric: step.Metric, Version: step.Version})
			mv.dropMetric(step.Metric)
		}
	case widen.MergeSamples:
		if !mv.shard.StoreLoad(step.Samples, b, true) {
			result = widen.Result{}
		}
	case widen.RetireSeries:
		for mv.hasLive(step.Metric) {
			mv.shed(step.Metric)
		}
	case widen.DropMetric:
		mv.dropMetric(step.Metric)
	case widen.ShedSeries:
		mv.shed(step.Metric)
	case widen.ClearMetric:
		mv.shed(step.Metric)
		next = mv.state.State
		result = widen.Result{OK: true, Pending: true}
	}
	mv.state.State = next
	res.Step = result
}

// A ReadAdmission says how a shard may answer a read. Its Hidden has only the metrics of which anything is left.
type ReadAdmission struct {
	widen.Admission
	removals uint64 // of the shard, if the read allows any hidden metric
}

// Admit judges a read of some selectors. It needs no lock, since the matchers may be slow. Mover.Qualify must follow if it hides any metric.
func Admit(state widen.State, pins []widen.Pin, selectors [][]*labels.Matcher) (a ReadAdmission) {
	for _, ms := range selectors {
		a.Add(state.AdmitRead(ms, pins))
	}
	return a
}

// Qualify takes the metrics of which nothing is left out of an admission's Hidden.
func (mv *Mover) Qualify(a *ReadAdmission) {
	a.removals = mv.remains.removals
	a.Hidden = slices.DeleteFunc(a.Hidden, func(metric string) bool { return mv.remains.purged[metric] })
}

// Equal reports whether what was read between two admissions is what both allow.
func (a ReadAdmission) Equal(o ReadAdmission) bool {
	return a.Verdict == o.Verdict && a.removals == o.removals && slices.Equal(a.Hidden, o.Hidden)
}

// Hiding returns a selector that also passes over some metrics.
func Hiding(ms []*labels.Matcher, hidden []string) []*labels.Matcher {
	ms = slices.Clip(ms)
	for _, metric := range hidden {
		ms = append(ms, labels.MustNewMatcher(labels.MatchNotEqual, segment.NameLabel, metric))
	}
	return ms
}

// AdmitDeletion judges all the selectors together, and makes each pass over the metrics that are hidden from it.
func AdmitDeletion(state widen.State, d *batch.Deletion) (all widen.Admission) {
	for i, ms := range d.Selectors {
		a := state.AdmitDeletion(ms, d.Pins)
		if d.AlsoFormer {
			a.Hidden = slices.DeleteFunc(a.Hidden, state.MayKeep)
		}
		all.Add(a)
		d.Selectors[i] = Hiding(ms, a.Hidden)
	}
	return all
}

// Concerns reports whether an entry of samples must go through Write.
func (mv *Mover) Concerns(b *batch.Batch) bool {
	return len(b.Pins) > 0 || len(mv.taps) > 0 || !mv.state.IsZero()
}

// IsTapping reports whether entries are being passed on to other shards, each under its own index.
func (mv *Mover) IsTapping() bool { return len(mv.taps) > 0 }

// Write takes the parts that must wait or go elsewhere out of an entry, and calls write to store the rest.
func (mv *Mover) Write(b *batch.Batch, res *batch.Result, write func()) {
	g := newGate(mv, b.Pins)
	b.Exemplars = slices.DeleteFunc(b.Exemplars, g.refusesExemplars)
	refused := g.refusedDefines(b)
	var cut *batch.Cut
	if g.refusesSamples(b) {
		cut = cutOut(b, refused, g.refuseSample)
	}
	write()
	mv.tapEntry(b, res)
	if cut != nil {
		*res = cut.Restore(*res, 0)
	}
	res.Verdict = g.Verdict
	res.Grids = g.Grids
}

// cutOut takes defines and samples out of b.
func cutOut(b *batch.Batch, refused []batch.Cause, refuse func(batch.Ref, *batch.Claim, float64) batch.Cause) *batch.Cut {
	entry, cut := b.WithoutSamples(refused, refuse)
	if b.Stamped {
		entry = b.Stamp.Append(nil, entry)
	}
	entry = batch.AppendEvidence(entry, b.Evidence)
	if err := b.Decode(b.ExemplarRoom.Append(entry)); err != nil {
		panic("a part of an entry does not decode: " + err.Error())
	}
	return cut
}
