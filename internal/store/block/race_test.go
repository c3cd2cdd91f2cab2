package block

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"
)

// rival is another way to pack a block of floats.
type rival struct {
	name   string
	length int
	pack   func(ts []int64, vs []float64) []byte
	load   func(data []byte, dst *Samples)
}

func chunkRival(name string, enc chunkenc.Encoding) rival {
	var it chunkenc.Iterator
	return rival{name, MaxSamples, func(ts []int64, vs []float64) []byte {
		c := must(chunkenc.NewEmptyChunk(enc))
		app := must(c.Appender())
		for i, t := range ts {
			app.Append(0, t, vs[i])
		}
		return c.Bytes()
	}, func(data []byte, dst *Samples) {
		for it = must(chunkenc.FromData(enc, data)).Iterator(it); it.Next() != chunkenc.ValNone; {
			t, v := it.At()
			dst.T, dst.V = append(dst.T, t), append(dst.V, v)
		}
	}}
}

// zstdRival scales to decimals as we do, then compresses varint differences.
func zstdRival(name string, length int) rival {
	enc, dec := must(zstd.NewWriter(nil, zstd.WithEncoderCRC(false))), must(zstd.NewReader(nil))
	var buf []byte
	var ints, all, fixes []int64
	put := func(dst []byte, xs []int64, order int) []byte {
		var prev, step int64
		buf = buf[:0]
		for i, x := range xs {
			buf = binary.AppendVarint(buf, x-prev-step)
			if order == 2 && i > 0 {
				step = x - prev
			}
			prev = x
		}
		packed := enc.EncodeAll(buf, nil)
		return append(binary.AppendUvarint(dst, uint64(len(packed))), packed...)
	}
	get := func(in *Input, dst []int64, order int) []int64 {
		var prev, step int64
		buf = must(dec.DecodeAll(in.Bytes(), buf[:0]))
		for i, rest := 0, NewInput(buf); rest.Len() > 0; i++ {
			x := prev + step + rest.Varint()
			if order == 2 && i > 0 {
				step = x - prev
			}
			prev, dst = x, append(dst, x)
		}
		return dst
	}
	return rival{name, length, func(ts []int64, vs []float64) []byte {
		var d decimals
		kind, fixed := d.split(vs[:min(len(vs), MaxSamples)]), byte(0)
		all, fixes = all[:0], fixes[:0]
		for _, v := range vs {
			n, fix := int64(math.Float64bits(v)), int64(0)
			if kind != kindBits {
				n, fix, _ = decimal(v, math.Pow10(int(kind)))
			}
			if all, fixes = append(all, n), append(fixes, fix); fix != 0 {
				fixed = 1
			}
		}
		out := put(put([]byte{kind, fixed}, ts, 2), all, 1)
		if fixed != 0 {
			out = put(out, fixes, 1)
		}
		return out
	}, func(data []byte, dst *Samples) {
		in, start := NewInput(data[2:]), len(dst.T)
		dst.T = get(&in, dst.T, 2)
		ints = get(&in, ints[:0], 1)
		dst.V = slices.Grow(dst.V, len(ints))[:len(dst.T)]
		if toFloats(dst.V[start:], ints, data[0]); data[1] != 0 {
			for i, fix := range get(&in, ints[:0], 1) {
				dst.V[start+i] = math.Float64frombits(math.Float64bits(dst.V[start+i]) + uint64(fix))
			}
		}
	}}
}

// BenchmarkRace compares block bodies alone, without headers or checksums.
func BenchmarkRace(b *testing.B) {
	var d decimals
	ours := rival{"packed", MaxSamples, func(ts []int64, vs []float64) []byte {
		out, kind := d.appendValues(AppendColumn(binary.AppendVarint([]byte{0, byte(len(ts) - 1)}, ts[0]), ts), vs)
		out[0] = kind
		return out
	}, func(data []byte, dst *Samples) {
		in := NewInput(data)
		blk := Block{kind: in.Byte(), Count: int(in.Byte()) + 1, MinT: in.Varint()}
		blk.body = in.rest
		must(0, blk.loadFloats(math.MinInt64, math.MaxInt64, dst))
	}}
	const n = 4096
	for _, r := range []rival{ours, chunkRival("xor", chunkenc.EncXOR), chunkRival("xor2", chunkenc.EncXOR2), zstdRival("zstd256", 256), zstdRival("zstd4096", n)} {
		for _, s := range shapes() {
			var blocks [][]byte
			var want, got Samples
			size := 0
			for seed := range uint64(16) {
				in := s.generate(seed, n, benchJitter)
				for i := 0; i < n; i += r.length {
					blocks = append(blocks, r.pack(in.T[i:i+r.length], in.V[i:i+r.length]))
					size += len(blocks[len(blocks)-1])
					r.load(blocks[len(blocks)-1], &got)
				}
				want.T, want.V = append(want.T, in.T...), append(want.V, in.V...)
			}
			require.True(b, slices.Equal(want.T, got.T) && slices.EqualFunc(want.V, got.V, sameBits))
			run := func(what string, one func(i int)) {
				b.Run(r.name+"/"+what+"/"+s.name, func(b *testing.B) {
					for i := 0; b.Loop(); i++ {
						one(i % len(blocks))
					}
					b.ReportMetric(float64(b.Elapsed())/float64(b.N*r.length), "ns/sample")
					b.ReportMetric(float64(size)/16/n, "B/sample")
				})
			}
			run("load", func(i int) { got.Reset(); r.load(blocks[i], &got) })
			run("pack", func(i int) { r.pack(want.T[i*r.length:][:r.length], want.V[i*r.length:][:r.length]) })
		}
	}
}
