package otlp

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// followUp makes one sender count once where a stored request has left it under two names. It reads only after the request is
// stored, so of two requests that race, one sees the other. If it fails, the request is sent again and leads to the same.
type followUp struct {
	*Receiver
	arrived route.Moment
	// acquaint ends the newness of the request's series. Until then, a retry asks for the ends of their forerunners again.
	acquaint func()

	parts     []scrape // of failed scrapes that may have other parts
	lacksInfo bool     // as in scrapeFinder
	resumed   []item   // ups that follow a gap, with their labels
	overtaken []overtaken
	parted    []newVersion
	late      []latePoint
	succeeded []succeeded

	copies []item
	ends   []seriesEnd
}

// overtaken is a series that has samples after t under the labels that an earlier release gave it.
type overtaken struct {
	lset, former labels.Labels
	t            int64
}

// seriesEnd is the arguments of route.Request.End.
type seriesEnd struct {
	lset  labels.Labels
	t     int64
	point uint32
}

func (f *followUp) plan(a *appender, scrapes *scrapeFinder) {
	f.parts = scrapes.parts
	f.lacksInfo = scrapes.lacksInfo
	found := a.req.Findings()
	f.parted = a.newVersions(found.Parted)
	f.late = a.latePoints(found.Parted)
	for _, token := range found.Resumed {
		if it := a.items[token]; it.mayHaveOtherUps() {
			it.lset = a.labeller.of(&it)
			f.resumed = append(f.resumed, it)
		}
	}
	for token, former := range found.Overtaken {
		f.overtaken = append(f.overtaken, overtaken{a.labeller.of(&a.items[token]), former, a.items[token].t})
	}
	f.succeeded = a.succeeded(found.Succeeded)
}

func (f *followUp) run(ctx context.Context) error {
	stored := &scrapeFinder{history: f.History, lacksInfo: f.lacksInfo}
	for _, s := range f.parts {
		if err := f.joinParts(ctx, stored, s); err != nil {
			return err
		}
	}
	for _, up := range f.resumed {
		ends, err := stored.failuresBefore(ctx, up.lset, &up)
		if err != nil {
			return err
		}
		f.ends = append(f.ends, ends...)
	}
	if err := f.endParted(ctx, stored); err != nil {
		return err
	}
	if err := f.endLate(ctx, stored); err != nil {
		return err
	}
	if err := f.endOvertaken(ctx, stored); err != nil {
		return err
	}
	if err := f.endSucceeded(ctx); err != nil {
		return err
	}
	// A sample is hidden only once its copy is durable.
	err := f.write(ctx, f.copies, nil)
	if err == nil {
		err = f.write(ctx, nil, f.ends)
	}
	if isLasting(err) {
		return nil
	}
	return err
}

// reports are the gauges that a collector makes of every scrape.
var reports = [...]string{"up", "scrape_duration_seconds", "scrape_samples_scraped", "scrape_samples_post_metric_relabeling", "scrape_series_added"}

// joinParts moves the reports of a failed scrape to the target that has got its stale markers. Those came with a target_info.
func (f *followUp) joinParts(ctx context.Context, stored *scrapeFinder, s scrape) error {
	known, err := stored.targetsLike(ctx, s)
	if err == nil {
		err = f.findMarkers(ctx, known, s)
	}
	id := s.id()
	owner := known.describedAt(id)
	if err != nil || owner == "" {
		return err
	}
	ups, err := stored.read(ctx, "up", s.t, targetLabels(id.job, owner)...)
	if err != nil {
		return err
	}
	infos, err := stored.read(ctx, infoMetadata().Name, s.t, targetLabels(id.job, owner)...)
	if err != nil {
		return err
	}
	s.hasMarkers = true
	inherited := inheritedBy(s, nil, namesIn(ups, infos)[owner])
	for _, metric := range reports {
		all, err := stored.read(ctx, metric, s.t, targetLabels(id.job, id.instance)...)
		if err != nil {
			return err
		}
		for _, series := range all {
			if i, found := beat(series.Floats).search(s.t); found {
				v := series.Floats[i].F
				located := labels.NewBuilder(series.Metric).Set(model.InstanceLabel, owner)
				for _, l := range inherited {
					located.Set(l.Name, cmp.Or(located.Get(l.Name), l.Value))
				}
				f.copies = append(f.copies, item{lset: located.Labels(), resource: new(resource), t: s.t, v: v})
				f.ends = append(f.ends, seriesEnd{series.Metric, s.t, batch.Fingerprint(v)})
			}
		}
	}
	return nil
}

// findMarkers lets any sample at a failure's time stand for the target_info of a target that has none stored.
func (f *followUp) findMarkers(ctx context.Context, known targets, s scrape) error {
	if !f.lacksInfo || f.Times == nil {
		return nil
	}
	id := s.id()
	err := f.Times(ctx, []*labels.Matcher{{Name: model.JobLabel, Value: id.job}}, s.t, s.t, func(lset labels.Labels, _ []int64) {
		if t := known[lset.Get(model.InstanceLabel)]; t != nil && t.instance != "" && t.instance != id.instance {
			t.infos = beat{{T: s.t}}
		}
	})
	if err != nil && !isLasting(err) {
		return fault.Refused("reading the other part of a failed scrape: %w", err)
	}
	return nil
}

// endOvertaken ends each such sample's series at the next sample of the former one.
func (f *followUp) endOvertaken(ctx context.Context, stored *scrapeFinder) error {
	type export struct {
		metric, job, instance string
		t                     int64
	}
	exports := map[export]map[uint64][]labels.Labels{} // by the hash of the former labels
	for _, o := range f.overtaken {
		key := export{o.former.Get(model.MetricNameLabel), o.former.Get(model.JobLabel), o.former.Get(model.InstanceLabel), o.t}
		if exports[key] == nil {
			exports[key] = map[uint64][]labels.Labels{}
		}
		hash := o.former.Hash()
		exports[key][hash] = append(exports[key][hash], o.lset)
	}
	for key, renamed := range exports {
		all, err := stored.read(ctx, key.metric, key.t, targetLabels(key.job, key.instance)...)
		if err != nil {
			return err
		}
		for _, former := range all {
			times := timesOf(former)
			if next, _ := slices.BinarySearch(times, key.t+1); next < len(times) {
				for _, lset := range renamed[former.Metric.Hash()] {
					f.ends = append(f.ends, seriesEnd{lset: lset, t: times[next]})
				}
			}
		}
	}
	return nil
}

func timesOf(s promql.Series) (times []int64) {
	for _, p := range s.Floats {
		times = append(times, p.T)
	}
	for _, p := range s.Histograms {
		times = append(times, p.T)
	}
	slices.Sort(times)
	return times
}

func (f *followUp) write(ctx context.Context, samples []item, ends []seriesEnd) error {
	if len(samples)+len(ends) == 0 {
		return nil
	}
	req, err := f.writer.BeginSince(ctx, 0, f.arrived)
	if err != nil {
		return err
	}
	defer req.Release()
	a := &appender{req: req, hasher: f.writer.Hasher()}
	for _, it := range samples {
		a.addCopy(it)
	}
	a.send(0)
	if err := req.Resolve(a); err != nil {
		return err
	}
	for _, e := range ends {
		req.End(e.t, e.point, e.lset)
	}
	if err := req.ReserveEnds(); err != nil {
		return err
	}
	_, err = req.Commit()
	return err
}
