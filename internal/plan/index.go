package plan

import (
	"iter"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/leaf"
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

func (p *Plan) buildIndex() {
	for _, s := range p.All() {
		p.index.Add(s)
	}
}

func (p *Plan) indexed() *Index {
	if !p.searched.Load() {
		p.searched.Store(true)
	}
	p.indexOnce.Do(p.buildIndex)
	return &p.index
}

// Serving yields the summaries whose leaves serve l, whatever their windows.
func (p *Plan) Serving(l *leaf.Leaf) iter.Seq[*Summary] { return p.indexed().Serving(l) }
