package remotewrite

import (
	"cmp"
	"io"
	"maps"
	"os"
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

const (
	// When a body's symbols are many, the last of their room in memory is for those of up to shortSymbol bytes.
	shortSymbol = 64
	// standIn is an encoded symbol that takes the place of one in the file. It is not UTF-8, so a series that is left with it is rejected.
	standIn = string(rune(v2Symbol)) + "\x01\xff"
)

var (
	errLostSymbols = fault.Invalid("the series whose symbols did not fit are left out")
	errLongSymbols = fault.Limit("the symbols of a piece are too long")
)

// symbolTable holds the symbols of a 2.0 body that is stored in pieces. Long ones that do not fit go to a file, and a piece gets
// only those of them that it uses.
type symbolTable struct {
	writer  *route.Writer
	encoded []byte
	count   int
	full    bool  // later symbols are lost, and the series that use them rejected
	lost    error // why some are

	file    *os.File
	size    int64
	spilled []spilled
}

type spilled struct {
	ref, standIn uint32 // the second is an offset in encoded
	from, size   int64
}

// read takes an encoded symbol of some size.
func (t *symbolTable) read(in io.Reader, size int) error {
	limit := int(t.writer.MaxRequest())
	used := len(t.encoded) + t.count*int(unsafe.Sizeof(symbol{})) + len(t.spilled)*int(unsafe.Sizeof(spilled{}))
	if t.full = t.full || used > limit/2 || t.count == maxSymbols; t.full {
		t.lost = cmp.Or(t.lost, errLostSymbols)
		_, err := io.CopyN(io.Discard, in, int64(size))
		return err
	}
	if t.count++; size > shortSymbol && used+size > limit/8 {
		return t.spill(in, int64(size))
	}
	t.encoded = append(t.encoded, make([]byte, size)...)
	_, err := io.ReadFull(in, t.encoded[len(t.encoded)-size:])
	return err
}

// spill loses the symbol if the disk fails. A refusal would hold up all of the sender's data for as long as that lasts.
func (t *symbolTable) spill(in io.Reader, size int64) error {
	from := t.size
	_, err := io.CopyN(t, in, size)
	if t.lost == nil {
		t.spilled = append(t.spilled, spilled{uint32(t.count - 1), uint32(len(t.encoded)), from, size})
	}
	t.encoded = append(t.encoded, standIn...)
	return err
}

// Write appends to the file. It keeps an error to itself, so that the body is read on.
func (t *symbolTable) Write(p []byte) (int, error) {
	var err error
	if t.file == nil && t.lost == nil {
		if t.file, err = os.CreateTemp(t.writer.ScratchDir(), "symbols"); err == nil {
			err = os.Remove(t.file.Name())
		}
	}
	if err == nil && t.lost == nil {
		_, err = t.file.Write(p)
	}
	if t.size += int64(len(p)); err != nil {
		t.lost = fault.Invalid("%v: %v", errLostSymbols, err)
	}
	return len(p), nil
}

func (t *symbolTable) close() {
	if t.file != nil {
		_ = t.file.Close()
	}
}

// before returns the symbols that a piece needs, and then the piece.
func (t *symbolTable) before(piece [][]byte) (data []byte, _ error) {
	used, size, at := t.usedBy(piece), int64(0), uint32(0)
	for _, s := range used {
		size += s.size
	}
	if size > t.writer.MaxRequest()/4 {
		return nil, errLongSymbols
	}
	for _, s := range used {
		data = append(append(data, t.encoded[at:s.standIn]...), make([]byte, s.size)...)
		if _, err := t.file.ReadAt(data[int64(len(data))-s.size:], s.from); err != nil {
			return nil, fault.Refused("reading the symbols of a large write: %v", err)
		}
		at = s.standIn + uint32(len(standIn))
	}
	return slices.Concat(append([][]byte{data, t.encoded[at:]}, piece...)...), nil
}

// usedBy returns the symbols in the file that a piece refers to. What is malformed is found when the piece is decoded.
func (t *symbolTable) usedBy(piece [][]byte) []spilled {
	m, used := &message{hasher: t.writer.Hasher(), data: t.encoded}, map[int]bool{}
	if len(t.spilled) == 0 || m.readSymbols() != nil {
		return nil
	}
	for _, field := range piece {
		if f := (fields{data: field}); f.next() && f.tag == v2Series {
			md, _ := m.walkV2(nil, f.bytes())
			for _, ref := range append(m.refs, uint32(md.help), uint32(md.unit)) {
				if i, found := slices.BinarySearchFunc(t.spilled, ref, func(s spilled, ref uint32) int { return cmp.Compare(s.ref, ref) }); found {
					used[i] = true
				}
			}
		}
	}
	list := make([]spilled, 0, len(used))
	for _, i := range slices.Sorted(maps.Keys(used)) {
		list = append(list, t.spilled[i])
	}
	return list
}
