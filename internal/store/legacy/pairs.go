package legacy

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/legacy/internal/rule"
	"harborline.example/tidemark/internal/store/segment"
)

func (to *pairTarget) Put(s rule.Sample) batch.Cause { return to.sh.Put(to.ref, s.T, s.V, s.H) }

// read returns the stored samples in [mint, maxt], with counts for histograms. A failure stops the shard.
func (to *pairTarget) read(mint, maxt int64) []rule.Sample {
	to.buffer.Reduce = func(h *histogram.FloatHistogram) float64 { return h.Count }
	if !to.sh.Read(to.ref.Slot(), mint, maxt, &to.buffer) {
		return nil
	}
	return pairSamples(&to.buffer)
}

func pairSamples(from *block.Samples) []rule.Sample {
	list := make([]rule.Sample, len(from.T))
	for i, t := range from.T {
		list[i] = rule.Sample{T: t, V: from.V[i]}
	}
	return list
}

func (to *pairTarget) Around(t, reach int64) (before, after rule.Sample) {
	before.T, after.T = rule.None, rule.None
	for _, s := range to.read(t-reach, t+reach) {
		if s.T > t {
			return before, s
		}
		before = s
	}
	return before, after
}

// offered is a sample of a series.
type offered struct {
	rule.Sample
	ref batch.Ref
}

// putHistory stores samples of one series from a run of batch.History.
func (to *pairTarget) putHistory(from batch.Sender, list []offered) {
	if len(list) == 0 {
		return
	}
	to.ref = list[0].ref
	slices.SortStableFunc(list, func(a, b offered) int { return cmp.Compare(a.T, b.T) })
	history, covered := make([]rule.Sample, len(list)), make([]bool, len(list))
	for i := range list {
		history[i] = list[i].Sample
	}
	if from.Source == batch.Records {
		to.restoreSources(history)
		return
	}
	live := to.choice()
	if live != nil && live.Meets(list[len(list)-1].T) {
		live.Conclude(to)
	}
	if newest := to.sh.Newest(to.ref.Slot()); list[0].T <= newest || (!to.released && rule.Adjoins(newest, list[0].T, from.Named(), live)) {
		if to.released {
			covered = rule.CoveredAsReleased(history, to.read, live)
		} else {
			covered = rule.Covered(history, from, to, live)
		}
	}
	if !to.released {
		to.coverWithdrawn(history, covered)
	}
	var stored []int64
	for i, s := range list {
		if covered[i] || to.Put(s.Sample) != 0 {
			continue
		}
		stored = append(stored, s.T)
		if live != nil {
			live.Adopt(s.Sample)
		}
	}
	to.noteSource(from.Source, stored)
}

// replay is Entry.Replay.
func (to *pairTarget) replay(b *batch.Batch, res *batch.Result) {
	sh := to.sh
	to.released = b.Released
	var history []offered
	endHistory := func(from batch.Sender) {
		to.putHistory(from, history)
		history = history[:0]
	}
	offer := func(x batch.Reject, from batch.Sender, ref batch.Ref, s rule.Sample) {
		to.ref = res.Resolve(ref)
		if from.Role == batch.Seeks {
			return // It asked a question, and changed nothing.
		} else if from.Role == batch.Ends {
			to.end(from, s)
		} else if from.Replica == 0 || !sh.IsLive(to.ref) || s.T < max(sh.Floor(), rule.None/2) || s.T > -rule.None/2 || (s.H != nil && s.H.Validate() != nil) {
			x.Cause = to.Put(s) // What put must refuse has no part in the choice.
		} else if from.Replica == batch.History {
			next := offered{s, to.ref}
			if len(history) > 0 && history[0].ref != next.ref {
				endHistory(from)
			}
			history = append(history, next)
		} else if from.Exclusive() {
			x.Cause = to.claim(from, s)
		} else {
			p := to.pairOf()
			to.state.mayHold = true
			if s.H != nil && !to.released {
				s.H, _ = native.Normal(s.H) // which is valid, and which storing then leaves as it is
			}
			x.Cause = p.Offer(from, s, to)
		}
		if x.Cause != 0 {
			res.Rejects = append(res.Rejects, x)
		}
	}
	floats, histograms := 0, 0
	for _, run := range b.Runs {
		for ; floats < run.Floats; floats++ {
			f := b.Floats[floats]
			offer(batch.Reject{Index: floats}, run.Sender, f.Ref, rule.Sample{T: f.T, V: f.V})
		}
		endHistory(run.Sender)
		for ; histograms < run.Histograms; histograms++ {
			h := b.Histograms[histograms]
			v, fh := h.Stored()
			offer(batch.Reject{Index: histograms, Histogram: true}, run.Sender, h.Ref, rule.Sample{T: h.T, V: v, H: fh})
		}
		endHistory(run.Sender)
	}
}

// choice returns the series' state, or nil. The first entry that 0.2.0 did not write ends that release's rule for it.
func (to *pairTarget) choice() *rule.Series {
	slot := to.ref.Slot()
	p := to.state.pairs.of(slot)
	if p != nil && p.Released() && !to.released {
		p.Upgrade(to.sh.Value(slot, segment.NameLabel))
	}
	return p
}

func (to *pairTarget) pairOf() *rule.Series {
	if p := to.choice(); p != nil {
		return p
	}
	sh, slot := to.sh, to.ref.Slot()
	var stored []rule.Sample
	if t := sh.Newest(slot); t >= max(sh.Floor(), rule.None/2) {
		stored = to.read(t-rule.Memory, t)
	}
	begin := rule.New
	if to.released {
		begin = rule.NewReleased
	}
	to.state.pairs.set(slot, begin(sh.Value(slot, segment.NameLabel), stored))
	return to.state.pairs[slot]
}
