package plan

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/plan/leaf"
)

// For each leaf of each query, a gateway must find the summaries that serve it. Leaves with the same metric, per-series
// expression and reach are a family, and one dashboard variable can give a family thousands of summaries. So the index also uses
// matchers. A summary of x{job="a"} is listed under its family plus job="a". A query for x{job="a",pod="p"} then tries three
// buckets: job="a", pod="p", and that of the summaries with no matcher.

// Index finds the summaries that serve a leaf, without trying all of its family. The zero value is empty.
type Index struct {
	// A summary serves only leaves that have all its matchers, so it need be listed under only one of them. The key is the hash of
	// the family and that matcher, or of the family alone if the summary has none.
	buckets map[uint64][]entry
}

// An entry's marks rule out most leaves without a look at the summary, which would miss the cache several times.
type entry struct {
	marks   leaf.Marks
	summary *Summary
}

// appendBuckets appends the keys of the buckets that can list a summary which serves l. The family's own bucket is last.
func appendBuckets(dst []uint64, l *leaf.Leaf) []uint64 {
	family := xxhash.Sum64String(l.Metric()) ^ 3*xxhash.Sum64String(l.Series) + uint64(l.Reach)
	for _, m := range l.Matchers {
		b := family + (xxhash.Sum64String(m.Name) ^ 3*xxhash.Sum64String(m.Value)) + uint64(m.Type)
		if m.Name != model.MetricNameLabel && b != family && !slices.Contains(dst, b) {
			dst = append(dst, b)
		}
	}
	return append(dst, family)
}

// Add lists a summary.
func (x *Index) Add(s *Summary) {
	if x.buckets == nil {
		x.buckets = map[uint64][]entry{}
	}
	own := appendBuckets(make([]uint64, 0, 8), s.Leaf)
	best := slices.MinFunc(own[:max(len(own)-1, 1)], func(a, b uint64) int { return len(x.buckets[a]) - len(x.buckets[b]) })
	x.buckets[best] = append(x.buckets[best], entry{s.Leaf.Marks(), s})
}

// Serving yields the summaries whose leaves serve l.
func (x *Index) Serving(l *leaf.Leaf) iter.Seq[*Summary] {
	return func(yield func(*Summary) bool) { x.each(l, appendBuckets(make([]uint64, 0, 8), l), yield) }
}

// each reports whether yield took all.
func (x *Index) each(l *leaf.Leaf, buckets []uint64, yield func(*Summary) bool) bool {
	for _, b := range buckets {
		for _, e := range x.buckets[b] {
			if !e.marks.MayServe(l) {
				continue
			}
			if _, ok := e.summary.Leaf.Serves(l); ok && !yield(e.summary) {
				return false
			}
		}
	}
	return true
}

// layers is a plan's index in two parts, so that a new version need not index every summary again. It shares old with its parent,
// and builds only recent. Either may list summaries that have since changed or gone, so Plan.Serving looks each up.
type layers struct {
	old, recent Index
	oldEnd      ID  // old has all the summaries below it, and recent the rest
	oldSize     int // of the plan when old was made
}

// buildIndex keeps the old layer of a parent's index while that is most of the plan, and mostly still in it.
func (p *Plan) buildIndex(parent *layers) {
	p.listed.Store(true)
	first, _, _ := locate(p.pages, parent.oldEnd)
	size := p.Len()
	recent := 0
	for _, pg := range p.pages[first:] {
		recent += len(pg.ids)
	}
	into := &p.index.recent
	p.index.old, p.index.oldEnd, p.index.oldSize = parent.old, parent.oldEnd, parent.oldSize
	if 4*recent > size || 4*(size-recent) < 3*parent.oldSize {
		p.index, first, into = layers{oldEnd: p.NextID, oldSize: size}, 0, &p.index.old
	}
	for _, pg := range p.pages[first:] {
		for _, s := range pg.open() {
			if into == &p.index.old || s.ID >= parent.oldEnd {
				into.Add(s)
			}
		}
	}
}

func (p *Plan) indexed() *layers {
	if !p.searched.Load() {
		p.searched.Store(true)
	}
	p.indexOnce.Do(func() { p.buildIndex(&layers{}) })
	return &p.index
}

// Serving yields the summaries whose leaves serve l, whatever their windows.
func (p *Plan) Serving(l *leaf.Leaf) iter.Seq[*Summary] {
	return func(yield func(*Summary) bool) {
		current := func(s *Summary) bool { s = p.Get(s.ID); return s == nil || yield(s) }
		if x, buckets := p.indexed(), appendBuckets(make([]uint64, 0, 8), l); x.old.each(l, buckets, current) {
			x.recent.each(l, buckets, current)
		}
	}
}
