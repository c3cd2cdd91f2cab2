package block

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/native"

	"harborline.example/tidemark/internal/wire"
)

// A table is a block of native histograms that have one bucket layout, and no counter reset unless they are gauges. It has a row
// for each histogram, and a column for the count, the zero count, the sum and each bucket. Each column is packed as a series of
// floats is.

// minTable is the fewest histograms that are worth a table. A chunk takes the others, and can pad their layouts.
const minTable = 16

// maxUnpacked bounds the cells of a table that are decoded at a time.
const maxUnpacked = 1 << 20

// The columns before those of the buckets.
const (
	columnCount = iota
	columnZero
	columnSum
	columnBuckets
)

// The bits of a table's first byte.
const (
	tableGauge  = 1 << iota
	tableListed // Its empty buckets are the sender's. Without this bit they may be padding.
)

func sameLayout(a, b *histogram.FloatHistogram) bool {
	return a.Schema == b.Schema && math.Float64bits(a.ZeroThreshold) == math.Float64bits(b.ZeroThreshold) &&
		slices.Equal(a.PositiveSpans, b.PositiveSpans) && slices.Equal(a.NegativeSpans, b.NegativeSpans) && slices.Equal(a.CustomValues, b.CustomValues)
}

// tableLen returns how many of hs, of which the first is not nil, can be in tables with it.
func tableLen(hs []*histogram.FloatHistogram) int {
	gauge := hs[0].CounterResetHint == histogram.GaugeType
	for i := 1; i < len(hs); i++ {
		h := hs[i]
		if h == nil || gauge != (h.CounterResetHint == histogram.GaugeType) || !sameLayout(hs[i-1], h) || (!gauge && h.DetectReset(hs[i-1])) {
			return i
		}
	}
	return len(hs)
}

func cell(h *histogram.FloatHistogram, column int) float64 {
	switch bucket := column - columnBuckets; {
	case bucket >= len(h.PositiveBuckets):
		return h.NegativeBuckets[bucket-len(h.PositiveBuckets)]
	case bucket >= 0:
		return h.PositiveBuckets[bucket]
	}
	return [...]float64{columnCount: h.Count, columnZero: h.ZeroCount, columnSum: h.Sum}[column]
}

func (w *Writer) addTable(ts []int64, hs []*histogram.FloatHistogram) {
	first := hs[0]
	traits := byte(tableListed)
	if first.CounterResetHint == histogram.GaugeType {
		traits |= tableGauge
	}
	body := appendSpans(wire.AppendFloat(binary.AppendVarint(append(w.body[:0], traits), int64(first.Schema)), first.ZeroThreshold), first)
	body = binary.AppendUvarint(body, uint64(len(first.CustomValues)))
	for _, bound := range first.CustomValues {
		body = wire.AppendFloat(body, bound)
	}
	var capacity [MaxSamples]float64
	values := capacity[:len(hs)]
	for column := range columnBuckets + len(first.PositiveBuckets) + len(first.NegativeBuckets) {
		for i, h := range hs {
			values[i] = cell(h, column)
		}
		var form Form
		w.values.Scan(values)
		w.summary, form = w.values.AppendBody(w.summary[:0])
		body = wire.AppendBytes(append(body, byte(form)&^flagRises), w.summary)
	}
	times := w.packTimes(ts)
	w.body = body
	w.put(&Block{
		MinT: ts[0], MaxT: ts[len(ts)-1], Count: len(ts), kind: kindTable,
		checksum: times.checksum ^ wire.Checksum(body), times: times.column, body: body,
	})
}

// loadTable appends the histograms in [mint, maxt].
func (b *Block) loadTable(mint, maxt int64, dst *Samples) error {
	var times Column
	in := NewInput(b.times)
	times.read(&in, b.MinT, b.Count, 0, b.Count)
	from, to := Within(times[:b.Count], mint, maxt)
	if in.failed || from >= to {
		return in.Err()
	}

	in = NewInput(b.body)
	hint := histogram.NotCounterReset
	traits := in.Byte()
	if traits&tableGauge != 0 {
		hint = histogram.GaugeType
	}
	schema, threshold := int32(in.Varint()), math.Float64frombits(in.Uint64())
	positiveSpans, positives := readSpans(&in)
	negativeSpans, negatives := readSpans(&in)
	var bounds []float64
	for n := in.Uvarint(); n > 0 && !in.failed; n-- {
		bounds = append(bounds, math.Float64frombits(in.Uint64()))
	}
	if in.failed || positives+negatives > in.Len() {
		return ErrCorrupt
	}

	x := unpackers.Get().(*unpacker)
	defer unpackers.Put(x)
	h := histogram.FloatHistogram{Schema: schema, ZeroThreshold: threshold, PositiveSpans: positiveSpans, NegativeSpans: negativeSpans, CustomValues: bounds}
	// Nearly all the cells may be padding, so a wide table is unpacked a few rows at a time.
	columns := columnBuckets + positives + negatives
	for most := max(maxUnpacked/columns, 1); from < to; from += most {
		rows := min(most, to-from)
		x.cells = slices.Grow(x.cells[:0], rows*columns)[:rows*columns]
		if err := b.readRows(in, from, rows, x.cells, dst.ensureDecoder()); err != nil {
			return err
		}
		for i := range rows {
			row := x.cells[i*columns:][:columns]
			h.Count = row[columnCount]
			h.ZeroCount = row[columnZero]
			h.Sum = row[columnSum]
			h.PositiveBuckets = row[columnBuckets:][:positives]
			h.NegativeBuckets = row[columnBuckets+positives:]
			h.CounterResetHint = hint
			if from+i == 0 {
				doubtHint(&h)
			}
			dst.appendHistogram(times[from+i], &h, traits&tableListed == 0 && native.MostlyPadding(&h), x)
		}
	}
	return nil
}

// readRows fills cells with some rows of the columns at in, row after row.
func (b *Block) readRows(in Input, from, rows int, cells []float64, decoder *Decoder) error {
	var capacity [MaxSamples]float64
	values, columns := capacity[:rows], len(cells)/rows
	for column := range columns {
		packed := Floats{Form: Form(in.Byte()), Body: in.Bytes(), Count: b.Count}
		if in.failed {
			return ErrCorrupt
		}
		if err := decoder.Unpack(values, &packed, from); err != nil {
			return err
		}
		for i, v := range values {
			cells[i*columns+column] = v
		}
	}
	return nil
}
