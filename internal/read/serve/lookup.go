package serve

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/fan"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/store"
)

// bytesPerResult is what a look-up's result takes besides its text.
const bytesPerResult = 32

// Lookup lists series, label names, label values or metadata.
func (s *Service) Lookup(ctx context.Context, req *shardapi.LookupRequest) (*shardapi.LookupResponse, error) {
	began := time.Now()
	q, err := s.begin(ctx, shardapi.FirstTime)
	if err != nil {
		return nil, err
	}
	defer q.end()
	resp := &shardapi.LookupResponse{PlanVersion: q.plan.Version}
	switch req.Kind {
	case shardapi.LookupSeries:
		resp.Series, resp.Shards, err = lookup(q, req, seriesListing)
	case shardapi.LookupMetadata:
		resp.Metadata, resp.Shards, err = lookup(q, req, metadataListing)
	default:
		resp.Strings, resp.Shards, err = q.listLabels(req)
	}
	if err != nil {
		return nil, err
	}
	s.metrics.lookup.observe(time.Since(began), 0)
	return resp, nil
}

// listing is one kind of look-up.
type listing[T any] struct {
	list    func(dst []T, sh *store.Shard, ms []*labels.Matcher) ([]T, error)
	compare func(a, b T) int
	size    func(T) int
}

func lookup[T any](q *query, req *shardapi.LookupRequest, kind func(*shardapi.LookupRequest) listing[T]) ([]T, []shardapi.Attest, error) {
	k := kind(req)
	reduce := func(list []T) []T {
		fan.Sort(list, k.compare)
		list = slices.CompactFunc(list, func(a, b T) bool { return k.compare(a, b) == 0 })
		if req.Limit > 0 && len(list) > req.Limit {
			return list[:req.Limit]
		}
		return list
	}
	size := func(list []T) (n int64) {
		for _, item := range list {
			n += int64(bytesPerResult + k.size(item))
		}
		return n
	}
	all, attests, err := collect(q, asksOf(req.Shards), func() *job { return &job{} },
		func(dst []T, src *source, _ []store.Series) (_ []T, err error) {
			for _, ms := range selectorsOf(req) {
				had, room := len(dst), cap(dst)
				if dst, err = k.list(dst, src.Shard, ms); err != nil {
					return nil, err
				}
				grown := size(dst[had:])
				if len(dst) > room && (req.Limit > 0 && len(dst) > req.Limit || len(req.Matchers) > 1) { // as often as the list grows
					grown -= size(dst)
					dst = reduce(dst)
					dst, grown = slices.Grow(dst, len(dst)), grown+size(dst)
				}
				if err := q.held.grow(grown); err != nil {
					return nil, err
				}
			}
			return dst, nil
		})
	return reduce(all), attests, err
}

func selectorsOf(req *shardapi.LookupRequest) [][]*labels.Matcher {
	if len(req.Matchers) == 0 {
		return [][]*labels.Matcher{nil}
	}
	return req.Matchers
}

// listLabels gives each worker one Listing for all its shards.
func (q *query) listLabels(req *shardapi.LookupRequest) (all []string, attests []shardapi.Attest, err error) {
	listings, attests, err := collect(q, asksOf(req.Shards), func() *job { return &job{} },
		func(own []*store.Listing, src *source, _ []store.Series) ([]*store.Listing, error) {
			if own == nil && req.Kind == shardapi.LookupLabelNames {
				own = append(own, store.ListNames())
			} else if own == nil {
				own = append(own, store.ListValues(req.Name))
			}
			hadTexts, hadBytes := own[0].Size()
			for _, ms := range selectorsOf(req) {
				if err := src.List(own[0], ms, req.Start, req.End); err != nil {
					return nil, err
				}
			}
			texts, bytes := own[0].Size()
			return own, q.held.grow(int64((texts-hadTexts)*bytesPerResult + bytes - hadBytes))
		})
	if len(listings) == 0 {
		return nil, attests, err
	}
	for _, l := range listings[1:] {
		listings[0].Absorb(l)
	}
	if all = listings[0].Sorted(); req.Limit > 0 {
		all = all[:min(len(all), req.Limit)]
	}
	return all, attests, err
}

func seriesListing(req *shardapi.LookupRequest) listing[labels.Labels] {
	return listing[labels.Labels]{
		compare: labels.Compare,
		size:    func(ls labels.Labels) int { return int(ls.ByteSize()) },
		list: func(dst []labels.Labels, sh *store.Shard, ms []*labels.Matcher) ([]labels.Labels, error) {
			series, err := sh.Select(nil, ms, req.Start, req.End)
			if err != nil {
				return nil, err
			}
			var scratch store.Samples
			for i, newest := range sh.Newest(nil, series) {
				if ok, err := hasSample(sh, series[i], newest, req.Start, req.End, &scratch); err != nil {
					return nil, err
				} else if ok {
					dst = append(dst, sh.Labels(series[i]))
				}
			}
			return dst, nil
		},
	}
}

// hasSample reports whether s has a sample in [mint, maxt]. It decodes samples only if nothing cheaper tells.
func hasSample(sh *store.Shard, s store.Series, newest, mint, maxt int64, scratch *store.Samples) (bool, error) {
	if newest > store.Retired+1 && max(mint, sh.Floor()) <= newest && newest <= maxt {
		return true, nil
	}
	if stats, ok, err := sh.Stats(s, mint, maxt); err != nil || ok && stats.Count > 0 {
		return err == nil, err
	}
	err := sh.Load(s, mint, maxt, scratch)
	return len(scratch.T) > 0, err
}

func metadataListing(req *shardapi.LookupRequest) listing[shardapi.Metadata] {
	return listing[shardapi.Metadata]{
		compare: func(a, b shardapi.Metadata) int {
			return cmp.Or(cmp.Compare(a.Metric, b.Metric), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Unit, b.Unit), cmp.Compare(a.Help, b.Help))
		},
		size: func(m shardapi.Metadata) int { return len(m.Metric) + len(m.Help) },
		list: func(dst []shardapi.Metadata, sh *store.Shard, _ []*labels.Matcher) ([]shardapi.Metadata, error) {
			for metric, all := range sh.Metadata(req.Name) {
				for _, m := range all {
					dst = append(dst, shardapi.Metadata{Metric: metric, Metadata: m})
				}
			}
			return dst, nil
		},
	}
}
