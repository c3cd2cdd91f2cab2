package summary

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/wire"
)

const (
	// rootSize is the start of the spill file, before the extents.
	rootSize  = spillPage
	rootMagic = "TMSS"
)

var (
	errSavingDamaged = errors.New("the saved steps are damaged")
	errOtherMeaning  = errors.New("the saved steps have another meaning")
)

// pointer names some bytes within an extent, by place and by content. The zero value is none.
type pointer struct {
	extent       extent
	offset, size int64
	hash         uint64
}

func (e extent) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(e.at/spillPage))
	return binary.AppendUvarint(b, uint64(e.size/spillPage))
}

func readExtent(r *wire.Reader) extent {
	return extent{at: int64(r.Uvarint()) * spillPage, size: int64(r.Uvarint()) * spillPage}
}

func (p pointer) append(b []byte) []byte {
	b = p.extent.append(b)
	b = binary.AppendUvarint(b, uint64(p.offset))
	b = binary.AppendUvarint(b, uint64(p.size))
	return binary.LittleEndian.AppendUint64(b, p.hash)
}

func readPointer(r *wire.Reader) pointer {
	return pointer{extent: readExtent(r), offset: int64(r.Uvarint()), size: int64(r.Uvarint()), hash: r.Uint64()}
}

// readPointed returns the bytes that a pointer names, in buf if that is large enough.
func (s *spillFile) readPointed(p pointer, buf []byte) ([]byte, error) {
	b := slices.Grow(buf[:0], int(p.size))[:p.size]
	if _, err := s.file.ReadAt(b, rootSize+p.extent.at+p.offset); err != nil {
		return nil, fmt.Errorf("reading saved steps: %w", err)
	}
	if xxhash.Sum64(b) != p.hash {
		return nil, errSavingDamaged
	}
	return b, nil
}

// writeRoot makes the file's next opener find an index.
func (s *spillFile) writeRoot(meaning string, index pointer) error {
	root := make([]byte, rootSize-checksumSize, rootSize)
	copy(root, index.append(wire.AppendString([]byte(rootMagic), meaning)))
	_, err := s.file.WriteAt(wire.AppendChecksum(root), 0)
	return err
}

// readRoot returns no pointer unless the file has an index of this build's meaning. It is no error if none was ever written.
func (s *spillFile) readRoot() (index pointer, err error) {
	root := make([]byte, rootSize)
	if _, err := s.file.ReadAt(root, 0); err != nil && !errors.Is(err, io.EOF) {
		return pointer{}, err
	}
	if string(root[:len(rootMagic)]) != rootMagic {
		return pointer{}, nil
	}
	r := wire.NewCheckedReader(root)
	r.Take(len(rootMagic))
	written := r.String()
	if r.Err() != nil {
		return pointer{}, errSavingDamaged
	}
	if written != meaning() {
		return pointer{}, fmt.Errorf("%w (%s) than this build (%s)", errOtherMeaning, written, meaning())
	}
	return readPointer(r), nil
}
