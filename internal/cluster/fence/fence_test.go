package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// inherited returns a term that has claimed the second ballot of a map, whose one shard has a view of the first.
func inherited(members ...cluster.ID) (*Term, *cluster.Map) {
	m := &cluster.Map{Copies: 3, Ballot: cluster.Ballot(0).Next(1), Members: map[cluster.ID]cluster.Member{}}
	m.Shards = []cluster.Shard{{Replicas: members, View: cluster.View{Epoch: 5, Ballot: 1, InSync: members}}}
	for _, id := range members {
		m.Members[id] = cluster.Member{ID: id, State: cluster.Up}
	}
	term := new(Term)
	term.Claim(m, false, 2)
	return term, m
}

func next(m *cluster.Map, members ...cluster.ID) cluster.Proposal {
	return cluster.Proposal{View: cluster.View{Epoch: m.Shards[0].View.Epoch + 1, InSync: members}}
}

func TestAnInheritedViewChangesOnceAllButOneMemberAreFenced(t *testing.T) {
	term, m := inherited("a", "b", "c")
	p := next(m, "a", "b", "c")
	term.Heard(cluster.Member{ID: "a"}, m.Ballot, 0)
	term.Heard(cluster.Member{ID: "b"}, cluster.Ballot(0).Next(1).Next(3), 0) // a rival with the same count
	require.False(t, term.Accept(m, p))
	term.Heard(cluster.Member{ID: "b"}, m.Ballot, 0)
	require.True(t, term.Accept(m, p))
	require.EqualValues(t, 6+Leap, m.Shards[0].View.Epoch)

	require.False(t, term.Accept(m, p), "it is no longer for the present view")
	require.False(t, term.Accept(m, next(m, "a")), "it leaves one copy")
	require.True(t, term.Accept(m, next(m, "a", "c")))
	require.EqualValues(t, 7+Leap, m.Shards[0].View.Epoch)
}

func TestOfTwoMembersBothMustBeFencedOrWrittenOff(t *testing.T) {
	term, m := inherited("a", "b")
	term.Heard(cluster.Member{ID: "a"}, m.Ballot, 0)
	m.Members["b"] = cluster.Member{ID: "b", State: cluster.Down}
	require.False(t, term.Accept(m, next(m, "a", "b")))
	m.Leaving = []cluster.ID{"b"}
	require.False(t, term.Accept(m, next(m, "a", "b")), "it was up when it was decommissioned")
	m.Decommission("b")
	require.True(t, term.Accept(m, next(m, "a", "b")))
}

func TestTheMembersOfTheLastOpenedViewMustBeFencedToo(t *testing.T) {
	term, m := inherited("a", "b")
	term.Heard(cluster.Member{ID: "a"}, m.Ballot, 0)
	term.Heard(cluster.Member{ID: "b"}, m.Ballot, 0)
	p := next(m, "a", "b")
	p.View.Prior = []cluster.ID{"a", "c"}
	require.False(t, term.Accept(m, p))
	term.Heard(cluster.Member{ID: "c"}, m.Ballot, 0)
	require.True(t, term.Accept(m, p))
}

func TestAMapFromAnotherBallotVoidsWhatWasHeard(t *testing.T) {
	term, m := inherited("a", "b")
	term.Heard(cluster.Member{ID: "a"}, m.Ballot, 0)
	term.Heard(cluster.Member{ID: "b"}, m.Ballot, 0)
	m.Ballot = m.Ballot.Next(3)
	term.Claim(m, false, 4)
	require.EqualValues(t, 4, m.Ballot.Count())
	require.False(t, term.Accept(m, next(m, "a", "b")))
}

// downToTwo returns a term that has just dropped c from the view of a, b and c. A node's zone is the first letter of its id.
func downToTwo(t *testing.T, others ...cluster.ID) (*Term, *cluster.Map) {
	term, m := inherited("a", "b", "c")
	for _, id := range append(others, "a", "b", "c") {
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up, Zone: string(id[:1]), Folder: 7}
	}
	hear(term, m, "a", "b")
	require.True(t, term.Accept(m, after(m, cluster.IDs{"a", "b", "c"}, "a", "b")))
	return term, m
}

// after is next for a proposer that last saw a view of some members open.
func after(m *cluster.Map, prior cluster.IDs, members ...cluster.ID) cluster.Proposal {
	p := next(m, members...)
	p.View.Prior = prior
	return p
}

func hear(term *Term, m *cluster.Map, ids ...cluster.ID) {
	for _, id := range ids {
		term.Heard(m.Members[id], m.Ballot, m.Version)
	}
}

func TestOneOfTwoIsEnoughWithAllArbitersOutsideTheOthersZone(t *testing.T) {
	_, m := downToTwo(t, "a2", "b2", "c2")
	term := new(Term)
	term.Claim(m, false, 3)
	hear(term, m, "a", "a2", "c")
	require.False(t, term.Accept(m, next(m, "a", "b")))
	term.Heard(cluster.Member{ID: "c2", Folder: 8}, m.Ballot, m.Version)
	require.False(t, term.Accept(m, next(m, "a", "b")), "c2 has another folder")
	hear(term, m, "c2")
	require.True(t, term.Accept(m, next(m, "a", "b")))
}

func TestOneOfTwoGoesOnAloneOnlyOnceAnArbiterKnows(t *testing.T) {
	two := cluster.IDs{"a", "b"}
	for name, end := range map[string]func(*Term, *cluster.Map){
		"the third zone is down": func(term *Term, m *cluster.Map) { hear(term, m, "a2") },
		"a's zone is down":       func(term *Term, m *cluster.Map) { hear(term, m, "c2") },
		"a is written off":       func(_ *Term, m *cluster.Map) { m.Members["a"] = cluster.Member{ID: "a", WrittenOff: true} },
	} {
		t.Run(name, func(t *testing.T) {
			term, m := downToTwo(t, "a2", "b2", "c2")
			require.True(t, term.Accept(m, after(m, two, "a", "b", "new")))
			hear(term, m, "a2", "c2")
			m.Version++
			hear(term, m, "b", "b2")
			require.False(t, term.Accept(m, after(m, two, "b", "new")), "the arbiters of b have only earlier maps")
			end(term, m)
			require.True(t, term.Accept(m, after(m, two, "b", "new")))
		})
	}
}

func TestAViewOfTwoFromBeforeTheUpgradeGetsNoArbiters(t *testing.T) {
	term, m := downToTwo(t)
	m.Shards[0].View.Tiebreak = nil
	require.True(t, term.Accept(m, next(m, "a", "b")))
	require.Nil(t, m.Shards[0].View.Tiebreak)
}

func TestAViewThatGivesUpPassesTheEpochsThatGatewaysHaveSeen(t *testing.T) {
	term, m := inherited("a", "b", "c")
	term.Heard(cluster.Member{ID: "a"}, m.Ballot, 0)
	term.Heard(cluster.Member{ID: "b"}, m.Ballot, 0)
	acked := cluster.Position{Epoch: 3 * Leap, Index: 1}
	p := m.GiveUp(0)
	p.Witnessed = acked.Epoch
	require.True(t, term.Accept(m, p))
	require.EqualValues(t, acked.Epoch+1+Leap, m.Shards[0].View.Epoch)
	require.False(t, next(m, "a", "b", "c").Forgets(acked))
}
