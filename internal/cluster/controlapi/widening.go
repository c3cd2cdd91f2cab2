package controlapi

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

var (
	// WidenMethod is served by the leader: Widen; MetricMove.
	WidenMethod = rpc.Method{Name: "control.widen", Lane: rpc.Bulk}
	// CensusMethod is served by nodes: WantCensus; policy.Census.
	CensusMethod = rpc.Method{Name: "node.census", Lane: rpc.Bulk}
)

// Widen asks that a metric move to more shards.
type Widen struct {
	From
	Metric string `json:"metric"`
	Shards int    `json:"shards,omitempty"` // how many, or 0 to leave that to the controller
	Cancel bool   `json:"cancel,omitempty"` // calls off the metric's move instead
	// Confirm lets Cancel end a salvage too, which gives up history.
	Confirm bool `json:"confirm,omitempty"`
}

// WantCensus asks for the sources of a metric on some of a node's shards.
type WantCensus struct {
	Metric string            `json:"metric"`
	Shards []cluster.ShardID `json:"shards"`
}

// A MetricMove is a move that is under way.
type MetricMove struct {
	Metric      string          `json:"metric"`
	Generation  uint64          `json:"generation"` // that it leads to
	FromShards  int             `json:"from_shards"`
	ToShards    int             `json:"to_shards"`
	Coordinator cluster.ShardID `json:"coordinator"`
	// Plan is the position that names the move. It is zero until a node has reported it.
	Plan cluster.Position `json:"plan,omitzero"`
	// Phase says how far it has come, and Postponed how many tries of its switch have taken too long.
	Phase     string `json:"phase,omitempty"`
	Postponed int    `json:"postponed,omitempty"`
	// Waiting says what holds the move up, if anything does.
	Waiting string `json:"waiting,omitempty"`
}

// A WidenedMetric is one that has left the cluster's layout.
type WidenedMetric struct {
	Metric     string            `json:"metric"`
	Generation uint64            `json:"generation"` // counts its moves
	Bands      int               `json:"bands"`
	Rows       int               `json:"rows"`
	Splits     int               `json:"split_sources"` // that have shards of their own
	Shards     []cluster.ShardID `json:"shards"`
}

// An OutgrownMetric is too large or too hot for its shards.
type OutgrownMetric struct {
	Metric  string `json:"metric"`
	Why     string `json:"why"`
	Failure string `json:"failure,omitempty"` // of the last try to widen it
}

// Widening is the part of ClusterStatus that is about metrics' shards.
type Widening struct {
	Widened []WidenedMetric `json:"widened,omitempty"`
	// The rest is only from a leader.
	Moves     []MetricMove     `json:"widening,omitempty"`
	Outgrown  []OutgrownMetric `json:"outgrown,omitempty"`
	Automatic bool             `json:"auto_widen,omitempty"`
}

func widenedOf(m *cluster.Map) (all []WidenedMetric) {
	for _, g := range m.Grids {
		all = append(all, WidenedMetric{
			Metric: g.Metric, Generation: g.Version.Generation, Bands: g.Shape.Bands, Rows: g.Shape.Rows, Splits: len(g.Shape.Splits), Shards: g.Shards,
		})
	}
	return all
}
