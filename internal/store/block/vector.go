package block

import (
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// This file unpacks direct columns (direct.go) with vector instructions, eight numbers at a time. readDirect is the portable
// twin.

// maxVectorWidth is the widest number that four bytes hold at any bit offset.
const maxVectorWidth = 25

// eightLayout says where eight numbers of one width lie. The first four are in the 16 bytes from their start, and the others
// in the 16 from half on. The assembly reads it.
type eightLayout struct {
	bytes  [8][4]byte // of each number, among those 16
	shifts [8]int32
	counts [8]int32 // 0 to 7
	half   int
	width  int // which is also the bytes of all eight
	mask   uint32
}

// eightLayouts is a constant, by width.
var eightLayouts = func() (all [maxVectorWidth + 1]eightLayout) {
	for width := range all {
		l := &all[width]
		l.half = 4 * width / 8
		l.width = width
		l.mask = 1<<width - 1
		for i := range l.bytes {
			bit := i*width - i/4*l.half*8
			first := byte(bit / 8)
			l.bytes[i] = [4]byte{first, first + 1, first + 2, first + 3}
			l.shifts[i] = int32(bit % 8)
			l.counts[i] = int32(i)
		}
	}
	return all
}()

// unpackFloats is readDirect for floats. Vector code takes the groups whose numbers fit 32 bits above their base.
func (d *direct) unpackFloats(out []float64, from int) {
	const maxRise, maxBase = 1 << maxVectorWidth, 1 << 52 // Floats hold the sums exactly.
	for len(out) > 0 {
		g, i := &d.groups[from/groupLen], from%groupLen
		part := out[:min(len(out), groupLen-i)]
		fits := g.width <= maxVectorWidth && uint64(g.rise+maxRise) < 2*maxRise && uint64(g.base+maxBase) < 2*maxBase
		done := 0
		if lane.Vector && fits && i == 0 && len(part) >= 8 {
			done = len(part) &^ 7
			unpackEightsVector(&part[0], done, unsafe.Add(d.data.start, g.at/8), &eightLayouts[g.width], int32(g.rise), float64(g.base))
		}
		if done < len(part) {
			readDirect(d, part[done:], from+done)
		}
		out, from = out[len(part):], from+len(part)
	}
}
