package block

import (
	"fmt"
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
)

// maxHistograms is smaller than MaxSamples because a chunk can only be read from its start.
const maxHistograms = 120

// Histograms packs native histograms that arrive in time order. The zero value is empty.
type Histograms struct {
	blocks   []Block // the last is open
	chunk    chunkenc.Chunk
	appender chunkenc.Appender
}

// Append adds a histogram that is later than all the others, and returns about how many bytes it takes, at least one.
// It may pad h with empty buckets and change its hint.
func (hs *Histograms) Append(t int64, h *histogram.FloatHistogram) int {
	// The chunk finds the resets by itself, among the neighbours that the sample has now.
	doubtHint(h)
	whole, kind := toWhole(h), byte(kindHistogram)
	if whole == nil {
		kind = kindFloatHistogram
	}
	if n := len(hs.blocks); n == 0 || hs.blocks[n-1].kind != kind || hs.blocks[n-1].Count == maxHistograms {
		hs.chunk = must(chunkenc.NewEmptyChunk(encodingOf(kind)))
		hs.appender = must(hs.chunk.Appender())
		hs.blocks = append(hs.blocks, Block{MinT: t, kind: kind})
	}
	var (
		next    chunkenc.Chunk
		recoded bool
		err     error
	)
	if whole != nil {
		next, recoded, hs.appender, err = hs.appender.AppendHistogram(nil, 0, t, whole, false)
	} else {
		next, recoded, hs.appender, err = hs.appender.AppendFloatHistogram(nil, 0, t, h, false)
	}
	if must(next, err) != nil {
		if hs.chunk = next; !recoded {
			hs.blocks = append(hs.blocks, Block{MinT: t, kind: kind})
		}
	}
	open := &hs.blocks[len(hs.blocks)-1]
	before := len(open.body)
	open.MaxT, open.Count, open.body = t, open.Count+1, hs.chunk.Bytes()
	return max(1, len(open.body)-before)
}

// must is for chunkenc calls that fail only on an unknown encoding, or when told not to start a new chunk.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Load merges the samples in [mint, maxt] into dst.
func (hs *Histograms) Load(mint, maxt int64, dst *Samples) error {
	split := len(dst.T)
	for i := range hs.blocks {
		if b := &hs.blocks[i]; b.overlaps(mint, maxt) {
			if err := b.loadHistograms(mint, maxt, dst); err != nil {
				return err
			}
		}
	}
	dst.settle(split)
	return nil
}

func encodingOf(kind byte) chunkenc.Encoding {
	if kind == kindHistogram {
		return chunkenc.EncHistogram
	}
	return chunkenc.EncFloatHistogram
}

func (b *Block) loadHistograms(mint, maxt int64, dst *Samples) error {
	it := must(chunkenc.FromData(encodingOf(b.kind), b.body)).Iterator(nil)
	for it.Next() != chunkenc.ValNone && it.AtT() <= maxt {
		if it.AtT() >= mint {
			t, h := it.AtFloatHistogram(dst.Spare.Next())
			dst.padH()
			dst.T, dst.V, dst.H = append(dst.T, t), append(dst.V, 0), append(dst.H, h)
		}
	}
	if err := it.Err(); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil
}

// toWhole returns h with integer counts, which pack much smaller, or nil if that would lose anything.
func toWhole(h *histogram.FloatHistogram) *histogram.Histogram {
	exact := true
	whole := func(f float64) int64 {
		exact = exact && !math.Signbit(f) && f < 1<<53 && f == math.Trunc(f)
		return int64(f)
	}
	deltas := func(counts []float64) []int64 {
		out, prev := make([]int64, len(counts)), int64(0)
		for i, f := range counts {
			n := whole(f)
			out[i], prev = n-prev, n
		}
		return out
	}
	out := &histogram.Histogram{
		CounterResetHint: h.CounterResetHint, Schema: h.Schema, CustomValues: h.CustomValues,
		Count: uint64(whole(h.Count)), Sum: h.Sum,
		ZeroThreshold: h.ZeroThreshold, ZeroCount: uint64(whole(h.ZeroCount)),
		PositiveSpans: h.PositiveSpans, PositiveBuckets: deltas(h.PositiveBuckets),
		NegativeSpans: h.NegativeSpans, NegativeBuckets: deltas(h.NegativeBuckets),
	}
	if !exact {
		return nil
	}
	return out
}
