package sim

import (
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// deferral is how far a backup's store lags behind process.stores, which is what a read would see once it has caught up.
type deferral struct {
	lags    bool
	applied *state // meaningful while it lags
	failed  bool   // and the protocol has not heard of that yet
}

// maybeDefer leaves the entries of every other task for later. It draws no random number, so a seed keeps its faults.
func (p *process) maybeDefer(t *replica.Task) bool {
	id, d := t.Shard, &p.deferrals[t.Shard]
	if !t.MayDefer || !p.open[id] || len(t.Entries) == 0 || t.After.Index%2 == 0 {
		return false
	}
	if p.stores[id].position() != t.After {
		p.w.failf("%s may defer entries after %v, but shard %d is at %v", p.id, t.After, id, p.stores[id].position())
	}
	isAwaited := func(e replica.Entry) bool { return e.Client != nil && e.Client.(*client).status == 0 }
	if slices.ContainsFunc(t.Entries, isAwaited) {
		p.w.failf("%s may defer an entry of shard %d whose result a client waits for", p.id, id)
	}
	if !d.lags {
		d.lags = true
		d.applied = p.stores[id]
	}
	for _, e := range t.Entries {
		p.stores[id] = p.w.apply(id, p.stores[id], e.Pos, e.Data)
	}
	p.w.count["deferred task"]++
	return true
}

// applied returns what a shard's store has without catching up.
func (p *process) applied(id cluster.ShardID) *state {
	if d := &p.deferrals[id]; d.lags {
		return d.applied
	}
	return p.stores[id]
}

func (p *process) catchUp(id cluster.ShardID) { p.deferrals[id].lags = false }

// spoilDeferred has entries that the wounded node has acknowledged fail to apply.
func (w *world) spoilDeferred(*node) {
	p := w.wounded.procOrNil()
	if p == nil {
		return
	}
	p.enter(func() {
		for _, id := range w.shards() {
			if d := &p.deferrals[id]; d.lags && w.mayBreak() {
				w.note("deferred entries failed", p.id, id)
				*d = deferral{failed: true}
				p.open[id] = false
				p.core.Recheck(id)
			}
		}
	})
}

func (n *node) procOrNil() *process {
	if n == nil {
		return nil
	}
	return n.proc
}

func TestRandomFaultsWithDeferredEntriesThatFail(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		return append(w.faults(), w.spoilDeferred, w.spoilDeferred, w.spoilDeferred, w.holdUp)
	}, "deferred task", "deferred entries failed")
}
