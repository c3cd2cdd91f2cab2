package otlp

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
)

// A collector copies the labels of a target's target_info into the resource, and a failed scrape has none. If those are what
// says where a loopback target runs, its failure is the same bytes from every machine. Only its time tells whose it is.
// So the gateway reads the job's stored scrapes, and gives the failure the location of the target whose scrape was due (beat.go).

// History reads the stored samples that a selector matches after mint and up to maxt, for the tenant of ctx.
type History func(ctx context.Context, selector []*labels.Matcher, mint, maxt int64) (promql.Matrix, error)

// scrapeFinder reads the stored scrapes for one request.
type scrapeFinder struct {
	history History // may be nil
	// lacksInfo says that a drop rule may take the targets' target_info.
	lacksInfo bool
	// inherited is the labels that failures take from their targets, by the index of the resource.
	inherited map[int]labelList
	// last is the latest read of each metric, which the next scrapes of a backlog need too.
	last map[string]pastRead
	// parts are the failures that may have another part under another name, with the attributes that they were sent with.
	parts []scrape
}

type pastRead struct {
	what   string
	series promql.Matrix
}

// read returns a metric's samples from at least three lookbacks before t to one after it. A read that can never succeed finds nothing, so
// that it does not hold up its sender for good.
func (f *scrapeFinder) read(ctx context.Context, metric string, t int64, equal ...labels.Label) (promql.Matrix, error) {
	what := fmt.Sprintf("%d%q", periodOf(t), equal)
	if f.last[metric].what == what {
		return f.last[metric].series, nil
	}
	selector := []*labels.Matcher{{Name: model.MetricNameLabel, Value: metric}}
	for _, l := range equal {
		selector = append(selector, &labels.Matcher{Name: l.Name, Value: l.Value})
	}
	series, err := f.readAround(ctx, selector, periodOf(t))
	if err != nil {
		return nil, err
	}
	if f.last == nil {
		f.last = map[string]pastRead{}
	}
	f.last[metric] = pastRead{what, series}
	return series, nil
}

// periodOf numbers the times that one read serves.
func periodOf(t int64) int64 { return t / lookback.Milliseconds() }

func (f *scrapeFinder) readAround(ctx context.Context, selector []*labels.Matcher, period int64) (promql.Matrix, error) {
	series, err := f.history(ctx, selector, (period-3)*lookback.Milliseconds(), (period+2)*lookback.Milliseconds())
	if err != nil && !isLasting(err) {
		return nil, fault.Refused("reading a sender's earlier samples: %w", err)
	}
	return series, nil
}

// hasOwnSeries reports whether the process of a sample has lately been set apart in a metric.
func (f *scrapeFinder) hasOwnSeries(ctx context.Context, metric string, it *item) (bool, error) {
	if f.history == nil {
		return false, nil
	}
	process := append(targetLabels(it.resource.Job, it.resource.Instance), batch.ProcessLabel(it.point.claim.Start))
	own, err := f.read(ctx, metric, it.t, process...)
	return len(own) > 0, err
}

func isLasting(err error) bool {
	kind := fault.KindOf(err)
	return kind == fault.KindInvalid || kind == fault.KindLimit
}

func targetLabels(job, instance string) []labels.Label {
	return []labels.Label{{Name: model.JobLabel, Value: job}, {Name: model.InstanceLabel, Value: instance}}
}

// locateFailures gives each failed scrape of a loopback target the location that the target's other scrapes have.
func (f *scrapeFinder) locateFailures(ctx context.Context, all pmetric.Metrics) error {
	sent := map[[2]string]targets{} // by job and address
	var failures []scrape
	marked := map[scrapeID]bool{}
	for i, resource := range all.ResourceMetrics().All() {
		attributes := resource.Resource().Attributes()
		if f.history == nil || !isScraped(attributes) || !isLoopback(text(attributes, serviceInstance)) {
			continue
		}
		s := scrapeOf(resource)
		s.index = i
		if sent[s.address()] == nil {
			sent[s.address()] = targets{}
		}
		if s.succeeded {
			sent[s.address()].add(s)
		} else if s.t != 0 {
			failures = append(failures, s)
			marked[s.id()] = marked[s.id()] || s.hasMarkers
		}
	}
	slices.SortStableFunc(failures, func(a, b scrape) int { return cmp.Compare(a.t, b.t) })
	for _, s := range failures {
		if err := ctx.Err(); err != nil {
			return fault.Refused("finding the targets of failed scrapes: %w", err)
		}
		s.hasMarkers = marked[s.id()]
		known, err := f.targetsLike(ctx, s)
		if err != nil {
			return err
		}
		known.merge(sent[s.address()], s.t)
		isWhole := s.hasMarkers && s.reports >= len(reports)
		if !isWhole && known.maySplit(s) {
			f.parts = append(f.parts, s.clone())
		}
		if owner := known.ownerOf(s); owner != nil {
			for name, value := range owner.location.All() {
				s.attributes.PutStr(name, value.Str())
			}
			if owner.instance != "" {
				s.instance = owner.instance
				f.inherit(s.index, labels.Label{Name: model.InstanceLabel, Value: s.instance})
			}
		}
		sent[s.address()].add(s)
	}
	return nil
}

// targetsLike returns the stored targets that have a scrape's job, address and location, and perhaps more of a location.
func (f *scrapeFinder) targetsLike(ctx context.Context, s scrape) (targets, error) {
	equal := []labels.Label{{Name: model.JobLabel, Value: jobOf(s.attributes)}}
	for name, value := range locationOf(s.attribute).All() {
		equal = append(equal, labels.Label{Name: labelName(name), Value: value.Str()})
	}
	infos, err := f.read(ctx, "target_info", s.t, equal...)
	if err != nil {
		return nil, err
	}
	found := targets{}
	own := instanceOf(s.attributes)
	for _, info := range infos {
		location := locationOf(func(name string) string { return info.Metric.Get(labelName(name)) })
		instance := info.Metric.Get(model.InstanceLabel)
		if instance == own {
			found[instance] = &target{location: locationOf(s.attribute)}
		} else if instance == loopbackInstance(s.attribute(serviceInstance), location) {
			found[instance] = cmp.Or(found[instance], &target{location: location})
			found[instance].infos = found[instance].infos.with(beat(info.Floats).near(s.t)...)
		}
	}
	if f.lacksInfo {
		if err := f.addUndescribed(ctx, s, found); err != nil {
			return nil, err
		}
	}
	if len(found) == 0 || (len(found) == 1 && found[own] != nil) {
		return found, nil
	}
	ups, err := f.read(ctx, "up", s.t, equal[0])
	for _, up := range ups {
		if t := found[up.Metric.Get(model.InstanceLabel)]; t != nil {
			t.ups = t.ups.with(beat(up.Floats).near(s.t)...)
		}
	}
	return found, err
}

// addUndescribed adds the targets of a scrape's job that have a derived instance and no stored target_info. Only their beats tell
// whether they have its address. A target that has succeeded under the scrape's own name needs none of them.
func (f *scrapeFinder) addUndescribed(ctx context.Context, s scrape, found targets) error {
	job := labels.Label{Name: model.JobLabel, Value: jobOf(s.attributes)}
	ups, err := f.read(ctx, "up", s.t, job)
	if err != nil {
		return err
	}
	infos, err := f.read(ctx, "target_info", s.t, job)
	own, location := instanceOf(s.attributes), locationOf(s.attribute)
	undescribed := map[string]bool{own: true}
	for _, up := range ups {
		instance := up.Metric.Get(model.InstanceLabel)
		if instance == own && location.Len() > 0 && slices.ContainsFunc(up.Floats, func(p promql.FPoint) bool { return p.F == 1 }) {
			return err
		}
		undescribed[instance] = instance == own || isDerived(instance)
	}
	for _, info := range infos {
		delete(undescribed, info.Metric.Get(model.InstanceLabel))
	}
	for instance, may := range undescribed {
		if may {
			found[instance] = &target{location: location, instance: instance}
		}
	}
	return err
}

// endUnlocated ends the up under which a target's last scrapes have failed, once it has another name: it has said where it runs,
// or has other promoted attributes.
func (f *scrapeFinder) endUnlocated(ctx context.Context, a *appender) error {
	for token, isNew := range a.req.Resolved() {
		it := &a.items[token]
		if f.history == nil || !isNew || !it.mayHaveOtherUps() || it.v != 1 {
			continue
		}
		ends, err := f.failuresBefore(ctx, a.labeller.of(it), it)
		if err != nil {
			return err
		}
		for _, e := range ends {
			a.req.End(e.t, e.point, e.lset)
		}
	}
	return nil
}

// failuresBefore returns an end for each up with another name whose last failure can be the scrape before that of an up.
func (f *scrapeFinder) failuresBefore(ctx context.Context, lset labels.Labels, up *item) (ends []seriesEnd, err error) {
	r := up.resource
	var others promql.Matrix
	if r.isLocatedLoopback() {
		if others, err = f.read(ctx, "up", up.t, targetLabels(r.Job, r.loopback)...); err != nil {
			return nil, err
		}
	}
	if len(others) == 0 && !up.point.isPromotedUp() {
		return nil, nil
	}
	named, err := f.read(ctx, "up", up.t, targetLabels(r.Job, r.Instance)...)
	var own beat
	for _, series := range named {
		if up.point.isPromotedUp() && !labels.Equal(series.Metric, lset) {
			others = append(slices.Clip(others), series)
		} else {
			own = own.with(beat(series.Floats).near(up.t)...)
		}
	}
	for _, series := range others {
		if beat(series.Floats).endsWithFailureBefore(up.t, own) {
			ends = append(ends, seriesEnd{lset: series.Metric, t: up.t})
		}
	}
	return ends, err
}

// mayHaveOtherUps reports whether the sample is the up of a target whose failures may have had another name.
func (it *item) mayHaveOtherUps() bool {
	p := it.point
	return p != nil && p.reportsScrape && p.isUp && (it.resource.isLocatedLoopback() || p.isPromotedUp())
}

func (r *resource) isLocatedLoopback() bool { return r.loopback != "" && r.loopback != r.Instance }

// isPromotedUp reports whether the point is a scrape's up, from a time after its tenant first chose promoted attributes.
func (p *point) isPromotedUp() bool { return p.reportsScrape && p.isUp && p.promoted.change >= 0 }

// scrape is a resource of a collector's Prometheus receiver. A collector that splits batches may send part of a scrape in each.
type scrape struct {
	attributes pcommon.Map
	index      int    // in its request
	instance   string // if its attributes do not give its target's
	t          int64  // 0 unless it has a report or a stale marker
	hasUp      bool
	reports    int // how many such gauges it has
	hasMarkers bool
	succeeded  bool // It has an up of 1, or a value from the target.
}

func (s scrape) attribute(name string) string { return text(s.attributes, name) }

func (s scrape) clone() scrape {
	attributes := pcommon.NewMap()
	s.attributes.CopyTo(attributes)
	s.attributes = attributes
	return s
}

func (s scrape) address() [2]string {
	return [2]string{jobOf(s.attributes), s.attribute(serviceInstance)}
}

// scrapeID is equal for the parts of one scrape.
type scrapeID struct {
	job, instance string
	t             int64
}

func (s scrape) id() scrapeID { return scrapeID{jobOf(s.attributes), instanceOf(s.attributes), s.t} }

func scrapeOf(resource pmetric.ResourceMetrics) scrape {
	s := scrape{attributes: resource.Resource().Attributes()}
	for _, scope := range resource.ScopeMetrics().All() {
		for _, m := range scope.Metrics().All() {
			switch m.Type() {
			case pmetric.MetricTypeGauge:
				addPoints(&s, m.Name(), m.Gauge().DataPoints().All())
			case pmetric.MetricTypeSum:
				addPoints(&s, "", m.Sum().DataPoints().All())
			case pmetric.MetricTypeHistogram:
				addPoints(&s, "", m.Histogram().DataPoints().All())
			case pmetric.MetricTypeExponentialHistogram:
				addPoints(&s, "", m.ExponentialHistogram().DataPoints().All())
			case pmetric.MetricTypeSummary:
				addPoints(&s, "", m.Summary().DataPoints().All())
			case pmetric.MetricTypeEmpty:
			}
		}
	}
	return s
}

// addPoints takes in one metric. gauge is its name, if it is one.
func addPoints[P dataPoint](s *scrape, gauge string, points iter.Seq2[int, P]) {
	for _, p := range points {
		switch {
		case p.Flags().NoRecordedValue():
			s.hasMarkers = true
		case gauge == "up":
			s.hasUp = true
			s.succeeded = s.succeeded || isOne(p)
		case !isReport(gauge):
			s.succeeded = true
			return
		}
		if isReport(gauge) {
			s.reports++
		}
		s.t = p.Timestamp().AsTime().UnixMilli()
	}
}

// locationOf returns the attributes that loopbackInstance looks at.
func locationOf(attribute func(name string) string) pcommon.Map {
	location := pcommon.NewMap()
	for _, name := range slices.Concat(placeAttributes[:], locationAttributes[:]) {
		if value := attribute(name); value != "" {
			location.PutStr(name, value)
		}
	}
	return location
}
