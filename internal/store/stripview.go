package store

import (
	"math"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
)

// viewStrips is how many strips a StripReader looks up under one lock.
const viewStrips = 32

// maxTimelines bounds the lists of times that a strip's lanes may have in one file or one generation. Each makes the rows
// longer for all lanes, so the lanes of any more are quicker to read alone.
const maxTimelines = 3

// maxStripRows bounds what a StripReader holds, for which nobody is charged. Longer series are read alone.
const maxStripRows = 1 << 19

// stripView is what a StripReader has noted of one strip under the lock.
type stripView struct {
	mask  lane.Mask // the lanes that it can read
	filed lane.Mask // of those, the lanes that may need files
	// filedUntil is the time after which files are not needed, since an Inner has the rest.
	filedUntil int64
	// id is the live strip that has all of those, or else zero.
	id StripID
	// sought has their keys and lives, or only the first one's if the files' indexes settle them all.
	sought [lane.Count]segment.Sought
	tables struct{ from, to int } // in StripReader.tables, the newest first
}

// tableCopy is the rows in range of a table in memory.
type tableCopy struct {
	head.Table
	mask lane.Mask
}

// reading runs f under the read lock, which a panic does not leave held.
func (sh *Shard) reading(f func()) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	f()
}

// takeView notes the state of some strips at one instant.
func (sh *Shard) takeView(r *StripReader, strips []Strip, in Range) error {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	in.MinT = max(in.MinT, sh.floor)
	r.useFiles(sh.files, in)
	r.views = slices.Grow(r.views[:0], len(strips))[:len(strips)]
	r.tables = r.tables[:0]
	r.unsought = r.unsought[:0]
	sh.prefetchStrips(strips, in, false)
	for i := range strips {
		v := &r.views[i]
		v.id = StripID{}
		v.filedUntil = math.MaxInt64
		v.tables.from = len(r.tables)
		if strips[i].filed != nil {
			r.viewFiled(v, &strips[i])
		} else {
			sh.viewLive(r, i, &strips[i])
		}
		v.tables.to = len(r.tables)
	}
	sh.noteSought(r)
	return sh.err
}

// prefetchStrips asks for the first and the last row in range of some strips. The caller holds mu.
func (sh *Shard) prefetchStrips(strips []Strip, in Range, withTails bool) {
	var room [(head.StripLines + 1) * MaxEndsStrips]uintptr
	lines := room[:0]
	for i := range strips {
		lines = sh.arena.AppendStripLines(lines, strips[i].ID.Number)
		if withTails {
			lines = sh.arena.AppendTailLines(lines, strips[i].ID.Number)
		}
	}
	lane.Prefetch(lines)
	from := in.MinT
	if in.Tail > 0 {
		from = in.From
	}
	for i := range strips {
		lines = sh.arena.AppendRowLines(room[:0], strips[i].ID.Number, from, in.MaxT)
		if withTails {
			lines = sh.arena.AppendTailRowLines(lines, strips[i].ID.Number, from, in.MaxT)
		}
		lane.Prefetch(lines)
	}
}

func (r *StripReader) viewFiled(v *stripView, s *Strip) {
	v.mask = s.Mask
	v.filed = s.Mask
	mint, maxt := s.filed.life.clip(r.in.MinT, r.in.MaxT)
	for l := range s.Mask.All() {
		v.sought[l] = segment.Sought{Key: s.filed.keys[l], Range: segment.Range{MinT: mint, MaxT: maxt}}
	}
}

// viewLive takes the lanes that are live, and of those that are odd, the ones that show one stream throughout the range.
func (sh *Shard) viewLive(r *StripReader, view int, s *Strip) {
	v := &r.views[view]
	v.mask = 0
	v.filed = 0
	live := s.Mask & sh.arena.Live(s.ID)
	if live == 0 {
		return
	}
	number := s.ID.Number
	odd := live & sh.arena.Odd(number)
	sh.viewLanes(r, view, number, live&^odd)

	var streams [lane.Count]uint32 // the strip of each lane's stream
	for l := range odd.All() {
		streams[l] = sh.shownStrip(sh.arena.Slot(number, l), l, r.in)
	}
	for odd != 0 {
		strip := streams[odd.First()]
		var together lane.Mask
		for l := range odd.All() {
			if streams[l] == strip {
				together |= lane.Only(l)
			}
		}
		odd &^= together
		if strip != 0 {
			sh.viewLanes(r, view, strip, together)
		}
	}
}

// shownStrip returns the strip whose lane l has all the samples in memory that a live series shows in a range, and is of the
// stream that has them in files. It returns 0 if there is none. The caller holds mu.
func (sh *Shard) shownStrip(slot uint32, l int, in Range) uint32 {
	s := sh.live.at(slot)
	if !s.is(replicated) {
		return 0
	}
	at := sh.locate(&Series{ID: sh.live.id(slot)}, in.MinT, in.MaxT)
	if at.turns != nil || at.series == nil || at.series.hasExtra() {
		return 0
	}
	p := at.series.buffer.Place()
	isLive := p.Strip != 0 && sh.arena.Live(sh.arena.ID(p.Strip)).Has(l) && sh.live.at(sh.arena.Slot(p.Strip, l)) == at.series
	if !isLive {
		return 0
	}
	return p.Strip
}

// viewLanes adds some live lanes of a strip to a view. The caller holds mu.
func (sh *Shard) viewLanes(r *StripReader, view int, strip uint32, lanes lane.Mask) {
	v := &r.views[view]
	var covered lane.Mask // lanes that need nothing older
	for _, tableOf := range [...]func(*head.Arena, uint32, lane.Mask) (*head.Table, lane.Mask){(*head.Arena).Current, (*head.Arena).Frozen} {
		rest := lanes &^ covered
		for n := 0; rest != 0 && n < maxTimelines; n++ {
			t, some := tableOf(&sh.arena, strip, rest)
			if t.Len() > maxStripRows {
				break
			}
			covered |= r.copyTable(t, some)
			rest &^= some
		}
		lanes &^= rest
	}
	v.mask |= lanes
	lanes &^= covered
	if len(r.seeking) == 0 || lanes == 0 {
		return
	}
	v.id = sh.arena.ID(strip)
	if v.filed != 0 {
		v.id = StripID{}
	}
	v.filed |= lanes
	r.unsought = append(r.unsought, liveLanes{view: view, strip: strip, lanes: lanes})
}

// liveLanes is some lanes of a view, and the strip that has them.
type liveLanes struct {
	view     int
	strip    uint32
	lanes    lane.Mask
	recalled bool // the files' indexes settle them all, so lanes has been cut to the first
}

// noteSought notes what to look for in the files. The caller holds mu.
func (sh *Shard) noteSought(r *StripReader) {
	var room [viewStrips]uintptr
	lines := room[:0]
	for _, u := range r.unsought {
		lines = append(lines, uintptr(unsafe.Pointer(sh.live.places.At(sh.arena.Slot(u.strip, u.lanes.First())))))
	}
	lane.Prefetch(lines)
	r.recall()

	for i := range r.unsought {
		u := &r.unsought[i]
		u.recalled = r.recalls(u.view, u.lanes)
		if u.recalled {
			u.lanes = lane.Only(u.lanes.First())
		}
		lines = room[:0]
		for l := range u.lanes.All() {
			slot := sh.arena.Slot(u.strip, l)
			lines = append(lines, uintptr(unsafe.Pointer(sh.live.at(slot))), uintptr(unsafe.Pointer(sh.live.identityAt(slot))))
		}
		lane.Prefetch(lines)
	}
	lines = room[:0]
	for _, u := range r.unsought {
		lines = append(lines, uintptr(unsafe.Pointer(sh.live.cohortAt(sh.arena.Slot(u.strip, u.lanes.First())))))
	}
	lane.Prefetch(lines)
	for _, u := range r.unsought {
		v := &r.views[u.view]
		for l := range u.lanes.All() {
			s := sh.live.heldAt(sh.arena.Slot(u.strip, l))
			life := segment.Range{MinT: s.oldest, MaxT: s.newest}
			v.sought[l] = segment.Sought{Key: s.key, Range: life}
			if !u.recalled && !life.Overlaps(r.in.MinT, r.in.MaxT) {
				v.filed &^= lane.Only(l)
			}
		}
	}
}

// copyTable keeps what some lanes need of a table, and returns those that need nothing older.
func (r *StripReader) copyTable(t *head.Table, lanes lane.Mask) (covered lane.Mask) {
	if t.Len() == 0 {
		return 0
	}
	from, to := t.After(r.in.MinT-1), t.After(r.in.MaxT)
	if tail, ok := tailOf(t, lanes, r.in); ok && tail >= from {
		from = tail
		covered = lanes
	} else if from > 0 {
		covered = lanes & t.Covering(from-1, from)
	}
	if from < to {
		r.tables = slices.Grow(r.tables, 1)[:len(r.tables)+1]
		kept := &r.tables[len(r.tables)-1]
		t.Copy(&kept.Table, from, to)
		kept.mask = lanes
	}
	return covered
}

// tailOf returns a row from which each of some lanes has in.Tail samples up to in.From.
func tailOf(t *head.Table, lanes lane.Mask, in Range) (row int, ok bool) {
	if in.Tail == 0 {
		return 0, false
	}
	const usualLag = 3 // rows, for lanes whose newest samples are on their way
	newest := t.After(in.From) - in.Tail
	for row = newest; row >= max(newest-usualLag, 0); row-- {
		if lanes&^t.Whole(row, row+in.Tail) == 0 {
			return row, true
		}
	}
	return 0, false
}
