package member

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// listingLease is for how long after a heartbeat the leader surely keeps a gateway in the map. Unless an operator
// decommissions it, the leader takes one out only after four seconds of silence or more.
const listingLease = 3500 * time.Millisecond

// A listing is a time throughout which the cluster's newest map has this member.
type listing struct{ since, until time.Time }

// renewed follows a heartbeat that the leader has admitted. l may be nil.
func (l *listing) renewed(sent, answered time.Time) *listing {
	next := &listing{since: answered, until: sent.Add(listingLease)}
	if l != nil && answered.Before(l.until) {
		next.since = l.since
	}
	return next
}

// ListedSince returns a time from which the newest map has had this member until now. It returns false if the member cannot be sure
// that it is in that map, as when it reaches no controller.
func (a *Agent) ListedSince(now time.Time) (time.Time, bool) {
	l := a.listing.Load()
	if l == nil || !now.Before(l.until) {
		return time.Time{}, false
	}
	return l.since, true
}

// LeadersMap returns a map that the leading controller has had since the call, or nil if none answers at once.
func (a *Agent) LeadersMap() *cluster.Map {
	a.mu.Lock()
	admitted := a.admitted
	a.mu.Unlock()
	if !admitted || !a.fetch(probeTimeout) {
		return nil
	}
	return a.state().Map
}
