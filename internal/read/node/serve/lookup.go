package serve

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
)

// bytesPerResult is what a look-up's result takes besides its text.
const bytesPerResult = 32

// lookup lists series, label names, label values, metadata or exemplars, or counts series.
func (q *query) lookup(req *shardapi.LookupRequest) (_ *shardapi.LookupResponse, err error) {
	began := time.Now()
	if err := q.begin(sched.Fresh, tenant.OfSelector(selectorsOf(req)[0]), selectorsOf(req)...); err != nil {
		return nil, err
	}
	defer q.worker.End()
	resp := &shardapi.LookupResponse{PlanVersion: q.plan.Version}
	route := routingOf(req.Pins, selectorsOf(req)...)
	if req.Kind == shardapi.LookupMetadata { // which stays where the layout puts it
		route = new(routing)
	}
	switch req.Kind {
	case shardapi.LookupSeries:
		resp.Series, resp.Shards, err = q.listSeries(req, route)
	case shardapi.LookupMetadata:
		resp.Metadata, resp.Shards, err = q.listMetadata(req, route)
	case shardapi.LookupExemplars:
		resp.Exemplars, resp.Shards, err = q.listExemplars(req, route)
	case shardapi.LookupPods:
		resp.Pods, resp.Shards, err = q.listPods(req, route)
	case shardapi.LookupKeys, shardapi.LookupTenantSizes, shardapi.LookupMetricSizes:
		err = q.weigh(req, route, resp)
	case shardapi.LookupCardinality:
		resp.Tally, resp.Shards, err = q.countSeries(req, route)
	default:
		resp.Strings, resp.Shards, err = q.listLabels(req, route)
	}
	if err != nil {
		return nil, err
	}
	resp.Grids = route.newer
	q.metrics.lookup.observe(time.Since(began), 0)
	return resp, nil
}

// distinct sorts a list, and keeps at most limit of its different items. A limit of 0 is none.
func distinct[T any](list []T, limit int, compare func(a, b T) int) []T {
	fan.Sort(list, compare)
	list = slices.CompactFunc(list, func(a, b T) bool { return compare(a, b) == 0 })
	if limit > 0 {
		return list[:min(len(list), limit)]
	}
	return list
}

func selectorsOf(req *shardapi.LookupRequest) [][]*labels.Matcher {
	if len(req.Matchers) == 0 {
		return [][]*labels.Matcher{nil}
	}
	return req.Matchers
}

func newListing(req *shardapi.LookupRequest) *store.Listing {
	switch req.Kind {
	case shardapi.LookupLabelNames:
		return store.ListNames()
	case shardapi.LookupMetrics:
		return store.ListValues(model.MetricNameLabel).WithAllLive()
	}
	return store.ListValues(req.Name)
}

// listLabels gives each worker one Listing for all its shards.
func (q *query) listLabels(req *shardapi.LookupRequest, route *routing) (all []string, attests []shardapi.Attest, err error) {
	listings, attests, err := collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(ctx context.Context, own []*store.Listing, src *source, _ []store.Series) ([]*store.Listing, error) {
			if own == nil {
				own = append(own, newListing(req))
			}
			if req.Kind == shardapi.LookupMetrics && src.Listing() != batch.Listed {
				return nil, unlisted(src)
			}
			hadTexts, hadBytes := own[0].Size()
			for _, ms := range src.allVisible(selectorsOf(req)) {
				if err := src.List(own[0].Pausing(ctx.Err), ms, req.Start, req.End); err != nil {
					return nil, err
				}
			}
			texts, bytes := own[0].Size()
			return own, q.held.grow(int64((texts-hadTexts)*bytesPerResult + bytes - hadBytes))
		})
	if len(listings) == 0 {
		return nil, attests, err
	}
	listings[0].Pausing(func() error { return q.worker.Pause(q.ctx) })
	for _, l := range listings[1:] {
		listings[0].Absorb(l)
	}
	all = slices.Collect(listings[0].All())
	q.worker.End() // Sorting takes turns of its own.
	fan.Sort(all, strings.Compare)
	if req.Limit > 0 {
		all = all[:min(len(all), req.Limit)]
	}
	return all, attests, err
}

// listSeries stops once it has as many as the limit, so which it lists is then not defined.
func (q *query) listSeries(req *shardapi.LookupRequest, route *routing) ([]labels.Labels, []shardapi.Attest, error) {
	var found *atomic.Int64
	all, attests, err := collect(q, asksOf(req.Shards), route, func() *job {
		found = new(atomic.Int64)
		return &job{selectFrom: func(src *source) selection {
			return (&anyOf{pause: q.ctx.Err, src: src, req: req, selectors: src.allVisible(selectorsOf(req))}).open()
		}}
	}, func(_ context.Context, dst []labels.Labels, src *source, series []store.Series) ([]labels.Labels, error) {
		scratch := store.WithoutBuckets()
		ids := make([]store.ID, len(series))
		for i := range series {
			ids[i] = series[i].ID
		}
		for i, pulse := range src.Pulses(nil, ids) {
			ok, err := hasSample(src.Shard, series[i], pulse, req.Start, req.End, &scratch)
			if ok && err == nil {
				dst = append(dst, src.Labels(series[i]))
				if err = q.held.grow(bytesPerResult + int64(dst[len(dst)-1].ByteSize())); found.Add(1) == int64(req.Limit) && err == nil {
					err = errEnough
				}
			}
			if err != nil {
				return dst, err
			}
		}
		return dst, nil
	})
	return distinct(all, req.Limit, labels.Compare), attests, err
}

// anyOf selects each series once that matches any of a look-up's selectors.
type anyOf struct {
	src       *source
	req       *shardapi.LookupRequest
	selectors [][]*labels.Matcher
	pause     func() error
	at        int
	bySeries  // of selectors[at]
}

func (a *anyOf) open() *anyOf {
	a.Selection = a.src.Selection(a.selectors[a.at], a.req.Start, a.req.End).ForOneRead(nil).InSlices()
	return a
}

func (a *anyOf) Pick(p *store.Picked, most int) error {
	err := a.bySeries.Pick(p, most)
	isLast := a.at == len(a.selectors)-1
	if err != nil || (p.Len() == 0 && isLast) {
		return err
	}
	if p.Len() == 0 {
		a.at++
		a.open()
	}
	p.Series = slices.DeleteFunc(p.Series, a.listedBefore)
	if err := a.pause(); err != nil {
		return err
	}
	if p.Len() == 0 {
		return store.ErrUnfinished
	}
	return nil
}

// listedBefore means nothing once a.pause fails.
func (a *anyOf) listedBefore(s store.Series) bool {
	return a.at > 0 && selectsAny(a.selectors[:a.at], a.src.Labels(s), a.pause)
}

// selectsAny gives up a long match once pause fails.
func selectsAny(selectors [][]*labels.Matcher, lset labels.Labels, pause func() error) bool {
	return slices.ContainsFunc(selectors, func(ms []*labels.Matcher) bool {
		isSelected, _ := pattern.Selects(ms, lset, pause)
		return isSelected
	})
}

// hasSample reports whether s has a sample in [mint, maxt]. It decodes samples only if nothing cheaper tells.
func hasSample(sh *store.Shard, s store.Series, pulse store.Pulse, mint, maxt int64, scratch *store.Samples) (bool, error) {
	hasNewest := pulse.Newest > store.Retired+1 && !pulse.Withdrawn
	if hasNewest && max(mint, sh.Floor()) <= pulse.Newest && pulse.Newest <= maxt {
		return true, nil
	}
	if stats, ok, err := sh.Stats(s, mint, maxt); err != nil || (ok && stats.Count > 0) {
		return err == nil, err
	}
	load := store.Loader(func(mint, maxt int64, dst *store.Samples) error { return sh.Load(s, mint, maxt, dst) })
	err := load.InSlices(mint, maxt, scratch, func(some *store.Samples) error {
		if len(some.T) > 0 {
			return errFound
		}
		return nil
	})
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

var errFound = errors.New("the series has a sample")

func (q *query) listExemplars(req *shardapi.LookupRequest, route *routing) ([]exemplar.Series, []shardapi.Attest, error) {
	all, attests, err := collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(ctx context.Context, dst []exemplar.Series, src *source, _ []store.Series) ([]exemplar.Series, error) {
			selectors := src.allVisible(req.Matchers)
			for s := range src.Exemplars(withoutPrograms(selectors), req.Start, req.End) {
				if !selectsAny(selectors, s.Labels, ctx.Err) {
					continue
				}
				if err := cmp.Or(ctx.Err(), q.held.grow(int64(bytesPerResult+s.Size()))); err != nil {
					return dst, err
				}
				dst = append(dst, s)
			}
			return dst, ctx.Err()
		})
	return distinct(all, 0, exemplar.Series.Compare), attests, err
}

// withoutPrograms leaves the matchers that cost no more than .*text.* does, for a place that cannot give a match up.
func withoutPrograms(selectors [][]*labels.Matcher) (quick [][]*labels.Matcher) {
	const mostPerByte = 8
	for _, ms := range selectors {
		quick = append(quick, slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool {
			_, isBoundary := tenant.BoundaryOf(m)
			return !isBoundary && pattern.OutlineOf(m).PerByte > mostPerByte
		}))
	}
	return quick
}

func (q *query) listMetadata(req *shardapi.LookupRequest, route *routing) ([]shardapi.Metadata, []shardapi.Attest, error) {
	scope := scopeOf(req)
	isOwn := func(metric string) bool { return scope.Has(tenant.OfMetric(metric)) }
	all, attests, err := collect(q, asksOf(req.Shards), route, func() *job { return &job{} },
		func(_ context.Context, dst []shardapi.Metadata, src *source, _ []store.Series) ([]shardapi.Metadata, error) {
			bytes := 0
			for metric, all := range src.MetadataWhere(req.Name, isOwn) {
				for _, m := range all {
					dst, bytes = append(dst, shardapi.Metadata{Metric: metric, Metadata: m}), bytes+bytesPerResult+len(metric)+len(m.Help)
				}
			}
			return dst, q.held.grow(int64(bytes))
		})
	return distinct(all, req.Limit, func(a, b shardapi.Metadata) int {
		return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Unit, b.Unit), cmp.Compare(a.Help, b.Help))
	}), attests, err
}
