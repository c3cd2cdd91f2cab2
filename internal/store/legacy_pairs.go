package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// The legacy_*.go files connect package legacy to a shard. Only the entries and checkpoints of releases up to 0.3.0 reach them.

// oldPairs holds, by slot, the choice among the replicas of each live series that a pair writes. Others have nil, or are
// past its end.
type oldPairs []*legacy.Series

// pairTarget is a legacy.Store.
type pairTarget struct {
	sh     *Shard
	ref    batch.Ref
	stored *windows
	// released says that 0.2.0 wrote the entry.
	released bool
}

func (to *pairTarget) Put(s legacy.Sample) batch.Cause {
	return to.sh.put(to.ref, s.T, s.V, s.H, to.stored)
}

// read returns the stored samples in [mint, maxt]. A failure stops the shard.
func (to *pairTarget) read(mint, maxt int64) []legacy.Sample {
	sh := to.sh
	s := sh.live.at(to.ref.Slot())
	near := sh.store.samples.Get().(*Samples)
	near.Reduce = func(h *histogram.FloatHistogram) float64 { return h.Count }
	defer func() {
		near.Reduce = nil
		sh.store.samples.Put(near)
	}()
	mint = max(mint, sh.floor) // below the floor, copies differ in what they still have
	files, err := sh.readMemory(s, mint, maxt, near)
	if err == nil {
		err = loadFiles(files, s.key, mint, maxt, near)
	}
	if err != nil {
		sh.err = err
		return nil
	}
	return pairSamples(near)
}

func pairSamples(from *Samples) []legacy.Sample {
	list := make([]legacy.Sample, len(from.T))
	for i, t := range from.T {
		list[i] = legacy.Sample{T: t, V: from.V[i]}
	}
	return list
}

func (to *pairTarget) Around(t, reach int64) (before, after legacy.Sample) {
	before.T, after.T = legacy.None, legacy.None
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
	legacy.Sample
	ref batch.Ref
}

// putHistory stores samples of one series from a run of batch.History.
func (to *pairTarget) putHistory(from batch.Sender, list []offered) {
	if len(list) == 0 {
		return
	}
	to.ref = list[0].ref
	slices.SortStableFunc(list, func(a, b offered) int { return cmp.Compare(a.T, b.T) })
	history, covered := make([]legacy.Sample, len(list)), make([]bool, len(list))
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
	if newest := to.sh.live.at(to.ref.Slot()).newest; list[0].T <= newest || (!to.released && legacy.Adjoins(newest, list[0].T, from.Named(), live)) {
		if to.released {
			covered = legacy.CoveredAsReleased(history, to.read, live)
		} else {
			covered = legacy.Covered(history, from, to, live)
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

// replayLegacy stores the samples of a Legacy entry that names senders.
func (sh *Shard) replayLegacy(b *batch.Batch, stored *windows, res *batch.Result) {
	to := &pairTarget{sh: sh, stored: stored, released: b.Released}
	var history []offered
	endHistory := func(from batch.Sender) {
		to.putHistory(from, history)
		history = history[:0]
	}
	offer := func(x batch.Reject, from batch.Sender, ref batch.Ref, s legacy.Sample) {
		to.ref = ref
		if ref.Provisional() {
			to.ref = res.Refs[ref.Slot()]
		}
		if from.Role == batch.Seeks {
			return // It asked a question, and changed nothing.
		} else if from.Role == batch.Ends {
			to.end(from, s)
		} else if from.Replica == 0 || sh.live.byRef(to.ref) == nil || s.T < max(sh.floor, legacy.None/2) || s.T > -legacy.None/2 || (s.H != nil && s.H.Validate() != nil) {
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
			p := sh.pairOf(to)
			sh.legacyPairs = true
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
			offer(batch.Reject{Index: floats}, run.Sender, f.Ref, legacy.Sample{T: f.T, V: f.V})
		}
		endHistory(run.Sender)
		for ; histograms < run.Histograms; histograms++ {
			h := b.Histograms[histograms]
			v, fh := floatOrHistogram(h)
			offer(batch.Reject{Index: histograms, Histogram: true}, run.Sender, h.Ref, legacy.Sample{T: h.T, V: v, H: fh})
		}
		endHistory(run.Sender)
	}
}

// choice returns the series' state, or nil. The first entry that 0.2.0 did not write ends that release's rule for it.
func (to *pairTarget) choice() *legacy.Series {
	slot := to.ref.Slot()
	if int(slot) >= len(to.sh.pairs) {
		return nil
	}
	p := to.sh.pairs[slot]
	if p != nil && p.Released() && !to.released {
		p.Upgrade(to.sh.live.Value(slot, segment.NameLabel))
	}
	return p
}

func (sh *Shard) pairOf(to *pairTarget) *legacy.Series {
	if p := to.choice(); p != nil {
		return p
	}
	slot := to.ref.Slot()
	var stored []legacy.Sample
	if t := sh.live.at(slot).newest; t >= max(sh.floor, legacy.None/2) {
		stored = to.read(t-legacy.Memory, t)
	}
	begin := legacy.New
	if to.released {
		begin = legacy.NewReleased
	}
	sh.pairs.set(slot, begin(sh.live.Value(slot, segment.NameLabel), stored))
	return sh.pairs[slot]
}

// settlePairs ends the choice for the series that this sweep would retire. One that still held samples lives on with them.
func (sh *Shard) settlePairs() {
	if len(sh.pairs) == 0 {
		return
	}
	to, done := sh.storeHeld()
	defer done()
	for slot, p := range sh.pairs {
		if p == nil {
			continue
		}
		if s := sh.live.at(uint32(slot)); s.idle+1 >= retireAfter && p.Outlasts() {
			s.idle = retireAfter - 2
		} else if s.idle+1 >= retireAfter {
			to.settle(uint32(slot))
		}
	}
	for n := len(sh.pairs); n > 0 && sh.pairs[n-1] == nil; n-- {
		sh.pairs = sh.pairs[:n-1]
	}
}

// settleEnded ends the choice for series that retire ahead of their time.
func (sh *Shard) settleEnded(slots []uint32) {
	if len(sh.pairs) == 0 {
		return
	}
	to, done := sh.storeHeld()
	defer done()
	for _, slot := range slots {
		to.settle(slot)
	}
}

func (to *pairTarget) settle(slot uint32) {
	if p := to.sh.pairs.of(slot); p != nil {
		to.ref = batch.MakeRef(slot, to.sh.live.at(slot).gen)
		p.Settle(to)
		if !p.Released() && !p.Owned() {
			to.tighten()
		}
		to.sh.pairs[slot] = nil
	}
}

func (ps oldPairs) clone() oldPairs {
	out := slices.Clone(ps)
	for slot, p := range out {
		if p != nil {
			out[slot] = p.Clone()
		}
	}
	return out
}

// The first byte of a slot's record differs from deletionMark.
const releasedMark, ruleMark, pairMark = 1, 3, 4

// append writes nothing for a shard without pairs.
func (ps oldPairs) append(dst []byte) []byte {
	for _, p := range ps {
		dst = appendPair(dst, p)
	}
	return dst
}

// appendPair takes nil for a series without a state.
func appendPair(dst []byte, p *legacy.Series) []byte {
	switch {
	case p == nil:
		return append(dst, 0)
	case p.Released():
		return p.Append(append(dst, releasedMark))
	}
	return p.Append(append(dst, pairMark))
}

func readPair(r *wire.Reader) *legacy.Series {
	switch mark := r.Byte(); mark {
	case 0:
	case releasedMark:
		return legacy.ReadReleased(r)
	case ruleMark:
		return legacy.ReadRule(r)
	case pairMark:
		return legacy.Read(r)
	default:
		r.Failf("a pair's state of kind %d", mark)
	}
	return nil
}

func (ps *oldPairs) set(slot uint32, p *legacy.Series) {
	if missing := int(slot) + 1 - len(*ps); missing > 0 {
		*ps = append(*ps, make(oldPairs, missing)...)
	}
	(*ps)[slot] = p
}

// readPairs reads to the end of r.
func (st *state) readPairs(r *wire.Reader) {
	var ps oldPairs
	live := &st.live
	for r.Len() > 0 && r.Err() == nil {
		p := readPair(r)
		if slot := len(ps); slot >= len(live.places) || (p != nil && live.places[slot] == 0) {
			r.Failf("a pair's state for slot %d, which is free", slot)
		} else if len(p.Tentative()) > 0 {
			live.at(uint32(slot)).hasExtra = true
		}
		ps = append(ps, p)
		st.legacyPairs = st.legacyPairs || (p != nil && !p.Owned())
	}
	st.pairs = ps
}
