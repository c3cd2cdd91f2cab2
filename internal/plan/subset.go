package plan

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Every member has the whole plan, but a node needs only the summaries that lie on its own shards. A Subset finds them without
// decoding the others. It remembers its result for each page, so a new version costs only the pages that it has changed.

// Subset follows the summaries that pass a test from one version to the next, at a cost in proportion to what changed.
// It keeps no other summary decoded. It is not safe for concurrent use.
type Subset struct {
	// A summary passes if both accept it. Metric is asked first, which saves reading most leaves' matchers for Selector. Neither may
	// ever change its answer.
	Metric   func(string) bool
	Selector func(metric string, equalities []*labels.Matcher) bool

	picks map[*definitions]picks
	last  []*Summary
}

// picks is the summaries of one page that pass.
type picks struct {
	of   *page
	list []*Summary
}

// Inherit lets a new Subset reuse the leaves that another, which may be nil, has decoded.
func (sub *Subset) Inherit(from *Subset) {
	if from != nil {
		sub.last = from.last
	}
}

// Of returns the summaries of p that pass, in order of ID. The caller must not change the slice.
func (sub *Subset) Of(p *Plan) []*Summary {
	next, all := make(map[*definitions]picks, len(p.pages)), make([]*Summary, 0, len(sub.last))
	for _, pg := range p.pages {
		was, known := sub.picks[pg.defs]
		switch {
		case !known || len(pg.ids) > len(was.of.ids):
			was.list = sub.pick(pg)
		case was.of != pg:
			was.list = pg.current(was.list)
		}
		next[pg.defs], all = picks{pg, was.list}, append(all, was.list...)
	}
	sub.picks = next
	sub.last = all
	return all
}

func (sub *Subset) pick(pg *page) (list []*Summary) {
	for _, rec := range pg.records() {
		if !sub.Metric(rec.metric) {
			continue
		}
		outline, _ := leaf.OutlineOf([]byte(rec.key)) // Every key in a page has one.
		if !sub.Selector(rec.metric, outline.Equalities()) {
			continue
		}
		i, ok := slices.BinarySearchFunc(sub.last, rec.ID, func(s *Summary, id ID) int { return cmp.Compare(s.ID, id) })
		if ok && sub.last[i].Leaf.Key() == rec.key {
			rec.Leaf = sub.last[i].Leaf
		}
		list = append(list, rec.summary())
	}
	return list
}
