package engine

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/split"
)

const (
	// maxKeys is the most series that a side may have to narrow another. Prometheus lists no more values of a regular expression.
	maxKeys = 256
	// leastNarrowingGain is below what a join on the shards needs, since here the nodes do less too.
	leastNarrowingGain = secondRoundCost / 4
)

// chooseNarrowing returns the narrowing that is likely to gain most, or nil if none is worth a second round.
//
// Its result is not cached, since a new key would change steps that the cache holds. So all its steps must cost less than
// a refresh of the whole side would.
func (r *run) chooseNarrowing() (best *split.Narrowing) {
	const refreshSteps = 4
	if r.unjoined || r.memory.inTurn || r.req.scope.IsSeveral() || r.req.reachesExpired {
		return nil
	}
	most := int64(leastNarrowingGain)
	for k := range r.q.Narrowings {
		n := &r.q.Narrowings[k]
		whole, isWholeKnown := r.sizeOf(n.Part)
		keys, areKeysKnown := r.sizeOf(n.By)
		if !isWholeKnown || !areKeysKnown || keys > maxKeys {
			continue
		}
		steps := int64(r.reads[n.Part].Cover.N)
		wholeSteps := steps
		if r.cacheable() {
			wholeSteps = min(steps, refreshSteps)
		}
		narrowed := max(r.q.leaves[n.Part].narrowed.Load(), keys)
		gain := whole*(seriesCost+stepCost*wholeSteps) - (narrowed+keys)*(seriesCost+stepCost*steps)
		if gain > most {
			best = n
			most = gain
		}
	}
	return best
}

// readNarrowed is read for a run with a narrowing. It reads all the other leaves first.
func (r *run) readNarrowed(ctx context.Context, p *pass, n *split.Narrowing) error {
	p.answers = make([]gather.Answer, len(r.reads))
	var others []int
	for i := range r.reads {
		if i != n.Part {
			others = append(others, i)
		}
	}
	if err := r.readSome(ctx, p, others, nil); err != nil {
		return err
	}
	rd := &r.reads[n.Part]
	defer func(whole gather.Read) { *rd = whole }(*rd)
	if narrowed, ok := r.narrowRead(*rd, n, p.answers[n.By].Result.Spread()); ok {
		*rd = narrowed
		rd.Series = r.q.leaves[n.Part].narrowed.Load()
		p.narrowed = n
		r.e.narrowedJoins.Inc()
	}
	if err := r.readSome(ctx, p, []int{n.Part}, nil); err != nil {
		return err
	}
	return r.judgeRounds(p)
}

// narrowRead returns a read of only the series that can match some others, or false if the whole must be read.
func (r *run) narrowRead(rd gather.Read, n *split.Narrowing, keys promql.Matrix) (gather.Read, bool) {
	if len(keys) > maxKeys || (n.Unique && hasKeyTwice(keys, n.On)) {
		return rd, false
	}
	if len(keys) == 0 {
		rd.Grid.N = 0
		return rd, true
	}
	l := *rd.Leaf
	l.Matchers = slices.Clone(l.Matchers)
	for _, name := range n.Labels {
		values := map[string]bool{}
		for _, s := range keys {
			values[s.Metric.Get(name)] = true
		}
		m, err := pattern.OneOf(name, slices.Sorted(maps.Keys(values)))
		if err != nil {
			return rd, false
		}
		l.Matchers = append(l.Matchers, m)
	}
	rd.Leaf = leaf.New(l)
	if len(rd.Candidates) == 0 {
		return rd, true
	}
	rd.Candidates = r.p.Candidates(rd.Leaf, rd.Cover, r.e.onNodes(r.now))
	return rd, len(rd.Candidates) > 0 // A query that has a summary is promised its answer from that.
}

// hasKeyTwice reports whether two series have the same values of some labels, and overlap in time.
func hasKeyTwice(m promql.Matrix, on []string) bool {
	type span struct{ first, last int64 }
	on = slices.Sorted(slices.Values(on))
	spans := map[string][]span{}
	for _, s := range m {
		if len(s.Histograms) > 0 || len(s.Floats) == 0 {
			return true
		}
		key := string(s.Metric.BytesWithLabels(nil, on...))
		own := span{s.Floats[0].T, s.Floats[len(s.Floats)-1].T}
		if slices.ContainsFunc(spans[key], func(o span) bool { return o.first <= own.last && own.first <= o.last }) {
			return true
		}
		spans[key] = append(spans[key], own)
	}
	return false
}
