package store

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
)

// maxRecentBytes of entries hold the deletions of a round trip to a distant gateway, however fast they come.
const maxRecentBytes = 8 << 10

// recent is the latest deletions that this copy has applied. It is replaced, never changed, and no checkpoint has it.
type recent struct {
	fence     uint64
	at        time.Time // when this copy learned of it
	deletions []recentDeletion
}

type recentDeletion struct {
	before   uint64 // the fence that it replaced
	beforeAt time.Time
	entry    []byte
}

// noteFence must follow the first entry, and each deletion, which it takes.
func (sh *Shard) noteFence(deletion []byte) {
	old := sh.recent.Load()
	next := &recent{fence: sh.Fence(), at: time.Now()}
	if old != nil && old.fence == next.fence {
		return
	}
	if old != nil {
		next.deletions = append(slices.Clone(old.deletions), recentDeletion{old.fence, old.at, slices.Clone(deletion)})
	}
	for i, bytes := len(next.deletions)-1, 0; i >= 0; i-- {
		bytes += len(next.deletions[i].entry) + 32
		if bytes > maxRecentBytes {
			next.deletions = slices.Clone(next.deletions[i+1:])
			break
		}
	}
	sh.recent.Store(next)
}

// Spares returns the present fence, if no deletion since an earlier one selects any series of an entry. That may then be
// stamped with it. A deletion passes only those of other tenants. Copies can differ in what they can tell.
func (sh *Shard) Spares(entry []byte, since uint64) (fence uint64, ok bool) {
	r := sh.recent.Load()
	if r == nil || r.fence == since {
		return since, r != nil
	}
	first := slices.IndexFunc(r.deletions, func(d recentDeletion) bool { return d.before == since })
	var b batch.Batch
	if first < 0 || b.Decode(entry) != nil {
		return since, false
	}
	series, ok := sh.seriesOf(&b)
	bars := func(d *batch.Deletion) bool {
		if b.Deletion != nil {
			return !ofDifferentTenants(d, b.Deletion)
		}
		return slices.ContainsFunc(d.Selectors, func(ms []*labels.Matcher) bool { return selectsAny(ms, series) })
	}
	for _, d := range r.deletions[first:] {
		var old batch.Batch
		if !ok || old.Decode(d.entry) != nil || bars(old.Deletion) {
			return since, false
		}
	}
	return r.fence, true
}

// OldestFence returns the first fence from which Spares can judge, and a time by which that had been applied.
func (sh *Shard) OldestFence() (fence uint64, by time.Time) {
	switch r := sh.recent.Load(); {
	case r == nil:
		return 0, time.Now()
	case len(r.deletions) == 0:
		return r.fence, r.at
	default:
		return r.deletions[0].before, r.deletions[0].beforeAt
	}
}

// seriesOf returns the labels of an entry's series, unless it has a ref that names none.
func (sh *Shard) seriesOf(b *batch.Batch) (series []labels.Labels, ok bool) {
	refs := map[batch.Ref]bool{}
	for _, f := range b.Floats {
		refs[f.Ref] = true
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

func selectsAny(ms []*labels.Matcher, series []labels.Labels) bool {
	return slices.ContainsFunc(series, func(lset labels.Labels) bool {
		return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(lset.Get(m.Name)) })
	})
}
