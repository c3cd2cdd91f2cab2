package gather

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// A group is whole if all its series are on one node, as is usual for a grouping by instance or pod. The node can then apply
// the leaf's use, which is what the query does with the result. For topk(5, sum by (pod) (x)), it sends only the pods that
// are among its own best five at some step.
//
// That requires each bundle of shards to be read from one node. If the merge finds a group on two nodes, the group lies
// apart: the leaf is read again in full, and the grouping is not tried again for apartFor.

const (
	// DefaultLeastWhole is the default of Config.LeastWhole.
	DefaultLeastWhole = 150_000
	// A series' labels cost about as much as labelSteps.
	labelSteps = 8
	// apartFor is how long a grouping is read in full after one of its groups was found on two nodes. Each wrong guess costs
	// a round.
	apartFor = 5 * time.Minute
)

// apartness has, for each metric and grouping, until when its groups count as lying on several nodes. Some may share a slot.
type apartness [256]atomic.Int64

func (a *apartness) of(l *leaf.Leaf) *atomic.Int64 {
	h := xxhash.Sum64String(l.Metric())
	for _, name := range l.Grouping {
		h = h*31 + xxhash.Sum64String(name)
	}
	return &a[h%uint64(len(a))]
}

// useOf returns the use to tell the nodes of. That is none unless the read may be large, and its groups may each lie on one node.
func (g *Gatherer) useOf(m *cluster.Map, rd *Read) leaf.Use {
	if rd.Use.By == leaf.ByAnything || rd.Kept != nil || rd.Join != nil || !m.Layout.Bundled || int64(g.now()) < g.apart.of(rd.Leaf).Load() {
		return leaf.Use{}
	}
	series, known := g.SeriesOf(rd.Leaf)
	if !known && rd.Grid.N >= leastSiftedSteps {
		series = DefaultLeastWhole
	}
	if max(series, 1)*int64(rd.Grid.N+labelSteps) < cmp.Or(g.cfg.LeastWhole, DefaultLeastWhole) {
		return leaf.Use{}
	}
	return rd.Use
}

// bundles follows whether each bundle has come in one reply.
type bundles struct {
	seen  []cluster.ShardID
	split bool
}

func (b *bundles) add(reply []shardapi.Attest) {
	earlier := b.seen
	for _, at := range reply {
		bundle := at.ID / partial.BundleShards
		if at.Status == shardapi.OK {
			b.seen, b.split = append(b.seen, bundle), b.split || slices.Contains(earlier, bundle)
		}
	}
}

// choiceOf returns the choice of a node for a job's i-th shard, but for its options.
func (r *readRound) choiceOf(m *cluster.Map, n, i int) choice {
	j := r.jobs[n]
	c := choice{job: n, shard: i, wide: j.spread, sticky: j.sticky, seed: cmp.Or(j.seed, r.seed)}
	if j.sticky {
		c.seed = uint64(j.readBy(m, i))
	}
	if j.bundled && !j.sticky { // A bundle's shards have the same replicas, and one seed then picks the same for all.
		c.wide = false
		c.sticky = true
		c.seed = c.seed + uint64(j.shards[i]/partial.BundleShards)*0x9e3779b97f4a7c15
	}
	return c
}
