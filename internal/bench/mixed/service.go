package mixed

import (
	"slices"
	"strings"
	"time"
)

const (
	// gatewayStoodStill is in the refusal of a gateway that could not run for a second, which a busy machine causes too.
	gatewayStoodStill = "this gateway has just been paused"
	// backlogFor is how long after standing still a gateway takes each request for one that has waited.
	backlogFor = 3 * time.Second
	// rewarmsWithin is how long summaries get to warm up again after a deletion in their shards.
	rewarmsWithin = 5 * time.Second
)

// Failure is a request that got no reply or was refused. Whether a fault excuses it is for the caller to say.
type Failure struct {
	Exchange
	What string
	// IsDeletion marks a request that no fault is promised to spare.
	IsDeletion bool
}

// Failures leaves out the refusals that the manual allows around a deletion.
func (r *Record) Failures() (all []Failure) {
	for _, read := range r.Reads {
		if read.failed() && !read.Audit {
			all = append(all, Failure{Exchange: read.Exchange, What: string(read.Route) + " " + read.Expr})
		}
	}
	for _, w := range r.Writes {
		if w.failed() && !r.waitedThroughDeletion(w) {
			all = append(all, Failure{Exchange: w.Exchange, What: "write"})
		}
	}
	for _, d := range r.Deletions {
		isAllowed := d.HungUp || r.meetsDeletion(d.Tenant, &d.Exchange) || strings.Contains(d.Body, gatewayStoodStill)
		if d.failed() && !isAllowed {
			all = append(all, Failure{d.Exchange, "deletion of " + d.Selector, true})
		}
	}
	return all
}

// meetsDeletion reports whether another request was deleting a tenant's samples during an exchange.
func (r *Record) meetsDeletion(tenant string, e *Exchange) bool {
	return slices.ContainsFunc(r.Deletions, func(d Deletion) bool {
		isSame := d.Sent.Equal(e.Sent)
		d.Ended = d.sparesFrom()
		return d.Tenant == tenant && !isSame && d.overlaps(e)
	})
}

// waitedThroughDeletion reports whether a deletion met a wait of over a second: the write's own, or one that had just ended at its gateway.
func (r *Record) waitedThroughDeletion(w Write) bool {
	tenant := r.Series[w.Samples[0].Series].Tenant
	w.Sent = w.Sent.Add(-backlogFor)
	return slices.ContainsFunc(r.Writes, func(other Write) bool {
		hasWaited := other.Gateway == w.Gateway && other.Ended.Sub(other.Sent) > time.Second
		return hasWaited && other.overlaps(&w.Exchange) && r.meetsDeletion(tenant, &other.Exchange)
	})
}

// Refreshes returns the answers to panels, but for the misses just after a deletion of their tenant's samples.
func (r *Record) Refreshes() (all []*Read) {
	for i := range r.Reads {
		read := &r.Reads[i]
		mayRewarm := func(d Deletion) bool {
			d.Ended = d.sparesFrom().Add(rewarmsWithin)
			isRead := slices.Contains(strings.Split(read.Tenant, "|"), d.Tenant)
			return isRead && d.overlaps(&read.Exchange)
		}
		isExcused := read.Path() != "summary" && slices.ContainsFunc(r.Deletions, mayRewarm)
		if read.Panel && read.OK() && !isExcused {
			all = append(all, read)
		}
	}
	return all
}
