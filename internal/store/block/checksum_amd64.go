package block

import (
	"hash/crc32"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/wire"
)

// checksum is wire.Checksum. A read takes many of a few dozen bytes each, and the library spends most of such a call on
// the odd bytes at either end.
func checksum(p []byte) uint32 {
	const short = 512 // From about there on, the library works on three parts at once.
	if lane.Vector && len(p) >= 8 && len(p) < short {
		return shortChecksum(p, beforeZeros[-len(p)&7])
	}
	return wire.Checksum(p)
}

// shortChecksum pads p in front with zeros, to whole words.
//
//go:noescape
func shortChecksum(p []byte, state uint32) uint32

// beforeZeros is a constant: the state that so many zero bytes turn into the one with which CRC-32C begins.
var beforeZeros = func() (states [8]uint32) {
	state := ^uint32(0)
	for n := range states {
		states[n] = state
		for range 8 {
			carry := state >> 31
			state = (state^crc32.Castagnoli*carry)<<1 | carry
		}
	}
	return states
}()
