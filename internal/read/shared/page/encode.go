package page

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/wire"
)

// A Form says what the Data of a Series is.
type Form uint8

// The Data of Chunks or Samples for two ranges of time may be concatenated, as all protobuf may.
const (
	Chunks  Form = iota // a prompb.ChunkedSeries without labels
	Samples             // a prompb.TimeSeries without labels
	Latest              // the last sample, for DecodeLatest
)

// samplesPerChunk is as in Prometheus. A client finds a time by skipping whole chunks.
const samplesPerChunk = 120

// An Encoder makes the Data of one series after another. The zero value is ready.
type Encoder struct {
	scratch []byte
	chunk   prompb.Chunk
}

// Append encodes samples onto dst. hs is empty, or parallel to ts with nil for floats. It adds nothing if the client
// is not to see the series.
func (e *Encoder) Append(dst []byte, f Form, ts []int64, vs []float64, hs []*histogram.FloatHistogram) ([]byte, error) {
	switch {
	case len(ts) == 0:
		return dst, nil
	case f == Latest:
		last := len(ts) - 1
		return appendLatest(dst, ts[last], vs[last], histogramAt(hs, last))
	case f == Samples:
		return e.appendSamples(dst, ts, vs, hs)
	}
	return e.appendChunks(dst, ts, vs, hs)
}

func histogramAt(hs []*histogram.FloatHistogram, i int) *histogram.FloatHistogram {
	if len(hs) == 0 {
		return nil
	}
	return hs[i]
}

// A Message is one of package prompb.
type Message interface {
	Size() int
	MarshalToSizedBuffer([]byte) (int, error)
}

// AppendMessage encodes m onto dst.
func AppendMessage(dst []byte, m Message) ([]byte, error) {
	start, size := len(dst), m.Size()
	dst = slices.Grow(dst, size)[:start+size]
	_, err := m.MarshalToSizedBuffer(dst[start:])
	return dst, err
}

// The tags of the protobuf fields that are written here.
const (
	seriesSample    = 2<<3 | byte(protowire.BytesType)
	seriesChunk     = 2<<3 | byte(protowire.BytesType)
	seriesHistogram = 4<<3 | byte(protowire.BytesType)
	sampleValue     = 1<<3 | byte(protowire.Fixed64Type)
	sampleTime      = 2<<3 | byte(protowire.VarintType)
)

// appendSamples does not leave floats to the generated code, which is slower and turns -0 into 0.
func (e *Encoder) appendSamples(dst []byte, ts []int64, vs []float64, hs []*histogram.FloatHistogram) (_ []byte, err error) {
	for i, t := range ts {
		if h := histogramAt(hs, i); h != nil {
			if e.scratch, err = appendHistogram(e.scratch[:0], t, h); err != nil {
				return nil, err
			}
			dst = protowire.AppendBytes(append(dst, seriesHistogram), e.scratch)
			continue
		}
		const tagsAndValue = 10
		dst = append(dst, seriesSample, byte(tagsAndValue+protowire.SizeVarint(uint64(t))), sampleValue)
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(vs[i]))
		dst = protowire.AppendVarint(append(dst, sampleTime), uint64(t))
	}
	return dst, nil
}

func appendHistogram(dst []byte, t int64, h *histogram.FloatHistogram) ([]byte, error) {
	dst, err := AppendMessage(dst, new(prompb.FromFloatHistogram(t, h)))
	return native.KeepSum(dst, h), err
}

func (e *Encoder) appendChunks(dst []byte, ts []int64, vs []float64, hs []*histogram.FloatHistogram) (_ []byte, err error) {
	for lo := 0; lo < len(ts) && err == nil; {
		hi := min(lo+samplesPerChunk, len(ts))
		isFloat := histogramAt(hs, lo) == nil
		for i := lo + 1; i < min(hi, len(hs)); i++ {
			if (hs[i] == nil) != isFloat {
				hi = i
			}
		}
		if isFloat {
			e.scratch = appendXOR(e.scratch[:0], ts[lo:hi], vs[lo:hi])
			dst, err = e.appendChunk(dst, prompb.Chunk_XOR, e.scratch, ts[lo], ts[hi-1])
		} else {
			dst, err = e.appendHistogramChunks(dst, ts[lo:hi], hs[lo:hi])
		}
		lo = hi
	}
	return dst, err
}

func (e *Encoder) appendChunk(dst []byte, kind prompb.Chunk_Encoding, data []byte, first, last int64) ([]byte, error) {
	e.chunk = prompb.Chunk{MinTimeMs: first, MaxTimeMs: last, Type: kind, Data: data}
	dst = protowire.AppendVarint(append(dst, seriesChunk), uint64(e.chunk.Size()))
	return AppendMessage(dst, &e.chunk)
}

// appendHistogramChunks adds several if the appender asks for that, as at a counter reset.
func (e *Encoder) appendHistogramChunks(dst []byte, ts []int64, hs []*histogram.FloatHistogram) ([]byte, error) {
	var chunk chunkenc.Chunk = chunkenc.NewFloatHistogramChunk()
	appender, err := chunk.Appender()
	if err != nil {
		return nil, err
	}
	first := ts[0]
	for i, t := range ts {
		var next chunkenc.Chunk
		var recoded bool
		next, recoded, appender, err = appender.AppendFloatHistogram(nil, 0, t, hs[i], false)
		if err == nil && next != nil && !recoded {
			dst, err = e.appendChunk(dst, prompb.Chunk_FLOAT_HISTOGRAM, chunk.Bytes(), first, ts[i-1])
			first = t
		}
		if err != nil {
			return nil, err
		}
		chunk = cmp.Or(next, chunk)
	}
	return e.appendChunk(dst, prompb.Chunk_FLOAT_HISTOGRAM, chunk.Bytes(), first, ts[len(ts)-1])
}

// appendLatest leaves out a stale marker, which no format of exposition has.
func appendLatest(dst []byte, t int64, v float64, h *histogram.FloatHistogram) ([]byte, error) {
	if h == nil && value.IsStaleNaN(v) {
		return dst, nil
	}
	dst = binary.AppendVarint(dst, t)
	dst = wire.AppendBool(dst, h != nil)
	if h == nil {
		return wire.AppendFloat(dst, v), nil
	}
	encoded, err := appendHistogram(nil, t, h)
	return wire.AppendBytes(dst, encoded), err
}

// DecodeLatest reads Data of the form Latest. h is nil for a float.
func DecodeLatest(data []byte) (t int64, v float64, h *histogram.FloatHistogram, _ error) {
	r := wire.NewReader(data)
	t = r.Varint()
	if isHistogram := r.Bool(); !isHistogram {
		v = r.Float()
		return t, v, nil, r.Done()
	}
	var encoded prompb.Histogram
	if err := encoded.Unmarshal(r.Bytes()); err != nil {
		return 0, 0, nil, err
	}
	return t, 0, encoded.ToFloatHistogram(), r.Done()
}
