package store

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// The moves*.go files connect package widen to a shard. This one applies a move's steps, and asks the state about each request.
// moves_copy.go and moves_tap.go read a source, moves_load.go writes a target, and moves_drop.go removes a metric that has left.

// moves is what the log says about metrics that come to the shard or leave it.
type moves struct {
	widen.State
	droppedAt uint64 // the index of the last entry that gave up a metric, or retired series of such a one
}

// The fields of moves in a checkpoint.
const (
	movesState     wire.Field = 1
	movesDroppedAt wire.Field = 2
)

func (m moves) append(dst []byte) []byte {
	dst = movesState.AppendBytes(dst, m.Append(nil))
	return movesDroppedAt.AppendUint(dst, m.droppedAt)
}

func readMoves(r *wire.Reader) (m moves) {
	for f := range r.Fields() {
		switch f {
		case movesState:
			m.State = widen.ReadState(r)
		case movesDroppedAt:
			m.droppedAt = r.Uvarint()
		default:
			r.Skip(f)
		}
	}
	return m
}

// Moves returns the state after the last entry applied, which need not have committed.
func (sh *Shard) Moves() widen.State {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.moves.State
}

// applyStep applies any step for which clears is false. The caller holds mu.
func (sh *Shard) applyStep(b *batch.Batch, res *batch.Result) {
	step := *b.Step
	next, result, effect := sh.moves.Apply(sh.history.Last, step)
	switch effect {
	case widen.StoreSamples:
		if !sh.storeLoad(step.Samples, b, false) { // The copy would differ from its source, so the target leaves the move.
			next, result, _ = sh.moves.Apply(sh.history.Last, widen.Entry{Step: widen.Rollback, Metric: step.Metric, Version: step.Version})
			sh.dropMetric(step.Metric)
		}
	case widen.MergeSamples:
		if !sh.storeLoad(step.Samples, b, true) {
			result = widen.Result{}
		}
	case widen.RetireSeries:
		for sh.hasLive(step.Metric) {
			sh.shed(step.Metric)
		}
	case widen.DropMetric:
		sh.dropMetric(step.Metric)
	case widen.ShedSeries:
		sh.shed(step.Metric)
	case widen.ClearMetric:
		sh.shed(step.Metric)
		next = sh.moves.State
		result = widen.Result{OK: true, Pending: true}
	}
	sh.moves.State = next
	sh.weighExemplars()
	res.Step = result
}

// A ReadAdmission says how a shard may answer a read. Its Hidden has only the metrics of which anything is left.
type ReadAdmission struct {
	widen.Admission
	removals uint64 // of the shard, if the read allows any hidden metric
}

// AdmitRead judges a read of some selectors. Ask again after the read, and use its result only if the two are Equal.
func (sh *Shard) AdmitRead(pins []widen.Pin, selectors ...[]*labels.Matcher) (a ReadAdmission) {
	state := sh.Moves() // The matchers may be slow, so they run with no lock.
	for _, ms := range selectors {
		a.Add(state.AdmitRead(ms, pins))
	}
	if len(a.Hidden) == 0 {
		return a
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	a.removals = sh.remains.removals
	a.Hidden = slices.DeleteFunc(a.Hidden, func(metric string) bool { return sh.remains.purged[metric] })
	return a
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

// admitDeletion judges all the selectors together, and makes each pass over the metrics that are hidden from it.
func (sh *Shard) admitDeletion(d *batch.Deletion) (all widen.Admission) {
	state := sh.Moves()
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

// concernsMoves reports whether an entry of samples needs writeBesideMoves. The caller holds mu.
func (sh *Shard) concernsMoves(b *batch.Batch) bool {
	return len(b.Pins) > 0 || len(sh.taps) > 0 || !sh.moves.IsZero()
}

// writeBesideMoves is write without the parts of an entry that must wait or go elsewhere.
func (sh *Shard) writeBesideMoves(x *scratch, res *batch.Result) {
	b := &x.batch
	g := newGate(sh, b.Pins)
	b.Exemplars = slices.DeleteFunc(b.Exemplars, g.refusesExemplars)
	refused := g.refusedDefines(b)
	var cut *batch.Cut
	if g.refusesSamples(b) {
		cut = cutOut(b, refused, g.refuseSample)
	}
	sh.write(x, res)
	sh.tapEntry(b, res)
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
