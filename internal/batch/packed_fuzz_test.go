package batch

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each 14 bytes are a float: how to read the rest, steps of slot, generation and time, and a value.
func FuzzPackedFloats(f *testing.F) {
	f.Add([]byte("\x00\x01\x00\x00\x00\x00\x07\x00\x00\x00\x00\x00\x00\x00\x05\x41\x01\x03\x21\x01\x39\x30\x00\x00\x00\x00\x00\x00"))
	f.Add(slices.Repeat([]byte("\x08\x01\x00\x00\x00\x00\x02\x00\x00\x00\x00\x00\xf0\x7f"), 3))
	f.Fuzz(func(t *testing.T, data []byte) {
		const size = 14
		var floats []Float
		var slot, gen uint32
		var at int64
		for b := range slices.Chunk(data[:len(data)/size*size], size) {
			slot += uint32(int8(b[1])) << (b[2] % 32)
			gen += uint32(int8(b[5]))
			at += int64(int8(b[3])) << (b[4] % 64)
			raw := binary.LittleEndian.Uint64(b[6:])
			v := math.Float64frombits(raw)
			if b[0]&8 == 0 {
				v = float64(int64(raw)>>(b[0]>>4*4)) / scales[b[0]%4]
			}
			if gen != ProvisionalGen {
				floats = append(floats, Float{MakeRef(slot, gen), at, v})
			}
		}
		var p Packer
		p.Floats(floats)
		entry := p.Append(nil)
		var b Batch
		require.NoError(t, b.Decode(entry))
		require.Len(t, b.Floats, len(floats))
		for i, want := range floats {
			got := b.Floats[i]
			if got.Ref != want.Ref || got.T != want.T || math.Float64bits(got.V) != math.Float64bits(want.V) {
				t.Fatalf("float %d is %v, not %v", i, got, want)
			}
		}
		for cut := max(len(entry)-16, 0); cut < len(entry) && IsPlainFloats(entry); cut++ {
			require.Error(t, b.Decode(entry[:cut]))
		}
	})
}
