package route

import "slices"

// If a shard no longer knows a series' ref, or the series is set apart (claims.go), its samples are sent again with its labels.
// The labels of many such series may exceed the request's memory limit. By then part of the request is stored, so it is too late
// to refuse it as too large. Instead the series go in as many rounds as it takes.

// postponed is the samples whose series' labels had no room in the last round.
type postponed struct {
	floats     []floatSample
	histograms []histogramSample
}

// defineAgain builds the labels for a later round, up to an eighth more than the request's limit.
func (r *Request) defineAgain() error {
	limit := r.w.MaxRequest()
	most := max(limit, r.size+r.held+limit/8)
	next, err := r.defineUntil(func() bool { return r.size+r.held > most })
	if err != nil {
		return err
	}
	waits := func(series uint32) bool { return int(series) >= next && r.series[series].ref == noRef }
	r.floats, r.postponed.floats = takeOut(r.floats, func(s floatSample) bool { return waits(s.series) })
	r.histograms, r.postponed.histograms = takeOut(r.histograms, func(s histogramSample) bool { return waits(s.series) })
	return r.Reserve(min(r.size+r.held, limit))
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
