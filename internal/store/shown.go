package store

import (
	"math"
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// asStored is the ref of a handle that reads the samples under its key, whether they are shown or not.
const asStored = batch.Ref(math.MaxUint32 - 1)

// stream returns a handle that reads one stream of the series.
func (s Series) stream(r turn.Replica) Series {
	return Series{ID: ID{pairs.StreamKey(s.key, r), asStored}}
}

// location says where the samples of a series in some range are.
type location struct {
	newest int64 // as Shard.Newest gives it
	// If turns is nil they are all under key, and series has those in memory or is nil.
	key    segment.Key
	series *series
	turns  turn.List
	// choice is that of a live series that is read by its turns, and changes is as it had them.
	choice  *pairs.Choice
	changes uint32
	// unsure says that only the files can tell whether the series has replicas. The rest is as if it had none.
	unsure bool
}

// locate finds what a series shows in [mint, maxt]. The caller holds mu.
func (sh *Shard) locate(h *Series, mint, maxt int64) location {
	at := location{newest: Retired, key: h.key, series: sh.live.byHandle(&h.ID)}
	live := at.series != nil
	onlyFiles := h.filed && h.turns == nil
	var s held
	if live {
		s = sh.live.heldAt(h.ref.Slot())
		at.newest = s.newest
	} else if !onlyFiles {
		s = sh.inMemory(h.key)
		at.series = s.series
	}
	mint, maxt = h.life.clip(mint, maxt)
	oldest := mint
	if s.series != nil {
		oldest = max(mint, s.oldest)
	}
	switch {
	case h.ref == asStored, at.series != nil && !at.series.is(replicated):
		return at
	case live:
		c := sh.replicas.Of(h.ref.Slot())
		if slot := c.Lead(mint); slot != noSlot && pairs.TurnsHoldFrom(sh.floor) <= oldest {
			return location{newest: c.Newest(), key: sh.live.keyAt(slot), series: sh.live.at(slot)}
		}
		at.newest = c.Newest()
		at.turns = c.Turns()
		at.choice = c
		at.changes = c.Changes()
	case at.series != nil:
		at.turns = sh.replicas.StillValid(h.key, sh.chooser.InMemory(h.key).Turns())
	case h.turns != nil && h.turns.generation == sh.generation:
		at.turns = sh.replicas.StillValid(h.key, h.turns.List)
	default:
		at.unsure = !onlyFiles && sh.replicas.HasNames()
		return at
	}
	at.turns = sh.chooser.Unexpired(at.turns, oldest)
	if r, ok := at.turns.Only(mint, maxt); ok {
		at.key = pairs.StreamKey(h.key, r)
		at.turns = nil
		if at.series != nil { // No stream stays in memory without its series.
			at.series = sh.inMemory(at.key).series
		}
	}
	return at
}

// shownNewest is Shard.Newest for a live series. The caller holds mu.
func (sh *Shard) shownNewest(s *series, slot uint32) int64 {
	if s.is(replicated) {
		return sh.replicas.Of(slot).Newest()
	}
	return s.newest
}

// warmLeads brings into the processor's cache the streams that lead n series, of which slot gives each. Each loop takes one
// step of the way, so that its misses overlap. The caller holds mu.
func (sh *Shard) warmLeads(n int, slot func(i int) uint32) {
	if sh.replicas.IsEmpty() {
		return
	}
	var (
		found  [viewLen]*pairs.Choice
		leads  [viewLen]uint32
		warmed uint64
	)
	for i := range n {
		found[i] = sh.replicas.Find(slot(i))
	}
	for i, c := range found[:n] {
		if c != nil {
			leads[i] = c.Lead(math.MaxInt64)
		}
	}
	for _, lead := range leads[:n] {
		warmed += sh.live.warm(lead)
	}
	runtime.KeepAlive(warmed)
}

// catalogTurns is what a selection found in a catalog. A later checkpoint may add samples that these turns do not account for.
type catalogTurns struct {
	turn.List
	generation uint64 // of the shard
}

// shownPieces returns, in order, the parts of streams that a series shows in the range of a read.
func (sh *Shard) shownPieces(key segment.Key, rd *reading) ([]turn.Piece, error) {
	in := rd.Range
	if rd.newest != Retired {
		in.MaxT = min(in.MaxT, rd.newest)
	}
	pieces, err := sh.chooser.Pieces(key, rd.turns, in)
	return pieces, sh.wrap(err)
}

// turnsHeld reports whether a series' turns are still those of a read. If not, the read may have met a new sample that is hidden,
// or one that hides another.
func (sh *Shard) turnsHeld(h *Series, rd *reading) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if rd.choice != nil && sh.live.byHandle(&h.ID) != nil {
		return rd.choice.Changes() == rd.changes
	}
	return sh.chooser.TurnChanges(h.key) == rd.turnChanges
}

// loadedStream is a stream's samples up to a time.
type loadedStream struct {
	*Samples
	replica turn.Replica
	maxt    int64
}

// loadShown is Load for a read that has turns.
func (sh *Shard) loadShown(h *Series, rd *reading, dst *Samples) error {
	pieces, err := sh.shownPieces(h.key, rd)
	loaded := make([]loadedStream, 0, 4)
	for i := 0; i < len(pieces) && err == nil; i++ {
		p := pieces[i]
		if p.Replica == turn.Ended {
			for t := p.MinT; t <= p.MaxT; t++ {
				dst.Insert(len(dst.T), t, math.Float64frombits(value.StaleNaN), nil)
			}
			continue
		}
		k := slices.IndexFunc(loaded, func(s loadedStream) bool { return s.replica == p.Replica })
		if k < 0 {
			k = len(loaded)
			loaded = append(loaded, loadedStream{sh.store.samples.Get().(*Samples), p.Replica, math.MinInt64})
		}
		s := &loaded[k]
		if s.maxt < p.MaxT {
			s.maxt = endOfNearbyTurns(pieces[i:])
			s.Reduce, s.Admit, s.AdmitLen, s.Spare = dst.Reduce, dst.Admit, dst.AdmitLen, dst.Spare
			err = sh.Load(h.stream(p.Replica), p.MinT, s.maxt, s.Samples)
		}
		dst.TakeWithin(s.Samples, p.MinT, p.MaxT)
		if !dst.MayGrow(0) {
			break
		}
	}
	for _, s := range loaded {
		clear(s.H)
		s.Reduce, s.Admit, s.AdmitLen, s.Spare = nil, nil, nil, nil
		sh.store.samples.Put(s.Samples)
	}
	return err
}

// endOfNearbyTurns returns how far to load the stream of the first piece. Decoding a short stretch that is hidden costs less
// than finding the stream's blocks again.
func endOfNearbyTurns(pieces []turn.Piece) int64 {
	const shortStretch = 30 * 60_000
	end := pieces[0].MaxT
	for _, p := range pieces[1:] {
		if p.MinT-end > shortStretch {
			break
		}
		if p.Replica == pieces[0].Replica {
			end = p.MaxT
		}
	}
	return end
}

// shownStats is StatsWith for a read that has turns.
func (sh *Shard) shownStats(want Want, h *Series, rd *reading, buf *Samples) (Stats, bool, error) {
	var all, part Stats
	pieces, err := sh.shownPieces(h.key, rd)
	if err == nil && slices.ContainsFunc(pieces, func(p turn.Piece) bool { return p.Replica == turn.Ended }) {
		return sh.loadStats(want, *h, rd.MinT, rd.MaxT, buf)
	}
	ok := true
	for i := 0; i < len(pieces) && ok && err == nil; i++ {
		p := pieces[i]
		part, ok, err = sh.StatsWith(want, h.stream(p.Replica), p.MinT, p.MaxT)
		ok = ok && all.Extend(part, want)
	}
	switch {
	case err == nil && !sh.turnsHeld(h, rd):
		return sh.loadStats(want, *h, rd.MinT, rd.MaxT, buf)
	case err != nil || !ok:
		return Stats{}, false, err
	}
	return all, true, nil
}
