package adopt

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

func wardsByCircles(m *cluster.Map, self cluster.ID) (wards []cluster.ID) {
	for id, mb := range m.Members {
		if mb.Role != cluster.Controller && slices.Contains(Circle(m, id), self) {
			wards = append(wards, id)
		}
	}
	return wards
}

func TestWardsAreTheMembersWhoseCirclesHaveTheNode(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		zones := rapid.SliceOfN(rapid.StringMatching(`[a-l]?`), 1, 14).Draw(t, "zones")
		roles := []cluster.Role{cluster.Node, cluster.Node, cluster.Node, cluster.Gateway, cluster.Controller}
		m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
		for i := range rapid.IntRange(1, 30).Draw(t, "members") {
			id := cluster.ID(fmt.Sprint("m", i))
			m.Members[id] = cluster.Member{ID: id, Role: rapid.SampledFrom(roles).Draw(t, "role"), Zone: rapid.SampledFrom(zones).Draw(t, "zone")}
		}
		for id := range m.Members {
			require.ElementsMatch(t, wardsByCircles(m, id), Wards(m, id), "the wards of %s", id)
		}
	})
}

func BenchmarkWards(b *testing.B) {
	for _, nodes := range []int{1000, 4000} {
		for _, zones := range []int{3, nodes / 4} {
			m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
			for i := range nodes {
				id := cluster.ID(fmt.Sprint("n", i))
				m.Members[id] = cluster.Member{ID: id, Role: cluster.Node, Zone: fmt.Sprint("z", i%zones)}
			}
			for name, wards := range map[string]func(*cluster.Map, cluster.ID) []cluster.ID{"counting": Wards, "by circles": wardsByCircles} {
				b.Run(fmt.Sprintf("%s/%d nodes/%d zones", name, nodes, zones), func(b *testing.B) {
					for b.Loop() {
						wards(m, "n0")
					}
				})
			}
		}
	}
}
