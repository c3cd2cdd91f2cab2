package block

import (
	"math"

	"github.com/prometheus/prometheus/model/value"
)

// The first byte of a block's header is its kind and these flags.
const (
	kindMask = 0x1f

	flagDirect    = 0x80 // the body is a direct column, and no value in it is a stale marker
	flagRises     = 0x40 // the values in the body are finite, and none is below the one before
	flagEndsStale = 0x20 // the last sample is a stale marker, which the body leaves out
)

// Body locates the encoded values of one block within a file. Timeline.Open finds bodies, and a Decoder reads them. A body of
// floats is either direct, so that any value can be read alone (direct.go), or chained, and read from its start (column.go).
type Body struct {
	at, end, summary uint32 // offsets in the file; the last is that of the summary's length
	checksum         uint32
	count            int32
	kind, flags      byte
	checked          bool
}

// Check reports whether v and its times are undamaged.
func (v *Body) Check(file []byte) bool {
	v.checked = v.checked || checksum(file[v.at:v.end]) == v.checksum
	return v.checked
}

// values returns how many samples the body itself holds.
func (v *Body) values() int {
	if v.flags&flagEndsStale != 0 {
		return int(v.count) - 1
	}
	return int(v.count)
}

// Floats reports whether v holds floats, and not histograms.
func (v *Body) Floats() bool { return v.kind <= kindBits }

// Rises reports whether it is known that no value is below the one before.
func (v *Body) Rises() bool { return v.flags&flagRises != 0 }

// Chained reports whether v can only be read from its start.
func (v *Body) Chained() bool { return v.flags&flagDirect == 0 }

// MayHaveStale reports whether v can have a stale marker. Unless v is Chained, that can only be its last sample.
func (v *Body) MayHaveStale() bool {
	return v.flags&flagEndsStale != 0 || v.flags&(flagDirect|flagRises) == 0
}

// EndsStale reports whether the first n samples of v are known to end with a stale marker.
func (v *Body) EndsStale(n int) bool { return v.flags&flagEndsStale != 0 && n == int(v.count) }

// Ends takes the first and last value of a block of decimals from its summary, if that is simple. A stale marker does not count.
func (v *Body) Ends(file []byte) (first, last float64, ok bool) {
	const simple = 1<<atResets | 1<<atMin // the first is the least
	summary := file[v.summary+1:][:file[v.summary]]
	if len(summary) == 0 || summary[0]&(simple|allFloats) != simple {
		return 0, 0, false
	}
	in := NewInput(summary[1:])
	var start, rise int64
	if summary[0]&(1<<atFirst) == 0 {
		start = in.Varint()
	}
	if summary[0]&(1<<atLast) == 0 && start&1 == 0 {
		rise = in.Varint()
	}
	return toFloat(start/2, v.kind), toFloat(start/2+rise/2, v.kind), (start|rise)&1 == 0 && !in.failed
}

// Decoder reads Body. The zero value is ready.
type Decoder struct {
	direct direct
	whole  [MaxSamples]float64
}

// Read sets out to v's samples from an index on.
func (d *Decoder) Read(out []float64, file []byte, v *Body, from int) error {
	if !v.Check(file) {
		return ErrCorrupt
	}
	body, n := file[v.at:v.end], v.values()
	if len(out) > 0 && v.EndsStale(from+len(out)) {
		out[len(out)-1] = math.Float64frombits(value.StaleNaN)
		out = out[:len(out)-1]
	}
	to := from + len(out)
	switch {
	case len(out) == 0:
	case v.Chained():
		in := NewInput(body)
		readValues(&d.whole, &in, v.kind, n, from, to)
		copy(out, d.whole[from:to])
		return in.Err()
	case !d.direct.open(body, n, to):
		return ErrCorrupt
	default:
		d.direct.floats(out, from, v.kind)
	}
	return nil
}

// PickBody is Pick for a block of a record.
func (d *Decoder) PickBody(out []float64, stride int, file []byte, v *Body, indexes []int32, start int32) error {
	if !v.Check(file) {
		return ErrCorrupt
	}
	n := len(indexes)
	for ; n > 0 && v.EndsStale(int(indexes[n-1]-start)+1); n-- {
		out[(n-1)*stride] = math.Float64frombits(value.StaleNaN)
	}
	if n == 0 {
		return nil
	}
	return d.Pick(out, stride, &Floats{Form(v.kind | v.flags), v.values(), file[v.at:v.end]}, indexes[:n], start)
}
