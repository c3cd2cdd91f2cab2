package change

import (
	"math"
	"unsafe"

	"harborline.example/tidemark/internal/lane"
)

// timely is how far, in milliseconds, a sample may be behind the shard's newest and still share the shard's marks.
const timely = 10_000

// Writes bounds the oldest time that each metric was given after an index. Metrics are numbered from 0.
//
// Marks for every metric would cost an entry two cache misses for each metric in it. So the timely samples, which are
// nearly all, share one list, and a metric notes only the index of its last. Late samples go to their metric's own
// marks, where they cannot spoil the answers for other metrics. The series that are far behind are listed too (late.go).
type Writes struct {
	all, shared Marks
	newest      int64 // of all samples, with its sign bit flipped so that the zero value is math.MinInt64
	forgotten   uint64
	lastTimely  []uint64 // by metric
	metrics     []metricWrites
	late        lateSeries

	// Of the entry that is being applied.
	index        uint64
	oldestTimely int64
	oldestMoved  int64
	lateMetrics  []uint32
}

type metricWrites struct {
	listed, unlisted lateMarks
	series           map[uint32]uint64 // the index of each listed series' last late sample
	from             uint64            // what the metric was given up to this index is only in Writes.all
}

type lateMarks struct {
	Marks
	oldest int64 // among the samples of the entry being applied, or math.MaxInt64
}

// end finishes an entry, and returns its oldest time.
func (m *lateMarks) end(index uint64) (oldest int64) {
	oldest, m.oldest = m.oldest, math.MaxInt64
	if oldest != math.MaxInt64 {
		m.Add(index, oldest)
	}
	return oldest
}

// RestoreWrites resumes from the result of All. Its marks stand in for those of single metrics.
func RestoreWrites(all Marks) Writes { return Writes{all: all, forgotten: all.Last()} }

// All returns the marks of all metrics together.
func (w *Writes) All() Marks { return w.all }

// AddMetric adds a metric with the next number.
func (w *Writes) AddMetric() {
	w.lastTimely = append(w.lastTimely, 0)
	none := lateMarks{oldest: math.MaxInt64}
	w.metrics = append(w.metrics, metricWrites{listed: none, unlisted: none, from: w.forgotten})
}

// Keep forgets the metrics for which keep is false, and numbers the others afresh in the same order.
func (w *Writes) Keep(keep func(metric int) bool) {
	lastTimely, metrics := w.lastTimely, w.metrics
	w.lastTimely = nil
	w.metrics = nil
	for i, m := range metrics {
		if keep(i) {
			w.lastTimely, w.metrics = append(w.lastTimely, lastTimely[i]), append(w.metrics, m)
		} else {
			w.forgotten = max(w.forgotten, lastTimely[i], m.listed.Last(), m.unlisted.Last())
		}
	}
}

// MetricsLine returns the address of what Note writes for the first metrics, for lane.Prefetch.
func (w *Writes) MetricsLine() uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(w.lastTimely)))
}

// Begin starts the entry at index.
func (w *Writes) Begin(index uint64) {
	lane.Prefetch([]uintptr{w.all.lastLine(), w.shared.lastLine()}) // for End
	w.index = index
	w.oldestTimely = math.MaxInt64
	w.oldestMoved = math.MaxInt64
}

// Note adds a sample to the entry. Series are numbered from 0 within the shard. It reports whether the number mattered.
func (w *Writes) Note(metric, series uint32, t int64) (listed bool) {
	newest := max(w.newest^math.MinInt64, t)
	w.newest = newest ^ math.MinInt64
	if uint64(newest-t) <= timely {
		w.lastTimely[metric], w.oldestTimely = w.index, min(w.oldestTimely, t)
		return false
	}
	m := w.lateMetric(metric)
	marks := &m.unlisted
	listed = uint64(newest-t) > listedAfter
	if listed {
		w.list(m, series)
		marks = &m.listed
	}
	marks.oldest = min(marks.oldest, t)
	return listed
}

// AlikeUntil follows Note. Later samples of that series in this entry need no Note if they are before the time that it returns, but for the last.
func (w *Writes) AlikeUntil(t int64) int64 {
	switch newest := w.newest ^ math.MinInt64; {
	case t >= newest || uint64(newest-t) <= timely:
		return math.MaxInt64
	case uint64(newest-t) <= listedAfter:
		return newest - timely
	default:
		return newest - listedAfter
	}
}

// NoteRetired adds to the entry a change of a series that has no number.
func (w *Writes) NoteRetired(metric uint32, t int64) {
	m := w.lateMetric(metric)
	m.unlisted.oldest = min(m.unlisted.oldest, t)
}

// lateMetric returns a metric that is about to get a late sample.
func (w *Writes) lateMetric(metric uint32) *metricWrites {
	m := &w.metrics[metric]
	if min(m.listed.oldest, m.unlisted.oldest) == math.MaxInt64 {
		w.lateMetrics = append(w.lateMetrics, metric)
	}
	return m
}

// Move adds a sample that is no news to readers, and that files are to have from this entry on. It counts only in All, by which
// a copy learns what its files lack.
func (w *Writes) Move(t int64) { w.oldestMoved = min(w.oldestMoved, t) }

// End finishes the entry.
func (w *Writes) End() {
	oldest := w.oldestTimely
	if oldest != math.MaxInt64 {
		w.shared.add(w.index, oldest, maxSharedMarks)
	}
	for _, i := range w.lateMetrics {
		m := &w.metrics[i]
		oldest = min(oldest, m.listed.end(w.index), m.unlisted.end(w.index))
	}
	oldest = min(oldest, w.oldestMoved)
	w.lateMetrics = w.lateMetrics[:0]
	if oldest != math.MaxInt64 {
		w.all.Add(w.index, oldest)
	}
}

// Oldest is Marks.Oldest for one metric. known is false for a metric that has no number.
func (w *Writes) Oldest(metric uint32, known bool, since uint64) int64 {
	if !known && since >= w.forgotten {
		return math.MaxInt64
	}
	if !known || since < w.metrics[metric].from {
		return w.all.Oldest(since)
	}
	return min(w.metrics[metric].listed.Oldest(since), w.oldestUnlisted(metric, since))
}

func (w *Writes) oldestUnlisted(metric uint32, since uint64) int64 {
	t := w.metrics[metric].unlisted.Oldest(since)
	if w.lastTimely[metric] > since {
		t = min(t, w.shared.Oldest(since))
	}
	return t
}

// MetricBytes returns the memory that each metric takes before it has late samples.
func (w *Writes) MetricBytes() int64 {
	return int64(unsafe.Sizeof(metricWrites{}) + unsafe.Sizeof(w.lastTimely[0]))
}
