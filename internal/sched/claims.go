package sched

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// Any client can say that its query is a rule's. Where tenants share a gateway, that word alone puts at most Calm of a tenant's work,
// and one query more, ahead of the others' fresh queries. A real rule comes again, and is then established and needs no credit.
// Nothing is established during a flood, though. So a claim beyond the credit is demoted: it runs as a fresh query, but is refused
// only as a rule would be, until its own kind is a flood.

// claims is what believes goes by.
type claims struct {
	work        tenant.Shares // the costs of the open queries that are rules only by their senders' word
	demotedWork tenant.Shares // the costs of the open queries that were demoted
	demoted     atomic.Int64  // their number
	lastTenant  atomic.Uint64 // a hash, or 0
	mixed       atomic.Int64  // when a query last followed another tenant's
}

func (c *claims) meet(owner tenant.Scope, now time.Duration) {
	hash := maphash.String(seed, string(owner)) | 1
	if c.lastTenant.Load() != hash && c.lastTenant.Swap(hash) != 0 {
		c.mixed.Store(int64(now))
	}
}

// believes reports whether a tenant's next query is a rule's if its client says so.
func (a *Admission) believes(owner tenant.Scope) bool {
	return !a.lately(&a.claims.mixed) || a.claims.work.Of(owner).Own < int64(Calm)
}

func (a *Admission) hasRoomForDemoted(owner tenant.Scope) bool {
	return a.claims.demoted.Load() < a.maxOpen && a.claims.demotedWork.Of(owner).Own < int64(hopeless)
}

// JudgesAsRule reports whether a tenant's next query is refused only as a rule would be, if its client calls it one.
func (a *Admission) JudgesAsRule(owner tenant.Scope) bool {
	return a.believes(owner) || a.hasRoomForDemoted(owner)
}
