package leader

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// This file decides whether a new process may take over a member's id, when it comes from another address or machine. The old
// process may only be cut off. Together with a peer that is cut off too, it could go on renewing read leases and give stale
// answers, while the new process lets the shard take writes without them.
//
// A request for such an id is a knock. Unless the old process has surely ended, the leader marks it as Fenced in the map, so that
// nodes ignore its frames. The new process is admitted once the other members of its shards' views have reported that mark.

// Probe is what came of a call to a member's last address. No outcome of that call shows that the member has ended: a firewall
// can refuse it, and the address may lead to another machine now.
type Probe struct {
	There controlapi.From // who answered, if anyone
	Hung  bool            // the call timed out
	Moved bool            // the caller has the very folder that the member had there, and no copy
	Here  bool            // the caller has that address itself, in the same network, so nothing else listens there
}

// CheckGone makes sure that a member has left its last address before the caller uses its id at another, or on another machine.
func (l *Leader) CheckGone(now time.Time, known cluster.Member, caller controlapi.From, p Probe) error {
	if p.There.ID == known.ID && p.There.Boot != caller.Boot {
		return fault.Invalid("%s is already running at %s, as process %d", known.ID, known.Address, known.PID)
	}
	l.lastKnock = now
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
	// Releases up to 0.2.0 recorded no folder, and the upgrade from them begins with a stop of every member.
	p.Moved = p.Moved || (known.Folder == 0 && known.Network == "" && caller.Have.Cluster != "")
	ended := p.Moved || p.Here
	k := knock{at: now, ended: ended, here: p.Here, copied: caller.Have.Cluster != "" && !p.Moved}
	k.moves = k.copied && l.knocks[known.ID].moves && l.knocking(known.ID)
	l.knocks[known.ID] = k
	if ended && !l.forgetful(known, p.Moved) {
		return nil
	}
	other := l.silentPartner(now, known.ID)
	if other == "" {
		return nil
	}
	advice := fmt.Sprintf("start %s, or decommission it with --gone if it is gone for good, or bring this node back with its own volume", other)
	if l.knocking(other) {
		doubted := other
		if l.knocks[other].here {
			doubted = known.ID
		}
		advice = fmt.Sprintf("if the old process of %s has ended, say so with `tidemark decommission %[1]s --replaced`", doubted)
	}
	if ended {
		k.refusal = fault.Refused("%s has another folder than it had, and only %s may know what became of their shards; %s", known.ID, other, advice)
	} else {
		k.refusal = fault.Refused("%s may still be running where it was at %s, cut off together with %s; %s", known.ID, known.Address, other, advice)
	}
	l.knocks[known.ID] = k
	return k.refusal
}

// forgetful reports whether a node may have lost a view that our log lacks too: it comes with another folder, and this term has
// never heard from the old one. Package fence would count it as proof that no such view exists. Its shards could then go on
// without a silent member that has the only copy of later writes.
func (l *Leader) forgetful(known cluster.Member, sameFolder bool) bool {
	return known.Network != "" && !sameFolder && l.sessions[known.ID] == nil
}

// readmit forgets the nodes that an adopted map knows in another place or with another folder. The log had no such record when they were
// admitted, so their next heartbeats must pass CheckGone. They have shown what they have by now.
func (l *Leader) readmit() {
	for id, s := range l.sessions {
		known, listed := l.state.Map.Members[id]
		if listed && s.member.Role == cluster.Node && (s.member.Displaces(known) || (known.Network != "" && known.Folder != s.member.Folder)) {
			delete(l.sessions, id)
		}
	}
}

// knock is a member's last request to be admitted in another place.
type knock struct {
	at      time.Time
	ended   bool // the former process has surely ended
	here    bool // the new process has the former one's address and network
	copied  bool // it brings a copy of a folder: neither an empty one nor the very same
	moves   bool // all members of one of its views are moving, each with a copy of its folder
	refusal error
}

// fence marks the silent nodes that may still run, and whose ids others ask for. A heartbeat under that id ends the mark.
func (l *Leader) fence(now time.Time, m *cluster.Map) {
	for id, k := range l.knocks {
		if mb := m.Members[id]; mb.Role == cluster.Node && mb.Fenced == 0 && l.knocking(id) && !k.ended && !l.sessions[id].fresh(now) {
			mb.Fenced = uint32(l.cfg.Random()) | 1
			m.Members[id] = mb
		}
	}
}

// knocking reports whether a process has asked for an id, and none has been heard under it since. That does not lapse: one
// that is refused tries every controller that it knows, dead ones too, before it asks again.
func (l *Leader) knocking(id cluster.ID) bool {
	k, asked := l.knocks[id]
	return asked && (l.sessions[id] == nil || l.sessions[id].heard.Before(k.at))
}

// cleared reports whether a node is being replaced, and the process that asks for id need not wait for it. One that waits in its old place
// trades leases meanwhile, also with a former process of id.
func (l *Leader) cleared(other, id cluster.ID) bool {
	k := l.knocks[other]
	return l.knocking(other) && (k.ended || k.moves) && (!k.here || l.knocks[id].ended)
}

// silentPartner returns a node with which a former process of id could still be trading read leases, or "" if there is none. The
// new process would count as a whole copy, so the view would drop that node as if it were the only one missing.
//
// A node that the leader hears still counts until it has fenced the former process, since it may be cut off at any moment. So
// does a node that is being replaced too, unless the whole view is being replaced by copies, as when a cluster moves.
func (l *Leader) silentPartner(now time.Time, id cluster.ID) cluster.ID {
	m := l.state.Map
	if m == nil || m.Members[id].WrittenOff {
		return ""
	}
	unheard := func(other cluster.ID) bool {
		s := l.sessions[other]
		heard := s != nil && now.Sub(s.heard) < 2*controlapi.BeatInterval && (l.knocks[id].ended || slices.Contains(s.fences, m.Members[id].Fenced))
		return !heard && !m.Members[other].WrittenOff && !l.cleared(other, id)
	}
	stays := func(other cluster.ID) bool {
		wentAhead := l.knocks[id].moves && l.knocks[other].moves
		follows := l.knocking(other) && l.knocks[other].copied
		return !follows && !wentAhead && !m.Members[other].WrittenOff
	}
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
		k := l.knocks[other]
		k.moves = true
		l.knocks[other] = k
	}
	return ""
}
