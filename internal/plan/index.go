package plan

import (
	"iter"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/leaf"
)

// Index finds the summaries that serve a leaf, without trying all of its family. The zero value is empty.
type Index struct {
	// A summary serves only leaves that have all its matchers. So each is listed under one of its equalities, or
	// under the zero label if it has none.
	buckets map[bucket][]*Summary
}

type bucket struct {
	family string
	labels.Label
}

func bucketsOf(l *leaf.Leaf, family string) iter.Seq[bucket] {
	return func(yield func(bucket) bool) {
		for _, m := range l.Matchers {
			if m.Type == labels.MatchEqual && m.Name != model.MetricNameLabel && !yield(bucket{family, labels.Label{Name: m.Name, Value: m.Value}}) {
				return
			}
		}
		yield(bucket{family: family})
	}
}

// Add lists a summary.
func (x *Index) Add(s *Summary) {
	if x.buckets == nil {
		x.buckets = map[bucket][]*Summary{}
	}
	family := s.Leaf.Family()
	best := bucket{family: family}
	for b := range bucketsOf(s.Leaf, family) {
		if b.Name != "" && (best.Name == "" || len(x.buckets[b]) < len(x.buckets[best])) {
			best = b
		}
	}
	x.buckets[best] = append(x.buckets[best], s)
}

// Serving yields the summaries whose leaves serve l.
func (x *Index) Serving(l *leaf.Leaf) iter.Seq[*Summary] {
	return func(yield func(*Summary) bool) {
		for b := range bucketsOf(l, l.Family()) {
			for _, s := range x.buckets[b] {
				if _, ok := s.Leaf.Serves(l); ok && !yield(s) {
					return
				}
			}
		}
	}
}

// layers indexes a plan at a cost that follows its changes. Either layer may list summaries that have since changed or gone.
type layers struct {
	old, recent Index
	oldEnd      ID  // old has all the summaries below it, and recent the rest
	oldSize     int // of the plan when old was made
}

// buildIndex keeps the old layer of a parent's index while that is most of the plan, and mostly still in it.
func (p *Plan) buildIndex(parent *layers) {
	p.listed.Store(true)
	first, _, _ := locate(p.pages, parent.oldEnd)
	size, recent := p.Len(), 0
	for _, pg := range p.pages[first:] {
		recent += len(pg.ids)
	}
	into := &p.index.recent
	if p.index.old, p.index.oldEnd, p.index.oldSize = parent.old, parent.oldEnd, parent.oldSize; 4*recent > size || 4*(size-recent) < 3*parent.oldSize {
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
		x := p.indexed()
		for b := range bucketsOf(l, l.Family()) {
			for _, list := range [...][]*Summary{x.old.buckets[b], x.recent.buckets[b]} {
				for _, s := range list {
					if _, ok := s.Leaf.Serves(l); !ok {
						continue
					}
					if s = p.Get(s.ID); s != nil && !yield(s) {
						return
					}
				}
			}
		}
	}
}
