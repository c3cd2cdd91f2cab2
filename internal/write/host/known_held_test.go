package host

import (
	"errors"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

// A node cannot tell its peers that only one of its shards is stuck, so it asks to be left out of all.
func TestKnownOneHeldShardCostsANodeItsOthers(t *testing.T) {
	t.Parallel()
	r := healthyRig(t, 3, 2)
	unlock := lockShard(t, r.host(0), 0)
	stop := r.load()
	isOut := func(shard int) bool { return !r.control.Map().Shards[shard].View.Has(r.nodes[0].id) }
	r.eventually("the node is out of both shards", func() bool { return isOut(0) && isOut(1) })
	unlock()
	stop()
	r.heal()
	knownbug.Open(t, "a held shard", errors.New("the node was dropped from a shard that was not held"))
}
