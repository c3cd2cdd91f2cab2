package store

import (
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// asStored is the ref of a handle that reads the samples under its key, whether they are shown or not.
const asStored = batch.Ref(math.MaxUint32 - 1)

// stream returns a handle that reads one stream of the series.
func (s Series) stream(r turn.Replica) Series {
	return Series{ID: ID{streamKey(s.key, r), asStored}}
}

// location says where the samples of a series in some range are.
type location struct {
	newest int64 // as Shard.Newest gives it
	// If turns is nil they are all under key, and series has those in memory or is nil.
	key    segment.Key
	series *series
	turns  turn.List
	// choice is that of a live series that is read by its turns, and changes is as it had them.
	choice  *choice
	changes uint32
	// unsure says that only the files can tell whether the series has replicas. The rest is as if it had none.
	unsure bool
}

// locate finds what a series shows in [mint, maxt]. The caller holds mu.
func (sh *Shard) locate(h *Series, mint, maxt int64) location {
	at := location{newest: Retired, key: h.key, series: sh.live.byHandle(&h.ID)}
	live := at.series != nil
	onlyFiles := h.filed && h.turns == nil
	if live {
		at.newest = at.series.newest
	} else if !onlyFiles {
		at.series = sh.inMemory(h.key)
	}
	mint, maxt = h.life.clip(mint, maxt)
	oldest := mint
	if at.series != nil {
		oldest = max(mint, at.series.oldest)
	}
	switch {
	case h.ref == asStored, at.series != nil && !at.series.is(replicated):
		return at
	case live:
		c := sh.replicas.choices[h.ref.Slot()]
		if c.lead != noSlot && c.leadFrom <= mint && sh.turnsHoldFrom() <= oldest {
			lead := sh.live.at(c.lead)
			return location{newest: c.newest, key: lead.key, series: lead}
		}
		at.newest = c.newest
		at.turns = c.turns
		at.choice = c
		at.changes = c.changes
	case at.series != nil:
		at.turns = sh.choiceInMemory(h.key).turns.Forget(sh.replicas.outdated[h.key.Metric()])
	case h.turns != nil && h.turns.generation == sh.generation:
		at.turns = h.turns.Forget(sh.replicas.outdated[h.key.Metric()])
	default:
		at.unsure = !onlyFiles && len(sh.replicas.names) > 0
		return at
	}
	at.turns = sh.unexpired(at.turns, oldest)
	if r, ok := at.turns.Only(mint, maxt); ok {
		at.key = streamKey(h.key, r)
		at.turns = nil
		if at.series != nil { // No stream stays in memory without its series.
			at.series = sh.inMemory(at.key)
		}
	}
	return at
}

// shownNewest is Shard.Newest for a live series. The caller holds mu.
func (sh *Shard) shownNewest(s *series, slot uint32) int64 {
	if s.is(replicated) {
		return sh.replicas.choices[slot].newest
	}
	return s.newest
}

// warmLeads brings into the processor's cache the streams that lead n series, of which slot gives each. Each loop takes one
// step of the way, so that its misses overlap. The caller holds mu.
func (sh *Shard) warmLeads(n int, slot func(i int) uint32) {
	choices := sh.replicas.choices
	if len(choices) == 0 {
		return
	}
	var (
		found  [viewLen]*choice
		leads  [viewLen]uint32
		warmed uint64
	)
	for i := range n {
		if s := slot(i); int(s) < len(choices) {
			found[i] = choices[s]
		}
	}
	for i, c := range found[:n] {
		if c != nil {
			leads[i] = c.lead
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

// filedTurns returns the turns of a series that is not in memory, or nil if it shows only its own samples in a range.
func (sh *Shard) filedTurns(files []*file, key segment.Key, in segment.Range) (turn.List, error) {
	replicas, err := appendFiledReplicas(nil, files, key, widened(in, dedup.Reach))
	if err != nil || len(replicas) == 0 {
		return nil, err
	}
	var outdated turn.List
	sh.reading(func() { outdated = sh.replicas.outdated[key.Metric()] })
	m, err := filedMember(files, key, in, outdated)
	if m.turns != nil {
		sh.reading(func() { m.turns = sh.unexpired(m.turns, max(in.MinT, m.life.MinT)) })
	}
	return m.turns, err
}

// shownPieces returns, in order, the parts of streams that a series shows in the range of a read.
func (sh *Shard) shownPieces(key segment.Key, rd *reading) (pieces []turn.Piece, err error) {
	turns := rd.turns
	maxt := rd.MaxT
	if rd.newest != Retired {
		maxt = min(maxt, rd.newest)
	}
	for p := range rd.turns.Within(rd.MinT, maxt) {
		if p.Replica == turn.Unknown && err == nil {
			turns, err = sh.chooseUnknown(key, turns, segment.Range{MinT: p.MinT, MaxT: p.MaxT})
		}
	}
	pieces = make([]turn.Piece, 0, len(turns))
	for p := range turns.Within(rd.MinT, maxt) {
		if p.Replica != turn.Nobody && p.Replica != turn.Unknown {
			pieces = append(pieces, p)
		}
	}
	return pieces, sh.wrap(err)
}

// turnChanges counts the changes of series' turns. Many series share each count.
type turnChanges [256]uint32

func (c *turnChanges) of(series segment.Key) *uint32 { return &c[uint8(series.Lo)] }

func (sh *Shard) noteNewTurns(m *member) {
	*sh.turnChanges.of(m.key)++
	if m.live() {
		m.choice.changes++
	}
}

// turnsHeld reports whether a series' turns are still those of a read. If not, the read may have met a new sample that is hidden,
// or one that hides another.
func (sh *Shard) turnsHeld(h *Series, rd *reading) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if rd.choice != nil && sh.live.byHandle(&h.ID) != nil {
		return rd.choice.changes == rd.changes
	}
	return *sh.turnChanges.of(h.key) == rd.turnChanges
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

// chosenAtOnce bounds the memory of choosing for a read.
const chosenAtOnce = 6 * 3600_000

// chooseUnknown returns a series' turns with those of a range filled in, as far as its life goes.
func (sh *Shard) chooseUnknown(key segment.Key, turns turn.List, in segment.Range) (turn.List, error) {
	var (
		m        member
		lset     labels.Labels
		files    []*file
		revision uint64
	)
	sh.reading(func() {
		files, revision = sh.files, sh.revision
		if r := sh.limbo[key.Metric()][key]; r != nil && r.choice != nil {
			m, lset = sh.limboMember(r), r.lset
		} else if c := sh.choiceInMemory(key); c != nil {
			m, lset = sh.liveMember(c), sh.live.labels(c.slot)
		}
	})
	if m.turns == nil {
		var err error
		if m, err = filedMember(files, key, in, nil); err != nil || m.turns == nil {
			return turns, err
		}
		lset = m.lset
	}
	// The buckets of a histogram mostly have one life, and so ask for the same parts.
	last := min(in.MaxT, withDelayedEnd(m.life).MaxT)
	for from := max(in.MinT, m.life.MinT); from <= last; {
		part := segment.Range{MinT: from, MaxT: from + int64(min(uint64(last-from), chosenAtOnce))}
		chosen := sh.chosen.get(m.part(revision, part))
		if chosen == nil {
			var err error
			if chosen, err = sh.choosePart(m, lset, part, revision); err != nil {
				return turns, err
			}
		}
		turns = turns.Replace(part.MinT, part.MaxT, chosen)
		from = part.MaxT + 1
	}
	return turns, nil
}

// choosePart returns the turns of a series in a range, and leaves those of the histogram's other buckets in sh.chosen.
func (sh *Shard) choosePart(m member, lset labels.Labels, in segment.Range, revision uint64) (turn.List, error) {
	f := sh.newFamily(false)
	defer f.release()
	around := widened(in, dedup.Reach)
	if lset.Has(model.BucketLabel) {
		if err := f.addBuckets(lset, around); err != nil {
			return nil, err
		}
	}
	if !f.has(m.key) {
		f.members = append(f.members, m)
	}
	if err := f.load(m, around); err != nil {
		return nil, err
	}
	f.kinLabels = lset
	if err := f.choose(dedup.ZeroFails(lset.Get(segment.NameLabel)), in); err != nil {
		return nil, err
	}
	var own turn.List
	for i := range f.members {
		turns := slices.Clone(f.turnsOf(i))
		if f.members[i].key == m.key {
			own = turns
		} else {
			sh.chosen.put(f.members[i].part(revision, in), turns)
		}
	}
	return own, nil
}

// chosenParts keeps what a read has chosen for a histogram's other buckets, until it comes to them. The zero value is empty.
type chosenParts struct {
	mu    sync.Mutex
	turns map[chosenPart]turn.List
}

type chosenPart struct {
	revision uint64
	live     *choice
	key      segment.Key
	segment.Range
}

// part names a range of the member, given the shard's revision. A live series has its own, which writes to others leave alone.
func (m *member) part(revision uint64, in segment.Range) chosenPart {
	if m.live() {
		return chosenPart{uint64(m.changes), m.choice, m.key, in}
	}
	return chosenPart{revision, nil, m.key, in}
}

func (c *chosenParts) put(part chosenPart, turns turn.List) {
	const most = 4096
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.turns == nil || len(c.turns) >= most {
		c.turns = map[chosenPart]turn.List{}
	}
	c.turns[part] = turns
}

// get takes an entry out, or returns nil.
func (c *chosenParts) get(part chosenPart) turn.List {
	c.mu.Lock()
	defer c.mu.Unlock()
	turns := c.turns[part]
	delete(c.turns, part)
	return turns
}
