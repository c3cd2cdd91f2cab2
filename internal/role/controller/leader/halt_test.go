package leader_test

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestAHaltedPushLeavesAllNodesWithOneMap(t *testing.T) {
	w := newWorld(t, 5)
	w.halt = &leader.Halt{Nodes: 2, At: func(plan.Delta) bool { return true }}
	w.elect()
	w.pass(15 * time.Second)
	states := map[cluster.ID]*feed.State{}
	for _, id := range w.ids {
		states[id] = w.log
	}
	changeMap := func(gateway cluster.ID) {
		before := w.log.Map.Version
		w.Beat(w.now, controlapi.Beat{
			From:   controlapi.From{ID: gateway, Have: w.log.Stamp()},
			Member: cluster.Member{ID: gateway, Role: cluster.Gateway, Address: string(gateway) + ":1", Build: oldest},
		})
		w.round()
		require.Greater(t, w.log.Map.Version, before)
	}

	changeMap("g")
	p := w.log.Plan()
	d := p.Next(0)
	d.Add(p, leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")}, Series: "_"}), plan.Window{}, "")
	w.Publishing(d)
	w.commit(feed.Update{Plan: adopt.Update{Deltas: [][]byte{d.Encode()}}})

	for beats, gateway := 0, cluster.ID("g"); w.Effects().Halted == 0; beats++ {
		require.Less(t, beats, 3*len(w.ids), "the leader never halts while maps change")
		gateway += "g"
		changeMap(gateway)
		id := w.ids[beats%len(w.ids)]
		_, parcel := w.beat(id)
		update, _ := parcel.Update()
		next, err := states[id].Apply(update.Encode())
		require.NoError(t, err)
		states[id] = next
		w.have[id] = next.Stamp()
	}

	reached := 0
	for _, id := range w.ids {
		require.Equal(t, w.have[w.ids[0]].Map.Version, w.have[id].Map.Version, id)
		if w.have[id].Plan == d.Version {
			reached++
		}
	}
	require.Equal(t, 2, reached)
}
