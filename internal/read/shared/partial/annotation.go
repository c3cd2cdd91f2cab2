package partial

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"
)

// annotation is a warning or info of Prometheus that has travelled as text. It has the methods
// through which Annotations.AsStrings adds a position.
type annotation struct {
	text    string
	pos     posrange.PositionRange
	located bool
	query   string
	// ofGroup is set if a leaf's aggregation has raised it. Some texts can also come from a window function below that.
	ofGroup bool
}

func (a *annotation) Error() string {
	if !a.located || a.query == "" {
		return a.text
	}
	return fmt.Sprintf("%s (%s)", a.text, a.pos.StartPosInput(a.query, 0))
}

func (a *annotation) Unwrap() error {
	if strings.HasPrefix(a.text, annotations.PromQLInfo.Error()) {
		return annotations.PromQLInfo
	}
	return annotations.PromQLWarning
}

func (a *annotation) SetQuery(query string) { a.query = query }

func (a *annotation) Merge(other error) error {
	if o, _ := errors.AsType[*annotation](other); o != nil && o.ofGroup && !a.located {
		return o
	}
	return a
}

// Locate returns a copy of a Result's notes that point into the user's query, as Prometheus' do.
// expr is the part of the parsed query that the leaf stands for.
func Locate(notes annotations.Annotations, expr parser.Expr) annotations.Annotations {
	var located annotations.Annotations
	for text, note := range notes {
		a, _ := errors.AsType[*annotation](note)
		located.Add(&annotation{text: text, pos: culprit(text, a != nil && a.ofGroup, expr).PositionRange(), located: true})
	}
	return located
}

// culprit returns the node of expr that Prometheus blames for an annotation.
func culprit(text string, ofGroup bool, expr parser.Expr) parser.Node {
	var found parser.Node
	is := func(kind error) bool { return strings.HasPrefix(text, kind.Error()) }
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			switch {
			case is(annotations.InvalidQuantileWarning) && n.Op == parser.QUANTILE:
				found = n.Param
			case is(annotations.HistogramIgnoredInAggregationInfo) && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK):
				found = n
			case ofGroup:
				found = n.Expr
			}
		case *parser.BinaryExpr:
			if is(annotations.IncompatibleTypesInBinOpInfo) && strings.Contains(text, `"`+n.Op.String()+`"`) &&
				strings.HasSuffix(text, "histogram") == (n.LHS.Type() == parser.ValueTypeScalar) {
				found = n
			}
		case *parser.Call:
			ranks := is(annotations.InvalidQuantileWarning) && n.Func.Name == "quantile_over_time"
			if slices.Contains(n.Func.ArgTypes, parser.ValueTypeMatrix) && (found == nil || ranks) {
				found = n.Args[0]
			}
		}
		return nil
	})
	if found == nil {
		return expr
	}
	return found
}
