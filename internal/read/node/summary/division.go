package summary

import (
	"reflect"
	"slices"
	"sync/atomic"

	"harborline.example/tidemark/internal/cluster"
)

// An allotment is this node's part of the summaries of a shard that has a cluster.Division. nil is all of them.
// A feed has no part for a summary outside its allotment, and says that it does not follow that summary.
type allotment struct {
	self    cluster.ID
	shard   cluster.Shard // only its Division and Handover
	owed    uint64        // the seq of the newest summary when the node learned of the allotment
	covered atomic.Bool   // those of the allotment up to owed have been warm
}

func (h *allotment) has(s *summary) bool { return h == nil || h.shard.Keeps(h.self, s.keptBy) }

// isNone reports whether the node has yet to be given a part, or has handed all of it over.
func (h *allotment) isNone() bool { return h != nil && !h.shard.Keeps(h.self, cluster.Everywhere) }

// isChanging reports whether the shard's summaries are being handed over.
func (h *allotment) isChanging() bool { return h != nil && h.shard.Handover != nil }

// followDivision gives a shard and its feeds the allotment that a map says.
func (k *Keeper) followDivision(sh *shard, mapped *cluster.Shard, feeds []*feed) {
	var next *allotment
	if mapped.Division != nil {
		next = &allotment{self: k.cfg.Self, shard: cluster.Shard{Division: mapped.Division, Handover: mapped.Handover}, owed: k.seq}
	}
	was := sh.allotment.Load()
	if was == next || (was != nil && next != nil && reflect.DeepEqual(was.shard, next.shard)) {
		return
	}
	for _, f := range feeds {
		if f.shard != sh {
			continue
		}
		gained, lost := f.setAllotment(next)
		for _, p := range lost {
			p.release()
		}
		for _, p := range gained {
			k.warmerOf(p).push(job{urgency: backfillRecent, seq: p.seq, feed: f, part: p, start: true})
		}
	}
	sh.allotment.Store(next) // Only now do the feeds' cold parts show what the allotment lacks.
}

// setAllotment returns the parts that the caller must start, and those that it must release. A summary gets its part in the same step
// as it enters the allotment, since a followed summary with no part is taken to have no series here.
func (f *feed) setAllotment(next *allotment) (gained, lost []*part) {
	f.mu.Lock()
	defer f.mu.Unlock()
	isOpen := f.followLocked()
	was := f.allotment
	f.allotment = next
	if !isOpen { // It has started nothing, or it will never answer again.
		return nil, nil
	}
	for _, s := range f.family.summaries {
		if s.seq > f.started.Load() {
			break
		}
		i, found := f.findLocked(s)
		switch {
		case found && !next.has(s):
			f.detachLocked(f.parts[i])
			lost = append(lost, f.parts[i])
			f.parts = slices.Delete(f.parts, i, i+1)
		case !was.has(s) && next.has(s):
			f.parts = slices.Insert(f.parts, i, newPart(s, f))
			gained = append(gained, f.parts[i])
		}
	}
	return gained, lost
}

func (f *feed) keeps(s *summary) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.allotment.has(s)
}

// TakenOver returns, by shard, the number of each handover for which this node covers its part. Summaries that have come since the
// handover began do not count, since under churn one of them is always warming. Its old and new keepers warm those side by side.
func (k *Keeper) TakenOver() map[cluster.ShardID]uint64 {
	st := k.state.Load()
	numbers := map[cluster.ShardID]uint64{}
	for _, sh := range st.shards {
		if h := sh.allotment.Load(); h.isChanging() && st.covers(sh, h) {
			numbers[sh.id] = h.shard.Handover.Number
		}
	}
	return numbers
}

// isTakingOver reports whether a handover waits for this node.
func (st *state) isTakingOver(id cluster.ShardID) bool {
	sh := st.shard(id)
	if sh == nil {
		return false
	}
	h := sh.allotment.Load()
	return h.isChanging() && !st.covers(sh, h)
}

func (st *state) covers(sh *shard, h *allotment) bool {
	if h.covered.Load() {
		return true
	}
	isCold := func(f *feed) bool { return f.shard == sh && !f.warm(max(sh.owed, h.owed), nil) }
	if sh.store == nil || slices.ContainsFunc(st.feeds, isCold) {
		return false
	}
	h.covered.Store(true)
	return true
}
