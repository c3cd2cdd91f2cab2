package route

import "slices"

// A series that has retired, or is set apart, goes again with its labels. Those may be more than a request may hold, which is
// found out only when a part of it is stored. So they go in as many rounds as it takes.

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
