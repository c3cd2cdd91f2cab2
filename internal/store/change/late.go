package change

import "math"

// One series whose samples are an hour late would make its whole metric look changed for that hour, and spoil the cached results
// of every selector. So Writes also lists the series that are far behind. Late reports those separately, and a selector that
// matches none of them keeps its results.

const (
	// listedAfter is how far, in milliseconds, a sample must be behind the shard's newest for its series to be listed. It is
	// far above a sender's usual delay, so that the same series are listed from one minute to the next.
	listedAfter = 30_000
	// The lists hold at most leastListed series, plus 1/listedShare of the shard's. More late series than that are a sender's
	// backlog, which listing would only slow down.
	leastListed, listedShare = 64, 8
)

// lateSeries keeps the bounds on the lists of all metrics.
type lateSeries struct {
	count   int
	highest uint32 // of the series' numbers, which stands for how many there are
	from    uint64 // the lists lack what was written up to this index
	resume  int64  // no series is listed until the shard has a sample this new; with its sign bit flipped

	// The last that was listed. History comes as many samples of one series in a row.
	lastSeries uint32
	lastIndex  uint64
}

// list notes that a series of m got a late sample.
func (w *Writes) list(m *metricWrites, series uint32) {
	if uint64(w.newest) < uint64(w.late.resume) {
		w.late.from = w.index
		return
	}
	if w.late.lastIndex == w.index && w.late.lastSeries == series {
		return
	}
	w.late.lastSeries = series
	w.late.lastIndex = w.index
	if m.series == nil {
		m.series = map[uint32]uint64{}
	}
	before := len(m.series)
	m.series[series] = w.index
	w.late.count = w.late.count + len(m.series) - before
	w.late.highest = max(w.late.highest, series)
	if w.late.count > leastListed+int(w.late.highest)/listedShare {
		for i := range w.metrics {
			w.metrics[i].series = nil
		}
		w.late = lateSeries{from: w.index, resume: w.newest + timely}
	}
}

// Unlist forgets the series for which gone is true, whose numbers may be used again.
func (w *Writes) Unlist(gone func(series uint32) bool) {
	for i := range w.metrics {
		for series, index := range w.metrics[i].series {
			if gone(series) {
				delete(w.metrics[i].series, series)
				w.late.count = w.late.count - 1
				w.late.from = max(w.late.from, index)
			}
		}
	}
}

// Late visits the listed series of a metric that were written after an index, and returns Oldest for all its other writes.
// It returns math.MinInt64 if the lists do not reach back so far.
func (w *Writes) Late(metric uint32, known bool, since uint64, visit func(series uint32)) int64 {
	if !known {
		return w.Oldest(metric, known, since)
	}
	if since < w.metrics[metric].from || since < w.late.from {
		return math.MinInt64
	}
	for series, index := range w.metrics[metric].series {
		if index > since {
			visit(series)
		}
	}
	return w.oldestUnlisted(metric, since)
}
