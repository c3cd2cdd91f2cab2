package store

import (
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
)

// viewLen is how many series are looked up under one lock. Their state fits the first-level cache.
const viewLen = 128

// StripID names up to 16 live sibling series, each of which has a lane in it for life. It is valid while the shard is open.
type StripID = head.StripID

// Strip is a handle for some lanes of a strip.
type Strip struct {
	ID   StripID
	Mask lane.Mask

	// filed is set in place of ID, for series whose samples are all in files.
	filed *filedStrip
}

// filedStrip is some retired series of one source and one life.
type filedStrip struct {
	keys  [lane.Count]segment.Key
	life  coarseRange
	strip uint8 // as in segment.Place
}

// StripList is a list of series, sorted into strips. The zero value is ready.
type StripList struct {
	Strips []Strip
	// Places is parallel to Strips, and has the index of each lane's series.
	Places [][lane.Count]int32
	// Alone is the indexes of the series that are in no strip.
	Alone []int32

	tables []*head.Table // parallel to Strips; only compared, since they change once the lock is given up
	filed  []*filedStrip // the first inUse belong to Strips
	inUse  int
}

// LeaveAlone adds to Alone the series of strip i, but for the lanes that have been read.
func (list *StripList) LeaveAlone(i int, read lane.Mask) {
	for l := range (list.Strips[i].Mask &^ read).All() {
		list.Alone = append(list.Alone, list.Places[i][l])
	}
}

// Strips replaces list with the series from an index on, for reading a range. Siblings must be near each other to share a strip.
func (sh *Shard) Strips(list *StripList, series []Series, from int, in Range) {
	list.Strips = list.Strips[:0]
	list.Places = list.Places[:0]
	list.Alone = list.Alone[:0]
	list.inUse = 0
	for ; from < len(series); from += viewLen {
		sh.listStrips(list, series[:min(from+viewLen, len(series))], from, in)
	}
	clear(list.tables)
	list.tables = list.tables[:0]
}

func (sh *Shard) listStrips(list *StripList, series []Series, from int, in Range) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	in.MinT = max(in.MinT, sh.floor)
	for i := from; i < len(series); i++ {
		h := &series[i]
		if s := sh.live.byHandle(&h.ID); s != nil && h.ref != asStored {
			list.addLive(&sh.arena, s.buffer.Place(), int32(i))
		} else if key, ok := sh.filedKey(h, in); ok {
			list.addFiled(key, h, int32(i))
		} else {
			list.Alone = append(list.Alone, int32(i))
		}
	}
}

// filedKey returns the key under which the files have all that a series which is not live shows in a range. The caller holds mu.
func (sh *Shard) filedKey(h *Series, in Range) (key segment.Key, ok bool) {
	at := sh.locate(h, in.MinT, in.MaxT)
	if at.turns != nil || at.unsure {
		return key, false
	}
	return at.key, at.series == nil || !sh.inArena(at.series)
}

// inArena reports whether a series may have samples that are in no file. The caller holds mu.
func (sh *Shard) inArena(s *series) bool {
	p := s.buffer.Place()
	bit := lane.Only(int(p.Lane))
	current, _ := sh.arena.Current(p.Strip, bit)
	frozen, _ := sh.arena.Frozen(p.Strip, bit)
	_, inCurrent := current.Span(int(p.Lane))
	_, inFrozen := frozen.Span(int(p.Lane))
	return s.hasExtra() || inCurrent > 0 || inFrozen > 0
}

// maxLookBack is how many strips before the newest a series may still join. A selection can list the strips of a source in turns.
const maxLookBack = 16

// addLive keeps lanes apart that are in different tables, since their times differ.
func (list *StripList) addLive(arena *head.Arena, p head.Place, place int32) {
	bit := lane.Only(int(p.Lane))
	table, _ := arena.Current(p.Strip, bit)
	i := len(list.Strips) - 1
	for oldest := max(i-maxLookBack, 0); i >= oldest; i-- {
		if s := &list.Strips[i]; s.ID.Number == p.Strip && list.tables[i] == table && s.Mask&bit == 0 && s.ID == arena.ID(p.Strip) {
			list.put(i, int(p.Lane), place)
			return
		}
	}
	list.put(list.begin(Strip{ID: arena.ID(p.Strip)}, table), int(p.Lane), place)
}

// addFiled gives a series the lane that it had while it was live, which is where files have it. If that is not known, it takes
// the next.
func (list *StripList) addFiled(key segment.Key, h *Series, place int32) {
	laneIn := func(s *Strip) int {
		if h.place.Known() {
			return h.place.Lane()
		}
		return s.Mask.End()
	}
	i := len(list.Strips) - 1
	oldest := max(i-maxLookBack, 0)
	for ; i >= oldest; i-- {
		s := &list.Strips[i]
		if s.filed == nil || s.filed.keys[s.Mask.First()].Source() != key.Source() {
			continue
		}
		isFree := laneIn(s) < lane.Count && !s.Mask.Has(laneIn(s))
		if isFree && s.filed.life == h.life && s.filed.strip == h.place.Strip() {
			break
		}
	}
	if i < oldest {
		if list.inUse == len(list.filed) {
			list.filed = append(list.filed, new(filedStrip))
		}
		filed := list.filed[list.inUse]
		filed.life = h.life
		filed.strip = h.place.Strip()
		list.inUse++
		i = list.begin(Strip{filed: filed}, nil)
	}
	s := &list.Strips[i]
	l := laneIn(s)
	s.filed.keys[l] = key
	list.put(i, l, place)
}

func (list *StripList) begin(s Strip, table *head.Table) (i int) {
	list.Strips = append(list.Strips, s)
	list.Places = append(list.Places, [lane.Count]int32{})
	list.tables = append(list.tables, table)
	return len(list.Strips) - 1
}

func (list *StripList) put(i, l int, place int32) {
	list.Strips[i].Mask |= lane.Only(l)
	list.Places[i][l] = place
}
