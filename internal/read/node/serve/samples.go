package serve

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
)

// bytesPerSample counts a float sample once as it is held and once as it is encoded.
const bytesPerSample = 16 + 10

// samples returns raw samples, for what a gateway must evaluate itself.
func (q *query) samples(req *shardapi.SamplesRequest) (_ *shardapi.SamplesResponse, err error) {
	began := time.Now()
	if err := q.begin(req.Class, tenant.OfSelector(req.Matchers), req.Matchers); err != nil {
		return nil, err
	}
	defer q.worker.End()
	resp := &shardapi.SamplesResponse{PlanVersion: q.plan.Version}
	route := routingOf(req.Pins, req.Matchers)
	var replyBytes atomic.Int64
	var all []loadedSeries
	all, resp.Shards, err = collect(q, asksOf(req.Shards), route, func() *job {
		replyBytes.Store(0)
		return &job{
			selectFrom: func(src *source) selection {
				return bySeries{src.Selection(src.visible(req.Matchers), req.Start, req.End).ForOneRead(nil).InSlices()}
			},
			afterRead: func(sources []source) { resp.Suspects = suspectsOf(sources, req.Matchers, req.Start, req.End) },
		}
	}, func(_ context.Context, dst []loadedSeries, src *source, series []store.Series) ([]loadedSeries, error) {
		return q.load(dst, src, series, req, &replyBytes)
	})
	if err != nil {
		return nil, err
	}
	resp.Grids = route.newer
	var samples int64
	resp.Series = slices.Grow(resp.Series, len(all))
	for _, s := range all {
		samples += int64(len(s.T))
		resp.Series = append(resp.Series, s.Series)
		if s.doubts != nil {
			resp.Doubts = append(resp.Doubts, *s.doubts)
		}
		if s.sources != nil {
			resp.Sources = append(resp.Sources, *s.sources)
		}
	}
	q.metrics.samples.observe(time.Since(began), samples)
	return resp, nil
}

// load holds only the reply to MaxBytes. The rest of the query's memory, such as a shard's list of series, is no smaller for a narrower request.
func (q *query) load(dst []loadedSeries, src *source, series []store.Series, req *shardapi.SamplesRequest, replyBytes *atomic.Int64) ([]loadedSeries, error) {
	for _, s := range series {
		if req.Share.Count > 0 && !req.Share.Has(src.Labels(s)) {
			continue
		}
		var refused error
		charge := func(bytes int) bool {
			if refused == nil {
				refused = q.held.grow(int64(bytes))
			}
			if refused == nil && req.MaxBytes > 0 && replyBytes.Add(int64(bytes)) > req.MaxBytes {
				refused = fault.Limit("the samples take more than the %d bytes asked for", req.MaxBytes)
			}
			return refused == nil
		}
		got := store.Samples{Admit: func(bytes int) bool { return charge(2 * bytes) }} // A histogram is held, and encoded.
		paid := 0
		got.AdmitLen = func(samples int) bool {
			more := max(samples*bytesPerSample-paid, 0)
			paid += more
			return charge(more)
		}
		if err := src.Load(s, req.Start, req.End, &got); err != nil || refused != nil {
			return nil, cmp.Or(err, refused)
		}
		if len(got.T) == 0 {
			continue
		}
		lset := src.Labels(s)
		one := loadedSeries{Series: shardapi.Series{Labels: lset, T: got.T, V: got.V, H: got.H}}
		if req.Notes && !lset.Has(batch.StreamLabel) {
			if err := one.loadNotes(src); err != nil {
				return nil, err
			}
		}
		if !charge(floatBytes(&one.Series) + floatBytes(one.doubts) + floatBytes(one.sources) - paid) {
			return nil, refused
		}
		dst = append(dst, one)
	}
	return dst, nil
}

func floatBytes(s *shardapi.Series) int {
	if s == nil {
		return 0
	}
	return len(s.T)*bytesPerSample + int(s.Labels.ByteSize())
}

// loadedSeries is a series with the notes that a backup has of it, which may be nil.
type loadedSeries struct {
	shardapi.Series
	doubts, sources *shardapi.Series
}

func (s *loadedSeries) loadNotes(src *source) error {
	first, last := s.T[0], s.T[len(s.T)-1]
	if times := src.Doubts(s.Labels, first, last); len(times) > 0 {
		s.doubts = &shardapi.Series{Labels: s.Labels, T: times, V: make([]float64, len(times))}
	}
	var got store.Samples
	err := src.Sources(s.Labels, first, last, &got)
	if len(got.T) > 0 {
		s.sources = &shardapi.Series{Labels: s.Labels, T: got.T, V: got.V}
	}
	return err
}

// collect runs a job on the exact path whose result is a list, in no particular order.
func collect[T any](q *query, asks []shardapi.Ask, route *routing, newJob func() *job,
	add func(ctx context.Context, dst []T, src *source, series []store.Series) ([]T, error),
) (all []T, attests []shardapi.Attest, err error) {
	attests, err = q.attested(asks, route, func(sources []source) error {
		var lists []*[]T
		j := newJob()
		j.unlocked = true
		j.newWorker = func() work {
			list := new([]T)
			lists = append(lists, list)
			return func(ctx context.Context, src *source, picked *store.Picked) (err error) {
				*list, err = add(ctx, *list, src, picked.Series)
				return err
			}
		}
		if err := q.run(j, sources); err != nil {
			return err
		}
		if j.afterRead != nil {
			j.afterRead(sources)
		}
		all = *lists[0]
		for _, list := range lists[1:] {
			all = append(all, *list...)
		}
		return nil
	})
	q.worker.End()
	return all, attests, err
}
