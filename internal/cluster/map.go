package cluster

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
)

// Shard says where one shard should be and where it is.
type Shard struct {
	Replicas []ID `json:"replicas"` // where the controller wants it; the first is the preferred primary
	Warm     []ID `json:"warm"`     // the replicas that keep its summaries
	View     View `json:"view"`
}

// Map is the cluster at one version. It is immutable.
type Map struct {
	Cluster string           `json:"cluster"`
	Version uint64           `json:"version"`
	Layout  placement.Layout `json:"layout"`
	Copies  int              `json:"copies"`
	Floor   int64            `json:"floor"` // samples before this time are past retention
	Members map[ID]Member    `json:"members"`
	Shards  []Shard          `json:"shards"`
}

// ShardOf returns the shard that holds a series.
func (m *Map) ShardOf(ls labels.Labels) ShardID { return ShardID(m.Layout.ShardOf(ls)) }

// HomeOf returns the shard that holds a metric's metadata.
func (m *Map) HomeOf(metric string) ShardID { return ShardID(m.Layout.HomeOf(metric)) }

// ShardsFor returns, in order, every shard that can hold a series which the matchers select.
func (m *Map) ShardsFor(ms []*labels.Matcher) []ShardID {
	return placement.ShardsFor[ShardID](m.Layout, ms)
}
