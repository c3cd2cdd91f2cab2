package consensus

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// Only a leader can give a new controller a seat. So if two of three controllers are replaced under new ids, the group never
// elects a leader. The new controllers say so in their logs, and the surviving one says so in `tidemark status`.

const reuseIDsAdvice = "start the controllers that are down, or if they are gone for good, " +
	"start each new controller with an empty folder and a dead controller's id as --id, and restart the others with the new --peers"

// applicant is a controller without a seat, and the time of its last hello.
type applicant struct {
	id    cluster.ID
	heard time.Time
}

// noteApplicant remembers the sender of a hello, if this member's group has no seat for the sender.
func (g *Group) noteApplicant(h Hello) {
	_, hasSeat := seat(g.Servers(), h.Member.ID)
	if h.Joining && !hasSeat && g.seated() {
		g.applicant.Store(&applicant{h.Member.ID, time.Now()})
	}
}

// JoinTroubles names a new controller that has lately asked for a seat, if this member knows of no leader to give one.
func (g *Group) JoinTroubles() []string {
	a := g.applicant.Load()
	if a == nil || time.Since(a.heard) > rumourLife || g.LeaderAddress() != "" {
		return nil
	}
	return []string{fmt.Sprintf("the new controller %s cannot join while no controller leads; %s", a.id, reuseIDsAdvice)}
}

// warnIfUnseated logs, once, which seats are silent in a leaderless group that has no seat for this member.
func (g *Group) warnIfUnseated(a *arrival, others []Hello) {
	if time.Since(a.began) < waitForAll {
		return
	}
	var silent []cluster.ID
	for _, h := range others {
		for _, s := range h.Servers {
			id := cluster.ID(s.ID)
			if id == g.cfg.Self.ID {
				return
			}
			answered := slices.ContainsFunc(others, func(o Hello) bool { return o.Member.ID == id })
			if !answered && !slices.Contains(silent, id) {
				silent = append(silent, id)
			}
		}
	}
	if len(silent) > 0 {
		a.unseated.Do(func() {
			g.cfg.Logger.Warn("this controller cannot join while no controller leads; "+reuseIDsAdvice, "down", silent)
		})
	}
}
