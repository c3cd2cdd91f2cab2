package gather_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestASummaryIsAskedOfItsKeepersAndThenOfThoseWhoTakeItOver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		f := newFleet(8)
		f.ranged = true
		m := f.Map().Clone()
		var ids []cluster.ID
		division, handover := &cluster.Division{Number: 1}, &cluster.Division{Number: 2}
		for i := range 8 {
			ids = append(ids, cluster.ID(fmt.Sprint("n", i)))
			to := []*cluster.Division{division, handover}[i/4]
			to.Keepers = append(to.Keepers, cluster.Keeper{ID: ids[i], Replica: true})
		}
		for i := range m.Shards {
			m.Shards[i] = cluster.Shard{Replicas: ids[:3], Warm: ids, View: cluster.View{Epoch: 1, InSync: ids}, Division: division, Handover: handover}
		}
		f.m.Store(m)
		keptAs := func(d *cluster.Division, a cluster.Affinity) {
			f.set(func(node string) behaviour {
				return behaviour{status: func(_ cluster.ShardID, id plan.ID) shardapi.Status {
					if id != 0 && !d.Gives(cluster.ID(node), a) {
						return shardapi.NotCovered
					}
					return shardapi.OK
				}}
			})
		}
		for i := range 20 {
			metric := fmt.Sprint("m", i)
			a := plan.AffinityOf(sumOf(metric))
			d := f.p.Next(0)
			d.Add(f.p, sumOf(metric), plan.Window{Step: 1000, Span: 60_000}, "test")
			var err error
			f.p, err = f.p.Apply(d)
			require.NoError(t, err)

			keptAs(division, a)
			require.NotNil(t, f.mustRead(t, metric).answers[0].Summary)
			require.Len(t, f.sent(), 1)

			keptAs(handover, a) // The nodes have a later map.
			require.NotNil(t, f.mustRead(t, metric).answers[0].Summary)
			for node := range f.sent() {
				require.True(t, m.Shards[0].Keeps(cluster.ID(node), a))
			}

			others := slices.DeleteFunc(slices.Clone(ids), func(id cluster.ID) bool { return m.Shards[0].Keeps(id, a) })
			keptAs(&cluster.Division{Keepers: []cluster.Keeper{{ID: others[0]}}}, a) // a much later one
			require.Nil(t, f.mustRead(t, metric).answers[0].Summary)
		}
	})
}
