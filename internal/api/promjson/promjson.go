// Package promjson encodes query results, byte for byte as Prometheus' HTTP API
// does, without allocating for floats.
package promjson

import (
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// Encoder appends JSON to Buf. The zero value is ready.
type Encoder struct {
	Buf []byte
	// If Spill is set, it is given Buf between the items of a list whenever that
	// has reached SpillAt bytes, and Buf starts again.
	Spill   func([]byte)
	SpillAt int

	// The text of recently seen times. The series of a matrix, and the panels of a
	// dashboard, share their steps.
	stamps [1 << stampBits]stamp
}

const stampBits = 11

// stamp is the start of a point: `[1700000000.5,"`.
type stamp struct {
	t    int64
	text [23]byte
	n    uint8 // 0 if unset
}

// Raw appends text that is already JSON.
func (e *Encoder) Raw(text string) { e.Buf = append(e.Buf, text...) }

func list[T any](e *Encoder, items []T, encode func(*T)) {
	e.Raw("[")
	for i := range items {
		if i > 0 {
			e.Raw(",")
		}
		encode(&items[i])
		e.maybeSpill()
	}
	e.Raw("]")
}

func (e *Encoder) maybeSpill() {
	if e.Spill != nil && len(e.Buf) >= e.SpillAt {
		e.Spill(e.Buf)
		e.Buf = e.Buf[:0]
	}
}

// Streamed is a matrix that yields its series one at a time.
type Streamed interface {
	Each(yield func(*promql.Series) bool)
}

// Value appends the result of a query.
func (e *Encoder) Value(value parser.Value) {
	switch v := value.(type) {
	case promql.Matrix:
		list(e, v, e.Series)
	case promql.Vector:
		list(e, v, e.sample)
	case Streamed:
		e.Raw("[")
		before := ""
		for s := range v.Each {
			e.Raw(before)
			e.Series(s)
			e.maybeSpill()
			before = ","
		}
		e.Raw("]")
	default:
		text, _ := json.Marshal(v) // a Scalar or a String, which always encode
		e.Buf = append(e.Buf, text...)
	}
}

// Strings appends a list of strings.
func (e *Encoder) Strings(items []string) {
	list(e, items, func(s *string) {
		if isPlain(*s, plainInPage) {
			e.Buf = append(append(append(e.Buf, '"'), *s...), '"')
			return
		}
		text, _ := json.Marshal(*s) // strings always encode
		e.Buf = append(e.Buf, text...)
	})
}

// LabelSets appends a list of label sets.
func (e *Encoder) LabelSets(items []labels.Labels) {
	list(e, items, func(lset *labels.Labels) { e.labels(*lset) })
}

func (e *Encoder) labels(lset labels.Labels) {
	b, before := e.Buf, byte('{')
	lset.Range(func(l labels.Label) {
		b = appendString(append(appendString(append(b, before), l.Name), ':'), l.Value)
		before = ','
	})
	if before == '{' {
		b = append(b, '{')
	}
	e.Buf = append(b, '}')
}

func (e *Encoder) sample(s *promql.Sample) {
	e.Raw(`{"metric":`)
	e.labels(s.Metric)
	if s.H != nil {
		e.Raw(`,"histogram":`)
		e.histogram(&promql.HPoint{T: s.T, H: s.H})
	} else {
		e.Raw(`,"value":`)
		e.points([]promql.FPoint{{T: s.T, F: s.F}})
	}
	e.Raw("}")
}

// Series appends one series of a matrix.
func (e *Encoder) Series(s *promql.Series) {
	e.Raw(`{"metric":`)
	e.labels(s.Metric)
	if len(s.Floats) > 0 {
		e.Raw(`,"values":[`)
		e.points(s.Floats)
		e.Raw("]")
	}
	if len(s.Histograms) > 0 {
		e.Raw(`,"histograms":`)
		list(e, s.Histograms, e.histogram)
	}
	e.Raw("}")
}

// points appends one or more points, with commas between.
func (e *Encoder) points(points []promql.FPoint) {
	b := e.Buf
	for len(points) > 0 {
		var taken int
		b, taken = e.appendUsual(b, points)
		if taken < len(points) {
			b = e.appendPoint(b, points[taken])
			taken++
		}
		points = points[taken:]
	}
	e.Buf = b[:len(b)-1]
}

// pointCapacity is the space that one point may write to.
const pointCapacity = 32 + floatCapacity + 4

// appendPoint appends a point and a comma.
func (e *Encoder) appendPoint(b []byte, p promql.FPoint) []byte {
	if cap(b)-len(b) < pointCapacity {
		b = slices.Grow(b, len(b)+pointCapacity) // Growing by a quarter, as append does, would allocate a large buffer five times over.
	}
	out := (*[pointCapacity]byte)(b[len(b) : len(b)+pointCapacity])
	s := &e.stamps[uint64(p.T)*0x9e3779b97f4a7c15>>(64-stampBits)]
	if s.t != p.T || s.n == 0 {
		n := len(append(appendTime(append(out[:0], '['), p.T), `,"`...))
		if n > len(s.text) {
			return append(appendFloat(b[:len(b)+n], p.F), `"],`...)
		}
		s.t = p.T
		s.n = uint8(n)
		s.text = [len(s.text)]byte(out[:])
	}
	*(*[len(s.text)]byte)(out[:]) = s.text
	n := int(s.n)
	n += putFloat((*[floatCapacity]byte)(out[n:]), p.F)
	binary.LittleEndian.PutUint32(out[n:], '"'|']'<<8|','<<16)
	return b[:len(b)+n+3]
}

func (e *Encoder) histogram(p *promql.HPoint) {
	b := append(appendTime(append(e.Buf, '['), p.T), `,{"count":"`...)
	b = appendFloat(append(appendFloat(b, p.H.Count), `","sum":"`...), p.H.Sum)
	before, after := `","buckets":[[`, `"}]`
	for it := p.H.AllBucketIterator(); it.Next(); {
		bucket := it.At()
		if bucket.Count == 0 {
			continue
		}
		b = append(append(b, before...), boundaryRule(bucket), ',', '"')
		b = append(appendFloat(b, bucket.Lower), `","`...)
		b = append(appendFloat(b, bucket.Upper), `","`...)
		b = appendFloat(b, bucket.Count)
		before, after = `"],[`, `"]]}]`
	}
	e.Buf = append(b, after...)
}

// boundaryRule is the API's digit for which ends of a bucket are closed.
func boundaryRule(b histogram.Bucket[float64]) byte {
	switch {
	case b.LowerInclusive && b.UpperInclusive:
		return '3'
	case b.LowerInclusive:
		return '1'
	case b.UpperInclusive:
		return '0'
	}
	return '2'
}

// appendTime appends milliseconds as seconds, with three decimals or none.
func appendTime(b []byte, t int64) []byte {
	ms := uint64(t)
	if t < 0 {
		b, ms = append(b, '-'), -ms
	}
	b = strconv.AppendUint(b, ms/1000, 10)
	ms %= 1000
	if ms != 0 {
		b = append(b, '.', byte('0'+ms/100), byte('0'+ms/10%10), byte('0'+ms%10))
	}
	return b
}

func appendFloat(b []byte, f float64) []byte {
	b = slices.Grow(b, floatCapacity)
	return b[:len(b)+putFloat((*[floatCapacity]byte)(b[len(b):len(b)+floatCapacity]), f)]
}

// putAnyFloat is putFloat for every value, at the standard library's speed.
func putAnyFloat(out *[floatCapacity]byte, f float64) int {
	format := byte('f')
	if size := math.Abs(f); (f != 0 && size < 1e-6) || size >= 1e21 {
		format = 'e'
	}
	return len(strconv.AppendFloat(out[:0], f, format, -1, 64))
}
