package route

import "slices"

// A series whose key its primary lacks, that has retired, or that is set apart, goes again with its labels. Those may be more than a request may hold, which is
// found out only when a part of it is stored. So they go in as many rounds as it takes.

// postponed is the samples whose series had no room in the last round: for their labels, or in their tenant's quota.
type postponed struct {
	floats     []floatSample
	histograms []histogramSample
}

// defineAgain builds the labels for a later round, up to an eighth more than the request's limit.
func (r *Request) defineAgain() error {
	limit := r.w.MaxRequest()
	if err := r.Reserve(min(r.size+r.held+r.expectedDefineBytes(), limit)); err != nil {
		return err
	}
	most := max(limit, r.size+r.held+limit/8)
	next, err := r.defineUntil(func() bool { return r.size+r.held > most })
	if body, ok := r.body.(ShelvingBody); ok {
		body.Shelve()
	}
	if err != nil {
		return err
	}
	r.postpone(func(series uint32) bool { return int(series) >= next && r.series[series].ref == noRef })
	return r.Reserve(min(r.size+r.held, limit))
}

// expectedDefineBytes lets a keyed request wait for memory before it builds its labels. At a cluster's first scrape, all
// requests need about ten times what they have held so far.
func (r *Request) expectedDefineBytes() (bytes int64) {
	if !r.isKeyed() {
		return 0
	}
	each := seriesBytes + labelCopies*r.keyer.labelBytes/int64(max(len(r.series), 1))
	for i := range r.series {
		if s := &r.series[i]; s.ref == noRef && !s.bad {
			bytes += each
		}
	}
	return bytes
}

// postpone keeps the samples of some series out of the next round.
func (r *Request) postpone(waits func(series uint32) bool) {
	var later postponed
	r.floats, later.floats = takeOut(r.floats, func(s floatSample) bool { return waits(s.series) })
	r.histograms, later.histograms = takeOut(r.histograms, func(s histogramSample) bool { return waits(s.series) })
	r.postponed.floats = append(r.postponed.floats, later.floats...)
	r.postponed.histograms = append(r.postponed.histograms, later.histograms...)
}

// resume takes the postponed samples back.
func (r *Request) resume() {
	r.floats = append(r.floats, r.postponed.floats...)
	r.histograms = append(r.histograms, r.postponed.histograms...)
	r.postponed = postponed{}
}

func takeOut[S any](all []S, goes func(S) bool) (stay, gone []S) {
	stay = slices.DeleteFunc(all, func(s S) bool {
		if !goes(s) {
			return false
		}
		gone = append(gone, s)
		return true
	})
	return stay, gone
}
