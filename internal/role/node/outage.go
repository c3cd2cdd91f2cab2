package node

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/host"
)

const (
	// A metric is named in an outage if it has had a sample within namedFor.
	namedFor = 24 * time.Hour
	// maxNamed bounds one node's list.
	maxNamed = 10_000
)

// serveMetricNames tells gateways which of the metrics on this node also use some failing shards. The list is only for
// an operator to read, so it needs no lease, and a copy that cannot answer queries has its say too.
func serveMetricNames(server *rpc.Server, currentMap func() *cluster.Map, shards *host.Host) {
	controlapi.Handle(server, controlapi.MetricsMethod, func(ctx context.Context, failing []cluster.ShardID, _ []byte) ([]string, []byte, error) {
		m := currentMap()
		if m == nil {
			return nil, nil, nil
		}
		names := store.ListValues(model.MetricNameLabel).WithAllLive().Pausing(ctx.Err)
		since := time.Now().Add(-namedFor).UnixMilli()
		for id := range cluster.ShardID(len(m.Shards)) {
			shard := shards.Held(id)
			if shard == nil {
				continue
			}
			if err := shard.List(names, nil, since, math.MaxInt64); err != nil {
				return nil, nil, err
			}
		}
		hit := slices.DeleteFunc(names.Sorted(), func(name string) bool { return !usesAny(m, name, failing) })
		return hit[:min(len(hit), maxNamed)], nil, nil
	})
}

// usesAny reports whether a query of a whole metric reads any of some shards, which are in order.
func usesAny(m *cluster.Map, metric string, shards []cluster.ShardID) bool {
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)}
	return slices.ContainsFunc(m.ShardsFor(selector), func(id cluster.ShardID) bool {
		_, found := slices.BinarySearch(shards, id)
		return found
	})
}
