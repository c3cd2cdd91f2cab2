package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

// sceneWithPartedTwins has two readers join one after the other. It ends just as the view of five has committed.
func sceneWithPartedTwins(t *testing.T, seed uint64) scene {
	w := newWorld(seed, 5, 3, 1, bugs{})
	w.requireHealthy()
	s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
	s.useZones()
	for _, reader := range []cluster.ID{"d", "e"} {
		s.commit()
		s.publish(func(m *cluster.Map) { m.Shards[0].Readers = append(slices.Clone(m.Shards[0].Readers), reader) })
		s.await("the reader has joined", s.healthy)
	}
	s.commit()
	require.ElementsMatch(t, []cluster.ID{"a", "d"}, s.view(0).Twins, "seed %d", seed)
	return s
}

func (s scene) cutOffTwins() {
	for _, twin := range []*node{s.a, s.d} {
		s.cut(twin.index, s.b.index, s.c.index, s.node("e").index, s.controller())
	}
}

// The backups have yet to hear that the view of five has committed.
func TestKnownAZoneThatIsLostAsAReaderJoinsStopsWrites(t *testing.T) {
	t.Parallel()
	var broken error
	for seed := range uint64(20) {
		s := sceneWithPartedTwins(t, seed)
		s.cutOffTwins()
		if !s.write(0, time.Minute) {
			broken = fmt.Errorf("with seed %d no write commits for a minute", seed)
		}
		require.NoError(t, s.err)
	}
	knownbug.Open(t, "zone-lost-as-a-reader-joins", broken)
}
