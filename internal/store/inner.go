package store

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"
	"weak"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Inner keeps the middle of a sliding window, so that the next read of a strip takes only the window's two ends.
//
// It has the totals of all that a shard's files hold of each strip after one time, the cut. Files never change, so nothing need
// tell it of late samples or deletions: it starts again when the shard has other files, or the window's start passes the cut.
// It is safe for concurrent use. The zero value is ready.
type Inner struct {
	mu      sync.RWMutex
	current *innerRows
}

// innerRows is an Inner between two fresh starts.
type innerRows struct {
	files innerFiles
	cut   int64
	// What the entries say of the samples up to the cut holds for ranges that start here or later.
	knownFrom int64
	places    map[innerKey]uint32 // in data
	// data has an entry for each strip: a byte that says what it has up to the cut, the mask of the lanes that have no totals, the
	// length of its edge (two bytes), that edge, and a row for the other lanes.
	data []byte
}

// innerFiles tells one list of files from another, without keeping deleted files mapped. A shard replaces its list, or appends to it.
type innerFiles struct {
	first weak.Pointer[*shardfile.File]
	count int
}

// innerKey names some lanes of a live strip, or some retired series in their lanes.
type innerKey struct{ strip, lanes uint64 }

const (
	// The cut lies this share of the window after its start, or mostSlack if that is less.
	// A checkpoint changes the files every ten minutes, so more would seldom be used.
	slackShare, mostSlack = 16, 11 * 60_000
	innerHeaderSize       = 5
)

// What a strip has up to the cut.
const (
	nothingBefore = iota
	edgeBefore
	filedBefore
)

// Bytes estimates the memory of x, which may be nil.
func (x *Inner) Bytes() int64 {
	const perPlace = 40
	if x == nil {
		return 0
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	if x.current == nil {
		return 0
	}
	return int64(perPlace*len(x.current.places) + cap(x.current.data))
}

// rowsFor returns the rows that suit a list of files and a range.
func (x *Inner) rowsFor(files []*shardfile.File, in Range) *innerRows {
	suit := func(rows *innerRows) bool {
		return rows != nil && rows.files.count == len(files) && rows.files.first.Value() == &files[0] && in.MinT <= rows.cut+1
	}
	x.mu.RLock()
	rows := x.current
	x.mu.RUnlock()
	if suit(rows) {
		return rows
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if !suit(x.current) {
		x.current = &innerRows{
			files: innerFiles{weak.Make(&files[0]), len(files)}, cut: in.MinT + min((in.MaxT-in.MinT)/slackShare, mostSlack),
			knownFrom: math.MinInt64, places: map[innerKey]uint32{},
		}
	}
	return x.current
}

// innerRead is the use of an Inner for the strips of one view.
type innerRead struct {
	of    *Inner
	rows  *innerRows // nil if the view has no use for it
	from  int64      // the start of the range
	keys  [viewStrips]innerKey
	found [viewStrips][]byte

	// What the view adds to the rows.
	added []innerKey
	ends  []int
	data  []byte

	// Scratch.
	totals *segment.Totals
	edge   segment.Edge
}

// begin looks up the strips of a view, and tells the view which files those that it finds still need.
func (ir *innerRead) begin(x *Inner, r *StripReader, strips []Strip) {
	ir.rows = nil
	if x == nil || len(r.inRange) == 0 {
		return
	}
	for _, f := range r.files {
		if f.MaxT > r.in.MaxT { // The range ends before the files do.
			return
		}
	}
	ir.of = x
	ir.rows = x.rowsFor(r.files, r.in)
	ir.from = r.in.MinT
	ir.added = ir.added[:0]
	ir.ends = ir.ends[:0]
	ir.data = ir.data[:0]
	for i := range strips {
		ir.keys[i] = innerKeyOf(&r.views[i], &strips[i])
	}
	x.mu.RLock()
	defer x.mu.RUnlock()
	for i := range strips {
		ir.found[i] = nil
		place, ok := ir.rows.places[ir.keys[i]]
		if !ok {
			continue
		}
		ir.found[i] = ir.rows.data[place:]
		r.views[i].filedUntil = ir.rows.cut
		if ir.found[i][0] != filedBefore && ir.from >= ir.rows.knownFrom { // It needs no file.
			r.views[i].filedUntil = math.MinInt64
		}
	}
}

// innerKeyOf returns the zero key for a view that needs no files, or whose lanes are of several replicas.
func innerKeyOf(v *stripView, s *Strip) innerKey {
	switch {
	case v.filed == 0:
		return innerKey{}
	case s.filed != nil: // Keys are SHA-256, so two lists agree in these 128 bits only if they are the same.
		life := uint64(s.filed.life.first)<<32 ^ uint64(s.filed.life.end) // An older handle may not show what was written since.
		key := innerKey{s.filed.keys[v.filed.First()].Lo ^ life, uint64(v.filed)}
		for l := range v.filed.All() {
			key.lanes ^= bits.RotateLeft64(s.filed.keys[l].Lo, 4*l+1)
		}
		return key
	case v.id == StripID{}:
		return innerKey{}
	}
	return innerKey{uint64(v.id.Number)<<32 | uint64(v.id.Serial), uint64(v.filed)}
}

func (ir *innerRead) covers(i int) bool { return ir.rows != nil && ir.keys[i] != innerKey{} }

// end keeps the rows that the view has made.
func (ir *innerRead) end() {
	x, rows := ir.of, ir.rows
	ir.of = nil
	ir.rows = nil
	clear(ir.found[:])
	if rows == nil || len(ir.added) == 0 {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	rows.knownFrom = max(rows.knownFrom, ir.from)
	start := 0
	for k, key := range ir.added {
		if _, known := rows.places[key]; !known && len(rows.data) < math.MaxInt32 {
			rows.places[key] = uint32(len(rows.data))
			rows.data = append(rows.data, ir.data[start:ir.ends[k]]...)
		}
		start = ir.ends[k]
	}
}

// addFilesWithInner is addFiles for the whole range. It reads the files after the cut only if the Inner lacks the strip.
func (r *TotalsReader) addFilesWithInner(i int) error {
	ir, v := &r.inner, &r.strips.views[i]
	entry := ir.found[i]
	if entry == nil && r.KeepsEdge && r.EndsOnly {
		ir.edge.Reset()
		r.totals.Edge = &ir.edge
		defer func() { r.totals.Edge = nil }()
	}
	if v.filedUntil >= ir.from {
		if err := r.addFiles(&r.totals, i, segment.Range{MinT: ir.from, MaxT: ir.rows.cut}); err != nil {
			return err
		}
	} else if entry[0] == edgeBefore {
		r.totals.AddEdge(entry[innerHeaderSize:], v.filed, ir.from)
	}
	if entry == nil {
		var err error
		if entry, err = r.makeInner(i); err != nil {
			return err
		}
	}
	failed := lane.Mask(binary.LittleEndian.Uint16(entry[1:]))
	r.totals.Failed |= failed
	lanes := segment.OwnLanes(v.filed &^ failed)
	row := entry[innerHeaderSize+int(binary.LittleEndian.Uint16(entry[3:])):]
	_, err := r.totals.AddRow(row, segment.AllTimes(), &lanes)
	return err
}

// makeInner returns the entry of strip i, whose samples up to the cut are in r.totals.
func (r *TotalsReader) makeInner(i int) ([]byte, error) {
	ir, sr := &r.inner, &r.strips
	lanes := sr.views[i].filed
	if ir.totals == nil {
		ir.totals = new(segment.Totals)
	}
	t := ir.totals
	r.prepare(t)
	t.Reset(lanes)
	if err := r.addFiles(t, i, segment.Range{MinT: ir.rows.cut + 1, MaxT: sr.in.MaxT}); err != nil {
		return nil, err
	}
	start := len(ir.data)
	ir.data = append(ir.data, make([]byte, innerHeaderSize)...)
	var before byte = nothingBefore
	for l := range lanes.All() {
		if r.totals.Lanes[l].Count > 0 || r.totals.Failed.Has(l) {
			before = filedBefore
		}
	}
	if r.totals.Edge != nil {
		var kept bool
		if ir.data, kept = r.totals.AppendEdge(ir.data, lanes); kept {
			before = edgeBefore
		}
	}
	failed := lanes & (t.Failed | t.Unlisted | ^sr.Mask)
	header := ir.data[start:]
	header[0] = before
	binary.LittleEndian.PutUint16(header[1:], uint16(failed))
	binary.LittleEndian.PutUint16(header[3:], uint16(len(header)-innerHeaderSize))
	ir.data = t.AppendRow(ir.data, lanes&^failed)
	ir.added = append(ir.added, ir.keys[i])
	ir.ends = append(ir.ends, len(ir.data))
	return ir.data[start:], nil
}
