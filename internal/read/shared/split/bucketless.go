package split

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Under histogram_count, histogram_sum, histogram_avg, timestamp and absent, the engine reads native histograms without
// their buckets. It has no custom buckets to reconcile then. It also marks each sample that follows a counter reset, and
// warns if it adds one of those to any other. Which samples it marks depends on all that it has read since the start of
// the range, so only the engine itself can tell.

// HintReach is how far before its first sample such a selector looks for the one that it carries on from, in milliseconds.
const HintReach = 5 * 60_000

// findBucketless notes the nodes of expr that have such histograms, and the selectors whose marks can meet.
func (s *splitter) findBucketless(expr parser.Expr) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		vs, _ := node.(*parser.VectorSelector)
		if vs == nil || !vs.SkipHistogramBuckets {
			return nil
		}
		marked := true
		for _, above := range slices.Backward(path) {
			if call, _ := above.(*parser.Call); call != nil && slices.Contains(countersOnly, call.Func.Name) {
				break
			}
			adds, passes := treatsMarks(above)
			s.bucketless[above], s.marked[vs], marked = true, s.marked[vs] || (marked && adds), marked && passes
			if adds && s.marked[vs] {
				s.q.adders[vs] = append(s.q.adders[vs], above)
			}
		}
		return nil
	})
}

var countersOnly = []string{"histogram_count", "histogram_sum", "histogram_avg", "timestamp", "start_timestamp", "absent"}

// treatsMarks reports whether a node adds histograms together, and whether it can pass one on with its mark.
func treatsMarks(node parser.Node) (adds, passes bool) {
	switch n := node.(type) {
	case *parser.Call:
		name := n.Func.Name
		return name == "sum_over_time" || name == "avg_over_time", keepsName(name) || name == "label_replace" || name == "label_join" || name == InfoName
	case *parser.AggregateExpr:
		return n.Op == parser.SUM || n.Op == parser.AVG, n.Op == parser.LIMITK || n.Op == parser.LIMIT_RATIO
	case *parser.BinaryExpr:
		return n.VectorMatching != nil && (n.Op == parser.ADD || n.Op == parser.SUB), true
	}
	return false, true
}

func skipsBuckets(e parser.Expr) (skips bool) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		vs, _ := node.(*parser.VectorSelector)
		skips = skips || (vs != nil && vs.SkipHistogramBuckets)
		return nil
	})
	return skips
}

// MayLackResets reports whether the results of the parts leave open that the engine would warn of conflicting counter
// resets. The values are right either way, and a Cautious split has the warning too.
func (q *Query) MayLackResets(result func(part int) Outcome) bool {
	return slices.ContainsFunc(q.marked, func(part int) bool {
		return !result(part).Floats(nil, false) || !onlyDoubtsName(result(part).Annotations())
	})
}

// A MarkedLeaf is one use of a leaf whose histograms the engine may warn of.
type MarkedLeaf struct {
	Site, Part int
	// Series is the leaf without its aggregation.
	Series parser.Expr
	// Window and Group are where the leaf adds histograms, over time and over series. Either may be nil.
	Window *parser.Call
	Group  *parser.AggregateExpr
	// Opaque is set if they are added elsewhere too.
	Opaque bool
}

// MarkedLeaves returns those of q, in the order of Sites.
func (q *Query) MarkedLeaves() (all []MarkedLeaf) {
	for i, site := range q.Sites {
		part, ok := q.PartOf(site.Node)
		if !ok {
			continue
		}
		parser.Inspect(site.Replaces, func(node parser.Node, path []parser.Node) error {
			vs, _ := node.(*parser.VectorSelector)
			if len(q.adders[vs]) == 0 {
				return nil
			}
			m := MarkedLeaf{Site: i, Part: part, Series: site.Replaces}
			for _, adder := range q.adders[vs] {
				if !slices.Contains(path, adder) {
					m.Opaque = true
				} else if agg, _ := adder.(*parser.AggregateExpr); agg != nil {
					m.Series = agg.Expr
					m.Group = agg
				} else {
					m.Window, _ = adder.(*parser.Call)
				}
			}
			all = append(all, m)
			return nil
		})
	}
	return all
}
