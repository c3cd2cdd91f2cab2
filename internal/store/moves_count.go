package store

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/native"
)

// Count tallies the samples that every stream of a metric has between two times. It selects them as a query does, and not as the copy that it checks.
func (sh *Shard) Count(ctx context.Context, metric string, from, until int64) (widen.Tally, error) {
	tally := widen.Tally{From: from, Until: until}
	if from > until {
		return tally, nil
	}
	sel := sh.Selection(append(cluster.Whole(metric), batch.EveryStream()), from, until).ForOneRead(nil)
	var some []Series
	var series uint64
	scratch := Samples{Reduce: native.Digest}
	add := func(samples *Samples) error {
		tally.Add(series, samples.T, samples.V)
		return ctx.Err()
	}
	for {
		var err error
		if some, err = sel.Next(some[:0], viewLen); err != nil || len(some) == 0 {
			tally.Floor = sh.Floor()
			return tally, err
		}
		for _, s := range some {
			series = labels.StableHash(s.Labels())
			load := Loader(func(mint, maxt int64, dst *Samples) error { return sh.Load(s, mint, maxt, dst) })
			if err := load.InSlices(from, until, &scratch, add); err != nil {
				return tally, err
			}
		}
	}
}
