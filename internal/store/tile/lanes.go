package tile

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

// This file decodes the part of a tile's header that describes each lane: its form, its first value, its change to the last
// value, its common factor and its bit widths. Those fields vary in size, so a lane's offset depends on all lanes before it. A
// short loop first finds each lane's fields, and then all are decoded, by vector code if the processor has it.

// fields has, for each constant or packed lane, the eight bytes from the start of each of its fields.
type fields struct {
	// heads is the form, the sizes and the widths. A constant is read as a packed lane with no widths and no change.
	heads                    [lane.Count]uint64
	firsts, changes, factors [lane.Count]uint64
}

// The bits at which the parts of a head begin.
const (
	headFirstSize  = 8
	headChangeSize = 12
	headWidths     = 16
	headFactorSize = headWidths + factorSizeAt
)

// readLanes reads the rest of the header, and reports whether it makes sense.
func (t *Tile) readLanes(header []byte, want lane.Mask) bool {
	t.columns, t.raw = 0, 0
	var othersRise lane.Mask
	rest, at := t.fields.find(header, t.Used, 0)
	for rest != 0 {
		if at >= uint(len(header)) {
			return false
		}
		if header[at]&risesFlag != 0 {
			othersRise |= lane.Only(rest.First())
		}
		at += t.readOther(header[at:], rest.First())
		rest, at = t.fields.find(header, rest&(rest-1), at)
	}
	if at > uint(len(header)) {
		return false
	}
	t.decodeFields(t.Used&^(t.columns|t.raw), want)
	t.Rises |= othersRise
	t.Used &= want
	t.stats = header[at:]
	return true
}

// find notes the fields of some lanes from an offset on. It stops at a column, a raw constant or the header's end, and returns what is left.
func (f *fields) find(header []byte, lanes lane.Mask, at uint) (lane.Mask, uint) {
	for ; lanes != 0 && at < uint(len(header)); lanes &= lanes - 1 {
		p := (*[maxLaneSize]byte)(header[at : at+maxLaneSize]) // which may reach into the capacity
		head := wordAt(p, 0)
		if head&formColumn != 0 { // or formRaw
			break
		}
		isPacked := head & formPacked / formPacked // A branch here would often be mispredicted.
		head &= 1<<headWidths - 1 | -isPacked
		firstAt := 2 + 3*isPacked
		changeAt := firstAt + head>>headFirstSize&15
		factorAt := changeAt + head>>headChangeSize&15
		at += uint(factorAt + head>>headFactorSize&15)

		l := lanes.First() & (lane.Count - 1)
		f.heads[l] = head
		f.firsts[l] = wordAt(p, firstAt)
		f.changes[l] = wordAt(p, changeAt)
		f.factors[l] = wordAt(p, factorAt)
	}
	return lanes, at
}

func wordAt(p *[maxLaneSize]byte, at uint64) uint64 {
	return binary.LittleEndian.Uint64(p[at%(maxLaneSize-8):])
}

// decodeFieldsPortable sets all that follows from the fields of some lanes. It may leave out the values of those that are not wanted.
func (t *Tile) decodeFieldsPortable(lanes, want lane.Mask) {
	t.tables.widths = ints{}
	t.tables.center = ints{}
	var rises, packed, decimal uint64
	for m := lanes; m != 0; m &= m - 1 {
		l := m.First() & (lane.Count - 1)
		head := t.fields.heads[l]
		rises |= head & risesFlag / risesFlag << l
		packed |= head & formPacked / formPacked << l
		decimal |= min(head&placesMask, 1) << l
		t.tables.widths[l] = int32(head >> headWidths)
		t.tables.center[l] = int32(head >> headWidths & widthMask)
	}
	t.Rises, t.packed, t.decimal = lane.Mask(rises), lane.Mask(packed), lane.Mask(decimal)

	slope := slopeOf(t.Rows)
	for m := lanes & want; m != 0; m &= m - 1 {
		l := m.First() & (lane.Count - 1)
		head := t.fields.heads[l]
		first := signed(t.fields.firsts[l], head>>headFirstSize)
		change := signed(t.fields.changes[l], head>>headChangeSize)
		factor := 1 + signed(t.fields.factors[l], head>>headFactorSize)
		places := byte(head & placesMask)
		scale := block.Scale(places)
		t.tables.rise[l] = slope.riseOf(change)
		t.places[l] = places
		t.scaling.factor[l] = float64(factor)
		t.scaling.first[l] = float64(first)
		t.scaling.scale[l] = scale
		t.First[l], t.Last[l] = float64(first), float64(first+factor*change)
		if places > 0 {
			t.First[l] /= scale
			t.Last[l] /= scale
		}
	}
}

// signed returns the number in as many low bytes of a word as the low four bits of size say.
func signed(word, size uint64) int64 {
	unused := -(8 * size) & 63
	return int64(word) << unused >> unused & (-int64(size&15) >> 63)
}
