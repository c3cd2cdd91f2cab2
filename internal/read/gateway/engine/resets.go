package engine

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/read/shared/split"
	"harborline.example/tidemark/internal/sched"
)

// The engine's marks of counter resets on a series depend on no other series, and it warns only where it adds one that
// says "reset" to one that says "none". So if a sum's raw samples do not fit, the shards say which series reset at all,
// and the engine is given those one at a time, with others of their groups, until two marks collide.

// findCollisions adds the warnings about conflicting counter resets to a pass over the whole range. It sets r.marksUnused if they
// can arise above the leaves, and there seems to be time for answerWithMarks.
func (r *run) findCollisions(ctx context.Context, p *pass) error {
	var found []*marker
	if r.marks == nil && !r.unmarked {
		var err error
		valuesTook := time.Since(r.arrived)
		if found, err = r.searchOrTabulate(ctx, p); err != nil {
			return err
		}
		if slices.ContainsFunc(r.marks, func(t *markTable) bool { return t.Opaque }) {
			r.marksUnused = valuesTook <= sched.TimeLeft(ctx)/2
			if !r.marksUnused {
				r.giveUpMarks()
			}
		}
	}
	for _, t := range r.marks {
		found = append(found, &t.marker)
	}
	for _, m := range found {
		if m.blamed != nil {
			note := annotations.NewHistogramCounterResetCollisionWarning(m.blamed.PositionRange(), annotations.HistogramAgg)
			p.raised.Raise(m.Site, 0, new(annotations.Annotations).Add(note))
		}
	}
	r.annotate(p)
	return nil
}

// answerWithMarks evaluates the query again for the sake of its warning. If that fails or takes too long, the first outcome stands.
func (r *run) answerWithMarks(ctx context.Context, first *outcome) *outcome {
	if r.marksHeld.charge(valueBytes(first.Value)) != nil {
		return first
	}
	ctx, cancel := context.WithTimeout(ctx, sched.TimeLeft(ctx)/4*3)
	defer cancel()
	r.marksUnused = false
	r.unjoined = true
	second, err := r.answerRevising(ctx, ctx)
	if err != nil {
		return first
	}
	return second
}

// searchOrTabulate returns what the search has found, or else fills r.marks. The values are right without either, so it does
// neither where that would pass a limit, or take more than half of the time that the query has left.
func (r *run) searchOrTabulate(ctx context.Context, p *pass) ([]*marker, error) {
	bounded, cancel := context.WithTimeout(ctx, sched.TimeLeft(ctx)/2)
	defer cancel()
	found, err := r.searchLeaves(bounded, p)
	if err != nil && fault.KindOf(err) != fault.KindRefused && bounded.Err() == nil {
		err = r.tabulateMarks(bounded)
	}
	if err == nil || ctx.Err() != nil || (fault.KindOf(err) == fault.KindRefused && bounded.Err() == nil) {
		return found, err
	}
	r.giveUpMarks()
	return nil, nil
}

// resetsUnchecked is the info of an answer whose search was given up.
const resetsUnchecked = "the query is too large or too slow to be checked for conflicting counter resets, so that warning may be missing; the values are complete"

// giveUpMarks lets the query go on without the warning. Its answer then says so.
func (r *run) giveUpMarks() {
	r.marks = nil
	r.unmarked = true
	r.marksHeld.release()
}

// searchLeaves fails unless it can decide for each.
func (r *run) searchLeaves(ctx context.Context, p *pass) (found []*marker, _ error) {
	for _, m := range r.q.MarkedLeaves() {
		s := &collisionSearch{marker: marker{run: r, MarkedLeaf: m}, marks: map[groupStep]histogram.CounterResetHint{}}
		if err := s.search(ctx, p.answers[m.Part].Result.Notes); err != nil {
			return nil, err
		}
		found = append(found, &s.marker)
	}
	return found, nil
}

var errOpaque = errors.New("the marks of single series do not tell whether they collide")

type groupStep struct {
	group uint64
	t     int64
}

// A marker has the engine mark the series of one use of a leaf.
type marker struct {
	*run
	split.MarkedLeaf
	blamed parser.Expr // the last operand in which marks collide
}

// A collisionSearch reads only as many of them as it must.
type collisionSearch struct {
	marker
	marks map[groupStep]histogram.CounterResetHint // of the group at hand
	done  bool
}

// search is told what else the leaf has raised.
func (s *collisionSearch) search(ctx context.Context, raised annotations.Annotations) error {
	groups, err := s.groupsThatReset(ctx)
	if len(groups) == 0 {
		return err
	}
	if s.Opaque || (s.Group != nil && dropsSteps(raised)) {
		return errOpaque
	}
	for _, members := range groups {
		if len(members) == 1 && s.Window == nil {
			continue
		}
		clear(s.marks)
		for _, member := range members {
			if member.F == 0 && !s.sawReset() {
				break
			}
			if err := s.read(ctx, member.Metric); err != nil || s.done {
				return err
			}
		}
	}
	return nil
}

// dropsSteps reports whether a sum has no value at some step, where the engine says nothing of marks.
func dropsSteps(raised annotations.Annotations) bool {
	for text := range raised {
		if strings.HasPrefix(text, annotations.MixedFloatsHistogramsWarning.Error()) ||
			strings.HasPrefix(text, annotations.MixedExponentialCustomHistogramsWarning.Error()) {
			return true
		}
	}
	return false
}

func (s *collisionSearch) sawReset() bool {
	for _, mark := range s.marks {
		if mark == histogram.CounterReset {
			return true
		}
	}
	return false
}

func (s *marker) groupOf(series labels.Labels) (group uint64) {
	if s.Group == nil {
		return series.Hash()
	}
	names := slices.Sorted(slices.Values(s.Group.Grouping))
	if s.Group.Without {
		group, _ = series.HashWithoutLabels(nil, names...)
	} else {
		group, _ = series.HashForLabels(nil, names...)
	}
	return group
}

// groupsThatReset lists the series of each, without their names and with their numbers of resets. Those with any come first.
func (s *collisionSearch) groupsThatReset(ctx context.Context) (groups []promql.Vector, _ error) {
	part := s.q.Parts[s.Part]
	g, _ := part.Grids(s.want)
	query := fmt.Sprintf("resets(%s[%dms])", pattern.Escape(part.Asked.Selector()), g.End()-g.Start+part.Leaf.Reach)
	res, err := s.e.Query(ctx, Request{Query: query, Start: g.End(), End: g.End(), Exact: true, Rule: s.req.Rule, Dashboard: s.dashboard})
	if err != nil {
		return nil, err
	}
	index := map[uint64]int{}
	for _, resets := range []bool{true, false} {
		for _, series := range res.Value.(promql.Vector) {
			if series.F > 0 != resets {
				continue
			}
			group := s.groupOf(series.Metric)
			if i, known := index[group]; known {
				groups[i] = append(groups[i], series)
			} else if resets {
				index[group], groups = len(groups), append(groups, promql.Vector{series})
			}
		}
	}
	return groups, nil
}

// read looks at the series with these labels. One that has more labels does no harm.
func (s *collisionSearch) read(ctx context.Context, series labels.Labels) error {
	m, _, err := s.mark(ctx, series, shardapi.Share{})
	s.done = s.blamed != nil && s.Group == nil
	if s.Group != nil && slices.ContainsFunc(m, s.collides) {
		s.blamed = s.Group.Expr
		s.done = true
	}
	return err
}

// mark returns the series of a share that have some labels, before their aggregation, and the memory that they took.
func (s *marker) mark(ctx context.Context, having labels.Labels, share shardapi.Share) (_ promql.Matrix, bytes int64, _ error) {
	some := someSeries{Querier: storage.NoopQuerier(), run: s.run, labels: having, share: share, held: &account{e: s.e}}
	m, bytes, err := s.markFrom(ctx, some)
	some.paged = doesNotFit(err) && share.Count <= 1
	if some.paged {
		return s.markFrom(ctx, some)
	}
	return m, bytes, err
}

func (s *marker) markFrom(ctx context.Context, some someSeries) (_ promql.Matrix, bytes int64, _ error) {
	defer some.held.release()
	source := storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return some, nil })
	opts := promql.NewPrometheusQueryOpts(false, time.Duration(s.req.Lookback)*time.Millisecond, nil)
	step := time.Duration(max(s.req.Step, 1)) * time.Millisecond
	query, err := s.e.promql.NewRangeQuery(ctx, source, opts, pattern.Escape(s.Series.String()), time.UnixMilli(s.want.Start), time.UnixMilli(s.req.End), step)
	if err != nil {
		return nil, 0, err
	}
	res := query.Exec(ctx) // The query is never closed, since that would recycle the result's memory.
	m, err := res.Matrix()
	if err != nil {
		return nil, 0, engineError(ctx, err)
	}
	for _, note := range res.Warnings {
		if errors.Is(note, annotations.HistogramCounterResetCollisionWarning) && s.Window != nil {
			s.blamed = s.Window.Args[0]
		}
	}
	return m, some.held.peak + int64(answerBytes(m)), nil
}

// collides notes the marks of a series, and reports whether one contradicts that of another in its group.
func (s *collisionSearch) collides(series promql.Series) bool {
	group := s.groupOf(series.Metric)
	for _, p := range series.Histograms {
		if mark := p.H.CounterResetHint; mark == histogram.CounterReset || mark == histogram.NotCounterReset {
			at := groupStep{group, p.T}
			if other, seen := s.marks[at]; seen && other != mark {
				return true
			}
			s.marks[at] = mark
		}
	}
	return false
}

// someSeries narrows a selector to some labels and a share.
type someSeries struct {
	storage.Querier
	*run
	labels labels.Labels
	share  shardapi.Share
	held   *account
	paged  bool
}

func (s someSeries) Select(ctx context.Context, _ bool, hints *storage.SelectHints, ms ...*labels.Matcher) storage.SeriesSet {
	ms = narrowed(ms, s.labels)
	if s.paged {
		pages := pager{source: s, matchers: ms, from: hints.Start, to: hints.End, width: split.HintReach}
		return bucketless{pagedSet{&lazySet{fetch: func() (promql.Matrix, error) { return pages.list(ctx) }}, ctx, pages}}
	}
	return bucketless{&lazySet{fetch: func() (promql.Matrix, error) {
		m, err := s.fetch(ctx, ms, hints.Start-split.HintReach, hints.End)
		for i := range m {
			settleHints(m[i])
			m[i] = within(m[i], hints.Start, hints.End)
		}
		return m, err
	}}}
}

func narrowed(ms []*labels.Matcher, to labels.Labels) []*labels.Matcher {
	to.Range(func(l labels.Label) {
		ms = append(slices.Clip(ms), labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	return ms
}

func (s someSeries) fetch(ctx context.Context, ms []*labels.Matcher, start, end int64) (promql.Matrix, error) {
	req := shardapi.SamplesRequest{Class: s.ticket.Class, Matchers: ms, Start: start, End: end, Share: s.share}
	req.MaxBytes = s.bytesPerNode(len(s.m.ShardsFor(ms)))
	raw, err := s.samples(ctx, req, s.held.charge)
	if err != nil {
		return nil, err
	}
	m := make(promql.Matrix, len(raw.Series))
	for i := range m {
		m[i] = pointsOf(&raw.Series[i])
	}
	return m, nil
}

// bytesPerNode stops a node early whose reply would not fit. A share of one hash comes from one node.
func (s someSeries) bytesPerNode(shards int) int64 {
	const least = 256 << 10 // A node also counts what it takes to select the series.
	nodes := 1
	if s.share.Count != 1 {
		nodes = min(shards, s.m.CountLive(cluster.Node))
	}
	return max(s.held.limit()/int64(max(nodes, 1)), least)
}

// bucketless gives histograms as the engine reads them under histogram_count.
type bucketless struct{ storage.SeriesSet }

func (b bucketless) At() storage.Series {
	series := b.SeriesSet.At()
	return &storage.SeriesEntry{Lset: series.Labels(), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		return promql.NewHistogramStatsIterator(series.Iterator(nil))
	}}
}
