package segment

import (
	"math"
	"runtime/debug"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// Finder opens the records and strips of one segment that a Search has found.
type Finder struct {
	Timeline block.Timeline // of the record that was opened last
	// Known is empty, or has for each series of the next search its Offset, or Needless, or 0 to search for it.
	Known []uint32
	// WantsRows says that the caller will try OpenRow first.
	WantsRows bool

	s        *Segment
	data     []byte   // the file, or of a stub the part in hand, which starts at Timeline.Base
	pins     []any    // of the parts since Unpin
	from, to float64  // which share of the file's times lies before the range, and before its end
	blocks   float64  // about how many a record has
	found    []uint32 // parallel to what was sought: the offset of the record, or 0
	verified int      // one more than the last entry that proved an absence
}

// Reset readies f for a segment and a range. With nil it lets go of the segment.
func (f *Finder) Reset(s *Segment, mint, maxt int64) {
	f.Timeline.Reset(mint, maxt)
	f.s = s
	f.verified = 0
	f.pins = nil
	f.data = nil
	if s != nil && s.remote == nil {
		f.data = s.data
	}
	if s != nil {
		f.blocks = math.Ceil(float64(s.Samples+1) / float64(s.records.len()+1) / block.MaxSamples)
		share := func(t int64) float64 {
			return min(max((float64(t)-float64(s.MinT))/(float64(s.MaxT)-float64(s.MinT)+1), 0), 1)
		}
		f.from, f.to = share(mint), share(maxt)
	}
}

// Guarded calls read, which may use Finders and what they return. A Finder keeps its segment alive.
func Guarded(read func() error) (err error) {
	defer (*Segment)(nil).guard(debug.SetPanicOnFault(true), &err)
	return read()
}

// Has reports whether the segment has series i of the last search.
func (f *Finder) Has(i int) bool { return f.found[i] != 0 }

// Offset returns where that series lies. It is equal only for the series of one strip.
func (f *Finder) Offset(i int) uint32 { return f.found[i] }

// InStrip reports whether that series is in a strip, and not in a record.
func (f *Finder) InStrip(i int) bool { return block.IsStrip(f.data, f.at(i)) }

func (f *Finder) at(i int) int { return int(f.found[i]) - f.Timeline.Base }

// OpenStrip opens the strip of that series, whose key is k, with its tiles in f's range. The strip uses f.Timeline, so it can be
// read until f opens anything that has another Timeline.Place.
func (f *Finder) OpenStrip(s *Strip, i int, k Key) (lane int, err error) {
	return s.open(&f.Timeline, f.data, f.at(i), k)
}

// Open appends the blocks in f's range of that series' record. Its key is k.
func (f *Finder) Open(dst []block.Body, i int, k Key) ([]block.Body, error) {
	return f.Timeline.Open(dst, f.data, f.at(i), k.seed())
}

// Sought is a series, and a range that holds those of its samples which are wanted.
type Sought struct {
	Key Key
	Range
}

// Search finds many series in several segments, and brings what opening them reads into the processor's cache. Each step of one
// look-up waits for memory, so it takes every step for all of them in a loop of its own, in which the waits overlap.
// The zero value is ready.
type Search struct{ probes []probe }

// probe is on its way down a table's fences, to the first entry whose high word is not below hi.
type probe struct {
	table  *table
	hi     uint64
	node   int // of the level that the search has reached
	result *uint32
}

// Needless stands for a series that is not to be looked for.
const Needless = math.MaxUint32

// known returns what Known would have for series i.
func (f *Finder) known(i int, x *Sought) uint32 {
	switch {
	case len(f.Known) > 0 && f.Known[i] != 0:
		return f.Known[i]
	case !f.s.Overlaps(x.MinT, x.MaxT):
		return Needless
	}
	return 0
}

// Run looks for the series in each finder's segment. After an error, it returns the index of the finder too.
func (s *Search) Run(finders []*Finder, series []Sought) (int, error) {
	for _, f := range finders {
		f.found = slices.Grow(f.found[:0], len(series))[:len(series)]
		for i := range series {
			if x := &series[i]; f.known(i, x) == 0 {
				s.begin(&f.s.records, x.Key, &f.found[i])
			}
		}
	}
	s.advance()
	for i, f := range finders {
		if err := f.settle(series); err != nil {
			return i, err
		}
	}
	for _, f := range finders {
		f.prefetchBlocks()
	}
	return 0, nil
}

// begin starts a look-up that will set result to an entry near a key.
func (s *Search) begin(t *table, k Key, result *uint32) {
	if !t.fenced() {
		*result = uint32(t.search(k))
		return
	}
	s.probes = append(s.probes, probe{t, k.Hi, 0, result})
	lane.PrefetchAll(t.node(0, 0))
}

// advance runs the probes side by side, a level at a time.
func (s *Search) advance() {
	for level, more := 0, true; more; level++ {
		more = false
		for i := range s.probes {
			p := &s.probes[i]
			if level > len(p.table.fences) {
				continue
			}
			p.node = p.table.descend(level, p.node, p.hi)
			if level == len(p.table.fences) {
				*p.result = uint32(p.node)
			} else {
				lane.PrefetchAll(p.table.node(level+1, p.node))
				more = true
			}
		}
	}
	clear(s.probes)
	s.probes = s.probes[:0]
}

// settle finds each series from an entry near it, or proves its absence. It asks for the directories.
func (f *Finder) settle(series []Sought) error {
	t := &f.s.records
	for i, near := range f.found {
		f.found[i] = 0
		if known := f.known(i, &series[i]); known == Needless {
			continue
		} else if known != 0 {
			f.found[i] = known
			f.prefetchDirectory(known)
			continue
		}
		at, k := int(near), series[i].Key
		if at >= t.len() || t.key(at) != k {
			at = t.searchNear(at, k)
		}
		if at < t.len() && t.key(at) == k {
			f.found[i] = uint32(max(t.offset(at), 1))
			f.prefetchDirectory(f.found[i])
		} else if f.verified != at+1 {
			if err := t.verify(at-1, at); err != nil {
				return err
			}
			f.verified = at + 1
		}
	}
	return nil
}

func (f *Finder) coversFile() bool { return f.from == 0 && f.to == 1 }

func (f *Finder) prefetchDirectory(at uint32) {
	if f.WantsRows && len(f.s.totals.slots) > 0 && f.coversFile() { // It will probably not need the directory.
		f.s.totals.prefetchSlot(at)
		return
	}
	block.PrefetchDirectory(f.data, int(at), int(f.blocks))
}

// prefetchBlocks asks for what the directories point to, or for the rows that take its place.
func (f *Finder) prefetchBlocks() {
	timeline, whole := 0, f.coversFile()
	for _, at := range f.found {
		if at == 0 {
			continue
		}
		hasRow := f.WantsRows && f.s.totals.prefetchRow(at)
		if f.s.remote == nil && (!hasRow || !whole) {
			timeline = block.PrefetchBlocks(f.data, int(at), timeline, f.from, f.to)
		}
	}
}
