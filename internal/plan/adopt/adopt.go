// Package adopt is the rule by which a member moves from one plan version to the next. It has no I/O.
//
// A Chain takes versions in order and refuses forks. A Member decides when one of them may be used: once two
// witnesses, out of a few nodes chosen from the map, have it on their disks that the member has got that far. A
// restarted member may have an old or empty disk, so it uses nothing until it has asked its witnesses how far it had got.
// The version that a member uses therefore never goes back, even across restarts.
//
// The caller saves each new plan and says so with Saved, sends Claim to the witnesses, and reports what each of them
// does with Answered, Doubted or Failed. A witness keeps Facts. It too may have lost them in a restart, so it doubts its
// answer to a member until Knows says otherwise. When nodes join or leave, a member hands over from one circle to the next.
//
// A member's circle is the eight nodes that the map picks for it, up or down, and its witnesses are three nodes that are up. A
// node's wards are the members in whose circle it is. Begin with witness.go, and then Member.advance in this file.
package adopt

import (
	"maps"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
)

// Member is one process's progress, from its start. It is not safe for concurrent use.
type Member struct {
	// Invariant: applied is nil until the member has caught up, and then need <= applied.Version <= saved.Version.
	applied, saved *plan.Plan
	need           uint64

	witnesses []cluster.ID
	circle    []cluster.ID
	handover  handover
	answers   map[cluster.ID]uint64 // the version that each has on disk for this member
	failed    map[cluster.ID]bool
	doubtful  map[cluster.ID]bool // its answer may be lower than one that it gave before it restarted

	vouched   bool                // a controller has named a version that no member can have gone beyond
	vouchedAt uint64              // the first such version
	recalled  map[cluster.ID]bool // as a witness: the members that have told this process how far they had got
}

// Applied returns the plan to use, or nil until the member has caught up.
func (m *Member) Applied() *plan.Plan { return m.applied }

// Need returns the version that the member must reach before it uses any.
func (m *Member) Need() uint64 { return m.need }

// Surround names the member's Circle under the map that the next Saved is for.
func (m *Member) Surround(circle []cluster.ID) { m.circle = circle }

// asked returns the nodes whose answers count: the witnesses, the former circle during a handover, and in two cases the whole
// circle.
//   - The member is catching up with no controller, so it cannot know who its last witnesses were.
//   - A version waits, and too few witnesses are both in the circle and working. The map can have a node as up although nobody
//     can dial it, or its disk is full.
func (m *Member) asked() []cluster.ID {
	ids := slices.Clone(m.witnesses)
	working := slices.DeleteFunc(m.inCircle(m.witnesses), func(id cluster.ID) bool { return m.failed[id] })
	short := m.applied != m.saved && len(working) < min(len(m.circle), maxWitnesses)
	for _, id := range m.circle {
		if (short || (m.applied == nil && !m.vouched)) && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	for _, id := range m.handover.former {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

func (m *Member) inCircle(ids []cluster.ID) []cluster.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id cluster.ID) bool { return !slices.Contains(m.circle, id) })
}

// Saved reports that a plan is on this member's disk, or that the disk has refused it, with the map from which these witnesses were chosen.
func (m *Member) Saved(p *plan.Plan, witnesses []cluster.ID) {
	if m.answers == nil {
		m.answers = map[cluster.ID]uint64{}
		m.failed = map[cluster.ID]bool{}
		m.doubtful = map[cluster.ID]bool{}
	}
	m.saved = p
	m.witnesses = witnesses
	asked := m.asked()
	maps.DeleteFunc(m.answers, func(id cluster.ID, _ uint64) bool { return !slices.Contains(asked, id) })
	maps.DeleteFunc(m.failed, func(id cluster.ID, _ bool) bool { return !slices.Contains(asked, id) })
	// A map that changes the witnesses comes with the plan of its time, which stands in for what the old ones knew.
	m.require(p.Version)
	m.advance(p)
}

// Vouched reports the newest version of a controller that has heard from the fleet.
func (m *Member) Vouched(version uint64) {
	if !m.vouched {
		m.vouched = true
		m.vouchedAt = version
	}
	m.require(version)
	m.advance(m.saved)
}

// Claim returns the plan to announce, and the witnesses that are not known to have it on record, or may yet lose their doubts.
func (m *Member) Claim() (*plan.Plan, []cluster.ID) {
	return m.saved, slices.DeleteFunc(m.asked(), func(id cluster.ID) bool {
		return m.holds(id, m.saved) && (m.applied != nil || !m.doubtful[id]) && !m.handover.awaits(id)
	})
}

// Answered reports a witness's reply to the claim of p: the version that it has on disk for this member.
func (m *Member) Answered(witness cluster.ID, p *plan.Plan, version uint64) {
	m.answer(witness, p, version, false)
}

// Doubted is Answered for a witness that may have forgotten a higher version.
func (m *Member) Doubted(witness cluster.ID, p *plan.Plan, version uint64) {
	m.answer(witness, p, version, true)
}

func (m *Member) answer(witness cluster.ID, p *plan.Plan, version uint64, doubtful bool) {
	if !slices.Contains(m.asked(), witness) {
		return
	}
	delete(m.failed, witness)
	_, before := m.answers[witness]
	m.doubtful[witness] = doubtful && (m.doubtful[witness] || !before)
	m.answers[witness] = max(m.answers[witness], version)
	m.require(version)
	m.advance(p)
	m.advance(m.saved)
}

// Failed reports that a witness could not be reached.
func (m *Member) Failed(witness cluster.ID) {
	if slices.Contains(m.asked(), witness) {
		m.failed[witness] = true
		m.advance(m.saved)
	}
}

// Recalled reports that this witness's Facts have the saved version of a member that was using a plan when it was asked.
func (m *Member) Recalled(id cluster.ID) {
	if m.recalled == nil {
		m.recalled = map[cluster.ID]bool{}
	}
	m.recalled[id] = true
}

// Knows reports whether this witness, whose own plan has a version, answers a member with no less than any earlier
// process in its place did.
func (m *Member) Knows(id cluster.ID, own uint64) bool {
	return (m.vouched && own >= m.vouchedAt) || m.recalled[id]
}

func (m *Member) require(version uint64) {
	if m.applied == nil {
		m.need = max(m.need, version)
	}
}

func (m *Member) holds(witness cluster.ID, p *plan.Plan) bool {
	version, ok := m.answers[witness]
	return ok && version >= p.Version
}

func (m *Member) advance(p *plan.Plan) {
	if p == nil || p.Version < m.need || (m.applied != nil && p.Version <= m.applied.Version) {
		return
	}
	lacks := func(id cluster.ID) bool { return !m.holds(id, p) }
	holders := slices.DeleteFunc(m.asked(), lacks)
	circle := slices.DeleteFunc(slices.Clone(m.circle), lacks)
	// A quorum of the circle must hold the record too. The witnesses depend on who is up, which a process with an old disk cannot
	// know, but it can compute its circle.
	recorded := 2*len(holders) >= len(m.witnesses) && len(circle) >= quorum(m.circle) && m.handover.done()
	if recorded && (m.applied != nil || m.caughtUp()) {
		m.applied = p
	}
}

// caughtUp reports whether need is at least any version that an earlier process used. Two nodes of the circle recorded
// that version, or one in a circle of under three. So it is enough that all but one of those asked have answered, and
// without doubts. The last is given its chance as well. After a power cut all have doubts, so hearing every one is enough too.
func (m *Member) caughtUp() bool {
	if m.vouched {
		return true
	}
	asked := m.asked()
	silent := 0
	doubtful := 0
	for _, id := range asked {
		if _, answered := m.answers[id]; !answered {
			silent++
			if !m.failed[id] {
				return false
			}
		} else if m.doubtful[id] && slices.Contains(m.circle, id) {
			doubtful++
		}
	}
	spares := len(asked) >= maxWitnesses && (len(m.handover.former) == 0 || len(m.handover.former) >= maxWitnesses)
	return (len(asked) > 0 && silent == 0) || (spares && silent == 1 && doubtful == 0)
}
