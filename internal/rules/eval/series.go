package eval

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// ErrConflict marks the error of a write that found other values at some of its times.
var ErrConflict = errors.New("another rule or sender writes the same series")

// Writer stores samples.
type Writer interface {
	// Write returns an error of fault.KindInvalid if it has stored only the valid samples. rejected has the others' series then.
	Write(ctx context.Context, tenant string, series []promql.Series) (rejected []int, err error)
}

// Output is what evaluations must write.
type Output struct {
	Samples []promql.Series
	// Stale marks the series that have ended. The markers come last, since another rule may have taken a series over.
	Stale []promql.Series
}

// Add appends another output.
func (o *Output) Add(more Output) {
	o.Samples = append(o.Samples, more.Samples...)
	o.Stale = append(o.Stale, more.Stale...)
}

// Len returns the number of samples and markers.
func (o *Output) Len() int {
	n := len(o.Stale)
	for _, s := range o.Samples {
		n += len(s.Floats) + len(s.Histograms)
	}
	return n
}

// MarkStale ends a series at a time.
func (o *Output) MarkStale(series labels.Labels, at int64) {
	o.Stale = append(o.Stale, promql.Series{Metric: series, Floats: []promql.FPoint{{T: at, F: math.Float64frombits(value.StaleNaN)}}})
}

// SeriesSet is the series of a rule's last result, by the hash of their labels. Only the hashes are saved. So the labels are
// empty after a takeover, and are looked up if a series ends just then.
type SeriesSet map[uint64]labels.Labels

// Hashes returns the form in which the set is saved.
func (s SeriesSet) Hashes() []byte {
	b := make([]byte, 0, 8*len(s))
	for _, hash := range slices.Sorted(maps.Keys(s)) {
		b = binary.LittleEndian.AppendUint64(b, hash)
	}
	return b
}

// Bytes estimates the set's memory.
func (s SeriesSet) Bytes() (total int64) {
	const entryBytes = 48
	for _, series := range s {
		total += entryBytes + int64(series.ByteSize())
	}
	return total
}

// With adds some series to the set, and returns it.
func (s SeriesSet) With(more []labels.Labels) SeriesSet {
	for _, series := range more {
		s[series.Hash()] = series
	}
	return s
}

// SetOf reverses Hashes.
func SetOf(hashes []byte) SeriesSet {
	s := make(SeriesSet, len(hashes)/8)
	for ; len(hashes) >= 8; hashes = hashes[8:] {
		s[binary.LittleEndian.Uint64(hashes)] = labels.EmptyLabels()
	}
	return s
}

// appender turns consecutive results into an Output.
type appender struct {
	out     Output
	samples int            // in out
	places  map[uint64]int // in out.Samples
	live    SeriesSet      // those of the last finished step
	current SeriesSet
	unnamed map[uint64]int64 // series of unknown labels that have ended, and when
}

func newAppender(live SeriesSet) *appender {
	return &appender{places: make(map[uint64]int, len(live)), live: live, current: make(SeriesSet, len(live)), unnamed: map[uint64]int64{}}
}

func (a *appender) add(hash uint64, series labels.Labels, at int64, p point) {
	a.samples++
	a.current[hash] = series
	place, ok := a.places[hash]
	if !ok {
		place = len(a.out.Samples)
		a.places[hash] = place
		a.out.Samples = append(a.out.Samples, promql.Series{Metric: series})
	}
	s := &a.out.Samples[place]
	if p.h != nil {
		s.Histograms = append(s.Histograms, promql.HPoint{T: at, H: p.h})
	} else {
		s.Floats = append(s.Floats, promql.FPoint{T: at, F: p.f})
	}
}

// endStep marks the series stale that the step did not have.
func (a *appender) endStep(at int64) {
	for hash, series := range a.live {
		if _, ok := a.current[hash]; ok {
			continue
		}
		if series.IsEmpty() {
			a.unnamed[hash] = at
		} else {
			a.out.MarkStale(series, at)
		}
	}
	a.live = a.current
	a.current = SeriesSet{}
}
