package snap

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

// block returns a valid block with every kind of element.
func block(rng *rand.Rand) []byte {
	var elements []byte
	size := 0
	for range rng.IntN(200) {
		length := 1 + rng.IntN(64)
		back := 1 + rng.IntN(max(min(size, 1<<rng.IntN(20)), 1))
		switch kind := rng.IntN(5); {
		case size == 0 || kind == 0:
			if length = 1 + rng.IntN(1<<rng.IntN(17)); length <= 60 {
				elements = append(elements, byte(length-1)<<2)
			} else {
				elements = binary.LittleEndian.AppendUint16(append(elements, 61<<2), uint16(length-1))
			}
			for range length {
				elements = append(elements, byte(rng.Uint32()))
			}
		case kind == 1 && back < 1<<11:
			length = 4 + length%8
			elements = append(elements, byte(back>>8<<5|(length-4)<<2|1), byte(back))
		case kind <= 3 && back < 1<<16:
			elements = binary.LittleEndian.AppendUint16(append(elements, byte(length-1)<<2|2), uint16(back))
		default:
			elements = binary.LittleEndian.AppendUint32(append(elements, byte(length-1)<<2|3), uint32(back))
		}
		size += length
	}
	return append(binary.AppendUvarint(nil, uint64(size)), elements...)
}

// requireSame also checks that nothing is written outside the destination.
func requireSame(t *testing.T, src []byte) {
	size, err := s2.DecodedLen(src)
	if err != nil || size > 8<<20 {
		return
	}
	guard := bytes.Repeat([]byte{0xa5}, 2*reach)
	all := append(append(bytes.Clone(guard), make([]byte, size)...), guard...)
	got := all[len(guard):][:size]
	want, err := s2.Decode(nil, src)
	require.Equal(t, err, Decode(got, src))
	require.True(t, err != nil || bytes.Equal(want, got))
	require.True(t, bytes.HasPrefix(all, guard) && bytes.HasSuffix(all, guard))
}

func TestAgreesWithTheLibrary(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		src := block(rng)
		want, err := snappy.Decode(nil, src)
		require.NoError(t, err)
		got := make([]byte, len(want))
		require.True(t, decodeUsual(got, src), "without the library")
		require.True(t, bytes.Equal(want, got))

		requireSame(t, s2.Encode(nil, want))
		requireSame(t, src[:rng.IntN(len(src))])
		for range 4 {
			src[rng.IntN(min(len(src), 1<<rng.IntN(20)))] = byte(rng.Uint32())
			requireSame(t, src)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(snappy.Encode(nil, bytes.Repeat([]byte("http_requests_total, and some other text"), 20)))
	f.Add(block(rand.New(rand.NewPCG(3, 4))))
	f.Fuzz(requireSame)
}
