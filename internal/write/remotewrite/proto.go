package remotewrite

import (
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// A protobuf tag is a field number, shifted left by three, and one of these.
const (
	varint    = 0
	fixed64   = 1
	delimited = 2
)

// maxHistogramBytes holds some 30,000 buckets, and bounds what decoding one
// histogram allocates. OTLP has no such limit, so history must be spared it.
const maxHistogramBytes = 256 << 10

// Fields of a Histogram.
const (
	negativeDeltas = 9<<3 | delimited
	positiveDeltas = 12<<3 | delimited
	histogramTime  = 15<<3 | varint
)

var errHugeHistogram = fmt.Errorf("it is over %d KiB", maxHistogramBytes>>10)

var errMalformed = fault.Invalid("the body is not a well-formed remote write request of the version that its content type names")

// fields walks the fields of one protobuf message.
type fields struct {
	data  []byte
	at    int // where the next field starts
	start int // where the current field starts
	from  int // where its value starts, after any length
	tag   uint64
	bad   bool
}

// next moves to the next field. It returns false at the end, or with bad set.
func (f *fields) next() bool {
	data, at := f.data, f.at
	if at >= len(data) {
		return false
	}
	// Nearly every field has a one-byte tag and a length of one or two bytes.
	if at+2 < len(data) && data[at]&0x87 == delimited && data[at] > 7 {
		from, size := at+2, int(data[at+1])
		if size >= 0x80 {
			from, size = at+3, size&0x7f|int(data[at+2])<<7
		}
		if size < 1<<14 && from+size <= len(data) {
			f.tag, f.start, f.from, f.at = uint64(data[at]), at, from, from+size
			return true
		}
	}
	return f.nextAny()
}

func (f *fields) nextAny() bool {
	number, kind, n := protowire.ConsumeTag(f.data[f.at:])
	size := -1
	if n > 0 && kind != protowire.StartGroupType {
		size = protowire.ConsumeFieldValue(number, kind, f.data[f.at+n:])
	}
	f.bad = size < 0
	if f.bad {
		return false
	}
	f.tag, f.start, f.from, f.at = protowire.EncodeTag(number, kind), f.at, f.at+n, f.at+n+size
	if kind == delimited {
		_, n = binary.Uvarint(f.bytes())
		f.from += n
	}
	return true
}

func (f *fields) bytes() []byte { return f.data[f.from:f.at] }

func (f *fields) uint() uint64 {
	v, _ := binary.Uvarint(f.bytes())
	return v
}

// unknown skips a field, unless its number is one that the message defines: then
// its type is wrong, and skipping it would drop data silently.
func (f *fields) unknown(first, last uint64) {
	if number := f.tag >> 3; first <= number && number <= last {
		f.fail()
	}
}

func (f *fields) fail() { f.bad, f.at = true, len(f.data) }

func (f *fields) err() error {
	if f.bad {
		return errMalformed
	}
	return nil
}

// view returns p as a string that lasts only as long as the message does.
func view(p []byte) string { return unsafe.String(unsafe.SliceData(p), len(p)) }

// usualSample decodes a Sample that has a time between 1971 and 2109, after a value unless that is 0.
func usualSample(p []byte) (t int64, v float64, ok bool) {
	const timeBytes = 7 // with the tag
	if len(p) == 9+timeBytes && p[0] == 1<<3|fixed64 {
		v = math.Float64frombits(binary.LittleEndian.Uint64(p[1:]))
		p = p[9:]
	}
	if len(p) != timeBytes || p[0] != 2<<3|varint {
		return 0, 0, false
	}
	x := uint64(binary.LittleEndian.Uint32(p[1:])) | uint64(binary.LittleEndian.Uint16(p[5:]))<<32
	t = int64(x&0x7f | x>>1&(0x7f<<7) | x>>2&(0x7f<<14) | x>>3&(0x7f<<21) | x>>4&(0x7f<<28) | x>>5&(0x7f<<35))
	return t, v, x&0x8080_8080_8080 == 0x0080_8080_8080
}

// addSample decodes a Sample of either version.
func addSample(req *route.Request, p []byte) bool {
	if t, v, ok := usualSample(p); ok {
		req.Float(t, v)
		return true
	}
	var t, v uint64
	f := fields{data: p}
	for f.next() {
		switch f.tag {
		case 1<<3 | fixed64:
			v = binary.LittleEndian.Uint64(f.bytes())
		case 2<<3 | varint:
			t = f.uint()
		default:
			f.unknown(1, 2)
		}
	}
	req.Float(int64(t), math.Float64frombits(v))
	return !f.bad
}

// addHistogram decodes a Histogram, whose fields are the same in both versions.
func addHistogram(req *route.Request, p []byte) error {
	switch {
	case len(p) <= maxHistogramBytes:
	case req.IsHistory():
		size := decodedBytes(p)
		req.Hold(size)
		if req.Full() {
			return nil // Resolve fails.
		}
		req.Hold(-size)
	default:
		var t uint64
		f := fields{data: p}
		for f.next() {
			if f.tag == histogramTime {
				t = f.uint()
			}
		}
		req.BadHistogram(int64(t), errHugeHistogram)
		return f.err()
	}
	var h prompb.Histogram
	if h.Unmarshal(p) != nil {
		return errMalformed
	}
	if h.ResetHint < prompb.Histogram_UNKNOWN || h.ResetHint > prompb.Histogram_GAUGE {
		h.ResetHint = prompb.Histogram_UNKNOWN
	}
	if h.IsFloatHistogram() {
		req.Histogram(h.Timestamp, nil, h.ToFloatHistogram())
	} else {
		req.Histogram(h.Timestamp, h.ToIntHistogram(), nil)
	}
	return nil
}

// decodedBytes bounds what decoding a Histogram allocates, as a request counts it.
func decodedBytes(p []byte) (size int64) {
	const perItem = 16 // a bucket, a bound or a span
	for f := (fields{data: p}); f.next(); size += perItem {
		switch n := int64(len(f.bytes())); f.tag {
		case negativeDeltas, positiveDeltas:
			size += perItem * n
		default:
			size += perItem * (n / 8)
		}
	}
	return size
}

// metricType decodes the enum that both versions share.
func metricType(n uint64) model.MetricType {
	types := [...]model.MetricType{
		model.MetricTypeUnknown, model.MetricTypeCounter, model.MetricTypeGauge, model.MetricTypeHistogram,
		model.MetricTypeGaugeHistogram, model.MetricTypeSummary, model.MetricTypeInfo, model.MetricTypeStateset,
	}
	if n >= uint64(len(types)) {
		n = 0
	}
	return types[n]
}
