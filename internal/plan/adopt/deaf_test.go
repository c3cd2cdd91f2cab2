package adopt_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

// The map has every node up, but some record nothing: nobody can dial them, or their disks are full.
func TestAnyTwoOfTheCircleStandInForWitnessesThatFail(t *testing.T) {
	const nodes = 6
	m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
	for i := range nodes {
		id := cluster.ID(fmt.Sprint("n", i))
		m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
	}
	circle, p := adopt.Circle(m, "self"), plan.Empty()
	for deaf := range 1 << nodes {
		var (
			member  adopt.Member
			holders []cluster.ID
		)
		member.Surround(circle)
		member.Saved(p, adopt.Witnesses(m, "self"))
		member.Vouched(0)
		for range 2 {
			_, asked := member.Claim()
			for _, id := range asked {
				if deaf>>slices.Index(circle, id)&1 == 1 {
					member.Failed(id)
				} else {
					member.Answered(id, p, 0)
				}
			}
		}
		for i, id := range circle {
			if deaf>>i&1 == 0 {
				holders = append(holders, id)
			}
		}
		require.Equal(t, len(holders) >= 2, member.Applied() != nil, "%v can record", holders)
	}
}
