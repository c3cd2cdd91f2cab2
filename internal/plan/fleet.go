package plan

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// Holding is one node's account of one summary, over all the shards that the node keeps warm. It guides the planner
// and people; no answer depends on it.
type Holding struct {
	ID         ID
	Serving    bool  // every such shard covers the whole window
	OverBudget bool  // coverage was given up for lack of memory
	From       int64 // the oldest time that every such shard covers
	Bytes      int64
	Series     int64
	Groups     int64
	Upkeep     time.Duration // CPU time a minute
}

// Fleet is what the controller knows of its members.
type Fleet struct {
	Map     *cluster.Map
	Applied map[cluster.ID]uint64 // the plan version of each live node and gateway
	Skew    time.Duration         // how far the nodes' clocks are ahead of the controller's, if they do not about agree
}
