package leader

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
)

const (
	// MaxInlineMap is the most bytes of the map that ride on a beat's reply. The member fetches more on the bulk lane.
	MaxInlineMap = 256 << 10
	// maxInlinePlan is the same for the plan, but in all the replies of one push together.
	maxInlinePlan = 512 << 10
	// teamSize is how many nodes share a relay. It is the square root of the largest fleet, so that neither the leader
	// nor a relay sends a version more than about that often.
	teamSize = 32
)

// Parcel is what one member lacks. Its methods may encode a whole map or plan and need no Leader, so they may run
// beside other calls.
type Parcel struct {
	state   *feed.State // nil if there is nothing to give
	have    feed.Stamp
	rejoins bool // it has another history, and needs the whole plan from the leader itself
	inline  int  // the most bytes of the plan to put in a reply
	relay   string
}

// Answer returns the reply to a beat, for the parcel to complete.
func (l *Leader) Answer(now time.Time, b controlapi.Beat) (controlapi.BeatReply, Parcel) {
	s := l.sessions[b.ID]
	if s == nil || s.boot != b.Boot {
		return controlapi.BeatReply{Leads: true, WantFull: true}, Parcel{}
	}
	s.news = false
	reply := controlapi.BeatReply{Leads: true, WantFull: !s.reports.unbroken, Forked: s.forked, Admitted: l.serves(s), Wanted: l.wanted(s)}
	reply.Skew = l.nodesClock.skew(s.clock, s.heard)
	reply.SkewUnknown = !l.nodesClock.IsAgreed()
	if reply.Admitted && l.hearing.sure {
		reply.Newest = new(l.state.Plan().Version)
	}
	if !reply.Admitted || b.Fetching {
		return reply, Parcel{}
	}
	if b.FetchingPlan {
		b.Have.Plan = l.state.Plan().Version
	}
	return reply, l.Parcel(now, b.From)
}

// Parcel returns what a member lacks.
func (l *Leader) Parcel(now time.Time, from controlapi.From) Parcel {
	p, version := Parcel{state: l.pushed(), have: from.Have, inline: maxInlinePlan / max(len(l.sessions), 1)}, l.state.Plan().Version
	switch s := l.sessions[from.ID]; {
	case from.Have.Plan >= version:
	case s == nil || l.offered(s) < version || (s.forked && !l.hearing.upheld):
		p.have.Plan = version
	case s.forked:
		p.rejoins = true
	case l.halted == nil:
		p.relay = l.relayOf(now, from.ID)
	}
	return p
}

// Update returns the map, and the plan if that is small. Otherwise it says where to fetch the plan.
func (p Parcel) Update() (feed.Update, *controlapi.PlanSource) {
	if p.state == nil {
		return feed.Update{}, nil
	}
	if !p.rejoins && !p.state.Plans.Exceeds(p.have.Plan, p.inline) {
		if u := p.state.Since(p.have); (feed.Update{Plan: u.Plan}).Size() <= p.inline {
			return u, nil
		}
	}
	p.have.Plan = p.state.Plan().Version
	return p.state.Since(p.have), &controlapi.PlanSource{Relay: p.relay, Want: p.state.Stamp()}
}

// Plan returns the state whose plan the member may fetch from the leader, and the version that it can go on from.
func (p Parcel) Plan() (state *feed.State, from uint64) {
	if p.rejoins {
		return p.state, feed.NoPlan
	}
	return p.state, p.have.Plan
}

// relayTeams is the nodes in order of id. Each run of teamSize is a team, whose connections last from push to push.
type relayTeams struct {
	of    *cluster.Map
	nodes []cluster.ID
}

// relayOf returns the address of the first fit node in a member's team, or "" if the member is that node or has no team.
func (l *Leader) relayOf(now time.Time, id cluster.ID) string {
	if m := l.state.Map; m != l.teams.of {
		l.teams = relayTeams{of: m}
		for _, mb := range m.WithRole(cluster.Node) {
			l.teams.nodes = append(l.teams.nodes, mb.ID)
		}
	}
	if i, ok := slices.BinarySearch(l.teams.nodes, id); ok {
		for _, other := range l.teams.nodes[i-i%teamSize : i] {
			if s := l.sessions[other]; s != nil && now.Sub(s.heard) < 2*controlapi.BeatInterval && !s.forked && l.serves(s) {
				return s.member.Address
			}
		}
	}
	return ""
}
