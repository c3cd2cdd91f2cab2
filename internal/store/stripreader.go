package store

import (
	"math"
	"runtime"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/tile"
)

type (
	// Range is the samples in [MinT, MaxT]. If Tail is not 0, a StripReader may leave out all but so many of those up to From.
	Range = head.Range
	// Edges is the times at which some windows begin and end.
	Edges = block.Edges
)

// StripReader reads the floats of strip after strip, as rows. The zero value is ready.
//
// A strip's rows are those of its tiles, records and tables, one after another. Each lane's own rows are in the order of their
// times, and are what Load would give. All rows together need not be: a checkpoint can fall within a scrape, and a lane can have
// had times of its own.
type StripReader struct {
	// Edges may be set by a caller that needs only the first and the last time of each of those windows, and how many
	// samples it has. Other times in T may then be too early.
	Edges Edges
	// DropsStale makes a stale marker count as no sample, as it does in the window of a function.
	DropsStale bool

	// Mask is the lanes that are open. Only Load can read the others, such as those with histograms or late samples.
	Mask lane.Mask
	// T is the time of each row, and must not be changed. SameTimes says that it is as it was for the last strip.
	T          []int64
	SameTimes  bool
	MinT, MaxT int64 // of T, unless it is empty
	// Absent is empty, or has for each row the lanes with no sample. Outside the rows [MarkedFrom, MarkedTo) there are none.
	Absent               []lane.Mask
	MarkedFrom, MarkedTo int32

	totals       *TotalsReader // unless it is nil, takes what the files have
	in           Range
	files        []*shardfile.File
	inRange      []*shardfile.File
	finders      []segment.Finder                   // parallel to inRange, as are seeking and spares
	seeking      []*segment.Finder                  // for the first lane of each strip in the view
	spares       []segment.Finder                   // for lanes that are elsewhere
	entries      [][viewStrips]shardfile.StripEntry // by file in range, and by view
	firstIndexed int                                // of the files in range
	search       segment.Search
	sought       []segment.Sought
	views        []stripView
	tables       []tableCopy
	unsought     []liveLanes // while a view is taken

	// The strip that is open.
	sections   []section
	known      int // so many sections of the last strip still have their times in T, past its length
	falls      []Fall
	fallsKnown bool
	parts      []part
	tiles      []*tile.Tile // the first tilesUsed are open
	tilesUsed  int
	decoded    []float64 // of records

	// Scratch.
	strip   segment.Strip
	bodies  []block.Body
	decoder block.Decoder
	times   []int64
	rows    []lane.Row
	ends    struct{ first, last, latest lane.Row }
}

// section is some rows whose times ascend: those in range of one span of a file's timeline, or of one table.
type section struct {
	origin
	start, end int32     // where all the rows of the span or the table would be in T
	from, to   int32     // where those in range are
	mask       lane.Mask // the lanes that have a part in it
	falls      lane.Mask
}

// origin is equal for sections that have the same times. It is zero for a table.
type origin struct {
	file     *shardfile.File
	timeline int
	span     int
	thin     bool // only its first and its last time are true
}

// EachStrip opens each strip in turn in r, and calls visit. It holds no lock meanwhile.
func (sh *Shard) EachStrip(r *StripReader, strips []Strip, in Range, visit func(i int) error) error {
	defer r.release()
	return segment.Guarded(func() error {
		for first := 0; first < len(strips); first += viewStrips {
			if err := sh.takeView(r, strips[first:min(first+viewStrips, len(strips))], in); err != nil {
				return sh.wrap(err)
			}
			if err := r.seekFirstLanes(); err != nil {
				return sh.wrap(err)
			}
			for i := range r.views {
				if err := r.open(i); err != nil {
					return sh.wrap(err)
				}
				if err := visit(first + i); err != nil {
					return err
				}
			}
			runtime.KeepAlive(r.files)
		}
		return nil
	})
}

// release lets go of the files, and of more memory than most reads need.
func (r *StripReader) release() {
	const keptTiles = 128
	r.useFiles(nil, Range{})
	r.tiles = slices.Delete(r.tiles, min(keptTiles, len(r.tiles)), len(r.tiles))
	clear(r.parts[:cap(r.parts)])
}

func (r *StripReader) useFiles(files []*shardfile.File, in Range) {
	if r.in == in && slices.Equal(r.files, files) {
		return
	}
	for i := range r.inRange {
		r.finders[i].Reset(nil, 0, 0)
		r.spares[i].Reset(nil, 0, 0)
	}
	clear(r.inRange)
	clear(r.sections[:cap(r.sections)])
	r.sections = r.sections[:0]
	r.T = r.T[:0]
	r.in = in
	r.files = files
	r.inRange = r.inRange[:0]
	r.firstIndexed = 0
	for i, f := range files {
		if f.Overlaps(in.MinT, in.MaxT) {
			r.inRange = append(r.inRange, f)
		}
		if i < len(files)-shardfile.IndexedFiles {
			r.firstIndexed = len(r.inRange)
		}
	}
	n := len(r.inRange)
	r.entries = slices.Grow(r.entries[:0], n)[:n]
	r.finders = slices.Grow(r.finders[:0], n)[:n]
	r.spares = slices.Grow(r.spares[:0], n)[:n]
	r.seeking = r.seeking[:0]
	for i, f := range r.inRange {
		r.finders[i].Reset(f.Segment, in.MinT, in.MaxT)
		r.spares[i].Reset(f.Segment, in.MinT, in.MaxT)
		r.seeking = append(r.seeking, &r.finders[i])
	}
}

// open lists the rows of strip i of the view.
func (r *StripReader) open(i int) error {
	v := &r.views[i]
	had := len(r.sections)
	r.Mask = v.mask
	r.known = had
	r.T = r.T[:0]
	r.sections = r.sections[:0]
	r.parts = r.parts[:0]
	r.decoded = r.decoded[:0]
	r.tilesUsed = 0
	for k := 0; k < len(r.inRange) && v.filed != 0; k++ {
		if r.inRange[k].Remote() {
			r.finders[k].Unpin()
			r.spares[k].Unpin()
		}
		if err := r.addFile(k, i); err != nil {
			return r.inRange[k].Wrap(err)
		}
	}
	for k := v.tables.to - 1; k >= v.tables.from; k-- {
		r.addTable(&r.tables[k])
	}
	r.SameTimes = had > 0 && r.known == had && len(r.sections) == had
	r.describe()
	return nil
}

// reuse adds the last strip's next section, if it is still known and fits. If not, no later one is known.
func (r *StripReader) reuse(fits func(*section) bool) bool {
	n := len(r.sections)
	if n >= r.known || !fits(&r.sections[:n+1][n]) {
		r.known = min(r.known, n)
		return false
	}
	r.sections = r.sections[:n+1]
	s := &r.sections[n]
	s.mask = 0
	s.falls = 0
	r.T = r.T[:s.to]
	return true
}

func (r *StripReader) addTable(t *tableCopy) {
	r.times = t.AppendTimes(r.times[:0], 0, t.Len())
	fits := func(s *section) bool { return s.origin == origin{} && slices.Equal(r.T[s.from:s.to], r.times) }
	if !r.reuse(fits) {
		from := int32(len(r.T))
		r.T = append(r.T, r.times...)
		r.addSection(from, int32(len(r.T)), from)
	}
	r.addPart(len(r.sections)-1, t.mask).table = &t.Table
}

// addSection adds a section whose rows in range are those of T from one on. The caller sets its origin.
func (r *StripReader) addSection(start, end, from int32) *section {
	r.sections = append(r.sections, section{})
	s := &r.sections[len(r.sections)-1]
	s.start = start
	s.end = end
	s.from = from
	s.to = int32(len(r.T))
	return s
}

// addPart adds some lanes to a section. The caller says where their values are.
func (r *StripReader) addPart(section int, lanes lane.Mask) *part {
	s := &r.sections[section]
	r.parts = append(r.parts, part{}) // To copy a part that has just been filled in would stall the processor.
	p := &r.parts[len(r.parts)-1]
	p.section = int32(section)
	p.mask = lanes
	p.first = s.mask == 0
	s.mask |= lanes
	return p
}

// Between returns the fewest rows [from, to) that hold all those with times in [mint, maxt].
func (r *StripReader) Between(mint, maxt int64) (from, to int32) {
	if len(r.T) == 0 || (mint <= r.MinT && r.MaxT <= maxt) {
		return 0, int32(len(r.T))
	}
	from = math.MaxInt32
	for i := range r.sections {
		s := &r.sections[i]
		times := r.T[s.from:s.to]
		if len(times) == 0 || times[0] > maxt || times[len(times)-1] < mint {
			continue
		}
		if first, end := block.Within(times, mint, maxt); first < end {
			from = min(from, s.from+int32(first))
			to = s.from + int32(end)
		}
	}
	return min(from, to), to
}

// IsColumn reports whether one lane is open, has all its times, and is in no tile. Tiles are quicker to read by rows.
func (r *StripReader) IsColumn() bool {
	is := r.Mask.Len() == 1 && r.tilesUsed == 0
	for i := 0; i < len(r.sections) && is; i++ {
		is = !r.sections[i].thin
	}
	return is
}

// Count returns how many of the open lanes have a sample, and how many samples they have.
func (r *StripReader) Count() (series, samples int64) {
	var some lane.Mask
	if whole := len(r.T) - int(r.MarkedTo-r.MarkedFrom); whole > 0 {
		some = r.Mask
		samples = int64(whole * r.Mask.Len())
	}
	for _, absent := range r.Absent[r.MarkedFrom:r.MarkedTo] {
		some |= r.Mask &^ absent
		samples += int64((r.Mask &^ absent).Len())
	}
	return int64(some.Len()), samples
}

// recall looks up the strips of the view that need files.
func (r *StripReader) recall() {
	for k, f := range r.inRange {
		entries := r.entries[k][:len(r.views)]
		clear(entries)
		if k < r.firstIndexed {
			continue
		}
		f.Strips.RLock()
		prefetchEntries(&f.Strips, r.views)
		for _, u := range r.unsought {
			if id := r.views[u.view].id; id != (StripID{}) {
				entries[u.view] = f.Strips.GetLocked(id)
			}
		}
		f.Strips.RUnlock()
	}
}

// recalls reports whether every file's index settles some lanes of a view.
func (r *StripReader) recalls(view int, lanes lane.Mask) bool {
	for k := range r.inRange {
		if !r.entries[k][view].Settles(lanes) {
			return false
		}
	}
	return true
}

// prefetchEntries needs the index's lock.
func prefetchEntries(x *shardfile.StripIndex, views []stripView) {
	var room [viewStrips]uintptr
	lines := room[:0]
	for i := range views {
		if line, ok := x.AddressLocked(views[i].id); ok {
			lines = append(lines, line)
		}
	}
	lane.Prefetch(lines)
}
