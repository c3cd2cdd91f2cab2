package split

import (
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
)

// A Narrowing says that one side of a binary operation needs only the series whose keys the other side has, as a does in
//
//	a * on (node) group_left () b{pod="p"}
//
// Both sides are leaves, and nothing else in the query uses the narrowed one.
type Narrowing struct {
	Part, By int      // index Parts
	On       []string // the labels that are matched
	Labels   []string // those of them that a matcher on Part can test
	// Unique says that it holds only if By has no key twice. Prometheus reports that only at steps at which Part has some series,
	// which need not be one that matches.
	Unique bool
}

func (q *Query) findNarrowings() {
	if q.Pinned || q.NeedsSamples {
		return
	}
	uses := q.countUses()
	parser.Inspect(q.Above, func(node parser.Node, _ []parser.Node) error {
		if call, ok := node.(*parser.Call); ok && call.Func.Name == InfoName {
			q.narrowInfo(call, uses)
		}
		n, _ := node.(*parser.BinaryExpr)
		if n == nil || n.VectorMatching == nil || n.Op == parser.LOR {
			return nil
		}
		m := n.VectorMatching
		left, isLeftLeaf := q.PartOf(unparen(n.LHS))
		right, isRightLeaf := q.PartOf(unparen(n.RHS))
		if !isLeftLeaf || !isRightLeaf || !m.On || m.FillValues != (parser.VectorMatchFillValues{}) {
			return nil
		}
		add := func(part, by int, unique bool) {
			names := slices.DeleteFunc(slices.Clone(m.MatchingLabels), func(name string) bool { return !keepsLabel(q.Parts[part].Leaf, name) })
			if uses[part] == 1 && len(names) > 0 && raisesNothing(q.Parts[part]) {
				q.Narrowings = append(q.Narrowings, Narrowing{Part: part, By: by, On: m.MatchingLabels, Labels: names, Unique: unique})
			}
		}
		many, one := left, right
		if m.Card == parser.CardOneToMany {
			many, one = right, left
		}
		isSet := m.Card == parser.CardManyToMany
		if n.Op != parser.LUNLESS {
			add(many, one, !isSet)
		}
		if isSet || hasEachKeyOnce(q.Parts[one], m.MatchingLabels) { // Otherwise a key that matches nothing can be an error.
			add(one, many, false)
		}
		return nil
	})
}

// raisesNothing reports whether no series can make a leaf warn or fail. Prometheus evaluates the series that match nothing too, so
// rate(a[5m]) warns if one of those mixes floats and histograms, and fails if two differ only in their names.
func raisesNothing(p *Part) bool {
	e := unparen(p.Expr)
	if agg, ok := e.(*parser.AggregateExpr); ok && (p.isPushed || agg.Op == parser.COUNT || agg.Op == parser.GROUP) {
		e = unparen(agg.Expr)
	}
	_, isSelector := e.(*parser.VectorSelector)
	return isSelector
}

// keepsLabel reports whether each series of a leaf's result comes from stored series that all have its value of a label.
func keepsLabel(l *leaf.Leaf, name string) bool {
	return l.GroupsBy(name) && !strings.HasPrefix(name, "__") && name != model.BucketLabel
}

func hasEachKeyOnce(p *Part, on []string) bool {
	l := p.Leaf
	if l.Op.PerSeries() || l.Op == leaf.TopK || l.Op == leaf.BottomK || l.Without || p.Rests {
		return false
	}
	if l.Series == countOfOnes { // Its groups stand for series, of which two can have one key.
		return false
	}
	return !slices.ContainsFunc(l.Grouping, func(name string) bool { return !slices.Contains(on, name) })
}
