package otlp

import (
	"context"
	"iter"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
)

// A sample from just before a change of the promoted attributes may come after those that replace it, as in a collector's retries.
// They may have found no series to end. So a followUp ends it at its successor's first sample, which may be a stale marker.

// Times visits the times in [mint, maxt], in order, of each stored series that a selector matches. Stale markers count.
type Times func(ctx context.Context, selector []*labels.Matcher, mint, maxt int64, visit func(labels.Labels, []int64)) error

// successors visits the series that take over from a sample's while a query would still find the sample, each with the time from
// which it may.
func (a *appender) successors(it *item) iter.Seq2[labels.Labels, int64] {
	return func(yield func(labels.Labels, int64) bool) {
		p := it.point
		for change := p.promoted.change + 1; change < len(a.schedule); change++ {
			begins := a.schedule[change].From
			if begins >= it.t+lookback.Milliseconds() {
				return
			}
			lset, differs := a.renamedBy(change, it)
			if differs && !yield(lset, begins) {
				return
			}
		}
	}
}

func (a *appender) askAboutSuccessors(token uint32) {
	it := &a.items[token]
	for lset, begins := range a.successors(it) {
		a.req.EndSuccessor(token, it.t, begins, it.point.namesOf(lset)...)
	}
}

// succeeded is a series that ends at its successor's first sample in [from, to].
type succeeded struct {
	lset      labels.Labels
	successor []labels.Labels // from namesOf
	from, to  int64
}

func (a *appender) succeeded(tokens []uint32) (all []succeeded) {
	slices.Sort(tokens)
	for _, token := range slices.Compact(tokens) {
		it := &a.items[token]
		own := a.labeller.of(it)
		if a.req.IsApart(token) {
			own = it.point.setApart(own)
		}
		for successor, begins := range a.successors(it) {
			all = append(all, succeeded{own, it.point.namesOf(successor), begins, it.t + lookback.Milliseconds()})
		}
	}
	return all
}

// endSucceeded reads once for each job and change, since every export that is under way at a change leads here.
func (f *followUp) endSucceeded(ctx context.Context) error {
	if f.Times == nil {
		return nil
	}
	type group struct {
		job  string
		from int64
	}
	groups := map[group][]succeeded{}
	for _, s := range f.succeeded {
		key := group{s.lset.Get(model.JobLabel), s.from}
		groups[key] = append(groups[key], s)
	}
	for _, some := range groups {
		first, err := f.firstOfSuccessors(ctx, some)
		if err != nil && !isLasting(err) {
			return fault.Refused("reading a sender's later samples: %w", err)
		}
		for _, s := range some {
			for _, name := range s.successor {
				if t, found := first[name.Hash()]; found {
					f.ends = append(f.ends, seriesEnd{lset: s.lset, t: t})
					break
				}
			}
		}
	}
	return nil
}

// firstOfSuccessors returns the time of each one's first sample, by the hash of its labels. They all begin at one time.
func (f *followUp) firstOfSuccessors(ctx context.Context, some []succeeded) (map[uint64]int64, error) {
	wanted, to := map[uint64]bool{}, int64(math.MinInt64)
	values := map[string][]string{model.MetricNameLabel: nil, model.JobLabel: nil, model.InstanceLabel: nil}
	for _, s := range some {
		to = max(to, s.to)
		for _, name := range s.successor {
			wanted[name.Hash()] = true
			for label := range values {
				values[label] = append(values[label], name.Get(label))
			}
		}
	}
	var selector []*labels.Matcher
	for label, all := range values {
		slices.Sort(all)
		m, err := pattern.OneOf(label, slices.Compact(all))
		if err != nil {
			return nil, err
		}
		selector = append(selector, m)
	}
	first := map[uint64]int64{}
	return first, f.Times(ctx, selector, some[0].from, to, func(lset labels.Labels, times []int64) {
		if hash := lset.Hash(); wanted[hash] && len(times) > 0 {
			first[hash] = times[0]
		}
	})
}
