package tsblock

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A reader that goes through a file in order asks for more each time, between these sizes. One that jumps starts again.
const smallestRead, largestRead = 16 << 10, 2 << 20

var errChecksum = errors.New("the checksum does not match")

// isSound reports whether data ends in the checksum of the rest.
func isSound(data []byte) bool {
	end := len(data) - crc32.Size
	return crc32.Checksum(data[:end], crc32.MakeTable(crc32.Castagnoli)) == binary.BigEndian.Uint32(data[end:])
}

// file has the size 0 if it is missing.
type file struct {
	files Files
	name  string
	size  int64
}

// reader reads ahead in one file. What a method returns lasts until the next call.
type reader struct {
	file
	held        []byte
	from        int64 // where held begins
	ahead, most int64
	// end is where the caller expects to stop, or 0. Nothing past it is read ahead.
	end int64
}

func newReader(f file, most int64) *reader { return &reader{file: f, most: most} }

// turnTo keeps the reader's memory and pace for another file.
func (r *reader) turnTo(f file, end int64) {
	r.file = f
	r.end = end
	r.held = r.held[:0]
	r.from = 0
}

func (r *reader) bytes(ctx context.Context, at, length int64) ([]byte, error) {
	if r.size == 0 {
		return nil, fmt.Errorf("its file %s is missing or empty", r.name)
	}
	if at < 0 || length < 0 || length > r.size-at {
		return nil, fmt.Errorf("its file %s is damaged or cut short at %d bytes", r.name, r.size)
	}
	if at < r.from || at+length > r.from+int64(len(r.held)) {
		if err := r.fetch(ctx, at, length); err != nil {
			return nil, err
		}
	}
	return r.held[at-r.from:][:length], nil
}

func (r *reader) fetch(ctx context.Context, at, length int64) error {
	isInOrder := at >= r.from && at <= r.from+int64(len(r.held))+smallestRead
	if !isInOrder {
		r.ahead = 0
	}
	r.ahead = min(max(4*r.ahead, smallestRead), r.most)
	until := min(at+r.ahead, r.size)
	if r.end > at {
		until = min(until, r.end)
	}
	size := int(max(length, until-at))
	r.held = slices.Grow(r.held[:0], size)[:size]
	r.from = at
	if err := r.files.ReadAt(ctx, r.name, r.held, at); err != nil {
		r.held = r.held[:0]
		return fmt.Errorf("reading its file %s: %w", r.name, err)
	}
	return nil
}

func (r *reader) uvarint(ctx context.Context, at int64) (x uint64, next int64, _ error) {
	data, err := r.bytes(ctx, at, max(min(binary.MaxVarintLen64, r.size-at), 1))
	if err != nil {
		return 0, 0, err
	}
	x, n := binary.Uvarint(data)
	if n <= 0 || x > uint64(r.size) { // Each is a length or a place in the file.
		return 0, 0, fmt.Errorf("its file %s is damaged at byte %d, or cut short", r.name, at)
	}
	return x, at + int64(n), nil
}

// counted reads a uvarint, and returns as many bytes as that says, and some more.
func (r *reader) counted(ctx context.Context, at, more int64) (data []byte, next int64, _ error) {
	length, at, err := r.uvarint(ctx, at)
	if err != nil {
		return nil, 0, err
	}
	data, err = r.bytes(ctx, at, int64(length)+more)
	return data, at + int64(len(data)), err
}

// section returns the content of a part of an index that has a 4-byte length and a checksum. The caller may keep it.
func (r *reader) section(ctx context.Context, at int64) ([]byte, error) {
	header, err := r.bytes(ctx, at, 4)
	if err != nil {
		return nil, err
	}
	data, err := r.bytes(ctx, at+4, int64(binary.BigEndian.Uint32(header))+crc32.Size)
	if err != nil {
		return nil, err
	}
	if !isSound(data) {
		return nil, fmt.Errorf("its index, at byte %d: %w", at, errChecksum)
	}
	content := data[:len(data)-crc32.Size]
	if len(data) <= largestRead {
		return slices.Clone(content), nil
	}
	r.held = nil
	return content, nil
}

// postings returns the refs of a list of series.
func (r *reader) postings(ctx context.Context, at int64) ([]byte, error) {
	list, err := r.section(ctx, at)
	if err != nil {
		return nil, err
	}
	if len(list) < 4 || int64(len(list)-4) != 4*int64(binary.BigEndian.Uint32(list)) {
		return nil, fmt.Errorf("its index has a list of series of an unknown format at byte %d", at)
	}
	return list[4:], nil
}
