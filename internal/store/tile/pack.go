package tile

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// Packer packs tiles. It is about 80 kB of scratch, and the zero value is ready.
type Packer struct {
	// WithStats makes Tile.Stats work for packed lanes, at a few bytes each.
	WithStats bool
	// Dense makes columns of the lanes that are smaller so, though they are slower to read.
	Dense bool

	floats  block.FloatPacker
	columns [lane.Count * MaxRows]float64
	scaled  [MaxRows]int64
	absent  [MaxRows]lane.Mask
	stale   [MaxRows]lane.Mask
	holed   lane.Mask
	packed  lane.Mask
	numbers [lane.Count][MaxRows]uint32

	entries     [tableCount][lane.Count][maxGroups]uint32
	tableWidths [tableCount]ints
	groupWidths [maxGroups]ints

	header, lanes, stats, body, summary []byte
}

// Append appends a tile of 1 to MaxRows rows, with the lanes in used. absent is nil, or gives for each row the lanes that have no
// sample in it.
func (p *Packer) Append(dst []byte, rows []lane.Row, used lane.Mask, absent []lane.Mask) []byte {
	n := len(rows)
	used = p.noteAbsent(n, used, absent)
	p.floats.Dense = p.Dense
	p.packed = 0
	p.lanes = p.lanes[:0]
	p.stats = p.stats[:0]
	p.body = p.body[:0]
	lane.Transpose(p.columns[:], rows, used)
	for rest := used; rest != 0; rest &= rest - 1 {
		l := rest.First()
		p.addLane(p.columns[l*n:][:n], l)
	}
	if p.packed != 0 {
		p.appendGroups(n)
	}

	header := binary.LittleEndian.AppendUint16(append(p.header[:0], byte(n-1)), uint16(used))
	header = binary.LittleEndian.AppendUint32(header, checksum(p.body))
	header = p.appendHoles(header, n)
	p.header = append(append(header, p.lanes...), p.stats...)
	return append(wire.AppendBytes(dst, p.header), p.body...)
}

// noteAbsent returns the lanes of used that some row has.
func (p *Packer) noteAbsent(n int, used lane.Mask, absent []lane.Mask) lane.Mask {
	p.holed = 0
	clear(p.stale[:n])
	if absent == nil {
		clear(p.absent[:n])
		return used
	}
	var some, all lane.Mask = 0, lane.Full
	for _, m := range absent[:n] {
		some |= m
		all &= m
	}
	used &^= all
	p.holed = some & used
	for j, m := range absent[:n] {
		p.absent[j] = m & used
	}
	return used
}

func (p *Packer) appendHoles(dst []byte, n int) []byte {
	if p.holed == 0 {
		return append(dst, 0)
	}
	holes, count, end := p.summary[:0], 0, 0
	for from, to := 0, 0; from < n; from = to {
		for to < n && p.absent[to] == p.absent[from] && p.stale[to] == p.stale[from] {
			to++
		}
		if p.absent[from]|p.stale[from] != 0 {
			holes = append(holes, byte(from-end), byte(to-from-1))
			holes = binary.LittleEndian.AppendUint32(holes, uint32(p.absent[from])|uint32(p.stale[from])<<16)
			count++
			end = to
		}
	}
	p.summary = holes
	return append(binary.AppendUvarint(dst, uint64(count)), holes...)
}

// addLane may change the values.
func (p *Packer) addLane(vs []float64, l int) {
	if p.holed.Has(l) || value.IsStaleNaN(vs[len(vs)-1]) {
		p.fillHoles(vs, l)
	}
	if isConstant(vs) {
		p.addConstant(vs[:1])
		return
	}
	p.floats.Scan(vs)
	if !p.holed.Has(l) && !p.floats.IsFinite() && slices.ContainsFunc(vs, value.IsStaleNaN) {
		p.holed |= lane.Only(l)
		p.addLane(vs, l)
		return
	}
	if !p.addPacked(vs, l) {
		start := len(p.body)
		var form block.Form
		p.body, form = p.floats.AppendBody(p.body)
		p.addColumn(form, len(p.body)-start, vs)
	}
}

// isConstant compares bits, so that 0 differs from -0.
func isConstant(vs []float64) bool {
	const size = 8
	text := unsafe.String((*byte)(unsafe.Pointer(&vs[0])), size*len(vs))
	return text[size:] == text[:len(text)-size]
}

// fillHoles notes a lane's stale markers, and gives each hole the value before it, or else the first value.
func (p *Packer) fillHoles(vs []float64, l int) {
	first := staleMarker()
	for j := len(vs) - 1; j >= 0; j-- {
		switch {
		case p.absent[j].Has(l):
		case value.IsStaleNaN(vs[j]):
			p.stale[j] |= lane.Only(l)
			p.holed |= lane.Only(l)
		default:
			first = vs[j]
		}
	}
	before := first
	for j := range vs {
		if (p.absent[j] | p.stale[j]).Has(l) {
			vs[j] = before
		}
		before = vs[j]
	}
}

// head returns a lane's first byte, for the values of the last Scan.
func (p *Packer) head(form, places byte) byte {
	if p.floats.Rises {
		return form | places | risesFlag
	}
	return form | places
}

// exact reports whether arithmetic on floats is exact for an integer and for its difference from another such.
func exact(x int64) bool { return uint64(x+1<<52) < 1<<53 }

func (p *Packer) addConstant(one []float64) {
	if x := int64(one[0]); uint64(x) < 1<<53 && math.Float64bits(float64(x)) == math.Float64bits(one[0]) { // most are
		size := block.SignedLen(x)
		p.lanes = block.AppendSigned(append(p.lanes, formConstant|risesFlag, byte(size)), x, size)
		return
	}
	p.floats.Scan(one)
	if xs, places := p.floats.Decimals(); xs != nil {
		size := block.SignedLen(xs[0])
		p.lanes = block.AppendSigned(append(p.lanes, p.head(formConstant, places), byte(size)), xs[0], size)
		return
	}
	p.lanes = wire.AppendFloat(append(p.lanes, p.head(formRaw, 0)), one[0])
}

// addColumn adds a lane whose body has been appended.
func (p *Packer) addColumn(form block.Form, size int, vs []float64) {
	p.lanes = append(p.lanes, p.head(formColumn, 0), byte(form))
	p.lanes = binary.AppendUvarint(p.lanes, uint64(size))
	p.summary = p.floats.AppendSummary(p.summary[:0])
	p.lanes = wire.AppendBytes(p.lanes, p.summary)
	if len(p.summary) == 0 {
		p.lanes = wire.AppendFloat(wire.AppendFloat(p.lanes, vs[0]), vs[len(vs)-1])
	}
}

// addPacked adds the lane of the last Scan if its values are decimals that stay near their lines. It may make a column of them.
func (p *Packer) addPacked(vs []float64, l int) bool {
	xs, places := p.floats.Decimals()
	if xs == nil {
		return false
	}
	ys, factor, ok := p.scale(xs)
	if !ok {
		return false
	}
	change := ys[len(ys)-1]
	widths, size, ok := p.fit(l, ys)
	if !ok {
		return false
	}
	start := len(p.body)
	if body, form, smaller := p.floats.AppendIfSmaller(p.body, size); smaller {
		p.body = body
		p.addColumn(form, len(body)-start, vs)
		return true
	}

	p.packed |= lane.Only(l)
	firstSize, changeSize, factorSize := block.SignedLen(xs[0]), block.SignedLen(change), block.SignedLen(factor-1)
	widths |= uint32(factorSize) << factorSizeAt
	p.lanes = append(p.lanes, p.head(formPacked, places), byte(firstSize|changeSize<<4), byte(widths), byte(widths>>8), byte(widths>>16))
	p.lanes = block.AppendSigned(p.lanes, xs[0], firstSize)
	p.lanes = block.AppendSigned(p.lanes, change, changeSize)
	p.lanes = block.AppendSigned(p.lanes, factor-1, factorSize)
	if p.WithStats && !p.holed.Has(l) {
		p.appendStats(xs, places)
	}
	return true
}

// scale returns how many times their common factor the integers are above the first, if those are small numbers.
func (p *Packer) scale(xs []int64) (ys []int64, factor int64, ok bool) {
	ys = p.scaled[:len(xs)]
	factor = block.CommonFactor(xs)
	first, ok := xs[0], true
	for j, x := range xs {
		ys[j] = x - first
		if !exact(x) {
			ok = false
		}
	}
	if factor > 1 {
		for j := range ys {
			ys[j] /= factor
		}
	}
	return ys, factor, ok
}

// fit finds a lane's line in each group, and fills its numbers and its entries of the tables. It returns the widths for the header
// and about the bytes that the lane takes, or false if a number is too wide.
func (p *Packer) fit(l int, ys []int64) (widths uint32, size int, ok bool) {
	change := ys[len(ys)-1]
	if average := change / int64(len(ys)-1); max(average, -average) >= maxRise/groupLen {
		return 0, 0, false
	}
	usual := int64(slopeOf(len(ys)).riseOf(change))
	var entries [tableCount][maxGroups]int64
	groups := (len(ys) + groupLen - 1) / groupLen
	for g := range groups {
		some := ys[g*groupLen : min((g+1)*groupLen, len(ys))]
		base, rise, width := fitLine(some, usual, groups == 1, !p.floats.Rises)
		if width > maxWidth || max(rise, -rise) >= maxRise {
			return 0, 0, false
		}
		numbers, climbed := p.numbers[l][g*groupLen:][:len(some)], int64(0)
		for j, y := range some {
			numbers[j] = uint32(y - base - climbed>>groupShift)
			climbed += rise
		}
		p.groupWidths[g][l] = int32(width)
		entries[widthTable][g] = int64(width)
		entries[baseTable][g] = base - usual*int64(g)
		entries[riseTable][g] = rise - usual
		size += width * len(some)
	}

	groupWidths := entries[widthTable][:groups]
	center := (slices.Min(groupWidths) + slices.Max(groupWidths) + 1) / 2
	for g := range groupWidths {
		groupWidths[g] -= center
	}
	widths = uint32(center)
	for i := range entries {
		list := entries[i][:groups]
		width := signedWidth(list)
		if width > maxWidth {
			return 0, 0, false
		}
		for g, x := range list {
			p.entries[i][l][g] = uint32(int32(x) + bias(int32(width)))
		}
		p.tableWidths[i][l] = int32(width)
		widths |= uint32(width) << ((i + 1) * widthBits)
		size += width * groups
	}
	return widths, size / 8, true
}

// signedWidth returns the bits that hold each of some signed numbers.
func signedWidth(xs []int64) int {
	var all uint64
	for _, x := range xs {
		all |= uint64(x<<1 ^ x>>63)
	}
	return bits.Len64(all)
}

// fitLine returns the line through a group's ends, moved down to its lowest integer, and the width of the highest above it. If
// level is set, it tries a level line too. A tile's only group, or one of a single row, gets the usual rise, which costs nothing to store.
func fitLine(ys []int64, usual int64, only, level bool) (base, rise int64, width int) {
	switch change := ys[len(ys)-1] - ys[0]; {
	case only || len(ys) == 1:
		rise = usual
	case len(ys) == groupLen:
		rise = change << groupShift / (groupLen - 1)
	default:
		rise = change << groupShift / int64(len(ys)-1)
	}
	base, top := block.Spread(ys, rise)
	width = bits.Len64(uint64(top - base))
	if level && rise != 0 {
		least, most := block.Spread(ys, 0)
		if levelWidth := bits.Len64(uint64(most - least)); levelWidth <= width {
			return least, 0, levelWidth
		}
	}
	return base, rise, width
}

// appendGroups appends to the body the tables, the pitch of each group, and the rows.
func (p *Packer) appendGroups(n int) {
	groups := (n + groupLen - 1) / groupLen
	for i := range p.entries {
		p.body = binary.AppendUvarint(p.body, uint64(pitchOf(&p.tableWidths[i], p.packed)))
		p.appendRows(&p.tableWidths[i], groups, func(l int) []uint32 { return p.entries[i][l][:] })
	}
	for g := range groups {
		p.body = binary.AppendUvarint(p.body, uint64(pitchOf(&p.groupWidths[g], p.packed)))
	}
	for g := range groups {
		p.appendRows(&p.groupWidths[g], min(n-g*groupLen, groupLen), func(l int) []uint32 { return p.numbers[l][g*groupLen:] })
	}
}

// appendRows appends up to groupLen rows of the packed lanes' numbers, padded to a byte.
func (p *Packer) appendRows(widths *ints, n int, numbersOf func(l int) []uint32) {
	// Lanes are joined in pieces of up to 56 bits first, since that takes no carry from row to row.
	const maxPiece = 56
	var (
		pieces      [lane.Count/2 + 1][groupLen]uint64
		pieceWidths [lane.Count/2 + 1]uint
	)
	last, total := 0, uint(0)
	for l := range p.packed.All() {
		width := uint(widths[l])
		if width == 0 {
			continue
		}
		if pieceWidths[last]+width > maxPiece {
			last++
		}
		piece, shift := pieces[last][:n], pieceWidths[last]&63
		for j, x := range numbersOf(l)[:len(piece)] {
			piece[j] |= uint64(x) << shift
		}
		pieceWidths[last] += width
		total += width
	}
	pitch := uint(pitchOf(widths, p.packed))
	start, size := len(p.body), (int(pitch)*n+7)/8
	p.body = slices.Grow(p.body, size+8)[:start+size]
	out := p.body[start : start+size+8]
	var word uint64
	var at, held uint
	for j := range n {
		for i := 0; i <= last; i++ {
			word |= pieces[i][j%groupLen] << (held & 7)
			held += pieceWidths[i]
			binary.LittleEndian.PutUint64(out[at:], word)
			at, word, held = at+held/8, word>>(held&56), held%8
		}
		if pitch != total {
			at, word, held = at+1, 0, 0
		}
	}
}

// pitchOf returns the bits of a row with those widths. Rows with a wide number start on a byte.
func pitchOf(widths *ints, lanes lane.Mask) int {
	var sum, widest int32
	for ; lanes != 0; lanes &= lanes - 1 {
		sum += widths[lanes.First()]
		widest = max(widest, widths[lanes.First()])
	}
	if widest > maxLooseWidth {
		return int(sum+7) &^ 7
	}
	return int(sum)
}
