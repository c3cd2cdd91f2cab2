package block

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// A coded column is the smallest encoding of integers, and the slowest to read. Only dense files use it. Each integer is
// predicted from those before it. The residual is stored as its length in bits, entropy-coded with tabled asymmetric numeral
// systems (tANS), and then its bits below the top one: 13, or 0b1101, is the length 4 and the bits 101. So an outlier costs only
// its own bits, and a series that seldom moves takes a fraction of a bit for each sample.

const (
	stateBits = 6
	states    = 1 << stateBits
	// maxLength lets one load hold a state's bits and a number's.
	maxLength = 57 - stateBits
	// maxLengths is how many different lengths a column may have. More would leave too few states for the common ones.
	maxLengths = states / 2
)

// A coded column's method is its order plus this flag. Order 0 predicts a constant, 1 a constant step, and 2 the step before.
const (
	orderMask = 3
	// unsignedRest says that no integer is below its prediction. Otherwise what is left over is zigzag-encoded.
	unsignedRest = 4
)

// coding is one way to code a column.
type coding struct {
	method byte
	center int64 // the constant, the constant step, or the first step
	rest   [MaxSamples]uint64
	counts [65]uint16 // by length
	bits   float64    // about how many it takes
}

// predict fills c for the integers after the first of ys, which is 0.
func (c *coding) predict(ys []int64, method byte) {
	var steps Column
	xs := steps[:len(ys)-1]
	copy(xs, ys[1:])
	for order := range method & orderMask {
		before := int64(0)
		if order == 1 {
			before = xs[0]
		}
		for i, x := range xs {
			xs[i], before = x-before, x
		}
	}
	c.method = method
	center := int64(0)
	switch {
	case method&orderMask == 2:
		c.center = ys[1]
	case method&unsignedRest != 0:
		center = slices.Min(xs)
		c.center = center
	default:
		center = roughMedian(xs)
		c.center = center
	}
	c.counts = [65]uint16{}
	for i, x := range xs {
		x -= center
		if method&unsignedRest == 0 {
			x = x<<1 ^ x>>63
		}
		c.rest[i] = uint64(x)
		c.counts[bits.Len64(uint64(x))]++
	}
	c.estimate(len(xs))
}

func roughMedian(xs []int64) int64 {
	var room [21]int64
	some := room[:min(len(xs), len(room))]
	for i := range some {
		some[i] = xs[i*len(xs)/len(some)]
	}
	slices.Sort(some)
	return some[len(some)/2]
}

// estimate sets c.bits, to infinity if the numbers cannot be coded.
func (c *coding) estimate(n int) {
	const bitsForShare = 5
	c.bits = float64(bits.Len64(uint64(abs(c.center))))
	lengths := 0
	for length, count := range &c.counts {
		if count == 0 {
			continue
		}
		lengths++
		if length > maxLength || lengths > maxLengths {
			c.bits = math.Inf(1)
			return
		}
		each := math.Log2(float64(n)/float64(count)) + float64(max(length-1, 0))
		c.bits += float64(count)*each + bitsForShare
	}
}

// shares is the tANS frequency table: how many states each length has. They add up to states.
type shares [maxLength + 1]uint8

// sharesOf gives each length that occurs a state, and each further state to the length that gains most by it.
func sharesOf(counts *[65]uint16) (s shares) {
	var room [maxLengths]int
	used := room[:0]
	for length, count := range counts {
		if count > 0 {
			used = append(used, length)
			s[length] = 1
		}
	}
	for range states - len(used) {
		best := used[0]
		for _, length := range used[1:] {
			// A further state saves about count / (share + 1/2) bits.
			if int(counts[length])*(2*int(s[best])+1) > int(counts[best])*(2*int(s[length])+1) {
				best = length
			}
		}
		s[best]++
	}
	return s
}

// codeState is what a decoder does in one state. It moves to state next plus a number of nextBits, and gives a number of some length.
// Its four bytes are allBits, nextBits, next and length.
type codeState uint32

func (e codeState) allBits() uint  { return uint(e & 63) }
func (e codeState) nextBits() uint { return uint(e >> 8 & 63) }
func (e codeState) next() uint64   { return uint64(e >> 16 & 0xff) }
func (e codeState) length() uint   { return uint(e >> 24 & 63) }

// moves is a constant: the state with each number, for length 0. A length with share s numbers its states from s.
var moves = func() (all [2 * states]codeState) {
	for x := 1; x < len(all); x++ {
		nextBits := stateBits + 1 - bits.Len(uint(x))
		all[x] = codeState(nextBits | nextBits<<8 | (x<<nextBits-states)<<16)
	}
	return all
}()

// table deals the states out to the lengths.
func (s *shares) table(t *[states]codeState) {
	const stride = 43 // odd, so that it reaches every state, and large, so that each length's states are spread out
	at := uint(0)
	for length := 0; at < states*stride; length++ {
		share, ofLength := uint(s[length]), codeState(length<<24|(max(length, 1)-1))
		for _, e := range moves[share : 2*share] {
			t[at%states] = e + ofLength
			at += stride
		}
	}
}

// bitWriter appends numbers of up to 56 bits, least significant bit first.
type bitWriter struct {
	out  []byte
	word uint64
	held uint
}

func (w *bitWriter) put(x uint64, width uint) {
	w.word |= x << w.held
	w.held += width
	w.out = binary.LittleEndian.AppendUint64(w.out, w.word)[:len(w.out)+int(w.held/8)]
	w.word >>= w.held &^ 7
	w.held %= 8
}

func (w *bitWriter) finish() []byte {
	w.put(0, -w.held%8)
	return w.out
}

// putShares writes the least length, and from there each share plus 1 in Elias' gamma code, until all states are given out.
func (w *bitWriter) putShares(s *shares) {
	length := slices.IndexFunc(s[:], func(share uint8) bool { return share > 0 })
	w.put(uint64(length), stateBits)
	for left := states; left > 0; length++ {
		x := uint64(s[length]) + 1
		low := uint(bits.Len64(x)) - 1
		w.put((x&^(1<<low)<<1|1)<<low, 2*low+1)
		left -= int(s[length])
	}
}

// appendBits appends the shares, the first state, and the first n numbers of c.
func (c *coding) appendBits(dst []byte, n int) []byte {
	s := sharesOf(&c.counts)
	var table [states]codeState
	s.table(&table)
	// before[length][state] is the state that gives that length and can move to state.
	var before [maxLength + 1][states]uint8
	for state, e := range &table {
		fill(before[e.length()][e.next():][:1<<e.nextBits()], uint8(state))
	}
	var path [MaxSamples + 1]uint8
	for i := n - 1; i >= 0; i-- {
		path[i] = before[bits.Len64(c.rest[i])][path[i+1]]
	}
	w := bitWriter{out: dst}
	w.putShares(&s)
	w.put(uint64(path[0]), stateBits)
	for i, x := range c.rest[:n] {
		e := table[path[i]]
		w.put(((uint64(path[i+1])-e.next())|x<<e.nextBits())&masks[e.allBits()], e.allBits())
	}
	return w.finish()
}

// appendCoded appends what follows the mode and the factor of a coded column, if that takes under so many bits. ys[0] is 0.
func (p *packer) appendCoded(dst []byte, ys []int64, limit int) (_ []byte, ok bool) {
	const overhead = 32
	if p.codings == nil {
		p.codings = new([2]coding)
	}
	best, other := &p.codings[0], &p.codings[1]
	best.predict(ys, 1)
	for _, method := range [...]byte{1 | unsignedRest, 0, unsignedRest, 2} {
		if other.predict(ys, method); other.bits < best.bits {
			best, other = other, best
		}
	}
	if best.bits+overhead >= float64(limit) {
		return dst, false
	}
	p.coded = best.appendBits(p.coded[:0], len(ys)-1)
	dst = append(binary.AppendVarint(dst, best.center), best.method)
	return append(binary.AppendUvarint(dst, uint64(len(p.coded))), p.coded...), true
}

// read reads what putShares wrote, and returns the bit after it. It reports whether that makes sense, and ends before a bit.
func (s *shares) read(data source, end uint) (bit uint, ok bool) {
	length, left := int(data.word(0)%states), states
	for bit = stateBits; left > 0; length++ {
		if length > maxLength || bit > end {
			return 0, false
		}
		word := data.word(bit)
		low := uint(bits.TrailingZeros64(word | 1<<(stateBits+1)))
		share := int(word>>(low+1)&masks[low]|1<<low) - 1
		s[length] = uint8(share)
		left -= share
		bit += 2*low + 1
	}
	return bit, left == 0 && bit <= end
}

// readCoded sets the first integers of a coded column, up to index to.
func readCoded[N number](out *[MaxSamples]N, src *Input, origin, center int64, to int) {
	method, packed := src.Byte(), src.Bytes()
	if cap(packed)-len(packed) < 8 {
		packed = append(make([]byte, 0, len(packed)+8), packed...)
	}
	data, end := source{unsafe.Pointer(unsafe.SliceData(packed))}, 8*uint(len(packed))
	var s shares
	bit, ok := s.read(data, end)
	if !ok {
		src.Fail()
		return
	}
	var table [states]codeState
	s.table(&table)
	var rest [MaxSamples]uint64
	if decodeNumbers(rest[1:max(to, 1)], &table, data, bit, end) > end {
		src.Fail()
		return
	}

	signed := uint64(^method/unsignedRest) & 1
	y, step := origin, center
	out[0] = N(origin)
	for i := 1; i < to; i++ {
		x := rest[i%MaxSamples]
		switch r := int64(x>>signed ^ -(x & signed)); method & orderMask {
		case 0:
			y = origin + center + r
		case 1:
			y += center + r
		default:
			step += r
			y += step
		}
		out[i%MaxSamples] = N(y)
	}
}

// decodeNumbers reads the first state at a bit, and fills out. It returns the bit after those, and stops once that is beyond end.
func decodeNumbers(out []uint64, table *[states]codeState, data source, bit, end uint) uint {
	state := data.word(bit)
	bit += stateBits
	for i := 0; i < len(out) && bit <= end; i++ {
		e := table[state%states]
		word := data.word(bit) & masks[e.allBits()]
		bit += e.allBits()
		state = e.next() + word&masks[e.nextBits()]
		out[i] = word>>e.nextBits() | 1<<e.length()>>1
	}
	return bit
}
