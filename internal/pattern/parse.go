package pattern

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	prometheussyntax "github.com/grafana/regexp/syntax"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
)

// Prometheus' parser compiles each regular expression itself. So it gets a text in which each has a stand-in, and the real
// matchers are put into its tree. A stand-in is padded to the length of the string that it replaces, so that positions hold.

// ParseExpr is p.ParseExpr, with the matchers that t.NewMatcher makes.
func (t *Tally) ParseExpr(p parser.Parser, text string) (parser.Expr, error) {
	m, err := t.mask(text)
	if err != nil {
		return nil, err
	}
	expr, err := p.ParseExpr(m.text)
	if err != nil || len(m.real) == 0 {
		return expr, m.unmaskError(err, text)
	}
	var selectors []*parser.VectorSelector
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok {
			selectors = append(selectors, s)
		}
		return nil
	})
	slices.SortFunc(selectors, func(a, b *parser.VectorSelector) int { return cmp.Compare(a.PosRange.Start, b.PosRange.Start) })
	var all []**labels.Matcher
	for _, s := range selectors {
		all = appendPatterns(all, s.LabelMatchers)
	}
	return expr, m.unmask(all)
}

// Parser returns p with Tally.ParseExpr in place of its own, for Prometheus' packages.
func Parser(p parser.Parser) parser.Parser { return maskingParser{p} }

type maskingParser struct{ parser.Parser }

func (p maskingParser) ParseExpr(text string) (parser.Expr, error) {
	return new(Tally).ParseExpr(p.Parser, text)
}

// ParseSelector is p.ParseMetricSelector after Factor, with the matchers that t.NewMatcher makes.
func (t *Tally) ParseSelector(p parser.Parser, text string) ([]*labels.Matcher, error) {
	return t.ParseSelectorAsWritten(p, Factor(text))
}

// ParseSelectorAsWritten is ParseSelector without Factor.
func (t *Tally) ParseSelectorAsWritten(p parser.Parser, text string) ([]*labels.Matcher, error) {
	m, err := t.mask(text)
	if err != nil {
		return nil, err
	}
	ms, err := p.ParseMetricSelector(m.text)
	if err != nil {
		return nil, m.unmaskError(err, text)
	}
	return ms, m.unmask(appendPatterns(nil, ms))
}

// A mask is a text with stand-ins.
type mask struct {
	text    string
	real    []masked // in the text's order
	invalid error    // of the first expression that is
}

type masked struct {
	at      int
	label   string // as it is written
	expr    string
	matcher *labels.Matcher // has no name yet
}

func (t *Tally) mask(text string) (m mask, _ error) {
	var out []byte
	for s := range matcherExpressions(text) {
		matcher, err := t.NewMatcher(labels.MatchRegexp, "", s.expr)
		standIn := `"x"`
		switch {
		case fault.KindOf(err) == fault.KindLimit:
			return m, err
		case err != nil:
			standIn = `"("`
			m.invalid = cmp.Or(m.invalid, err)
		case matcher.Matches(""): // The parser refuses a selector whose matchers all do.
			standIn = `""`
		}
		if out == nil {
			out = []byte(text)
		}
		overwrite(out[s.Pos:][:len(s.Val)], standIn)
		m.real = append(m.real, masked{int(s.Pos), s.label, s.expr, matcher})
	}
	m.text = text
	if out != nil {
		m.text = string(out)
	}
	return m, nil
}

// overwrite keeps the ends of lines, unless the stand-in needs their place.
func overwrite(token []byte, standIn string) {
	for i := copy(token, standIn); i < len(token); i++ {
		if token[i] != '\n' {
			token[i] = ' '
		}
	}
}

func appendPatterns(all []**labels.Matcher, ms []*labels.Matcher) []**labels.Matcher {
	for i, m := range ms {
		if m != nil && IsRegexp(m.Type) {
			all = append(all, &ms[i])
		}
	}
	return all
}

// unmask replaces the matchers of the stand-ins, which must be in the text's order.
func (m mask) unmask(standIns []**labels.Matcher) error {
	if len(standIns) != len(m.real) {
		return fmt.Errorf("the parser has found %d regular expressions of %d", len(standIns), len(m.real))
	}
	for i, standIn := range standIns {
		matcher := m.real[i].matcher
		matcher.Type = (*standIn).Type
		matcher.Name = (*standIn).Name
		*standIn = matcher
	}
	return nil
}

// unmaskError returns what the parser would have said of the real text. Only its first error is ever shown.
func (m mask) unmaskError(err error, text string) error {
	all, ok := errors.AsType[parser.ParseErrors](err)
	if !ok || len(all) == 0 {
		return err
	}
	first := all[0]
	first.Query = text
	if _, isInvalid := errors.AsType[*prometheussyntax.Error](first.Err); isInvalid {
		first.Err = m.invalid
	}
	words, standIn, _ := strings.Cut(first.Err.Error(), `" or `)
	if strings.HasPrefix(words, "metric name must not be set twice") && (standIn == `"x"` || standIn == `""`) {
		at := first.PositionRange
		i := slices.IndexFunc(m.real, func(r masked) bool {
			return int(at.Start) <= r.at && r.at < int(at.End) && strings.Trim(r.label, "\"'`") == model.MetricNameLabel
		})
		if i >= 0 {
			first.Err = errors.New(words + `" or ` + strconv.Quote(m.real[i].expr))
		}
	}
	return parser.ParseErrors{first}
}
