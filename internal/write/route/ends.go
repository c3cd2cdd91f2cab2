package route

import (
	"iter"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/tenant"
)

// When an OTLP series is renamed, a query would find it under both names for five minutes. So between Resolve and Commit
// a ClaimingBody may ask for stale markers in the old series. A shard adds one only to a series that exists.

// lookback is for how long a query finds a series after its last sample.
const lookback = 5 * time.Minute

// Resolved visits the token of each valid series, and whether the series is new to this gateway.
func (r *Request) Resolved() iter.Seq2[uint32, bool] {
	return func(yield func(uint32, bool) bool) {
		for _, s := range r.series {
			if !s.bad && !yield(s.token, s.ref == noRef) {
				return
			}
		}
	}
}

// Upgraded returns cluster.Levels.Upgraded.
func (r *Request) Upgraded() int64 { return r.layout.Upgraded }

// MayFollowRelease reports whether a query at t could find a sample that an earlier release stored in a series' place.
// No such release runs beside this gateway, so that ends soon after its start. Only new series need to ask, until one
// has shown that the start was an upgrade. A cluster at level.Grown that did not come straight from such a release has none of
// its series to end, since the releases in between have ended them.
func (r *Request) MayFollowRelease(t int64, isNew bool) bool {
	if r.layout.Upgraded == 0 && r.layout.Level() >= level.Grown {
		return false
	}
	return t <= r.w.started.Add(MaxAhead+lookback).UnixMilli() && (isNew || r.w.foundFormer.Load())
}

// EndFormer ends, at t, the series that an earlier release gave some labels. traits is batch.NameInUse, batch.Ownerless or 0.
// point is the batch.Fingerprint of the sample that takes its place, which has the token.
func (r *Request) EndFormer(token uint32, former labels.Labels, traits batch.Traits, t int64, point uint32) {
	// Earlier releases had only the default tenant.
	if r.scope != tenant.Default.Scope() || tenant.OfSeries(former) != tenant.Default {
		return
	}
	if traits == batch.Ownerless && (r.layout.Upgraded == 0 || t > r.layout.Upgraded+lookback.Milliseconds()) {
		return
	}
	claim, v := batch.EndOfFormer(former, traits)
	claim.Variant, claim.Since = point, r.layout.Upgraded
	r.routeEnd(&seriesEnd{claim: claim, series: former, token: token, t: t, v: v})
}

// End ends at t the first of some of the tenant's series that is live. If that has a sample there whose batch.Fingerprint is point,
// the end takes its place.
func (r *Request) End(t int64, point uint32, names ...labels.Labels) {
	reachesOld := r.layout.Level() >= level.Repaired
	r.endFirst(seriesEnd{t: t}, batch.Claim{Variant: point, ReachesOld: reachesOld}, names)
}

// EndSuccessor is End for a series that takes over from the token's only after t, from begins on. Findings tells if it may have
// done so already.
func (r *Request) EndSuccessor(token uint32, t, begins int64, names ...labels.Labels) {
	hasBegun := begins <= r.newest-MaxAhead.Milliseconds()
	r.endFirst(seriesEnd{token: token, t: t, isSuccessor: true, mayHaveRetired: hasBegun}, batch.Claim{Since: t + 1}, names)
}

// endFirst routes a copy of e for the first name, with the others behind it. Each has a copy of claim.
func (r *Request) endFirst(e seriesEnd, claim batch.Claim, names []labels.Labels) {
	var first *seriesEnd
	for _, name := range slices.Backward(names) {
		lset, err := r.scope.Store(name)
		if err != nil {
			continue
		}
		one := e
		one.series, one.otherwise = lset, first
		one.claim, one.v = batch.EndOfFormer(lset, 0)
		one.claim.Variant, one.claim.Since, one.claim.ReachesOld = claim.Variant, claim.Since, claim.ReachesOld
		first = &one
	}
	if first != nil {
		r.routeEnd(first)
	}
}

// settleUnanswered follows a round, and returns the ends that take over from those whose series are not live.
func (r *Request) settleUnanswered() (next []*seriesEnd) {
	for _, e := range r.claims.ends {
		if e.answered {
			continue
		}
		if e.mayHaveRetired {
			r.claims.findings.Succeeded = append(r.claims.findings.Succeeded, e.token)
		}
		if e.otherwise != nil {
			e.otherwise.counted = true // It takes the other's room.
			next = append(next, e.otherwise)
		}
	}
	return next
}

// IsApart follows Commit, and reports whether the series of a token has the label of its process.
func (r *Request) IsApart(token uint32) bool { return r.claims.leadsApart[token] }

// EndOtherVersions ends, at t, the series that other versions of lset's scope wrote before a process began. start is in
// Unix nanoseconds.
func (r *Request) EndOtherVersions(token uint32, lset labels.Labels, start, t int64) {
	lset, err := r.scope.Store(lset)
	if err != nil {
		return
	}
	claim := &batch.Claim{Act: batch.EndOtherVersions, Start: start, Labels: lset}
	r.routeEnd(&seriesEnd{claim: claim, series: lset, token: token, t: t})
}

// Findings is what shards have noticed about the samples of a request with claims, by token.
type Findings struct {
	// Resumed are reports of a scrape that follow a gap.
	Resumed []uint32
	// Beside have a live series of another scope version.
	Beside []uint32
	// Parted are those of Beside whose other version is on another shard, which may have ended it too late, or has overtaken them.
	Parted []uint32
	// Overtaken have later samples under the labels that an earlier release gave them.
	Overtaken map[uint32]labels.Labels
	// Succeeded may have later samples in a series that was given to EndSuccessor.
	Succeeded []uint32
}

// Findings follows Commit.
func (r *Request) Findings() Findings { return r.claims.findings }

func (r *Request) noteFound(e *seriesEnd, cause batch.Cause) {
	f := &r.claims.findings
	if e.claim.Act == batch.EndOtherVersions {
		f.Beside = append(f.Beside, e.token)
		if cause == batch.Taken {
			f.Parted = append(f.Parted, e.token)
		}
		return
	}
	if e.isSuccessor {
		if cause == batch.Taken {
			f.Succeeded = append(f.Succeeded, e.token)
		}
		return
	}
	r.w.foundFormer.Store(true)
	if cause == batch.Taken {
		f.Overtaken = withEntry(f.Overtaken, e.token, e.series)
	}
}

// A seriesEnd is one call of End, EndFormer, EndSuccessor or EndOtherVersions.
type seriesEnd struct {
	claim       *batch.Claim
	series      labels.Labels
	token       uint32 // of the sample that has caused it
	t           int64
	v           float64
	turnedAway  bool // in the last round, by a shard whose metric was moving, or that lacked evidence
	counted     bool // in the request's size
	answered    bool // in the last round
	isSuccessor bool
	// mayHaveRetired says that a successor which is not live may still have samples.
	mayHaveRetired bool
	otherwise      *seriesEnd // is sent if the series is not live
}

// routeEnd adds an end for each shard that can hold a series which it concerns.
func (r *Request) routeEnd(e *seriesEnd) {
	e.claim.Mended = true
	if e.claim.Act == batch.EndFormer {
		r.addEnd(e, r.layout.ShardOf(e.series))
	} else {
		var selector []*labels.Matcher
		for _, name := range [...]string{model.MetricNameLabel, model.JobLabel, model.InstanceLabel} {
			selector = append(selector, &labels.Matcher{Name: name, Value: e.series.Get(name)})
		}
		for _, shard := range r.layout.ShardsFor(selector) {
			r.addEnd(e, shard)
		}
	}
	e.turnedAway = false
	e.answered = false
	e.counted = true
}

// addEnd leaves out the ends that would take the request past its limit, since the sender cannot know of them.
func (r *Request) addEnd(e *seriesEnd, shard cluster.ShardID) {
	if !e.counted {
		bytes := seriesBytes + 2*floatBytes + int64(e.series.ByteSize())
		if r.size+r.held+bytes > r.w.MaxRequest() {
			return
		}
		r.size += bytes
	}
	r.floats = append(r.floats, floatSample{series: uint32(len(r.series)), t: e.t, v: e.v})
	r.series = append(r.series, series{place: place{shard: shard}, token: uint32(len(r.claims.ends)), isEnd: true})
	r.claims.ends = append(r.claims.ends, e)
}

// ReserveEnds waits for the memory of the ends that have been added.
func (r *Request) ReserveEnds() error { return r.Reserve(r.size + r.held) }
