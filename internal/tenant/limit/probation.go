package limit

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// A series may get in on a guess: that it has ended before others began, or that those have ended before it. If all go on
// instead, the tenant is over its quota. So it is on probation for a while: gateways ask about it with every write, and it loses
// its place if stored samples prove an excess. It must then find room as a new series does, although it is live.

const (
	// A probation lasts for onProbationFor after its series was last more than farBehind, where no count of the present has it.
	onProbationFor, farBehind = 10 * time.Minute, 5 * time.Minute
	// After a review the nodes rest for restPerReview times as long as it took, and at least for minReviewRest.
	restPerReview, minReviewRest = 20, 2 * time.Second
	reviewTimeout                = 20 * time.Second
)

// probation is safe for concurrent use.
type probation struct {
	mu         sync.Mutex
	series     map[Key]standing
	reviewing  bool
	nextReview time.Time
	evictedAt  time.Time
	prunedAt   time.Time
	guessedFor int64 // the Claim.Newest of the last series that got in on a guess
	admissions int64 // how many probations have begun
}

// A guess is why a series was thought to fit.
type guess uint8

const (
	noGuess guess = iota
	ofEnds        // it has ended before others began, or those have before it
	// ofReplacement is that its target has replaced another. The two often overlap for a moment, as when the replicas of a pair
	// learn of it in turn. So its eviction is no sign of an excess that lasts.
	ofReplacement
)

type standing struct {
	until time.Time
	// paidUpTo is the time of samples up to which an eviction has made up for the series, or stillEvicted.
	paidUpTo int64
	number   int64 // among the admissions
	quota    int64 // under which it got in
	basis    guess
	first    int64 // the Claim.Newest with which it got in
	wentOn   bool  // it has had a later sample
}

const stillEvicted = math.MaxInt64

// pass lets in the series of a claim that are on probation, and returns the others.
func (p *probation) pass(c Claim) (others []Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, k := range c.Keys {
		s := p.series[k]
		switch {
		case !now.Before(s.until), s.paidUpTo == stillEvicted:
			others = append(others, k)
			continue
		case c.Age > farBehind:
			s.until = now.Add(onProbationFor)
		}
		s.wentOn = s.wentOn || c.Newest > s.first
		p.series[k] = s
	}
	return others
}

// heardOnce counts the series of new targets that are beyond the quota and have had one sample. No review evicts them, so they
// must not keep the successors of other series out.
func (p *probation) heardOnce() (n int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, s := range p.series {
		if s.basis == ofReplacement && !s.wentOn && now.Before(s.until) {
			n++
		}
	}
	return n
}

// watched returns the keys that are on probation or evicted.
func (p *probation) watched(keys []Key) []Key {
	return p.find(keys, func(standing) bool { return true })
}

func (p *probation) evicted(keys []Key) []Key {
	return p.find(keys, func(s standing) bool { return s.paidUpTo == stillEvicted })
}

func (p *probation) find(keys []Key, matches func(standing) bool) (found []Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	for _, k := range keys {
		if s := p.series[k]; now.Before(s.until) && matches(s) {
			found = append(found, k)
		}
	}
	return found
}

// noteAdmitted takes those series of a claim that have found room.
func (p *probation) noteAdmitted(c Claim, admitted []Key, basis guess) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	begin := func(k Key, paidUpTo int64) {
		p.admissions++
		p.series[k] = standing{until: now.Add(onProbationFor), paidUpTo: paidUpTo, number: p.admissions, quota: c.Quota, basis: basis, first: c.Newest}
	}
	for _, k := range admitted {
		switch {
		case p.series[k].paidUpTo == stillEvicted:
			begin(k, c.Newest)
		case basis != noGuess:
			p.guessedFor = c.Newest
			begin(k, 0)
		}
	}
	if now.Sub(p.prunedAt) > time.Minute {
		p.prunedAt = now
		maps.DeleteFunc(p.series, func(_ Key, s standing) bool { return !now.Before(s.until) })
	}
}

func (p *probation) keys() (_ []Key, admissions int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Keys(p.series)), p.admissions
}

// startReview takes a claim that has series on probation. No claim waits for a review.
func (p *probation) startReview(ctx context.Context, cluster Cluster, c Claim) {
	p.mu.Lock()
	defer p.mu.Unlock()
	began := time.Now()
	if p.reviewing || began.Before(p.nextReview) {
		return
	}
	p.reviewing = true
	times := []int64{p.guessedFor}
	for hindsight := time.Second; hindsight < farBehind; hindsight *= 4 { // A series proves to be active only with its next sample.
		times = append(times, c.Newest-hindsight.Milliseconds())
	}
	go func() {
		p.review(context.WithoutCancel(ctx), cluster, c, times)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.reviewing = false
		p.nextReview = time.Now().Add(max(restPerReview*time.Since(began), minReviewRest))
	}()
}

// review looks for an excess at some times. If it fails, the series go on until the next.
func (p *probation) review(ctx context.Context, cluster Cluster, c Claim, times []int64) {
	ctx, cancel := context.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	count, _, err := cluster.Count(ctx, c.Tenant, 0, nil)
	most := count.Active
	if c.Age > farBehind {
		most = count.Resident
	}
	if err != nil || most <= c.Quota {
		return
	}
	keys, admissions := p.keys()
	watched := p.watched(keys)
	for _, at := range times {
		audit, err := cluster.Audit(ctx, c.Tenant, at, watched, false)
		if err != nil {
			return
		}
		p.evict(audit, c.Quota, at, admissions)
	}
}

// evict makes up for an excess at some time, from among the watched series that were active then. The last to get in go first.
// The audit has asked about none that began after so many admissions, so their share is left to the next review.
func (p *probation) evict(audit Audit, quota, at, admissions int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unpaid := slices.DeleteFunc(slices.Clone(audit.Keys), func(k Key) bool { return p.series[k].paidUpTo >= at })
	active := audit.Proved - int64(len(audit.Keys)-len(unpaid)) - (p.admissions - admissions)
	if active <= quota {
		return
	}
	slices.SortFunc(unpaid, func(a, b Key) int { return cmp.Compare(p.series[b].number, p.series[a].number) })
	for _, k := range unpaid {
		if active <= max(quota, p.series[k].quota) {
			continue
		}
		active--
		if p.series[k].basis != ofReplacement {
			p.evictedAt = time.Now()
		}
		p.series[k] = standing{until: time.Now().Add(retiresWithin), paidUpTo: stillEvicted}
	}
}

func (p *probation) hasEvictedWithin(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Since(p.evictedAt) < d
}
