package leader

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// Status describes the fleet. A member that has fallen silent shows as down even if the map cannot be changed to say so.
func (l *Leader) Status(now time.Time) controlapi.ClusterStatus {
	m := l.state.Map
	if m == nil { // show who has joined so far
		m = &cluster.Map{Layout: l.cfg.Layout, Members: map[cluster.ID]cluster.Member{}}
		for id, s := range l.sessions {
			mb := s.member
			if s.fresh(now) {
				mb.State = cluster.Up
				m.Members[id] = mb
			}
		}
	}
	st := controlapi.StatusOf(m, l.loads)
	warning, trouble := l.clockTrouble(now)
	st.Leader, st.PlanVersion, st.Note = l.cfg.Self.ID, l.state.Plan().Version, cmp.Or(l.note(now), warning)
	st.Headroom = l.Headroom()
	l.describeWidening(now, &st.Widening)
	st.NoteWarming(m, l.warmth())
	stuck := now.Sub(l.lastRound)
	timeout := l.timeout(now)
	for i := range st.Members {
		mb := &st.Members[i]
		s := l.sessions[mb.ID]
		if mb.State == cluster.Down && mb.DownSince > 0 {
			mb.DownFor = l.Clock(now).Milliseconds() - mb.DownSince
		}
		if s.fresh(now) {
			mb.Troubles = s.troubles
			mb.Notices = s.notices
			st.Waits = append(st.Waits, s.waits...)
		}
		headway := l.headways[mb.ID]
		noHeadway := headway.trouble(mb.Member)
		mb.Stuck = noHeadway != nil
		mb.Troubles = slices.Concat(mb.Troubles, noHeadway, headway.drops.trouble(now, mb.Member))
		if k := l.knocks[mb.ID]; l.knocking(mb.ID) && k.refusal != nil {
			mb.Troubles = append(mb.Troubles, "a new process has asked to take its place: "+k.refusal.Error())
		}
		mapStands := stuck > stall || (l.state.Map != nil && !l.hearing.settled)
		if stuck > stall && mb.ID == st.Leader {
			mb.Troubles = []string{fmt.Sprintf("it leads, but has been waiting for %s to commit; check the controllers' disks", stuck.Round(time.Second))}
		} else if mapStands && l.silence(now, mb.ID) >= timeout {
			mb.State = cluster.Down
		}
		if trouble != "" && mb.ID == st.Leader {
			mb.Troubles = append(slices.Clip(mb.Troubles), trouble)
		}
		if s != nil {
			mb.Forked = s.forked
			if !s.unversioned {
				mb.SetPlanVersion(s.applied)
			}
		}
	}
	slices.Sort(st.Waits)
	st.Waits = slices.Compact(st.Waits)
	return st
}

// note says what the leader is waiting for, if anything.
func (l *Leader) note(now time.Time) string {
	switch {
	case l.exam.of != nil:
		return "the controller is adopting a newer map or plan from a member"
	case l.state.Map == nil:
		return fmt.Sprintf("the cluster starts once %d nodes have joined (the controller's --nodes), and %d have", l.cfg.ExpectNodes, len(l.newcomers(now)))
	case !l.hearing.heard:
		return "the controller is waiting to hear from the nodes"
	case l.holdsFloor(l.state.Map):
		return "no sample expires, because the nodes that are down may know of a longer retention; start or decommission them, or run `tidemark retention LENGTH --yes --now`"
	case !l.hearing.sure:
		return "the controller is waiting for a member that has a newer map or plan than its own"
	}
	return ""
}
