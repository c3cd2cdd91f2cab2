package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

// d shares a zone with a, and e with b. Either zone is lost at any moment, perhaps with the leading controller.
func TestAZoneMayBeLostJustAsAHotShardsReadersGo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		w := newWorld(seed, 5, 3, 1, bugs{})
		w.logFaults()
		w.requireHealthy()
		s := scene{world: w, t: t}
		s.useZones()
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = []cluster.ID{"d", "e"} })
		s.await("the readers have joined", s.healthy)
		s.commit()
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = nil })
		s.await("they are dropped", func() bool { return slices.Contains(s.view(0).Dropped, "e") })
		s.run(time.Duration(seed/4) * ms)
		s.nodes[seed%2].kill(true)
		s.nodes[seed%2+3].kill(true)
		if seed%4 > 1 {
			s.elect(nil)
		}
		require.True(t, s.write(0, time.Minute), "seed %d: %v; the view is %+v", seed, s.err, s.view(0))
		s.heal()
		require.NoError(t, s.err, "seed %d", seed)
	}
}

// In both runs a node is written off within seconds of its death, while a replica that is cut off still holds its grant.
func TestTheLastGrantsOfANodeThatIsWrittenOffAreOutwaited(t *testing.T) {
	for _, seed := range []uint64{2353, 16806} {
		require.NoError(t, simulateWide((*world).operatorFaults, seed, bugs{}, nil).err, "seed %d", seed)
	}
}
