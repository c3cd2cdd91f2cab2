package node

import (
	"cmp"
	"context"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/host"
)

// reportedParts bounds the large parts in a node's report. The rest get their turn once those have been widened.
const reportedParts = 16

// wideningReporter tells the controller what it needs to widen metrics.
type wideningReporter struct {
	shards     *host.Host
	effort     *effortMeter
	currentMap func() *cluster.Map
	savedGrids func() []*cluster.Grid
}

// parts returns the largest parts of the shards that the node leads, and the hottest of those that it holds.
func (w wideningReporter) parts(led map[cluster.ShardID]int64) (parts []policy.Part) {
	for id, series := range led {
		if shard := w.shards.Held(id); shard != nil && series >= policy.LeastPart {
			shard.EachLargeMetric(policy.LeastPart, func(name string, series int) {
				parts = append(parts, policy.Part{Metric: name, Shard: id, Series: int64(series)})
			})
		}
	}
	slices.SortFunc(parts, func(a, b policy.Part) int { return cmp.Compare(b.Series, a.Series) })
	parts = parts[:min(len(parts), reportedParts)]
	for _, p := range w.effort.hottest() {
		if shard := w.shards.Held(p.Shard); shard != nil {
			p.Series = int64(shard.LiveOf(p.Metric))
			parts = append(parts, p)
		}
	}
	return parts
}

// moves returns the grids that the node's map lacks, and the moves in which its shards have a part.
func (w wideningReporter) moves() (news []*cluster.Grid, moves []controlapi.MetricMove) {
	m := w.currentMap()
	if m == nil {
		return nil, nil
	}
	grids, all := w.shards.Moves()
	for _, move := range all {
		line := controlapi.MetricMove{
			Metric: move.To.Metric, Generation: move.To.Version.Generation, Plan: move.To.Version.Plan,
			FromShards: len(move.Sources), ToShards: len(move.To.Shards), Coordinator: move.Coordinator(),
			Waiting: w.shards.MoveWaits(move.To.Metric),
		}
		line.Phase, line.Postponed = w.shards.MovePhase(move)
		if !slices.Contains(moves, line) {
			moves = append(moves, line)
		}
	}
	known := m.Directory()
	grids = slices.DeleteFunc(slices.Concat(grids, w.savedGrids()), func(g *cluster.Grid) bool { return !known.Lacks(g) })
	return cluster.NewDirectory(m.Layout).Learn(grids).Grids(), moves
}

// serveCensus needs no lease, since a census only guides the choice of a shape.
func (w wideningReporter) serveCensus(server *rpc.Server) {
	controlapi.Handle(server, controlapi.CensusMethod, func(ctx context.Context, req controlapi.WantCensus, _ []byte) (total policy.Census, _ []byte, _ error) {
		for _, id := range req.Shards {
			shard := w.shards.Held(id)
			if shard == nil {
				return total, nil, fault.Refused("it does not hold shard %d", id)
			}
			var counter policy.Counter
			shard.EachPodOf(req.Metric, counter.Add)
			bytes, err := shard.BytesOf(req.Metric)
			if err != nil {
				return total, nil, fault.Refused("%w", err)
			}
			census := counter.Census()
			census.Bytes = bytes
			size := host.SizeOf(shard)
			census.Memory = int64(shard.ShareOf(req.Metric) * float64(size.WithText(size.AllText).Memory))
			total = total.Plus(census)
		}
		return total, nil, ctx.Err()
	})
}
