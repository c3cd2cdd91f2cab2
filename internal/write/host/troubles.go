package host

import (
	"fmt"
	"time"

	"harborline.example/tidemark/internal/write/replica"
)

// diskFailure is a write that failed.
type diskFailure struct {
	err   error
	until time.Duration // it is shown, by when it has been tried again
}

// noteDiskFailure counts a failed write that will be tried again after a while.
func (h *Host) noteDiskFailure(err error, retry time.Duration) {
	h.metrics.diskErrors.Inc()
	h.diskFailure.Store(&diskFailure{err, h.now() + retry + 2*time.Second})
}

// noteDamage logs and counts stored data that cannot be read back.
func (h *Host) noteDamage(what string, attrs ...any) {
	h.damages.Add(1)
	h.cfg.Logger.Error(what, attrs...)
}

// Troubles says what an operator should know is wrong with this node itself.
func (h *Host) Troubles() (troubles []string) {
	if f := h.diskFailure.Load(); f != nil && h.now() < f.until {
		troubles = append(troubles, fmt.Sprintf("it cannot write to its disk, and will go on by itself once it can: %v", f.err))
	}
	if !h.capacity.suffices(h.cfg.ID) {
		troubles = append(troubles, "its disk is nearly full, and a shard with fewer than two other copies takes no samples; `tidemark retention` and `tidemark delete` make room")
	}
	var census replica.ShardCounts
	h.step(func(n *replica.Node) { census = n.Census() })
	if census.Outpaced > 0 {
		troubles = append(troubles, fmt.Sprintf("it takes far longer over writes than its peers, so %d of its shards go on without it; check its disk and its load", census.Outpaced))
	}
	if census.Forked > 0 {
		troubles = append(troubles, fmt.Sprintf("%d of its shards have acknowledged samples that the other replicas have lost, so it keeps them and stays out; to give them up, empty its data folder", census.Forked))
	}
	if err := h.cfg.Store.Cramped(); err != nil {
		troubles = append(troubles, err.Error())
	}
	return troubles
}

// Notices says what senders do that this node refuses.
func (h *Host) Notices() []string {
	if text := h.series.trouble(); text != "" {
		return []string{text}
	}
	return nil
}

// Waits says why some of this node's shards cannot go on, unless they wait for a node that is down. The texts do not name
// this node, which may be sound, so those of all nodes can be shown as one.
func (h *Host) Waits() (waits []string) {
	var counts replica.ShardCounts
	h.step(func(n *replica.Node) { counts = n.Census() })
	if h.rollCall.open(h.now()) {
		waits = append(waits, "some shards wait a little for the gateways, which know how far their disks must reach; start those that are down")
	} else if counts.Lacking > 0 {
		waits = append(waits, "some shards wait for a replica that has all their samples; their nodes are up, so check that each has its data volume. "+
			"If those samples are gone for good, see `tidemark accept-loss`")
	}
	if g := h.objection.standing(h.now()); g != "" {
		waits = append(waits, fmt.Sprintf("some shards wait, because gateway %s saw writes acknowledged that their disks lack; start the nodes "+
			"that are down, and check that each has its latest data volume. If those writes are gone for good, see `tidemark accept-loss`", g))
	}
	if err := h.redoFailure.Load(); err != nil && *err != nil {
		waits = append(waits, fmt.Sprintf("some shards wait after a loss to hear from every gateway what it has deleted (%v); "+
			"start or mend that gateway, or decommission it and repeat its deletions", *err))
	}
	return append(waits, h.salvageWaits()...)
}
