package otlp

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant/promote"
)

// A failed scrape lacks the attributes of its target's target_info, and some of those may be promoted. So it inherits the promoted
// labels of the up of its job and instance that it follows. A retry finds its own up, and gets the same.

// upName is one of the names that the up of a job and instance has had.
type upName struct {
	labels labelList // those that an attribute may have given
	ups    beat
}

// namesIn returns them by instance. An up also has its target's own labels, which came with the point and are not inherited. The
// target_info of a scrape that succeeded tells those from the resource's.
func namesIn(ups, infos promql.Matrix) map[string][]upName {
	resources := map[string][]labels.Labels{}
	for _, info := range infos {
		instance := info.Metric.Get(model.InstanceLabel)
		resources[instance] = append(resources[instance], info.Metric)
	}
	names := map[string][]upName{}
	for _, up := range ups {
		instance := up.Metric.Get(model.InstanceLabel)
		isDescribed := len(resources[instance]) > 0 && slices.ContainsFunc(up.Floats, func(p promql.FPoint) bool { return p.F == 1 })
		name := upName{ups: up.Floats}
		up.Metric.Range(func(l labels.Label) {
			isOwn := slices.Contains([]string{model.MetricNameLabel, model.JobLabel, model.InstanceLabel, placement.ProcessLabel}, l.Name)
			if isOwn || strings.HasPrefix(l.Name, "otel_scope_") {
				return
			}
			has := func(resource labels.Labels) bool { return resource.Get(l.Name) == l.Value }
			if !isDescribed || slices.ContainsFunc(resources[instance], has) {
				name.labels = append(name.labels, l)
			}
		})
		names[instance] = append(names[instance], name)
	}
	return names
}

// inheritedBy returns the labels of the name whose scrape was due at a failure, or else of the last one before it. A name that
// contradicts the failure's own promoted labels is another target's.
func inheritedBy(s scrape, own labelList, names []upName) (inherited labelList) {
	var best []int64
	for _, name := range names {
		contradicts := func(l labels.Label) bool {
			i := own.index(l.Name)
			return i >= 0 && own[i].Value != l.Value
		}
		ups := name.ups.near(s.t)
		next, _ := ups.search(s.t + 1)
		if next == 0 || slices.ContainsFunc(name.labels, contradicts) {
			continue
		}
		const notDue = 2 // intervals
		rank := []int64{notDue, s.t - ups[next-1].T}
		if misfit, fits := ups.fit(s, false); fits && misfit[0] < notDue {
			rank = misfit[:]
		}
		if best == nil || slices.Compare(rank, best) < 0 {
			inherited = name.labels
			best = rank
		}
	}
	return inherited
}

// inheritPromoted follows locateFailures.
func (f *scrapeFinder) inheritPromoted(ctx context.Context, all pmetric.Metrics, schedule promote.Schedule) error {
	if f.history == nil || len(schedule) == 0 {
		return nil
	}
	type group struct {
		job    string
		period int64
	}
	failures, successes := map[group][]scrape{}, map[string][]scrape{} // the latter by job
	for i, resource := range all.ResourceMetrics().All() {
		if !isScraped(resource.Resource().Attributes()) {
			continue
		}
		s := scrapeOf(resource)
		s.index = i
		switch job := jobOf(s.attributes); {
		case !isPromoting(schedule, s.t):
		case !s.succeeded:
			key := group{job, periodOf(s.t)}
			failures[key] = append(failures[key], s)
		case s.hasUp:
			successes[job] = append(successes[job], s)
		}
	}
	var b labeller
	promotedOf := func(s scrape) labelList {
		return b.promote(&resource{attributes: s.attributes}, schedule[schedule.Index(s.t)].Rule)
	}
	for key, some := range failures {
		names, err := f.storedNames(ctx, some)
		if err != nil {
			return err
		}
		for _, s := range successes[key.job] {
			instance := f.instanceOf(s)
			names[instance] = append(names[instance], upName{promotedOf(s), beat{{T: s.t, F: 1}}})
		}
		for _, s := range some {
			f.inherit(s.index, inheritedBy(s, promotedOf(s), names[f.instanceOf(s)])...)
		}
	}
	return nil
}

// storedNames returns, by instance, those of the targets of some failures of one job and period. It reads them together, since many may fail together.
func (f *scrapeFinder) storedNames(ctx context.Context, failures []scrape) (map[string][]upName, error) {
	var instances []string
	for _, s := range failures {
		instances = append(instances, f.instanceOf(s))
	}
	slices.Sort(instances)
	ofInstances, err := pattern.OneOf(model.InstanceLabel, slices.Compact(instances))
	if err != nil {
		return nil, err
	}
	first := failures[0]
	read := func(metric string) (promql.Matrix, error) {
		selector := []*labels.Matcher{{Name: model.MetricNameLabel, Value: metric}, {Name: model.JobLabel, Value: jobOf(first.attributes)}, ofInstances}
		return f.readAround(ctx, selector, periodOf(first.t))
	}
	ups, err := read("up")
	if err != nil {
		return nil, err
	}
	infos, err := read(infoMetadata().Name)
	return namesIn(ups, infos), err
}

// instanceOf follows locateFailures.
func (f *scrapeFinder) instanceOf(s scrape) string {
	inherited := f.inherited[s.index]
	if i := inherited.index(model.InstanceLabel); i >= 0 {
		return inherited[i].Value
	}
	return instanceOf(s.attributes)
}

// isPromoting reports whether a point at t may have promoted labels, or may have to end a series that has.
func isPromoting(schedule promote.Schedule, t int64) bool {
	i := schedule.Index(t)
	return i >= 0 && (!schedule[i].IsEmpty() || t < schedule[i].From+renamingLasts)
}

func (f *scrapeFinder) inherit(resource int, more ...labels.Label) {
	if f.inherited == nil {
		f.inherited = map[int]labelList{}
	}
	f.inherited[resource] = append(f.inherited[resource], more...)
}

// inherit gives a failed scrape's resource the labels that it has taken from its target.
func (r *resource) inherit(inherited labelList) {
	r.inherited = inherited
	if i := inherited.index(model.InstanceLabel); i >= 0 && inherited[i].Value != r.Instance {
		r.Instance = inherited[i].Value
		r.traits = r.traits&^batch.Anonymous | batch.Located
	}
}
