package engine

import (
	"maps"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/shared/split"
)

const (
	// maxMadeLabel bounds a value that a query makes. Prometheus' labels panic from 16 MiB on.
	maxMadeLabel = 4 << 20
	// maxStoredLabel is assumed of series that are fetched only while the engine runs.
	maxStoredLabel = 16 << 10
	// maxSlowWork bounds the steps of slow expressions, to some seconds.
	maxSlowWork = 1 << 30
	// numberBytes is the longest usual text of a float.
	numberBytes = 24
	// textPerByte is how much longer a histogram's text can be than its size.
	textPerByte = 8
)

// extent bounds the values of one label in a vector. Floats do not overflow.
type extent struct{ longest, sum float64 }

// shape bounds a vector: its series, and the labels that the query has made.
type shape struct {
	series float64
	made   map[string]extent
}

// relabelling bounds the labels that label_replace, label_join, joins and the like will make of a pass's leaves. Each call can multiply a label's length,
// and neither evaluator charges for that, so this comes before them.
type relabelling struct {
	q       *split.Query
	leaves  []promql.Matrix
	fetches bool
	counts  bool // There is a count_values, whose series may be new at every step.
	stored  map[string]extent
	bytes   float64 // the most that one vector's made labels take
	widest  float64 // and one series'
	longest float64
	work    float64 // of slow expressions
}

func relabels(c *parser.Call) bool {
	return c.Func.Name == "label_replace" || c.Func.Name == "label_join"
}

func isAbsent(c *parser.Call) bool { return strings.HasPrefix(c.Func.Name, "absent") }

func (r *run) chargeRelabelling(p *pass) error {
	found, series := false, 0
	for i := range p.answers {
		series += p.answers[i].Result.Len()
	}
	mayFill := int64(series)*maxStoredLabel > r.memory.limit()/8 // if a join copies one stored value to every series
	parser.Inspect(r.q.Above, func(n parser.Node, _ []parser.Node) error {
		switch n := n.(type) {
		case *parser.Call:
			found = found || relabels(n) || isAbsent(n)
		case *parser.BinaryExpr:
			found = found || (mayFill && n.VectorMatching != nil && len(n.VectorMatching.Include) > 0)
		case *parser.AggregateExpr:
			found = found || n.Op == parser.COUNT_VALUES
		}
		return nil
	})
	if !found {
		return nil
	}
	rl := relabelling{q: r.q.Query, stored: map[string]extent{}}
	for i := range p.answers {
		res := &p.answers[i].Result
		m := res.Matrix
		if res.Window != nil {
			m = res.Window.Names()
		}
		rl.leaves = append(rl.leaves, m)
		rl.fetches = rl.fetches || (r.reads[i].Cover.N == 0 && r.q.NeedsSamples)
	}
	rl.shapeOf(r.q.Above)
	if !(rl.longest <= maxMadeLabel) {
		return fault.Limit("label_replace or label_join could make a value of more than %d MiB", maxMadeLabel>>20)
	}
	if rl.work > maxSlowWork {
		return fault.Limit("the regular expression of label_replace is too slow for so many series")
	}
	if rl.counts {
		p.madeLabels = int(rl.widest)
	}
	return r.memory.charge(int(min(rl.bytes, 1<<60)))
}

func (rl *relabelling) shapeOf(node parser.Node) shape {
	s := shape{made: map[string]extent{}}
	for child := range parser.ChildrenIter(node) {
		c := rl.shapeOf(child)
		s.series += c.series
		for name, e := range c.made {
			s.made[name] = extent{max(s.made[name].longest, e.longest), s.made[name].sum + e.sum}
		}
	}
	switch n := node.(type) {
	case *parser.VectorSelector:
		s.series = rl.seriesOf(n)
		return s
	case *parser.BinaryExpr:
		if n.VectorMatching != nil {
			for _, name := range n.VectorMatching.Include { // One value goes to many series.
				e := rl.extentOf(name, s)
				s.made[name] = extent{e.longest, e.longest * s.series}
			}
		}
	case *parser.AggregateExpr:
		if n.Op == parser.COUNT_VALUES {
			e := extent{numberBytes, numberBytes * s.series}
			for _, m := range rl.leaves {
				for i := range m {
					text := float64(textPerByte * largestHistogram(m[i]))
					e = extent{max(e.longest, text), e.sum + text}
				}
			}
			s.made[textOf(n.Param)], rl.counts = e, true
		}
	case *parser.Call:
		s.series = max(s.series, 1)
		if relabels(n) {
			s.made[textOf(n.Args[1])] = rl.extentAfter(n, s)
		} else if isAbsent(n) {
			for _, m := range slices.Concat(parser.ExtractSelectors(n.Args[0])...) {
				length := float64(len(m.Value))
				if m.Type == labels.MatchEqual {
					s.made[m.Name] = extent{length, length}
				}
			}
			s.series = 1
		}
	}
	var bytes, widest float64
	for name, e := range s.made {
		bytes += e.sum + float64(len(name))*s.series
		widest += e.longest + float64(len(name))
		rl.longest = max(rl.longest, e.longest)
	}
	rl.bytes, rl.widest = max(rl.bytes, 2*bytes), max(rl.widest, 2*widest) // with its operand's
	return s
}

func (rl *relabelling) seriesOf(vs *parser.VectorSelector) (n float64) {
	if i, ok := rl.q.PartOf(vs); ok {
		return float64(len(rl.leaves[i]))
	}
	for _, m := range rl.leaves {
		n = max(n, float64(len(m)))
	}
	return max(n, 1)
}

// extentAfter bounds the label that a call sets.
func (rl *relabelling) extentAfter(c *parser.Call, s shape) (e extent) {
	add := func(o extent, times float64) { e = extent{e.longest + times*o.longest, e.sum + times*o.sum} }
	text := textOf(c.Args[2])
	literal := extent{float64(len(text)), float64(len(text)) * s.series}
	if c.Func.Name == "label_join" {
		for _, name := range c.Args[3:] {
			add(rl.extentOf(textOf(name), s), 1)
			add(literal, 1)
		}
		return e
	}
	add(literal, 1)
	source := rl.extentOf(textOf(c.Args[3]), s)
	expr := textOf(c.Args[4])
	add(source, float64(copies(text, expr)))
	if cost := pattern.Of(expr); cost.Slow() {
		rl.work += float64(cost.PerByte) * source.sum
	}
	kept := s.made[textOf(c.Args[1])] // by the series that do not match
	return extent{max(e.longest, kept.longest), max(e.sum, kept.sum)}
}

func (rl *relabelling) extentOf(name string, s shape) extent {
	e, known := rl.stored[name]
	if !known {
		for _, m := range rl.leaves {
			for i := range m {
				n := float64(len(m[i].Metric.Get(name)))
				e = extent{max(e.longest, n), e.sum + n}
			}
		}
		if rl.fetches {
			e = extent{maxStoredLabel, e.sum + maxStoredLabel}
		}
		rl.stored[name] = e
	}
	made := s.made[name]
	return extent{max(e.longest, made.longest), max(min(e.sum, e.longest*s.series), made.sum)}
}

var reference = regexp.MustCompile(`\$\{?([\pL\pN_]+)`)

// copies returns how often one byte of a value can appear in its replacement. Groups that lie side by side share none.
func copies(template, expr string) int {
	counts, all := map[string]int{}, 0
	for _, ref := range reference.FindAllStringSubmatch(template, -1) {
		counts[ref[1]], all = counts[ref[1]]+1, all+1
	}
	if all < 2 {
		return all
	}
	re, err := pattern.Groups(expr)
	if err != nil {
		return all
	}
	depth := groupDepth(re)
	if slices.ContainsFunc(re.CapNames(), func(name string) bool { return name != "" }) {
		depth *= 2 // A group has a name and a number.
	}
	return min(all, slices.Max(slices.Collect(maps.Values(counts)))*(depth+min(counts["0"], 1)))
}

func groupDepth(re *syntax.Regexp) (depth int) {
	for _, sub := range re.Sub {
		depth = max(depth, groupDepth(sub))
	}
	if re.Op == syntax.OpCapture {
		depth++
	}
	return depth
}

// textOf returns the value of an expression of type string.
func textOf(e parser.Expr) (text string) {
	parser.Inspect(e, func(n parser.Node, _ []parser.Node) error {
		if s, ok := n.(*parser.StringLiteral); ok {
			text = s.Val
		}
		return nil
	})
	return text
}
