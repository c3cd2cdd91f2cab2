package store

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/segment"
)

// This file connects package moves to a shard, and purge.go takes a metric that has left out of the files.

// ErrNotYet means that a shard cannot be copied until its primary has logged another entry.
var ErrNotYet = errors.New("the shard still holds samples by the rule of an earlier release")

// Moves returns the state after the last entry applied, which need not have committed.
func (sh *Shard) Moves() widen.State { return sh.headline().moves }

// NewInLoad returns the weight of the series that the Samples of a widen.Load would add to the live ones.
func (sh *Shard) NewInLoad(samples []byte) (weight int64) {
	for _, lset := range moves.Defines(samples) {
		if sh.NeedsRoom(lset) {
			weight += Weight(lset)
		}
	}
	return weight
}

// cull retires some series with all their streams. The caller holds mu.
func (sh *Shard) cull(series []uint32) {
	slots := slices.Clone(series)
	for _, slot := range series {
		if !sh.live.at(slot).is(replicated) {
			continue
		}
		for stream := range sh.replicas.Of(slot).Streams {
			slots = append(slots, stream)
		}
	}
	sh.culls++
	sh.retireAll(slots)
}

// AdmitRead judges a read of some selectors. Ask again after the read, and use its result only if the two are Equal.
func (sh *Shard) AdmitRead(pins []widen.Pin, selectors ...[]*labels.Matcher) moves.ReadAdmission {
	a := moves.Admit(sh.Moves(), pins, selectors)
	if len(a.Hidden) > 0 {
		sh.reading(func() { sh.mover.Qualify(&a) })
	}
	return a
}

// NextSlice begins a step of a metric's copy at a target's cursor.
func (sh *Shard) NextSlice(metric string, from widen.Cursor) (*moves.Slice, error) {
	start := from.Before
	if from.Index > 0 && start == math.MinInt64 {
		start = sh.Earliest()
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil {
		return nil, sh.wrap(sh.err)
	}
	if sh.legacy.MayHold() {
		return nil, ErrNotYet
	}
	return sh.mover.NextSlice(moveSource{sh}, metric, from, start), nil
}

// Count tallies the samples that every stream of a metric has between two times. It selects them as a query does, and not as the copy that it checks.
func (sh *Shard) Count(ctx context.Context, metric string, from, until int64) (widen.Tally, error) {
	tally := widen.Tally{From: from, Until: until}
	if from > until {
		return tally, nil
	}
	sel := sh.Selection(append(cluster.Whole(metric), batch.EveryStream()), from, until).ForOneRead(nil)
	var some []Series
	var series uint64
	scratch := Samples{Reduce: native.Digest}
	add := func(samples *Samples) error {
		tally.Add(series, samples.T, samples.V)
		return ctx.Err()
	}
	for {
		var err error
		if some, err = sel.Next(some[:0], viewLen); err != nil || len(some) == 0 {
			tally.Floor = sh.Floor()
			return tally, err
		}
		for _, s := range some {
			series = labels.StableHash(s.Labels())
			load := Loader(func(mint, maxt int64, dst *Samples) error { return sh.Load(s, mint, maxt, dst) })
			if err := load.InSlices(from, until, &scratch, add); err != nil {
				return tally, err
			}
		}
	}
}

// shardForMoves is moves.Shard.
type shardForMoves struct{ slotView }

func (v shardForMoves) Last() cluster.Position         { return v.sh.history.Last }
func (v shardForMoves) Holds(at cluster.Position) bool { return v.sh.history.Holds(at) }
func (v shardForMoves) Floor() int64                   { return v.sh.floor }
func (v shardForMoves) LastDeletion() uint64           { return max(v.sh.fence, v.sh.deletions.LastSeen()) }
func (v shardForMoves) OldestSince(index uint64) int64 { return v.sh.live.writes.All().Oldest(index) }
func (v shardForMoves) LiveOf(metric string) int       { return len(v.slotsOf(metric)) }

func (v shardForMoves) slotsOf(metric string) []uint32 {
	if i, ok := v.sh.live.byName[metric]; ok {
		return v.sh.live.metrics[i].Slots
	}
	return nil
}

func (v shardForMoves) SeriesKey(ref batch.Ref) (slot uint32, key segment.Key, live bool) {
	s := v.sh.live.byRef(ref)
	switch {
	case s == nil:
		return 0, key, false
	case s.is(aStream):
		slot = v.SeriesOf(ref.Slot())
		return slot, v.Key(slot), true
	}
	return ref.Slot(), v.Key(ref.Slot()), true
}

func (v shardForMoves) RetireOldest(metric string, most int) {
	slots := v.slotsOf(metric)
	v.sh.cull(slots[:min(len(slots), most)])
}

func (v shardForMoves) DropNotes(metric string) {
	v.sh.deleteExemplars(deletionOf(metric))
	v.sh.suspects.Delete(cluster.Whole(metric), math.MinInt64, math.MaxInt64)
}

func (v shardForMoves) StoreLoad(samples []byte, outer *batch.Batch, merges bool) bool {
	sh := v.sh
	l, err := moves.DecodeLoad(samples)
	if err != nil {
		return false
	}
	sh.suspects.Absorb(l.Suspects)
	if l.IsEmpty() {
		return true
	}
	x := sh.store.scratch.Get().(*scratch)
	defer sh.store.scratch.Put(x)
	b, res := &x.batch, &x.result
	if !l.Open(b, outer) {
		return false
	}
	res.Reset()
	sh.write(x, res)
	sh.applyExemplars(b)
	return l.Accept(res, merges) && v.adoptSeries(l.Series, res.Refs)
}

// adoptSeries follows the samples of a Load, whose defines have got refs.
func (v shardForMoves) adoptSeries(list []moves.Series, refs []batch.Ref) bool {
	sh := v.sh
	for _, ref := range refs {
		if sh.live.byRef(ref) != nil {
			sh.legacy.DropOwner(ref.Slot()) // The source may have, since the last Load.
			sh.arrivals.forget(ref.Slot())  // A copy is no sign of a sender that is behind.
		}
	}
	old := new(entryView).begin(sh, nil, 0)
	var ended []uint32
	for _, m := range list {
		if m.Define >= len(refs) || sh.live.byRef(refs[m.Define]) == nil {
			return false
		}
		slot := refs[m.Define].Slot()
		s := sh.live.heldAt(slot)
		if len(m.Writers) > 0 && !sh.writers.Import(slot, m.Writers) {
			return false
		}
		if len(m.Owner) > 0 && !sh.legacy.ImportOwner(slot, m.Owner) {
			return false
		}
		if m.Loaded {
			sh.markLoaded(slot, s.newest)
		}
		old.AdoptRecord(legacy.SourcesOf(s.key), m.Sources.Times, m.Sources.Values)
		old.AdoptRecord(legacy.WithdrawalsOf(s.key), m.Withdrawals.Times, m.Withdrawals.Values)
		if m.Ended && !s.is(aStream) {
			ended = append(ended, slot)
		}
	}
	if len(ended) > 0 {
		slices.Sort(ended)
		sh.cull(slices.Compact(ended))
	}
	return true
}

// moveSource is moves.Source.
type moveSource struct{ sh *Shard }

func (v moveSource) EachSeries(metric string, in segment.Range, allLive bool, visit func(segment.Key, labels.Labels, bool, int64) error) error {
	sel := v.sh.Selection(cluster.Whole(metric), in.MinT, in.MaxT).ForOneRead(nil)
	if allLive {
		sel.AllLive()
	}
	var some []Series
	for {
		var err error
		if some, err = sel.Next(some[:0], viewLen); err != nil || len(some) == 0 {
			return err
		}
		for _, s := range some {
			_, last := s.Bounds()
			if err := visit(s.key, s.lset, s.Ref() == 0, last); err != nil {
				return err
			}
		}
	}
}

func (v moveSource) LiveLabels(series segment.Key) (labels.Labels, bool) {
	v.sh.mu.RLock()
	defer v.sh.mu.RUnlock()
	slot, live := v.sh.live.find(series)
	if !live {
		return labels.EmptyLabels(), false
	}
	return v.sh.live.labels(slot), true
}

func (v moveSource) Replicas(series segment.Key, in segment.Range) (names []string, _ error) {
	replicas, err := v.sh.namedReplicas(series, in)
	for _, r := range replicas {
		v.sh.reading(func() {
			if name := v.sh.replicas.Name(r); name != "" { // or all its samples have just expired
				names = append(names, name)
			}
		})
	}
	return names, err
}

func (v moveSource) Load(stream segment.Key, mint, maxt int64, dst *Samples) error {
	return v.sh.Load(Series{ID: ID{stream, asStored}}, mint, maxt, dst)
}

func (v moveSource) LoadRecord(key segment.Key, in segment.Range, dst *Samples) error {
	return v.sh.loadRecord(key, in, dst)
}

func (v moveSource) LiveState(key segment.Key) (loaded bool, writers, owner []byte) {
	sh := v.sh
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	slot, live := sh.live.find(key)
	if !live {
		return false, nil, nil
	}
	at, loaded := sh.loaded[slot]
	return loaded && at == sh.live.at(slot).newest, sh.writers.Export(slot), sh.legacy.ExportOwner(slot)
}

func (v moveSource) Exemplars(metric string) iter.Seq[exemplar.Series] {
	return v.sh.Exemplars([][]*labels.Matcher{cluster.Whole(metric)}, math.MinInt64, math.MaxInt64)
}

func (v moveSource) Suspects(metric string) []byte {
	v.sh.mu.RLock()
	defer v.sh.mu.RUnlock()
	records := v.sh.suspects.Of(metric)
	return records.Append(nil)
}
