package block

import "encoding/binary"

// A strip holds up to 16 series with shared timestamps. It is laid out as a record is, with a tile (package tile) in the place of
// each block. This file writes and reads only that frame, which ties the series' keys and the tiles to a timeline. Both are
// opaque bytes here.

// stripMark follows a strip's checksum. A record has the length of its directory there, which is never 0.
const stripMark = 0

// IsStrip reports whether what lies at an offset of a file is a strip, and not a record.
func IsStrip(file []byte, at int) bool { return at+4 < len(file) && file[at+4] == stripMark }

// Tile is where a tile lies in a file.
type Tile struct {
	At, End  uint32
	Checksum uint32 // that the tile's header must have. It is wrong if the tile's times are damaged
}

// AddTile adds to a strip a tile whose times are later than those so far. checksum is that of the tile's header.
func (w *Writer) AddTile(ts []int64, tile []byte, checksum uint32) {
	times := w.packTimes(ts)
	w.putSpan(ts[0], ts[len(ts)-1], len(ts), times.column)
	w.putTile(tile, checksum^times.checksum)
}

// CopyTile is AddTile for a tile whose times are block k of a timeline.
func (w *Writer) CopyTile(tl *Timeline, k int, tile []byte, checksum uint32) {
	s := &tl.spans[k]
	w.putSpan(s.minT, s.maxT, s.count, s.times)
	w.putTile(tile, checksum^s.checksum)
}

func (w *Writer) putTile(tile []byte, checksum uint32) {
	w.directory = binary.LittleEndian.AppendUint32(w.directory, checksum)
	w.directory = binary.AppendUvarint(w.directory, uint64(len(tile)))
	w.bodies = append(w.bodies, tile...)
}

// FinishStrip is Finish for a strip.
func (w *Writer) FinishStrip(dst []byte, offset int64, seed uint32, keys []byte) (_ []byte, at int64) {
	return w.finish(dst, offset, seed, keys)
}

// OpenStrip checks the directory of the strip at an offset in file, appends its tiles that are in range, and returns its keys.
func (tl *Timeline) OpenStrip(dst []Tile, file []byte, at int, seed uint32) (_ []Tile, keys []byte, err error) {
	start, tiles, i, ok := tl.follow(file, at, seed)
	if !ok || !IsStrip(file, at) {
		return dst, nil, ErrCorrupt
	}
	directory := file[start:tiles]
	size, i := uvarintAt(directory, i)
	if i+size > uint(len(directory)) {
		return dst, nil, ErrCorrupt
	}
	keys = directory[i : i+size]
	i += size
	for k := -tl.before; k < len(tl.spans); k++ {
		length, next := uvarintAt(directory, i+4)
		if next > uint(len(directory)) || tiles+length > uint(len(file)) {
			return dst, nil, ErrCorrupt
		}
		if k >= 0 {
			checksum := binary.LittleEndian.Uint32(directory[i:]) ^ tl.spans[k].checksum
			dst = append(dst, Tile{uint32(tiles), uint32(tiles + length), checksum})
		}
		i = next
		tiles += length
	}
	return dst, keys, nil
}
