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
	Taken   bool            // the caller has that address itself, so the name may lead to another machine now
	Here    bool            // and it has it in the same network, so nothing else listens there
}

// CheckGone makes sure that a member has left its last address before the caller uses its id at another, or on another machine.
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
	ended := p.Moved || p.Here || !p.Taken && (p.Refused || p.There.ID != "")
	if l.knocks[known.ID] = (knock{now, ended || l.knocks[known.ID].clearedAt(now)}); ended && !l.forgetful(known, p.Moved) {
		return nil
	}
	const advice = "start %[2]s as it was, or decommission it if its old process is gone for good, or bring this node back with its own volume"
	switch other := l.silentPartner(now, known.ID); {
	case other == "":
		return nil
	case ended:
		return fault.Refused("%s has another folder than it had, and only %s may know what became of their shards; "+advice, known.ID, other)
	case p.Taken:
		return fault.Refused("%s may still be running on its last machine, cut off together with %s; "+advice, known.ID, other)
	default:
		return fault.Refused("%[1]s may still be running at %[3]s, cut off together with %[2]s; "+advice+", or have its old address refuse connections", known.ID, other, known.Address)
	}
}

// forgetful reports whether a node may have lost a view that our log lacks too: this term has never heard from the folder that it
// had. It would pass for fenced, and its shards could go on without a silent member that has the only copy of later writes.
func (l *Leader) forgetful(known cluster.Member, sameFolder bool) bool {
	return known.Network != "" && !sameFolder && l.sessions[known.ID] == nil
}

// knock is a member's last request to be admitted in another place.
type knock struct {
	at      time.Time
	cleared bool // its former process has ended, or all of a view have moved
}

func (k knock) recent(now time.Time) bool    { return now.Sub(k.at) < 2*controlapi.BeatInterval }
func (k knock) clearedAt(now time.Time) bool { return k.cleared && k.recent(now) }

// silentPartner returns a node with which a former process of id could still be trading read leases. The new process would
// count as a whole copy, so the view would drop that node as if it were the only one to be missing. One that is being replaced
// too is no better, unless the whole view is: that is a cluster which moves.
func (l *Leader) silentPartner(now time.Time, id cluster.ID) cluster.ID {
	m := l.state.Map
	if m == nil || m.Members[id].WrittenOff {
		return ""
	}
	unheard := func(other cluster.ID) bool {
		s := l.sessions[other]
		return (s == nil || now.Sub(s.heard) >= 2*controlapi.BeatInterval) && !m.Members[other].WrittenOff && !l.knocks[other].clearedAt(now)
	}
	stays := func(other cluster.ID) bool { return !l.knocks[other].recent(now) && !m.Members[other].WrittenOff }
	var moving []cluster.ID
	for i := range m.Shards {
		v := &m.Shards[i].View
		if !v.Has(id) && !v.Dropped.Has(id) {
			continue
		}
		members := slices.Concat(v.InSync, v.Dropped)
		if !slices.ContainsFunc(members, stays) {
			moving = append(moving, members...)
		} else if i := slices.IndexFunc(members, func(other cluster.ID) bool { return other != id && unheard(other) }); i >= 0 {
			return members[i]
		}
	}
	for _, other := range moving {
		l.knocks[other] = knock{l.knocks[other].at, true}
	}
	return ""
}
