package otlp

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
)

// A library's old version ends where the new one first exported. If they are on different shards, neither shard knows both
// times, so the gateway reads them.

// newVersion is a point at t, of a process that began at a time in Unix milliseconds.
type newVersion struct {
	lset     labels.Labels
	began, t int64
}

func (a *appender) newVersions(tokens []uint32) (all []newVersion) {
	for _, token := range tokens {
		it := &a.items[token]
		all = append(all, newVersion{a.labeller.of(it), time.Unix(0, it.point.start).UnixMilli(), it.t})
	}
	return all
}

// endParted ends the other versions that have been silent since each process began.
func (f *followUp) endParted(ctx context.Context, stored *scrapeFinder) error {
	type process struct {
		metric, job, instance string
		began                 int64
	}
	withoutVersion := func(lset labels.Labels) string {
		return string(lset.BytesWithoutLabels(nil, batch.ScopeSchemaLabel, batch.ScopeVersionLabel)) // in order of name
	}
	processes := map[process][]newVersion{}
	for _, v := range f.parted {
		key := process{v.lset.Get(model.MetricNameLabel), v.lset.Get(model.JobLabel), v.lset.Get(model.InstanceLabel), v.began}
		processes[key] = append(processes[key], v)
	}
	for key, points := range processes {
		all, err := stored.read(ctx, key.metric, key.began, targetLabels(key.job, key.instance)...)
		if err != nil {
			return err
		}
		silent, firstExport := map[string][]labels.Labels{}, map[uint64]int64{}
		for _, series := range all {
			times := timesOf(series)
			if i, _ := slices.BinarySearch(times, key.began); i < len(times) {
				firstExport[series.Metric.Hash()] = times[i]
			} else {
				name := withoutVersion(series.Metric)
				silent[name] = append(silent[name], series.Metric)
			}
		}
		for _, v := range points {
			first, found := firstExport[v.lset.Hash()]
			if !found || first >= v.t { // The shard has ended them by then.
				continue
			}
			for _, old := range silent[withoutVersion(v.lset)] {
				f.ends = append(f.ends, seriesEnd{lset: old, t: first})
			}
		}
	}
	return nil
}
