package adopt_test

import (
	"errors"
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

func TestAMemberAppliesAVersionWhileSevenOfItsCircleAreDown(t *testing.T) {
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
	for i := range 100 {
		id := cluster.ID(fmt.Sprint("n", i))
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
	}
	circle := adopt.Circle(m, "self")
	for _, id := range circle[1:] {
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Down}
	}
	var member adopt.Member
	member.Surround(circle)
	member.Saved(plan.Empty(), adopt.Witnesses(m, "self"))
	member.Vouched(0)
	p, asked := member.Claim()
	for _, id := range asked {
		if m.Live(id) {
			member.Answered(id, p, 0)
		} else {
			member.Failed(id)
		}
	}
	var broken error
	if member.Applied() == nil {
		broken = errors.New("the version is not applied, although the controller and 93 of 100 nodes are up")
	}
	knownbug.Limit(t, "k24-older-plan-version", broken)
}
