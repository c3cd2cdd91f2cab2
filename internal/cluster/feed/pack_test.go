package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/plan/leaf"
)

func TestPackWholeUnpacksToWhole(t *testing.T) {
	m := &cluster.Map{Version: 1, Layout: placement.Layout{Shards: 1, Spread: 1}, Shards: make([]cluster.Shard, 1)}
	withMap, err := Empty().WithMaps([][]byte{EncodeMap(cluster.Diff(nil, m))})
	require.NoError(t, err)
	for _, s := range []*State{Empty(), withMap} {
		for _, adds := range []int{0, 1, 30_000} {
			d := s.Plan().Next(0)
			for i := range adds {
				d.Add(s.Plan(), leaf.New(leaf.Leaf{Matchers: cluster.Whole(fmt.Sprint("m", i)), Series: "_"}), plan.Window{}, "")
			}
			s, err = s.WithPlan(adopt.Update{Deltas: [][]byte{d.Encode()}})
			require.NoError(t, err)
			unpacked, err := Unpack(s.PackWhole())
			require.NoError(t, err)
			require.Equal(t, s.Whole().Encode(), unpacked)
		}
	}
}
