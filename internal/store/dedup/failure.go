package dedup

import "cmp"

// longestScrape is Prometheus' default timeout. A success can be sent that much later than a failure with the same timestamp.
const longestScrape = 10_000

// stands reports whether sample i of a stream is neither torn, nor a failure that another replica refutes or may yet refute.
func (s series) stands(rank, i int, window span) bool {
	own := &s[rank]
	switch own.kinds[i] {
	case success:
		return true
	case torn:
		return false
	}
	mayWait := own.kinds[i] == zero && own.kinds[own.newest(window)] != marker && !s.hasRecovered(own.T[i], window)
	for other := range s {
		if other == rank {
			continue
		}
		if s[other].succeededAt(own.T[i], own.interval(i, window), window) {
			return false
		}
		if mayWait && own.zeroAwaits(i, &s[other], window) {
			return false
		}
	}
	return true
}

// hasRecovered reports whether some stream has more than beatGaps samples after t, and ends with a success.
func (s series) hasRecovered(t int64, window span) bool {
	for rank := range s {
		newest := s[rank].newest(window)
		if newest-s[rank].after(t) >= beatGaps && s[rank].kinds[newest] == success {
			return true
		}
	}
	return false
}

// zeroAwaits reports whether the other replica's next scrape may refute the 0 that is sample i: its last one succeeded, and the
// next is not overdue. The stream's own newest sample is the clock. A stale marker has no successors, so it cannot wait like this.
func (tr *track) zeroAwaits(i int, other *track, window span) bool {
	last := other.newest(window)
	if !other.is(last, success, window) || other.T[last] > tr.T[i] {
		return false
	}
	interval := cmp.Or(other.interval(last, window), tr.interval(i, window))
	return tr.T[tr.newest(window)]-other.T[last] <= Patience(interval)+longestScrape
}
