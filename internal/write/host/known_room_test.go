package host

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

// While its peers' logs reach back to a shard's first write, a new holder follows the log and copies no file.
func TestKnownAYoungShardTakesMoreRoomThanItsSize(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 1, nil)
	for range 100 {
		r.write()
	}
	r.heal()
	r.host(0).measureFootprint()
	promised := r.host(0).Capacity().Shards[0].Bytes
	r.control.edit(func(m *cluster.Map) {
		m.Shards[0].Replicas = append(slices.Clone(m.Shards[0].Replicas), "n3")
		m.Shards[0].Joining = "n3"
	})
	r.heal()
	var broken error
	if taken := r.host(3).log.Backlog(0, 0).Bytes; taken > promised {
		broken = fmt.Errorf("a copy of %d bytes took %d", promised, taken)
	}
	knownbug.Open(t, "young-shard-outgrows-its-promise", broken)
}
