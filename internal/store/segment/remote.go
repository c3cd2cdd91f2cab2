package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"runtime"
	"runtime/debug"
	"slices"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// ErrRemote is for a caller that would need a remote segment's object, and may not wait for it.
var ErrRemote = errors.New("the samples are in a remote file")

// remoteField makes a segment a stub.
const remoteField wire.Field = 26

// holdingsPerGroup series share a checksum in a stub.
const holdingsPerGroup = 16

// remote is what an open stub has beyond a segment.
type remote struct {
	object          []byte
	masked          bool
	parts, holdings table
	source          Source
	digests         []byte // in the order of the record table
}

// Part is a range of a remote file's object.
type Part struct {
	Start, End uint32
	Checksum   uint32
}

// Source gives a stub's readers the parts of its object.
type Source interface {
	// Read returns the checked bytes of the part that has series k. They last while pin is reachable. It may wait for the network.
	Read(p Part, k Key) (data []byte, pin any, err error)
}

func (s *Segment) openRemote(section []byte) error {
	in := block.NewInput(section)
	s.remote = &remote{masked: in.Byte() != 0}
	for _, t := range []*table{&s.remote.parts, &s.remote.holdings} {
		file := block.NewInput(s.data)
		file.Take(int(in.Uint32()))
		*t = readTable(&file, in.Uint32())
		if file.Err() != nil {
			return file.Err()
		}
	}
	if err := s.openRecordFilter(&in); err != nil {
		return err
	}
	s.remote.object = slices.Clone(in.Take(in.Len()))
	return in.Err()
}

// Remote reports whether s is a stub. Only Load, Stats and a Finder's Fetch need more of one than its own bytes. After a
// deletion its Range, Samples and spans may be too large.
func (s *Segment) Remote() bool { return s.remote != nil }

// Masked reports whether s is a stub whose object has samples that were deleted.
func (s *Segment) Masked() bool { return s.remote != nil && s.remote.masked }

// Object returns what a stub's writer has called its samples.
func (s *Segment) Object() []byte { return s.remote.object }

// SetSource must precede any read of a stub's samples. Later calls do nothing.
func (s *Segment) SetSource(src Source) {
	if s.remote.source == nil {
		s.remote.source = src
	}
}

// holding says which of a series' samples in an object still count.
type holding struct {
	kept lives // ascending. Unless cut, it is one range from the first sample to the last.
	cut  bool
}

func (h holding) append(dst []byte) []byte {
	dst = binary.AppendUvarint(wire.AppendBool(dst, h.cut), uint64(len(h.kept)))
	return h.kept.append(dst)
}

// holding returns that of entry i of a stub's record table. It appends the ranges to room.
func (s *Segment) holding(i int, room lives) (h holding, _ error) {
	t, group := &s.remote.holdings, i/holdingsPerGroup
	if group >= t.len() || t.key(group) != (Key{Lo: uint64(group)}) {
		return h, block.ErrCorrupt
	}
	body, err := s.body(t, group)
	in := block.NewInput(body)
	for range i%holdingsPerGroup + 1 {
		h = holding{kept: room, cut: in.Byte() != 0}
		var life Range
		for n := in.Uvarint(); n > 0 && in.Len() > 0; n-- {
			life = nextLife(&in, life)
			h.kept = append(h.kept, life)
		}
	}
	return h, cmp.Or(err, in.Err())
}

// find returns a series' entry in a stub's record table, or -1.
func (s *Segment) find(k Key) (int, error) {
	if s.lacksVariants(k) {
		return -1, nil
	}
	i := s.records.search(k)
	err := s.records.verify(i-1, i)
	if err != nil || i == s.records.len() || s.records.key(i) != k {
		return -1, err
	}
	return i, nil
}

// holdingOf is holding by key.
func (s *Segment) holdingOf(k Key, room lives) (_ holding, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	i, err := s.find(k)
	if i < 0 {
		return holding{cut: true}, err
	}
	return s.holding(i, room)
}

// within gives the parts of a range that are kept.
func (h holding) within(in Range) iter.Seq[Range] {
	return func(visit func(Range) bool) {
		for _, r := range h.kept {
			if r.Overlaps(in.MinT, in.MaxT) && !visit(Range{max(r.MinT, in.MinT), min(r.MaxT, in.MaxT)}) {
				return
			}
		}
	}
}

func (h holding) without(gone Range) holding {
	rest := holding{cut: h.cut}
	for _, r := range h.kept {
		if !r.Overlaps(gone.MinT, gone.MaxT) {
			rest.kept = append(rest.kept, r)
			continue
		}
		rest.cut = true
		if r.MinT < gone.MinT {
			rest.kept = append(rest.kept, Range{r.MinT, gone.MinT - 1})
		}
		if r.MaxT > gone.MaxT {
			rest.kept = append(rest.kept, Range{gone.MaxT + 1, r.MaxT})
		}
	}
	return rest
}

// keptSpan widens span to hold what a stub keeps of a series within a range, apart from some times.
func (s *Segment) keptSpan(k Key, gone, within Range, span *Range) error {
	h, err := s.holdingOf(k, nil)
	for r := range h.without(gone).within(within) {
		span.widen(r.MinT, r.MaxT)
	}
	return err
}

// NeedsObject reports whether s is a stub, and would read its object to load a range of a series.
func (s *Segment) NeedsObject(k Key, in Range) (bool, error) {
	if s.remote == nil || !s.Overlaps(in.MinT, in.MaxT) {
		return false, nil
	}
	span := NoTimes()
	err := s.keptSpan(k, NoTimes(), in, &span)
	return span.MinT <= span.MaxT, err
}

// Keeps reports whether some, and whether all, of a series' samples in a stub's object still count.
func (s *Segment) Keeps(k Key) (some, all bool, err error) {
	h, err := s.holdingOf(k, nil)
	return len(h.kept) > 0, !h.cut, err
}

// withRemoteSeries is withSeries for a stub. It calls a function for each piece of the range that the series has kept.
func (s *Segment) withRemoteSeries(k Key, in Range, inRecord recordVisitor, inStrip laneVisitor) error {
	i, err := s.find(k)
	if i < 0 {
		return err
	}
	var room [1]Range
	h, err := s.holding(i, room[:0])
	if err != nil {
		return err
	}
	for piece := range h.within(in) {
		at := s.records.offset(i)
		data, start, pin, err := s.readPart(at, k)
		if err == nil {
			err = withSeriesAt(data, at-start, k, piece, inRecord, inStrip)
		}
		runtime.KeepAlive(pin)
		if err != nil {
			return err
		}
	}
	return nil
}

// partIndex returns the part that has an offset of the object.
func (s *Segment) partIndex(at int) (int, error) {
	t := &s.remote.parts
	i := t.search(Key{Hi: uint64(at) + 1})
	if i == t.len() {
		return 0, block.ErrCorrupt
	}
	return i, t.verify(i-1, i)
}

func (s *Segment) part(i int) Part {
	t := &s.remote.parts
	return Part{uint32(t.offset(i)), uint32(t.key(i).Hi), uint32(t.key(i).Lo)}
}

// readPart returns the bytes of the part that has series k at an offset, and where they start in the object.
func (s *Segment) readPart(at int, k Key) (data []byte, start int, pin any, err error) {
	i, err := s.partIndex(at)
	if err != nil {
		return nil, 0, nil, err
	}
	if s.remote.source == nil {
		return nil, 0, nil, errors.New("the samples of a remote file were read outside its shard")
	}
	p := s.part(i)
	data, pin, err = s.remote.source.Read(p, k)
	return data, int(p.Start), pin, err
}

// PartsAround returns in order the part in which a stub has or would have series k, and its neighbours with the same Metric, up to
// about so many bytes in all.
func (s *Segment) PartsAround(k Key, bytes int) (parts []Part, err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	first, middle, last, err := s.partsOfMetric(k)
	if err != nil || first > last {
		return nil, err
	}
	from, to := middle, middle
	for int(s.part(to).End-s.part(from).Start) < bytes && (from > first || to < last) {
		from = max(from-1, first)
		to = min(to+1, last)
	}
	for i := from; i <= to; i++ {
		parts = append(parts, s.part(i))
	}
	return parts, s.remote.parts.verify(from, to)
}

// partsOfMetric returns the first and the last part that have series with the Metric of k, and the one that is nearest to k.
func (s *Segment) partsOfMetric(k Key) (first, middle, last int, err error) {
	t := &s.records
	begin := t.search(Key{Hi: uint64(k.Metric()) << 32})
	end := t.search(Key{k.Hi | (1<<32 - 1), 1<<64 - 1})
	if begin >= end {
		return 0, 0, -1, nil
	}
	// Only the sources are in the order of the file, and not the series of one.
	lowest, highest := t.offset(begin), t.offset(end-1)
	for i := begin; i < end && t.key(i).Source() == t.key(begin).Source(); i++ {
		lowest = min(lowest, t.offset(i))
	}
	for i := end - 1; i >= begin && t.key(i).Source() == t.key(end-1).Source(); i-- {
		highest = max(highest, t.offset(i))
	}
	first, errFirst := s.partIndex(lowest)
	middle, errMiddle := s.partIndex(t.offset(min(t.search(k), end-1)))
	last, errLast := s.partIndex(highest)
	return first, middle, last, cmp.Or(errFirst, errMiddle, errLast)
}

// Fetch readies series i of the last search, whose key is k, for InStrip, Open and OpenStrip. Only a stub needs that.
func (f *Finder) Fetch(i int, k Key) error {
	at := int(f.found[i])
	if f.Timeline.Base <= at && at < f.Timeline.Base+len(f.data) {
		return nil
	}
	data, start, pin, err := f.s.readPart(at, k)
	if err != nil {
		return err
	}
	f.data = data
	f.Timeline.Base = start
	f.Timeline.At = 0
	f.pins = append(f.pins, pin)
	return nil
}

// Unpin lets go of the parts that Fetch has read, but for the last. Nothing that was opened before may be read afterwards.
func (f *Finder) Unpin() {
	f.pins = slices.Delete(f.pins, 0, max(len(f.pins)-1, 0))
}
