package route

import "time"

const (
	// Samples of up to backlogAfter ago are live, and never wait for queries. A failover puts senders behind by less.
	backlogAfter = 10 * time.Second
)

// awaitSpareCores holds a backlog back while queries are slowed. A request waits at most a quarter of the time that its samples
// span. So a queue with one request in flight still gains on the present, and a sender that is always late is not held up.
func (r *Request) awaitSpareCores() {
	w, samples := r.w, len(r.floats)+len(r.histograms)
	if w.cfg.Backlog == nil || samples < leastBacklog {
		return
	}
	newest, span := r.scrapeTimes()
	span = max(span, r.firstSeriesSpan())
	if w.cfg.Now().Sub(time.UnixMilli(newest-span)) < backlogAfter {
		return
	}
	// Live writes need memory too.
	defer w.heldBack.Add(-r.reserved)
	if w.heldBack.Add(r.reserved) > w.cfg.Memory*3/4 {
		return
	}
	patience := time.Until(r.deadline) * 2 / 3
	longest := time.Duration(min(span/ticksPerSpan, patience.Milliseconds())) * time.Millisecond
	pace := w.cfg.Backlog
	if r.history {
		pace = pace.Loads()
		longest = patience
	}
	pace.Wait(r.hungUp, samples, longest)
}

// noteLiveWrite tells the pace of loads how long an exchange that began at some time has taken.
func (r *Request) noteLiveWrite(began time.Time) {
	if r.w.cfg.Backlog != nil && !r.history && r.size < bulkRequest {
		r.w.cfg.Backlog.NoteWrite(time.Since(began))
	}
}

// firstSeriesSpan returns the time that the floats of r's first series span. An import has many samples of each series.
func (r *Request) firstSeriesSpan() int64 {
	last := 0
	for last+1 < len(r.floats) && r.floats[last+1].series == r.floats[0].series {
		last++
	}
	if last == 0 {
		return 0
	}
	return r.floats[last].t - r.floats[0].t
}
