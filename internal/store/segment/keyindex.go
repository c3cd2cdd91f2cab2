package segment

import (
	"encoding/binary"
	"math"
	"math/bits"
	"runtime/debug"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A catalog is not in the order of keys, so a key index tells which page has a series. A shard asks it about each new series, while
// writes wait. A Bloom filter comes first, and only that must stay in memory.

// keyIndexField has the offset of the filter, its length, and that of the lines which follow it; and a byte of pageBits.
const keyIndexField = wire.Optional + 841

const (
	cellSize     = 4
	lineCells    = cacheLine/cellSize - 1 // which a checksum follows
	usualCells   = 12
	lineCellSize = lineCells * cellSize
)

// keyIndex is a hash table by lines. A key whose line is full goes to the next.
type keyIndex struct {
	filter filter
	// A cell has 1 more than a page's number in its low pageBits, and above that a tag from the key. An unused one is 0.
	lines    []byte
	pageBits uint8
}

func newKeyIndex(rows, pages int) *keyIndex {
	return &keyIndex{filter: emptyFilter(rows), lines: make([]byte, (rows/usualCells+1)*cacheLine), pageBits: uint8(bits.Len(uint(pages)))}
}

// home returns the offset of a key's first line, and its tag.
func (x *keyIndex) home(k Key) (at int, tag uint32) {
	const golden = 0x9e3779b97f4a7c15
	line, _ := bits.Mul64((k.Lo^k.Hi)*golden, uint64(len(x.lines)/cacheLine))
	return int(line) * cacheLine, uint32(k.Lo) << x.pageBits
}

func (x *keyIndex) add(k Key, page int) {
	x.filter.add(k)
	for at, tag := x.home(k); ; at = (at + cacheLine) % len(x.lines) {
		for cells := x.lines[at:][:lineCellSize]; len(cells) > 0; cells = cells[cellSize:] {
			if binary.LittleEndian.Uint32(cells) == 0 {
				binary.LittleEndian.PutUint32(cells, tag|uint32(page+1))
				return
			}
		}
	}
}

// seal follows the last add.
func (x *keyIndex) seal() {
	sealLines(x.filter)
	sealLines(x.lines)
}

// appendPages appends the pages that may have a series.
func (x *keyIndex) appendPages(pages []int, k Key) ([]int, error) {
	if x.filter.rulesOut(k) {
		return pages, nil
	}
	at, tag := x.home(k)
	mask := uint32(uint64(1)<<x.pageBits - 1)
	for range len(x.lines) / cacheLine {
		line := x.lines[at:][:cacheLine]
		if !isWholeLine(line) {
			return nil, block.ErrCorrupt
		}
		for cells := line[:lineCellSize]; len(cells) > 0; cells = cells[cellSize:] {
			cell := binary.LittleEndian.Uint32(cells)
			if cell == 0 {
				return pages, nil
			}
			if cell&^mask == tag {
				pages = append(pages, int(cell&mask)-1)
			}
		}
		at = (at + cacheLine) % len(x.lines)
	}
	return pages, nil
}

// addKeyIndex returns the value of keyIndexField.
func (w *Writer) addKeyIndex(x *keyIndex) (section []byte) {
	x.seal()
	w.alignToCacheLine()
	section = w.appendOffset(nil, w.size())
	for _, part := range [][]byte{x.filter, x.lines} {
		w.write(part)
		section = binary.LittleEndian.AppendUint32(section, uint32(len(part)))
	}
	return append(section, x.pageBits)
}

func (s *Segment) openKeyIndex(section []byte) error {
	in, file := block.NewInput(section), block.NewInput(s.data)
	file.Take(int(in.Uint32()))
	x := new(keyIndex)
	x.filter = file.Take(int(in.Uint32()))
	x.lines = file.Take(int(in.Uint32()))
	x.pageBits = in.Byte()
	if in.Err() != nil || file.Err() != nil || !areLines(x.filter) || !areLines(x.lines) {
		return block.ErrCorrupt
	}
	s.keys.Store(x)
	return nil
}

// countRows returns how many series the catalog has.
func (s *Segment) countRows() (rows int, _ error) {
	if err := s.pages.verify(0, s.pages.len()); err != nil {
		return 0, err
	}
	for i := range s.pages.len() {
		body, err := s.body(&s.pages, i)
		if err != nil {
			return 0, err
		}
		n, err := rowsOf(body)
		if err != nil {
			return 0, err
		}
		rows += n
	}
	return rows, nil
}

// keyIndex builds one in memory for a file of release 0.5.0 or earlier. That takes 7 bytes a series, until the file is merged.
func (s *Segment) keyIndex() (*keyIndex, error) {
	if x := s.keys.Load(); x != nil {
		return x, nil
	}
	rows, err := s.countRows()
	if err != nil {
		return nil, err
	}
	x, reader := newKeyIndex(rows, s.pages.len()), Lookup{s: s}
	defer reader.Release()
	for page := range s.pages.len() {
		if err := reader.read(page); err != nil {
			return nil, err
		}
		for _, row := range reader.p.rows {
			k, _ := reader.p.Life(row)
			x.add(k, page)
		}
	}
	x.seal()
	s.keys.Store(x)
	return x, nil
}

// MayList reports whether the catalog may have a series. It is wrong for about one absent series in 100,000, and may be for all
// in a file of release 0.5.0 or earlier.
func (s *Segment) MayList(k Key) (_ bool, err error) {
	x := s.keys.Load()
	if x == nil {
		return s.pages.len() > 0, nil
	}
	defer s.guard(debug.SetPanicOnFault(true), &err)
	var capacity [4]int
	pages, err := x.appendPages(capacity[:0], k)
	return len(pages) > 0, err
}

// Lookup finds retired series by their keys. It keeps the last page, since siblings are mostly asked for in a row.
type Lookup struct {
	s    *Segment
	p    *Page
	page int // 1 more than that of p, or 0
}

// Lookup returns one, which the caller must release.
func (s *Segment) Lookup() Lookup { return Lookup{s: s} }

// Release gives up its memory.
func (l *Lookup) Release() {
	if l.p != nil {
		l.p.Release()
	}
	*l = Lookup{s: l.s}
}

func (l *Lookup) read(page int) error {
	if l.page == page+1 {
		return nil
	}
	if l.p == nil {
		l.p = NewPage()
	}
	l.page = 0
	if page < 0 || page >= l.s.pages.len() {
		return block.ErrCorrupt
	}
	body, err := l.s.pageBody(page)
	if err == nil {
		err = l.p.read(body, math.MinInt64, math.MaxInt64)
	}
	if err == nil {
		l.page = page + 1
	}
	return err
}

// Find visits the row of a series, if the catalog has one.
func (l *Lookup) Find(k Key, visit func(p *Page, row byte)) (err error) {
	if l.s.pages.len() == 0 {
		return nil
	}
	defer l.s.guard(debug.SetPanicOnFault(true), &err)
	x, err := l.s.keyIndex()
	if err != nil {
		return err
	}
	var capacity [4]int
	pages, err := x.appendPages(capacity[:0], k)
	for _, page := range pages {
		if err := l.read(page); err != nil {
			return err
		}
		for at, keys := 0, l.p.keys; at < len(keys); at += keySize {
			if readKey(keys[at:]) == k {
				visit(l.p, byte(at/keySize))
				return nil
			}
		}
	}
	return err
}
