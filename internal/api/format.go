package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
)

func (s *Server) format(_ context.Context, w http.ResponseWriter, p *params) error {
	return s.sendSyntax(w, p, func(expr parser.Expr) any { return prettify(expr) })
}

// prettify returns expr.Pretty(0), and spoils expr. Prometheus' formatter copies a text once for each pair of levels above it, and cannot
// be stopped. So it gets one node at a time, with stubs for its operands.
func prettify(expr parser.Expr) string {
	var f formatter
	f.stubOperands(expr)
	f.write(expr, 0)
	return f.out.String()
}

const (
	// overALine is more than Prometheus puts on one line.
	overALine = 128
	// hole marks an operand's place. Quoted strings have it only as an escape.
	hole = "\x00"
)

type formatter struct {
	out    strings.Builder
	holes  []*stub // of the node that is being printed, in order
	signed bool    // the next text follows a sign, so it has no indentation
}

// A stub stands for an operand.
type stub struct {
	parser.Expr
	formatter *formatter
	start     string // of its text on one line, which is enough to tell whether that fits
	level     int
}

func (s *stub) String() string { return s.start }

func (s *stub) Pretty(level int) string {
	s.level = level
	s.formatter.holes = append(s.formatter.holes, s)
	return hole
}

func (f *formatter) stubOperands(expr parser.Expr) {
	for _, operand := range operandsOf(expr) {
		if *operand == nil {
			continue
		}
		f.stubOperands(*operand)
		text := (*operand).String()
		*operand = &stub{Expr: *operand, formatter: f, start: text[:min(len(text), overALine)]}
	}
}

func operandsOf(expr parser.Expr) (operands []*parser.Expr) {
	switch n := expr.(type) {
	case *parser.AggregateExpr:
		return []*parser.Expr{&n.Param, &n.Expr}
	case *parser.BinaryExpr:
		return []*parser.Expr{&n.LHS, &n.RHS}
	case *parser.ParenExpr:
		return []*parser.Expr{&n.Expr}
	case *parser.SubqueryExpr:
		return []*parser.Expr{&n.Expr}
	case *parser.UnaryExpr:
		return []*parser.Expr{&n.Expr}
	case *parser.Call:
		for i := range n.Args {
			operands = append(operands, &n.Args[i])
		}
	}
	return operands
}

func (f *formatter) write(expr parser.Expr, level int) {
	f.holes = nil
	text := expr.Pretty(level)
	holes := f.holes
	_, isSign := expr.(*parser.UnaryExpr)
	for i, piece := range strings.SplitN(text, hole, len(holes)+1) {
		if f.signed && piece != "" {
			piece = strings.TrimLeft(piece, " ")
			f.signed = false
		}
		f.out.WriteString(piece)
		if i < len(holes) {
			f.signed = f.signed || isSign
			f.write(holes[i].Expr, holes[i].level)
		}
	}
}
