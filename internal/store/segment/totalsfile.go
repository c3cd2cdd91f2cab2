package segment

import (
	"encoding/binary"
	"math"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A file has a row of totals for each long strip and record, so that a window of weeks need not open their tiles. A stub has one
// for everything in its object, so that such a window fetches only what lies at its edge.

const (
	// totalsField is missing in files that have no row, and in those of releases up to 0.5.0.
	totalsField = wire.Optional + 670

	// A row takes about 20 bytes a series. Shorter strips are cheap to read, and most are about to be merged.
	minTotalledSpan, minTotalledBlocks = 12 * 3600_000, 3

	slotSize = 8
)

// totalsSection is the rows of a file.
type totalsSection struct {
	rows  []byte
	slots []byte // a hash table from the offset of a strip or record to that of its row
}

// totalsWriter collects them.
type totalsWriter struct {
	rows    []byte
	entries [][2]uint32 // the offsets that the slots will have

	// Scratch.
	totals     Totals
	strip      Strip
	timeline   block.Timeline
	copy, body []byte
}

// wantsTotals reports whether the strip or record in hand is to have a row.
func (w *Writer) wantsTotals() bool {
	r := &w.record
	return w.parts != nil || (r.Blocks() >= minTotalledBlocks && uint64(r.MaxT-r.MinT) >= minTotalledSpan)
}

// totalInHand works out the row of the strip or record in hand, by reading a copy of it. k is any of its series. keys is nil for
// a record. The caller must follow it with listTotals.
func (w *Writer) totalInHand(k Key, keys []byte) {
	if w.totals == nil {
		w.totals = &totalsWriter{totals: Totals{Want: block.WantDrops | block.WantSum, MostDrops: sumDropsFrom}}
	}
	tw := w.totals
	tw.totals.Reset(lane.Full)
	var err error
	if keys == nil {
		err = tw.totalRecord(&w.record, k)
	} else {
		err = tw.totalStrip(&w.record, k, keys)
	}
	if w.err == nil {
		w.err = err
	}
}

func (tw *totalsWriter) totalRecord(inHand *block.Writer, k Key) error {
	var at int
	tw.copy, at = inHand.AppendCopy(tw.copy[:0], k.seed(), nil)
	// The first samples show a gauge up, whose other blocks then need no decoding.
	const firstShare = 16
	cut := inHand.MinT + int64(uint64(inHand.MaxT-inHand.MinT)/firstShare)
	err := tw.totals.addRecord(0, tw.copy, at, k, Range{inHand.MinT, cut})
	if err == nil && cut < inHand.MaxT {
		err = tw.totals.addRecord(0, tw.copy, at, k, Range{cut + 1, inHand.MaxT})
	}
	tw.body = appendLaneKey(append(tw.body[:0], 0, 0), k)
	tw.body = tw.totals.AppendRow(tw.body, lane.Only(0))
	return err
}

func (tw *totalsWriter) totalStrip(inHand *block.Writer, k Key, keys []byte) error {
	var at int
	tw.copy, at = inHand.AppendCopy(tw.copy[:0], sourceSeed(k.Source()), keys)
	tw.timeline.Reset(math.MinInt64, math.MaxInt64)
	if _, err := tw.strip.open(&tw.timeline, tw.copy, at, k); err != nil {
		return err
	}
	lanes := OwnLanes(tw.strip.Used)
	err := tw.totals.AddTiles(&tw.strip, AllTimes(), &lanes)
	tw.body = tw.totals.AppendRow(append(tw.body[:0], keys...), lanes.Mask)
	return err
}

// listTotals keeps the row that totalInHand has made, now that its strip or record has an offset.
func (w *Writer) listTotals(k Key, at int64) {
	tw := w.totals
	tw.entries = append(tw.entries, [2]uint32{uint32(at), uint32(len(tw.rows))})
	tw.rows = binary.LittleEndian.AppendUint32(tw.rows, rowChecksum(tw.body, k, uint32(at)))
	tw.rows = wire.AppendBytes(tw.rows, tw.body)
}

func rowChecksum(body []byte, k Key, at uint32) uint32 {
	return wire.Checksum(body) ^ sourceSeed(k.Source()) ^ at
}

// section returns what has been collected. tw may be nil.
func (tw *totalsWriter) section() totalsSection {
	if tw == nil {
		return totalsSection{}
	}
	n := len(tw.entries)
	s := totalsSection{rows: tw.rows, slots: make([]byte, (n+n/2+1)*slotSize)}
	for _, e := range tw.entries {
		slot := s.slotOf(e[0])
		binary.LittleEndian.PutUint32(slot, e[0])
		binary.LittleEndian.PutUint32(slot[4:], e[1])
	}
	return s
}

// addTotals writes a section, unless it is empty.
func (w *Writer) addTotals(s totalsSection) {
	if len(s.slots) == 0 {
		return
	}
	var field []byte
	for _, part := range [][]byte{s.rows, s.slots} {
		field = w.appendOffset(field, w.size())
		field = w.appendOffset(field, int64(len(part)))
		w.buf = append(w.buf, part...)
		w.flush()
	}
	w.sections = totalsField.AppendBytes(w.sections, field)
}

func (s *Segment) openTotals(field []byte) error {
	in := block.NewInput(field)
	for _, part := range []*[]byte{&s.totals.rows, &s.totals.slots} {
		file := block.NewInput(s.data)
		file.Take(int(in.Uint32()))
		*part = file.Take(int(in.Uint32()))
		if file.Err() != nil {
			return file.Err()
		}
	}
	return in.Err()
}

func (s *totalsSection) firstSlot(at uint32) int {
	return int(uint64(at*0x9e3779b1)*uint64(len(s.slots)/slotSize)>>32) * slotSize
}

// slotOf returns the slot that has an offset, or else the empty one that would. It is nil only if the table is damaged or missing.
func (s *totalsSection) slotOf(at uint32) []byte {
	i := s.firstSlot(at)
	for range len(s.slots) / slotSize {
		slot := s.slots[i : i+slotSize]
		if has := binary.LittleEndian.Uint32(slot); has == at || has == 0 {
			return slot
		}
		i += slotSize
		if i+slotSize > len(s.slots) {
			i = 0
		}
	}
	return nil
}

// from returns the section's bytes from the row of a strip or record on. A damaged slot may hide a row, which costs only time.
func (s *totalsSection) from(at uint32) (_ []byte, ok bool) {
	slot := s.slotOf(at)
	if slot == nil || binary.LittleEndian.Uint32(slot) != at {
		return nil, false
	}
	return s.rows[min(int(binary.LittleEndian.Uint32(slot[4:])), len(s.rows)):], true
}

// Row is the totals of one strip or record.
type Row struct {
	// Keys is the strip with no tiles. A record has its series in lane 0.
	Keys     Strip
	IsRecord bool
	Totals   []byte // for Totals.AddRow
}

// OpenRow opens the row of series i of the last search, whose key is k, and reports whether there is one. It needs no Fetch.
func (f *Finder) OpenRow(r *Row, i int, k Key) (bool, error) {
	at := f.found[i]
	data, ok := f.s.totals.from(at)
	if !ok {
		return false, nil
	}
	in := block.NewInput(data)
	checksum := in.Uint32()
	body := in.Bytes()
	if len(body) < maskSize || rowChecksum(body, k, at) != checksum {
		return false, block.ErrCorrupt
	}
	used := lane.Mask(binary.LittleEndian.Uint16(body))
	r.IsRecord = used == 0
	if r.IsRecord {
		used = lane.Only(0)
	}
	in = block.NewInput(body[maskSize:])
	r.Keys = Strip{At: at, Used: used, source: k.Source(), keys: in.Take(used.Len() * laneKeySize)}
	r.Totals = in.Take(in.Len())
	if in.Err() != nil || r.Keys.Lane(k) < 0 {
		return false, block.ErrCorrupt
	}
	return true, nil
}

// prefetchSlot asks for the start of the search for a row.
func (s *totalsSection) prefetchSlot(at uint32) {
	if len(s.slots) >= slotSize {
		lane.PrefetchAll(s.slots[s.firstSlot(at):][:slotSize])
	}
}

// prefetchRow asks for a row, and reports whether there is one.
func (s *totalsSection) prefetchRow(at uint32) bool {
	const usualSize = 256
	data, ok := s.from(at)
	if len(data) > 0 {
		lane.PrefetchAll(data[:min(len(data), usualSize)])
	}
	return ok
}
