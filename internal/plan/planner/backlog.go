package planner

import (
	"time"

	"harborline.example/tidemark/internal/plan"
)

// Every member applies a version at once, so a version has a bounded number of changes (MaxChanges). A round may decide far more,
// as when thousands of dashboards open together. The rest waits in a backlog, and goes out in further versions as fast as the
// members keep up.

const (
	// A round admits at most maxGrants and evicts at most maxEvictions. The next waits for its versions, for up to longestRound.
	maxGrants, maxEvictions = 20 * MaxChanges, 5 * MaxChanges
	longestRound            = 5 * Interval / 2
	// versionGap is the least time between two versions of one round.
	versionGap = 700 * time.Millisecond
	// maxLag is how many versions most members may lack when a round publishes its next.
	maxLag = 2
)

// A backlog has the decisions of a round that no version has carried yet. The next round discards it, and decides anew.
type backlog struct {
	reviewFrom plan.ID // the first summary that the round has yet to consider retiring, or 0
	evictions  []eviction
	grants     []*bid
}

type eviction struct {
	id     plan.ID
	reason string
}

func (b *backlog) empty() bool { return b.reviewFrom == 0 && len(b.evictions)+len(b.grants) == 0 }

// roundIsDueLocked reports whether it is time to decide anew.
func (pl *Planner) roundIsDueLocked(now time.Time) bool {
	pause := Interval
	if !pl.backlog.empty() {
		pause = longestRound
	}
	if now.Before(pl.listenUntil) || now.Sub(pl.published) < pause {
		return false
	}
	return !now.Before(pl.due) || pl.wants.ripened
}

// mayGoOnLocked reports whether it is time for a further version of the last round.
func (pl *Planner) mayGoOnLocked(now time.Time, p *plan.Plan, f plan.Fleet) bool {
	ownPlan := p.Version == pl.made.Version && len(p.History) > 0 && p.History[len(p.History)-1].Time == pl.made.Time
	if !ownPlan || p.Policy.Frozen {
		pl.backlog = backlog{}
	}
	if pl.backlog.empty() || now.Sub(pl.wentOn) < versionGap {
		return false
	}
	keepingUp := 0
	for _, version := range f.Applied {
		if version+maxLag >= p.Version {
			keepingUp++
		}
	}
	return most(keepingUp, len(f.Applied))
}

func most(some, all int) bool { return 10*some >= 9*all }

// goOn makes a further version of the last round. It costs time in proportion to its changes, and not to the plan.
func (r *planRound) goOn() {
	r.dropAbandoned()
	if r.backlog.reviewFrom != 0 {
		r.retire()
	}
	r.carryOut()
}

// carryOut evicts and then grants, as far as one version may.
func (r *planRound) carryOut() {
	r.counted = len(r.delta.Changes)
	left := &r.backlog
	for ; len(left.evictions) > 0 && !r.spent(); left.evictions = left.evictions[1:] {
		s := r.plan.Get(left.evictions[0].id)
		if s != nil && !s.Pinned && r.state(s) == plan.Active {
			r.evict(s, left.evictions[0].reason)
		}
	}
	for ; len(left.grants) > 0 && !r.spent(); left.grants = left.grants[1:] {
		b := left.grants[0]
		wanted, _ := r.wants.ripe.Get(b.Key)
		if wanted == b.want && r.isAllowed(b.want) && !r.credit(b.want, b.window) {
			r.grant(b)
		}
	}
}
