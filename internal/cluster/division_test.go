package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachSummaryHasTwoKeepersInTwoZonesAndOneIsAReplica(t *testing.T) {
	const summaries = 4000
	for _, zones := range []int{0, 3, 8} {
		for holders := 2; holders <= 8; holders++ {
			d := &Division{}
			for i := range holders {
				k := Keeper{ID: ID(fmt.Sprint("node-", i)), Replica: i < 3}
				if zones > 0 {
					k.Zone = fmt.Sprint(i % zones)
				}
				d.Keepers = append(d.Keepers, k)
			}
			rng, kept := rand.New(rand.NewPCG(1, 2)), map[ID]int{}
			for range summaries {
				a := Affinity(rng.Uint64())
				pair := slices.DeleteFunc(slices.Clone(d.Keepers), func(k Keeper) bool { return !d.Gives(k.ID, a) })
				require.Len(t, pair, 2)
				require.True(t, pair[0].Replica || pair[1].Replica)
				require.True(t, zones == 0 || pair[0].Zone != pair[1].Zone)
				pairRank := max(a.Rank(NodeHash(pair[0].ID)), a.Rank(NodeHash(pair[1].ID)))
				require.False(t, slices.ContainsFunc(d.Keepers, func(k Keeper) bool { return a.Rank(NodeHash(k.ID)) > pairRank }))
				kept[pair[0].ID]++
				kept[pair[1].ID]++
			}
			for _, k := range d.Keepers {
				require.Greater(t, kept[k.ID], summaries/holders*3/4, "%s of %d", k.ID, holders)
				require.True(t, d.Gives(k.ID, Everywhere))
			}
			require.False(t, d.Gives("another", Everywhere))
		}
	}
}
