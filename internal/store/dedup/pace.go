package dedup

import "slices"

// A target such as cAdvisor stamps a sample with the time of its last measurement. A gap is then the scrape interval give or
// take the measurement's age, so a long one need not be a hole. Such a stream is known by its jitter: successive gaps are neither
// equal nor, as around missed scrapes, multiples of each other.
const (
	// paceGaps is how many gaps tell a stream's jitter. Every window holds them.
	paceGaps = Settled - 1
	// longestPace is the most that those gaps may add up to, so that they and the next lie within sampleReach.
	longestPace = 700_000
	// leastJitter is more than a scraper's own timestamps usually have.
	leastJitter = 500
	// A gap may exceed the usual one by jitterFactor times the usual jitter, and by oldestMeasurement at most.
	jitterFactor      = 16
	oldestMeasurement = 20_000
)

// Pace is the newest gaps of a stream.
type Pace struct {
	gaps [paceGaps]int32
	// Allowance is the longest next gap that the stream's jitter explains. It is 0 for a stream with even timestamps.
	Allowance int64
}

// Append takes in the next gap. It reports whether that was allowed, and has not brought forward the end of the allowance.
func (p *Pace) Append(gap int64) bool {
	before := p.Allowance
	if gap > before {
		return false
	}
	copy(p.gaps[:], p.gaps[1:])
	p.gaps[paceGaps-1] = int32(gap)
	p.Allowance = p.allowance()
	return gap+p.Allowance >= before
}

func (p *Pace) allowance() int64 {
	var jitters [paceGaps - 1]int32
	total := p.gaps[0]
	for i, gap := range p.gaps[1:] {
		shorter := min(p.gaps[i], gap)
		rest := max(p.gaps[i], gap) % shorter
		jitters[i] = min(rest, shorter-rest)
		total += gap
	}
	jitter := median(jitters[:])
	if jitter < leastJitter || total > longestPace {
		return 0
	}
	gaps := p.gaps
	return int64(median(gaps[:]) + min(jitterFactor*jitter, oldestMeasurement))
}

// median sorts its argument.
func median(list []int32) int32 {
	slices.Sort(list)
	return list[len(list)/2]
}

// paceAt returns the stream's pace up to sample i. No later sample changes it.
func (tr *track) paceAt(i int, window span) (p Pace) {
	first := i - paceGaps
	if !tr.has(first, window) || tr.T[i]-tr.T[first] > longestPace {
		return p
	}
	for k := range p.gaps {
		p.gaps[k] = int32(tr.gapBefore(first + 1 + k))
	}
	p.Allowance = p.allowance()
	return p
}

// keepsPace reports whether sample i and the next are successes, with a gap that the stream's jitter explains.
func (tr *track) keepsPace(i int, window span) bool {
	if !tr.is(i, success, window) || i+1 == len(tr.T) || tr.kinds[i+1] != success {
		return false
	}
	return tr.gapBefore(i+1) <= tr.paceAt(i, window).Allowance
}
