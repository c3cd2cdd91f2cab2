package host

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// How long a gateway is waited for. A failover proposes its view half a second before leases have lapsed, so the shorter
// wait costs writes nothing. A shard whose members have all restarted is the likelier to have gone back.
const (
	witnessTimeout = 250 * time.Millisecond
	resumeTimeout  = time.Second
)

// A gateway keeps what it saw on its disk, and after a stop of the whole cluster it may start later than the nodes. So such a shard
// waits for the first gateway, without which it has no client anyway, and then a little for the rest.
const firstWitnessWait, otherWitnessesWait = time.Minute, 10 * time.Second

// witnessed leaves out the proposals that would forget a write which a gateway saw acknowledged. A gateway that does not
// answer is passed over in the end, since any may be gone for good.
func (h *Host) witnessed(m *cluster.Map, proposals []cluster.Proposal) []cluster.Proposal {
	shards, timeout := make(batch.Inquiry, len(proposals)), witnessTimeout
	for i, p := range proposals {
		shards[i] = p.Shard
		if p.Resumes != nil {
			timeout = resumeTimeout
		}
	}
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	gateways := m.WithRole(cluster.Gateway)
	replies := shards.Ask(ctx, h.cfg.Pool.Call, m.Cluster, gateways)
	heard := 0
	for _, a := range replies {
		heard += min(len(a.Positions), 1)
	}
	var kept []cluster.Proposal
	for i, p := range proposals {
		if old := &m.Shards[p.Shard].View; p.Resumes != nil && len(old.InSync) > 1 && !old.Fresh && h.rollCall.waits(heard, len(gateways), h.now()) {
			continue
		}
		g := slices.IndexFunc(replies, func(a batch.Acked) bool { return i < len(a.Positions) && p.Forgets(a.Positions[i]) })
		if g < 0 {
			kept = append(kept, p)
		} else {
			h.objection.note(gateways[g].ID, h.now())
		}
	}
	return kept
}

// rollCall is the latest run of tries to hear every gateway.
type rollCall struct {
	mu          sync.Mutex
	until, last time.Duration
	answered    bool
}

// waits takes the outcome of a try, and reports whether the silent gateways are still waited for.
func (r *rollCall) waits(heard, gateways int, now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if heard == gateways {
		r.until = 0
		r.last = 0
		return false
	}
	if r.last == 0 || now-r.last > otherWitnessesWait {
		r.until = now + firstWitnessWait
		r.answered = false
	}
	if heard > 0 && !r.answered {
		r.until = now + otherWitnessesWait
		r.answered = true
	}
	r.last = now
	return now < r.until
}

// open reports whether a wait is under way.
func (r *rollCall) open(now time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return now < r.until && now-r.last <= objectionLasts
}

// objectionLasts is longer than a round of proposals. An objection that lasts no longer is to a map that was merely old.
const objectionLasts = 3 * time.Second

// objection is the latest run of proposals that were held back.
type objection struct {
	mu          sync.Mutex
	by          cluster.ID
	first, last time.Duration
}

func (o *objection) note(by cluster.ID, now time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.by == "" || now-o.last > objectionLasts {
		o.first = now
	}
	o.by = by
	o.last = now
}

// standing returns the gateway that keeps objecting, or "".
func (o *objection) standing(now time.Duration) cluster.ID {
	o.mu.Lock()
	defer o.mu.Unlock()
	if now-o.last > objectionLasts || o.last-o.first < objectionLasts {
		return ""
	}
	return o.by
}
