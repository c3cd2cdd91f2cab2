package page

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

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
	xor     []*chunkenc.XORChunk // reused for each series
	chunked prompb.ChunkedSeries
	plain   prompb.TimeSeries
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

func (e *Encoder) appendSamples(dst []byte, ts []int64, vs []float64, hs []*histogram.FloatHistogram) ([]byte, error) {
	e.plain = prompb.TimeSeries{Samples: e.plain.Samples[:0]}
	for i, t := range ts {
		if h := histogramAt(hs, i); h != nil {
			e.plain.Histograms = append(e.plain.Histograms, prompb.FromFloatHistogram(t, h))
		} else {
			e.plain.Samples = append(e.plain.Samples, prompb.Sample{Timestamp: t, Value: vs[i]})
		}
	}
	return AppendMessage(dst, &e.plain)
}

func (e *Encoder) appendChunks(dst []byte, ts []int64, vs []float64, hs []*histogram.FloatHistogram) (_ []byte, err error) {
	e.chunked.Chunks = e.chunked.Chunks[:0]
	floatChunks := 0
	for lo := 0; lo < len(ts); {
		hi := min(lo+samplesPerChunk, len(ts))
		isFloat := histogramAt(hs, lo) == nil
		for i := lo + 1; i < min(hi, len(hs)); i++ {
			if (hs[i] == nil) != isFloat {
				hi = i
			}
		}
		if isFloat {
			err = e.addFloats(e.emptyXOR(floatChunks), ts[lo:hi], vs[lo:hi])
			floatChunks++
		} else {
			err = e.addHistograms(ts[lo:hi], hs[lo:hi])
		}
		if err != nil {
			return nil, err
		}
		lo = hi
	}
	return AppendMessage(dst, &e.chunked)
}

// emptyXOR returns the i-th of the reused chunks.
func (e *Encoder) emptyXOR(i int) *chunkenc.XORChunk {
	if i == len(e.xor) {
		e.xor = append(e.xor, chunkenc.NewXORChunk())
	}
	chunk := e.xor[i]
	chunk.Reset(append(chunk.Bytes()[:0], 0, 0)) // A chunk begins with its number of samples.
	return chunk
}

func (e *Encoder) add(chunk chunkenc.Chunk, first, last int64) {
	e.chunked.Chunks = append(e.chunked.Chunks, prompb.Chunk{
		MinTimeMs: first, MaxTimeMs: last, Type: prompb.Chunk_Encoding(chunk.Encoding()), Data: chunk.Bytes(),
	})
}

func (e *Encoder) addFloats(chunk *chunkenc.XORChunk, ts []int64, vs []float64) error {
	appender, err := chunk.Appender()
	if err != nil {
		return err
	}
	for i, t := range ts {
		appender.Append(0, t, vs[i])
	}
	e.add(chunk, ts[0], ts[len(ts)-1])
	return nil
}

// addHistograms adds several chunks if the appender asks for that, as at a counter reset.
func (e *Encoder) addHistograms(ts []int64, hs []*histogram.FloatHistogram) error {
	var chunk chunkenc.Chunk = chunkenc.NewFloatHistogramChunk()
	appender, err := chunk.Appender()
	if err != nil {
		return err
	}
	first := ts[0]
	for i, t := range ts {
		var next chunkenc.Chunk
		var recoded bool
		next, recoded, appender, err = appender.AppendFloatHistogram(nil, 0, t, hs[i], false)
		if err != nil {
			return err
		}
		if next == nil {
			continue
		}
		if !recoded {
			e.add(chunk, first, ts[i-1])
			first = t
		}
		chunk = next
	}
	e.add(chunk, first, ts[len(ts)-1])
	return nil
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
	encoded, err := AppendMessage(nil, new(prompb.FromFloatHistogram(t, h)))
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
