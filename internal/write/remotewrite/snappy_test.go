package remotewrite

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"
)

// sameAsLibrary requires the verdict and the bytes of the reference decoder, whatever the buffer held before.
func sameAsLibrary(t *testing.T, block []byte) {
	size, n := binary.Uvarint(block)
	if n <= 0 || size > 1<<20 {
		return
	}
	want, err := snappy.Decode(nil, block)
	got := bytes.Repeat([]byte{0xaa}, int(size)+snappySlack)
	require.Equal(t, err == nil, unsnappy(got, block[n:]), "%x", block)
	require.True(t, err != nil || bytes.Equal(want, got[:size]), "%x", block)
}

func TestUnsnappyIsTheLibrarys(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var plain []byte
		for range r.IntN(30) {
			length, back := r.IntN(1<<r.IntN(10)), 1+r.IntN(1<<r.IntN(12))
			for range length {
				if back > len(plain) {
					plain = append(plain, byte(r.Uint32()))
				} else {
					plain = append(plain, plain[len(plain)-back])
				}
			}
		}
		for _, block := range [][]byte{snappy.Encode(nil, plain), s2.EncodeSnappyBest(nil, plain)} {
			sameAsLibrary(t, block)
			sameAsLibrary(t, block[:r.IntN(len(block))])
			block[r.IntN(len(block))] = byte(r.Uint32())
			sameAsLibrary(t, block)
		}
	}
}

func FuzzUnsnappy(f *testing.F) {
	f.Add([]byte("\x0c\x0cabcd\x1f\x04\x00\x00\x00"))
	f.Add([]byte("\x02\xfc\x01\x00\x00\x00ab"))
	f.Fuzz(sameAsLibrary)
}

func BenchmarkUnsnappy(b *testing.B) {
	bodies, dst := scrapes(V1, 50), make([]byte, 1<<20)
	for name, decode := range map[string]func(block []byte){
		"library": func(block []byte) { must(s2.Decode(dst, block)) },
		"ours": func(block []byte) {
			size, n := binary.Uvarint(block)
			unsnappy(dst[:size+snappySlack], block[n:])
		},
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				decode(bodies[i%len(bodies)])
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/2000, "ns/sample")
		})
	}
}
