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
	for other := range s {
		if other == rank {
			continue
		}
		if s[other].succeededAt(own.T[i], window) || own.zeroAwaits(i, &s[other], window) {
			return false
		}
	}
	return true
}

// zeroAwaits reports whether sample i is a 0 that the other replica's next scrape may refute: its last one succeeded, and the
// next is not overdue. The stream's own later zeros are the clock. A stale marker has no successors, so it cannot wait.
func (tr *track) zeroAwaits(i int, other *track, window span) bool {
	newest := tr.after(window.to) - 1
	if tr.kinds[i] != zero || tr.kinds[newest] != zero {
		return false
	}
	last := other.after(window.to) - 1
	if !other.is(last, success, window) || other.T[last] > tr.T[i] {
		return false
	}
	interval := cmp.Or(other.interval(last, window), tr.interval(i, window))
	return tr.T[newest]-other.T[last] <= Patience(interval)+longestScrape
}
