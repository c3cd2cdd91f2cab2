package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// Series returns, sorted, the label sets of the series that have a sample in the range.
func (e *Engine) Series(ctx context.Context, l Lookup) ([]labels.Labels, error) {
	replies, err := e.lookup(ctx, shardapi.LookupSeries, "", l)
	return mergeSorted(replies, l.Limit, labels.Compare, func(r *shardapi.LookupResponse) []labels.Labels { return r.Series }), err
}

// LabelNames returns the sorted names of the selected series' labels.
func (e *Engine) LabelNames(ctx context.Context, l Lookup) ([]string, error) {
	return e.lookupStrings(ctx, shardapi.LookupLabelNames, "", l)
}

// LabelValues returns the sorted values that the selected series have for a label.
func (e *Engine) LabelValues(ctx context.Context, name string, l Lookup) ([]string, error) {
	return e.lookupStrings(ctx, shardapi.LookupLabelValues, name, l)
}

// Metadata returns the descriptions of one metric, or of all if metric is empty.
func (e *Engine) Metadata(ctx context.Context, metric string) (map[string][]metadata.Metadata, error) {
	replies, err := e.lookup(ctx, shardapi.LookupMetadata, metric, Lookup{})
	out := map[string][]metadata.Metadata{}
	for _, r := range replies {
		for _, m := range r.Metadata {
			if !slices.Contains(out[m.Metric], m.Metadata) {
				out[m.Metric] = append(out[m.Metric], m.Metadata)
			}
		}
	}
	return out, err
}

// Exemplars returns the exemplars in the range, sorted by series and then by time. With no selector there are none.
func (e *Engine) Exemplars(ctx context.Context, l Lookup) ([]exemplar.Series, error) {
	if len(l.Matchers) == 0 {
		return nil, nil
	}
	replies, err := e.lookup(ctx, shardapi.LookupExemplars, "", l)
	return mergeSorted(replies, 0, exemplar.Series.Compare, func(r *shardapi.LookupResponse) []exemplar.Series { return r.Exemplars }), err
}

func (e *Engine) lookupStrings(ctx context.Context, kind shardapi.LookupKind, name string, l Lookup) ([]string, error) {
	replies, err := e.lookup(ctx, kind, name, l)
	return mergeSorted(replies, l.Limit, strings.Compare, func(r *shardapi.LookupResponse) []string { return r.Strings }), err
}

// lookupStored takes and returns stored names.
func (e *Engine) lookupStored(ctx context.Context, asker tenant.Scope, kind shardapi.LookupKind, name string, l Lookup) ([]*shardapi.LookupResponse, error) {
	m, _, err := e.gatherer.Cluster(ctx)
	if err != nil {
		return nil, err
	}
	if err := e.patterns.Ready(ctx, asker, sched.Fresh, l.Matchers...); err != nil {
		return nil, err
	}
	req := shardapi.LookupRequest{Kind: kind, Name: name, Matchers: l.Matchers, Start: l.Start, End: l.End}
	if l.Limit > 0 {
		req.Limit = l.Limit + 1
	}
	route := e.gatherer.PlanLookup(m, req)
	ticket, err := e.admitOnce(ctx, asker, xxhash.Sum64String(fmt.Sprint(kind, name, l.Matchers, l.Limit)), route.Shards)
	if err != nil {
		return nil, err
	}
	defer func(began time.Time) { ticket.Done(time.Since(began)) }(time.Now()) // Its nodes do not tell their work.
	memory := account{e: e}
	replies, err := e.gatherer.RunLookup(ctx, route, memory.charge)
	if err != nil {
		memory.release()
		return nil, err
	}
	outlet.Of(ctx).After(memory.release)
	return replies, nil
}

// Account lets other work take memory as a look-up does, until release is called. charge is for one goroutine at a time.
func (e *Engine) Account() (charge func(bytes int) error, release func()) {
	memory := &account{e: e}
	return memory.charge, memory.release
}

// admitOnce admits a read that is no query, and so has no history.
func (e *Engine) admitOnce(ctx context.Context, asker tenant.Scope, shape uint64, ids []cluster.ShardID) (sched.Ticket, error) {
	shards := func(yield func(cluster.ShardID, bool) bool) {
		for i := 0; i < len(ids) && yield(ids[i], false); i++ {
		}
	}
	return e.admit(ctx, sched.Query{
		Tenant: asker, History: new(sched.History), Shape: shape, Light: true,
		Delay: func(class sched.Class, work time.Duration) time.Duration {
			return e.gatherer.Delay(shards, class, work)
		},
	})
}

// mergeSorted unites the lists of the replies, and keeps one more than limit. Nodes mostly repeat each other, so merging in pairs
// halves the work at each level.
func mergeSorted[T any](replies []*shardapi.LookupResponse, limit int, compare func(a, b T) int, items func(*shardapi.LookupResponse) []T) []T {
	lists := make([][]T, max(len(replies), 1))
	for i, r := range replies {
		lists[i] = items(r)
	}
	for len(lists) > 1 {
		last := len(lists) - 1
		fan.Each(len(lists)/2, 20*len(lists[0]), func(lo, hi int) {
			for i := lo; i < hi; i++ {
				lists[i], lists[last-i] = union(lists[i], lists[last-i], compare), nil
			}
		})
		lists = lists[:last/2+1]
	}
	if limit > 0 {
		lists[0] = lists[0][:min(len(lists[0]), limit+1)]
	}
	return append([]T{}, lists[0]...)
}

// union merges two sorted lists that have no repeats.
func union[T any](a, b []T, compare func(a, b T) int) []T {
	out := make([]T, 0, max(len(a), len(b))+min(len(a), len(b))/2)
	for len(a) > 0 && len(b) > 0 {
		order := compare(a[0], b[0])
		if order > 0 {
			out = append(out, b[0])
		} else {
			out, a = append(out, a[0]), a[1:]
		}
		if order >= 0 {
			b = b[1:]
		}
	}
	return append(append(out, a...), b...)
}

// Measure returns how many series a leaf selects now, and into how many groups. It suits demand.Table.Run.
func (e *Engine) Measure(ctx context.Context, l *leaf.Leaf) (demand.Size, error) {
	count := leaf.Leaf{Matchers: l.Matchers, Series: leaf.Placeholder, Reach: DefaultLookback, Op: leaf.Count, Grouping: l.Grouping, Without: l.Without}
	if len(l.Grouping) > 0 && !l.Without { // A hash for each group is much cheaper than its labels.
		count.Op, count.Grouping, count.Of = leaf.Distinct, nil, l.Grouping
	}
	now := leaf.Instant(e.cfg.Now().UnixMilli())
	// It leads to the summary that ends an overload, so it is never refused.
	var a gather.Answer
	var err error
	if panicked := e.contain(func() { a, err = e.readExact(ctx, gather.Read{Leaf: leaf.New(count), Grid: now, Cover: now}) }); panicked != nil {
		return demand.Size{}, panicked
	}
	size := demand.Size{Series: a.Series, Groups: int64(len(a.Result.Matrix))}
	if l.Op.PerSeries() {
		size.Groups = size.Series
	} else if count.Op == leaf.Distinct && size.Groups > 0 {
		size.Groups = int64(a.Result.Matrix[0].Floats[0].F)
	}
	return size, err
}

func (e *Engine) readExact(ctx context.Context, rd gather.Read) (gather.Answer, error) {
	m, p, err := e.gatherer.Cluster(ctx)
	if err != nil {
		return gather.Answer{}, err
	}
	memory := account{e: e}
	defer memory.release()
	answers, _, err := e.gatherer.Leaves(ctx, m, p, gather.Query{Reads: []gather.Read{rd}, AnyOrder: true, Charge: memory.charge})
	if err != nil {
		return gather.Answer{}, err
	}
	return answers[0], nil
}
