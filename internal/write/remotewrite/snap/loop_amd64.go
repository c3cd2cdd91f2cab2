package snap

import (
	"math"

	"harborline.example/tidemark/internal/lane"
)

func hasFastLoop() bool { return lane.Vector }

// tagInfo says what an element's first byte means. The layout is known to loopAVX2.
type tagInfo struct {
	mask   uint32 // of the four bytes that follow, for the offset
	high   uint16 // the offset's other bits
	length uint16 // more than reach for a long literal
}

var tags = func() (all [256]tagInfo) {
	for tag := range all {
		high := uint16(tag >> 2)
		switch kind := tag & 3; {
		case kind == 0 && high < 60:
			all[tag] = tagInfo{length: high + 1}
		case kind == 1:
			all[tag] = tagInfo{length: high&7 + 4, mask: 0xff, high: high >> 3 << 8}
		case kind == 2:
			all[tag] = tagInfo{length: high + 1, mask: 0xffff}
		case kind == 3:
			all[tag] = tagInfo{length: high + 1, mask: math.MaxUint32}
		default:
			all[tag] = tagInfo{length: reach + 1}
		}
	}
	return all
}()

// fastLoop decodes elements from src[s] to dst[d], and returns the places at which it stopped: before a long literal, a
// copy that overlaps itself or is malformed, or near the end of either slice. It leaves at least one byte of src.
func fastLoop(dst, src []byte, d, s int) (nextD, nextS int) { return loopAVX2(dst, src, d, s, &tags) }

//go:noescape
func loopAVX2(dst, src []byte, d, s int, tags *[256]tagInfo) (nextD, nextS int)
