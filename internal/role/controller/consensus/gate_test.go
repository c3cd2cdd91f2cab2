package consensus

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster"
)

func member(id cluster.ID, term, index uint64) Hello {
	h := Hello{Member: cluster.Member{ID: id}}
	if index > 0 {
		h.Term, h.End, h.Servers = term, logEnd{term, index}, []raft.Server{{ID: "a"}, {ID: "b"}, {ID: "c"}}
	}
	return h
}

func TestWhenRestartedMemberMayVote(t *testing.T) {
	empty, old, b, c := member("a", 0, 0), member("a", 2, 5), member("b", 3, 8), member("c", 4, 9)
	for _, tc := range []struct {
		name   string
		self   Hello
		others []Hello
		waited time.Duration
		want   *gate
	}{
		{"alone", old, nil, time.Hour, nil},
		{"empty, all heard", empty, []Hello{b, c}, 0, &gate{4, c.End}},
		{"old, all heard", old, []Hello{b, c}, 0, &gate{4, c.End}},
		{"empty, one silent", empty, []Hello{b}, time.Hour, nil},
		{"the other is empty, one silent", old, []Hello{member("b", 0, 0)}, time.Hour, nil},
		{"one silent for a moment", old, []Hello{b}, 0, nil},
		{"one silent for long", old, []Hello{b}, waitForAll, &gate{3, b.End}},
		{"no group yet", empty, []Hello{member("b", 0, 0), member("c", 0, 0)}, time.Hour, nil},
	} {
		if got := compareLogs(tc.self, tc.others, tc.waited); (got == nil) != (tc.want == nil) || (got != nil && *got != *tc.want) {
			t.Errorf("%s: gate %+v, want %+v", tc.name, got, tc.want)
		}
	}
}

func TestGateCoversForgottenVotesAndEntries(t *testing.T) {
	g := &gate{term: 4, end: logEnd{4, 9}}
	if _, ok := g.admits(5, logEnd{3, 20}); ok {
		t.Error("supported a candidate that lacks an entry which this member may have acknowledged")
	}
	if term, ok := g.admits(4, g.end); ok || term != 5 {
		t.Errorf("in a term in which it may have voted: %d, %v", term, ok)
	}
	if _, ok := g.admits(5, g.end); !ok {
		t.Error("refused a candidate with the newest log in a new term")
	}
}
