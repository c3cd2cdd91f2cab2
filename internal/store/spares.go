package store

import (
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
)

// Each deletion moves the shard's fence (delete.go), and Apply ignores entries that name an older fence. By itself that would
// make gateways repeat every write that was under way, and frequent deletions could keep a distant gateway from writing at all.
// So the shard remembers its recent deletions. If they spare an entry, by selecting none of its series, the primary stamps it
// with the new fence.

// maxRecentBytes bounds the remembered deletions. It is meant to hold all that come within a round trip to a distant gateway.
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

// noteFence updates sh.recent. Apply calls it after the shard's first entry and after each deletion, with that entry.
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

// Spares reports whether an entry that names the fence since may be stamped with the present fence, which it returns. A write may
// if no deletion in between selects any of its series. A deletion may if all in between are of other tenants. Copies can differ
// in which deletions they remember.
func (sh *Shard) Spares(entry []byte, since uint64) (fence uint64, ok bool) {
	r := sh.recent.Load()
	if r == nil || r.fence == since {
		return since, r != nil
	}
	first := slices.IndexFunc(r.deletions, func(d recentDeletion) bool { return d.before == since })
	if first < 0 || slices.ContainsFunc(r.deletions[first:], sh.barring(entry)) {
		return since, false
	}
	return r.fence, true
}

// OldestFence returns the first fence from which Spares would pass an entry, and a time by which that had been applied.
func (sh *Shard) OldestFence(entry []byte) (fence uint64, by time.Time) {
	r := sh.recent.Load()
	if r == nil {
		return 0, time.Now()
	}
	bars := sh.barring(entry)
	fence, by = r.fence, r.at
	for _, d := range slices.Backward(r.deletions) {
		if bars(d) {
			break
		}
		fence, by = d.before, d.beforeAt
	}
	return fence, by
}

// barring returns a function that reports whether an entry must not pass a deletion.
func (sh *Shard) barring(entry []byte) func(recentDeletion) bool {
	var b batch.Batch
	if b.Decode(entry) != nil {
		return func(recentDeletion) bool { return true }
	}
	series, ok := sh.seriesOf(&b)
	return func(d recentDeletion) bool {
		var old batch.Batch
		switch {
		case !ok || old.Decode(d.entry) != nil:
			return true
		case b.Deletion != nil:
			return !ofDifferentTenants(old.Deletion, b.Deletion)
		}
		return slices.ContainsFunc(old.Deletion.Selectors, func(ms []*labels.Matcher) bool { return selectsAny(ms, series) })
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
