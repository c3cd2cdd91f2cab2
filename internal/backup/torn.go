package backup

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// Prometheus' log is pages of fragments, each with a header: a type, a length, and a checksum of the data alone. A type of 0
// pads the rest of its page with zeros.
const logPage, fragmentHeader = 32 << 10, 7

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// isTorn reports whether what follows a log's last whole record could be the beginning of another. rest begins at an offset in its page.
func isTorn(rest []byte, offset int) bool {
	for len(rest) > fragmentHeader {
		size := fragmentHeader + int(binary.BigEndian.Uint16(rest[1:]))
		if rest[0] == 0 {
			size = min(logPage-offset%logPage, len(rest))
			if slices.Max(rest[:size]) != 0 {
				return false
			}
		} else if size > len(rest) {
			return !isWhole(rest) && !holdsFragment(rest[1:])
		}
		rest, offset = rest[size:], offset+size
	}
	return true
}

// paddingOf returns how many bytes the beginning of a page has from where a zero stands in the place of a header.
func paddingOf(page []byte) int {
	for len(page) > fragmentHeader && page[0] != 0 {
		size := fragmentHeader + int(binary.BigEndian.Uint16(page[1:]))
		page = page[min(size, len(page)):]
	}
	if len(page) > 0 && page[0] != 0 {
		return 0
	}
	return len(page)
}

// isWhole reports whether a fragment's checksum fits some other length than its own.
func isWhole(fragment []byte) bool {
	var sum uint32
	for b := range slices.Chunk(fragment[fragmentHeader:], 1) {
		sum = crc32.Update(sum, castagnoli, b)
		if sum == binary.BigEndian.Uint32(fragment[3:]) {
			return true
		}
	}
	return false
}

func holdsFragment(data []byte) bool {
	for ; len(data) > fragmentHeader; data = data[1:] {
		end := fragmentHeader + int(binary.BigEndian.Uint16(data[1:]))
		if end > fragmentHeader && end <= len(data) && crc32.Checksum(data[fragmentHeader:end], castagnoli) == binary.BigEndian.Uint32(data[3:]) {
			return true
		}
	}
	return false
}
