package otlp

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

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

func withoutVersion(lset labels.Labels) string {
	return string(lset.BytesWithoutLabels(nil, batch.ScopeSchemaLabel, batch.ScopeVersionLabel)) // in order of name
}

// latePoint is a point at t that another version may have overtaken. Only a shard that has that one's lead can tell.
type latePoint struct {
	lead   labels.Labels
	series []labels.Labels // all of the point's
	t      int64
}

func (a *appender) latePoints(tokens []uint32) (all []latePoint) {
	if len(tokens) == 0 {
		return nil
	}
	byLead := map[uint32]int{}
	for _, token := range tokens {
		it := &a.items[token]
		if _, isKnown := byLead[token]; !isKnown && it.point.lead == token && !a.req.IsApart(token) {
			byLead[token] = len(all)
			all = append(all, latePoint{lead: a.labeller.of(it), t: it.t})
		}
	}
	for token := range a.items {
		if it := &a.items[token]; it.point != nil && !it.point.rejected {
			if i, isLate := byLead[it.point.lead]; isLate {
				all[i].series = append(all[i].series, a.labeller.of(it))
			}
		}
	}
	return all
}

// endLate ends all series of each point that is its version's last, where the next version first exported.
func (f *followUp) endLate(ctx context.Context, stored *scrapeFinder) error {
	type export struct {
		metric, job, instance string
		t                     int64
	}
	exports := map[export][]latePoint{}
	for _, p := range f.late {
		key := export{p.lead.Get(model.MetricNameLabel), p.lead.Get(model.JobLabel), p.lead.Get(model.InstanceLabel), p.t}
		exports[key] = append(exports[key], p)
	}
	for key, points := range exports {
		all, err := stored.read(ctx, key.metric, key.t, targetLabels(key.job, key.instance)...)
		if err != nil {
			return err
		}
		versions := map[string]promql.Matrix{}
		for _, series := range all {
			name := withoutVersion(series.Metric)
			versions[name] = append(versions[name], series)
		}
		for _, p := range points {
			if end, ends := p.end(versions[withoutVersion(p.lead)]); ends {
				for _, lset := range p.series {
					f.ends = append(f.ends, seriesEnd{lset: lset, t: end})
				}
			}
		}
	}
	return nil
}

// end takes the lead's series in each version. It returns the first sample of those that have begun since, unless the point's own goes on.
func (p latePoint) end(versions promql.Matrix) (first int64, ends bool) {
	first = math.MaxInt64
	for _, series := range versions {
		times := timesOf(series)
		switch {
		case len(times) == 0:
		case labels.Equal(series.Metric, p.lead):
			if times[len(times)-1] > p.t {
				return 0, false
			}
		case times[0] > p.t:
			first = min(first, times[0])
		}
	}
	return first, first < math.MaxInt64
}
