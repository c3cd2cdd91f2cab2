package store

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/tenant"
)

// maxRecentBytes of entries hold the deletions of a round trip to a distant gateway, however fast they come.
const maxRecentBytes = 8 << 10

// Of maxRecent deletions a copy knows at least whose they were, however long their selectors.
const maxRecent = 1024

// recent is the latest deletions that this copy has applied. It is replaced, never changed, and no checkpoint has it.
type recent struct {
	fence     uint64
	at        time.Time // when this copy learned of it
	deletions []recentDeletion
}

type recentDeletion struct {
	before   uint64 // the fence that it replaced
	beforeAt time.Time
	entry    []byte // nil once it and the later ones take over maxRecentBytes
	owner    tenant.ID
	hasOwner bool // it selects only owner's series
}

// noteFence must follow the first entry, and each deletion. d is the entry's, if it has one.
func (sh *Shard) noteFence(entry []byte, d *batch.Deletion) {
	old := sh.recent.Load()
	next := &recent{fence: sh.Fence(), at: time.Now()}
	if old != nil && old.fence == next.fence {
		return
	}
	if old != nil {
		latest := recentDeletion{before: old.fence, beforeAt: old.at, entry: slices.Clone(entry)}
		latest.owner, latest.hasOwner = tenantOf(d)
		kept := old.deletions[max(len(old.deletions)+1-maxRecent, 0):]
		next.deletions = slices.Concat(kept, []recentDeletion{latest})
	}
	bytes := 0
	for i, d := range slices.Backward(next.deletions) {
		bytes += len(d.entry) + 32
		if bytes > maxRecentBytes {
			next.deletions[i].entry = nil
		}
	}
	sh.recent.Store(next)
}

// Spares returns the present fence, if no deletion since an earlier one selects any series of an entry. That may then be
// stamped with it. A deletion passes only those that cannot have a series in common with it. Copies can differ in what they can tell.
func (sh *Shard) Spares(entry []byte, since uint64) (fence uint64, ok bool) {
	r := sh.recent.Load()
	if r == nil || r.fence == since {
		return since, r != nil
	}
	first := slices.IndexFunc(r.deletions, func(d recentDeletion) bool { return d.before == since })
	if first < 0 {
		return since, false
	}
	if bars := sh.barsOf(entry); bars == nil || slices.ContainsFunc(r.deletions[first:], bars) {
		return since, false
	}
	return r.fence, true
}

// barsOf returns the test of whether a deletion bars an entry, or nil if the entry's series are not known.
func (sh *Shard) barsOf(entry []byte) func(recentDeletion) bool {
	var b batch.Batch
	if b.Decode(entry) != nil {
		return nil
	}
	series, ok := sh.seriesOf(&b)
	if !ok {
		return nil
	}
	if b.Deletion == nil {
		return func(d recentDeletion) bool { return d.maySelect(series) }
	}
	owner, hasOwner := tenantOf(b.Deletion)
	return func(d recentDeletion) bool {
		if hasOwner && !d.mayConcern(owner) {
			return false
		}
		return len(entry) > maxRecentBytes || d.mayOverlap(b.Deletion) // Comparing takes the product of their sizes.
	}
}

func (d recentDeletion) mayConcern(id tenant.ID) bool { return !d.hasOwner || d.owner == id }

func (d recentDeletion) mayOverlap(other *batch.Deletion) bool {
	var b batch.Batch
	if d.entry == nil || b.Decode(d.entry) != nil {
		return true
	}
	for _, own := range b.Deletion.Selectors {
		for _, ms := range other.Selectors {
			if !rulesOut(own, ms) && !rulesOut(ms, own) {
				return true
			}
		}
	}
	return false
}

// rulesOut reports whether one selector asks for a label's value that another does not match.
func rulesOut(one, other []*labels.Matcher) bool {
	for _, asked := range one {
		rejects := func(m *labels.Matcher) bool { return m.Name == asked.Name && !m.Matches(asked.Value) }
		if asked.Type == labels.MatchEqual && slices.ContainsFunc(other, rejects) {
			return true
		}
	}
	return false
}

func (d recentDeletion) maySelect(series []labels.Labels) bool {
	if d.entry == nil {
		return slices.ContainsFunc(series, func(lset labels.Labels) bool { return d.mayConcern(tenant.OfMetric(lset.Get("__name__"))) })
	}
	var b batch.Batch
	if b.Decode(d.entry) != nil {
		return true
	}
	return slices.ContainsFunc(b.Deletion.Selectors, func(ms []*labels.Matcher) bool { return selectsAny(ms, series) })
}

// OldestFence returns the first fence from which Spares passes an entry, and a time by which that had been applied.
func (sh *Shard) OldestFence(entry []byte) (fence uint64, by time.Time) {
	r := sh.recent.Load()
	if r == nil {
		return 0, time.Now()
	}
	bars := sh.barsOf(entry)
	if bars == nil {
		return r.fence, r.at
	}
	fence, by = r.fence, r.at
	for _, d := range slices.Backward(r.deletions) {
		if bars(d) {
			break
		}
		fence, by = d.before, d.beforeAt
	}
	return fence, by
}

// seriesOf returns the labels of an entry's series, unless it has a ref that names none.
func (sh *Shard) seriesOf(b *batch.Batch) (series []labels.Labels, ok bool) {
	refs := map[batch.Ref]bool{}
	runs := b.Runs
	for i, f := range b.Floats {
		for len(runs) > 0 && runs[0].Floats <= i {
			runs = runs[1:]
		}
		if len(runs) == 0 || !isEnd(runs[0].Claim) {
			refs[f.Ref] = true
		}
	}
	for _, h := range b.Histograms {
		refs[h.Ref] = true
	}
	series = slices.Clone(b.Defines)
	for _, s := range b.Exemplars {
		series = append(series, s.Labels)
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for ref := range refs {
		if ref.Provisional() {
			continue
		}
		if sh.err != nil || sh.live.byRef(ref) == nil {
			return nil, false
		}
		series = append(series, sh.live.labels(ref.Slot()))
	}
	return series, true
}

// isEnd reports whether a claim asks to end an OTLP series. That marks only samples that are still stored, so it can undo no deletion.
func isEnd(c *batch.Claim) bool {
	return c != nil && (c.Act == batch.EndFormer || c.Act == batch.EndOtherVersions)
}

func selectsAny(ms []*labels.Matcher, series []labels.Labels) bool {
	return slices.ContainsFunc(series, func(lset labels.Labels) bool {
		return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(lset.Get(m.Name)) })
	})
}
