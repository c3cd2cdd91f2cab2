package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// Probe is what came of a call to a member's last address.
type Probe struct {
	There   controlapi.From // who answered, if anyone
	Hung    bool            // the call timed out
	Refused bool            // nothing listens there
	Moved   bool            // the caller has the very folder that the member had there, and no copy
}

// CheckGone makes sure that a member has left its last address before the caller uses its id at another.
func (l *Leader) CheckGone(now time.Time, known cluster.Member, caller controlapi.From, p Probe) error {
	if p.There.ID == known.ID && p.There.Boot != caller.Boot {
		return fault.Invalid("%s is already running at %s, as process %d", known.ID, known.Address, known.PID)
	}
	heard, silence := time.Time{}, 2*controlapi.BeatInterval
	if p.Hung { // perhaps only paused
		heard, silence = l.began, DownAfter
	}
	if s := l.sessions[known.ID]; s != nil {
		heard = s.heard
	}
	if now.Sub(heard) < silence {
		return fault.Refused("%s may still be running at %s", known.ID, known.Address)
	}
	l.knocks[known.ID] = now
	if other := l.silentPartner(now, known.ID); other != "" && !p.Refused && !p.Moved && p.There.ID == "" {
		return fault.Refused("%s may still be running at %s, cut off together with %s; start %[3]s, or bring this node back with its own volume, or have its old address refuse connections", known.ID, known.Address, other)
	}
	return nil
}

// silentPartner returns a node with which a former process of id could still be trading read leases. The new process would
// count as a whole copy, so the view would drop that node as if it were the only one to be missing.
func (l *Leader) silentPartner(now time.Time, id cluster.ID) cluster.ID {
	m := l.state.Map
	if m == nil || m.Members[id].WrittenOff {
		return ""
	}
	silent := func(other cluster.ID) bool {
		heard := l.knocks[other]
		if s := l.sessions[other]; s != nil && s.heard.After(heard) {
			heard = s.heard
		}
		return other != id && now.Sub(heard) >= 2*controlapi.BeatInterval && !m.Members[other].WrittenOff
	}
	for i := range m.Shards {
		if v := &m.Shards[i].View; v.Has(id) || v.Dropped.Has(id) {
			members := slices.Concat(v.InSync, v.Dropped)
			if i := slices.IndexFunc(members, silent); i >= 0 {
				return members[i]
			}
		}
	}
	return ""
}
