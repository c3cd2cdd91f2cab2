package partial

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan/leaf"
)

// sampleRun is one step of leaf.Samples: a series' samples since the step before, encoded. The bytes never change.
type sampleRun struct {
	count   int
	encoded []byte
}

// stepRun is a sampleRun with its place in a Steps.
type stepRun struct {
	step int
	sampleRun
}

// The low bits of a sample's encoded time say what it is.
const (
	floatSample = iota
	staleSample
	histogramSample
	sampleKindBits = 2
)

// SetSamples makes one or more samples the value at step i. h is empty, or parallel to t with nil for floats.
//
// The first histogram loses its reset hint. That tells of the sample before it, which is in another step, and a write
// there does not renew this one.
func (s *Steps) SetSamples(i int, t []int64, v []float64, h []*histogram.FloatHistogram) {
	b, floats := s.encoded[:0], s.floats[:0]
	last := s.Grid.At(i)
	gap := int64(0)
	first := true
	for k := range t {
		kind := int64(floatSample)
		switch {
		case len(h) > 0 && h[k] != nil:
			kind = histogramSample
		case IsAbsent(v[k]):
			kind = staleSample
		default:
			floats = append(floats, v[k])
		}
		b = binary.AppendVarint(b, (t[k]-last-gap)<<sampleKindBits|kind)
		if kind == histogramSample {
			sample := *h[k]
			if first && sample.CounterResetHint != histogram.GaugeType {
				sample.CounterResetHint = histogram.UnknownCounterReset
			}
			b = appendHistogram(b, &sample)
			first = false
		}
		if k > 0 {
			gap = t[k] - last
		}
		last = t[k]
	}
	s.encoded = appendList(b, floats)
	s.floats = floats
	s.V[i], s.runs = 0, append(s.runs, stepRun{i, sampleRun{len(t), slices.Clone(s.encoded)}})
}

// addRun folds in a run at one time, if at has one. A group is one stored series, so a second run is a collision.
func (c *cells) addRun(l *leaf.Leaf, at overlap, run *sampleRun) {
	if at.n == 0 {
		return
	}
	if had := c.objects.within(at.dst, at.dst+1, 1); len(had) > 0 && had[0] != nil {
		c.notes.add(noteCollision, at.dst, at.dst+1)
	}
	c.mergeObject(l, at.dst, run)
}

func (r *sampleRun) merge(_ *leaf.Leaf, src object) { *r = *src.(*sampleRun) }

func (r *sampleRun) append(b []byte, _ *dictionary) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(b, uint64(r.count)), uint64(len(r.encoded))), r.encoded...)
}

func (r *sampleRun) read(d *decoder) {
	r.count, r.encoded = d.count(), slices.Clone(d.bytes())
	if r.count > len(r.encoded) {
		d.fail()
	}
}

func (r *sampleRun) bytes() int { return int(unsafe.Sizeof(*r)) + cap(r.encoded) }

// sampleCount is the number of samples in c's runs.
func (c *cells) sampleCount() (n int) {
	for _, obj := range c.objects.v {
		if run, ok := obj.(*sampleRun); ok {
			n += run.count
		}
	}
	return n
}

// samples returns a group's samples at their own times, stale markers included.
func (f *finisher) samples(c *cells) (s promql.Series, err error) {
	s.Floats = slices.Grow(f.capacity, c.sampleCount())
	for i, obj := range c.objects.v {
		if obj != nil && !obj.(*sampleRun).appendTo(&s, f.grid.At(c.objects.lo+i)) {
			return s, errMalformed
		}
	}
	f.capacity, s.Floats = s.Floats[len(s.Floats):], slices.Clip(s.Floats)
	return s, nil
}

// appendTo decodes the run of the step at last, and reports success.
func (r *sampleRun) appendTo(s *promql.Series, last int64) bool {
	d, first, gap := decoder{b: r.encoded}, len(s.Floats), int64(0)
	for k := 0; k < r.count && !d.failed; k++ {
		code := d.varint()
		t := last + gap + code>>sampleKindBits
		switch code & (1<<sampleKindBits - 1) {
		case floatSample:
			s.Floats = append(s.Floats, promql.FPoint{T: t})
		case staleSample:
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: Absent()})
		case histogramSample:
			s.Histograms = append(s.Histograms, promql.HPoint{T: t, H: d.histogram()})
		default:
			d.fail()
		}
		if k > 0 {
			gap = t - last
		}
		last = t
	}
	values := d.list()
	for i := first; i < len(s.Floats); i++ {
		if IsAbsent(s.Floats[i].F) {
			continue
		}
		if len(values) == 0 {
			return false
		}
		s.Floats[i].F = values[0]
		values = values[1:]
	}
	return !d.failed && d.left() == 0 && len(values) == 0
}
