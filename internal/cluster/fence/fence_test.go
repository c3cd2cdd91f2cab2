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
	term.Heard("a", m.Ballot)
	term.Heard("b", cluster.Ballot(0).Next(1).Next(3)) // a rival with the same count
	require.False(t, term.Accept(m, p))
	term.Heard("b", m.Ballot)
	require.True(t, term.Accept(m, p))
	require.EqualValues(t, 6+Leap, m.Shards[0].View.Epoch)

	require.False(t, term.Accept(m, p), "it is no longer for the present view")
	require.False(t, term.Accept(m, next(m, "a")), "it leaves one copy")
	require.True(t, term.Accept(m, next(m, "a", "c")))
	require.EqualValues(t, 7+Leap, m.Shards[0].View.Epoch)
}

func TestOfTwoMembersBothMustBeFencedOrWrittenOff(t *testing.T) {
	term, m := inherited("a", "b")
	term.Heard("a", m.Ballot)
	m.Members["b"] = cluster.Member{ID: "b", State: cluster.Down}
	require.False(t, term.Accept(m, next(m, "a", "b")))
	m.Leaving = []cluster.ID{"b"}
	require.False(t, term.Accept(m, next(m, "a", "b")), "it was up when it was decommissioned")
	m.Decommission("b")
	require.True(t, term.Accept(m, next(m, "a", "b")))
}

func TestTheMembersOfTheLastOpenedViewMustBeFencedToo(t *testing.T) {
	term, m := inherited("a", "b")
	term.Heard("a", m.Ballot)
	term.Heard("b", m.Ballot)
	p := next(m, "a", "b")
	p.View.Prior = []cluster.ID{"a", "c"}
	require.False(t, term.Accept(m, p))
	term.Heard("c", m.Ballot)
	require.True(t, term.Accept(m, p))
}

func TestAMapFromAnotherBallotVoidsWhatWasHeard(t *testing.T) {
	term, m := inherited("a", "b")
	term.Heard("a", m.Ballot)
	term.Heard("b", m.Ballot)
	m.Ballot = m.Ballot.Next(3)
	term.Claim(m, false, 4)
	require.EqualValues(t, 4, m.Ballot.Count())
	require.False(t, term.Accept(m, next(m, "a", "b")))
}
