package pattern

import (
	"fmt"
	"regexp/syntax"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/grafana/regexp"
	"github.com/prometheus/prometheus/model/labels"
)

// A source is all that an expression's meaning depends on.
type source struct {
	text      string
	isEarlier bool // it is read as by release 0.6.0
}

func (s source) isList() bool { return !s.isEarlier && isList(s.text) }

// An expression is surveyed once and compiled once, for all the matchers that have its source.
type expression struct {
	source
	survey func() survey

	compiling    sync.Once
	isCompiled   atomic.Bool
	err          error
	matches      func(string) bool
	instructions func() *syntax.Prog // decide as matches does; nil if that runs no program
	set          []string            // and prefix are what Prometheus' matcher would tell
	prefix       string
	outline      func() *[2]Outline // of =~ and of !~
}

// expressions maps a source to a weak pointer. Like package unique, it holds only what is in use elsewhere.
var expressions sync.Map

func knownExpression(s source) *expression {
	if ref, ok := expressions.Load(s); ok {
		return ref.(weak.Pointer[expression]).Value()
	}
	return nil
}

func expressionOf(s source) *expression {
	for {
		if e := knownExpression(s); e != nil {
			return e
		}
		if len(s.text) <= longText {
			s.text = strings.Clone(s.text) // It may be a small part of a query.
		}
		e := &expression{source: s, survey: sync.OnceValue(s.examine)}
		ref := weak.Make(e)
		other, isTaken := expressions.LoadOrStore(s, ref)
		if !isTaken {
			runtime.AddCleanup(e, func(s source) { expressions.CompareAndDelete(s, ref) }, s)
			return e
		}
		if other.(weak.Pointer[expression]).Value() == nil {
			expressions.CompareAndDelete(s, other)
		}
	}
}

// A survey is what can be told of an expression in a time that is in proportion to its length.
type survey struct {
	Cost
	bytes        int // that it takes once it is compiled, and more if that is slow
	excess       int // what it counts as in a Tally
	matchesEmpty bool
	err          error
}

func (s source) examine() survey {
	const perRegexp, perListed = 1024, 32
	if s.isList() {
		return survey{Cost: Cost{Steps: len(s.text)}, bytes: len(s.text) + perListed*(strings.Count(s.text, "|")+1)}
	}
	excess := parseEffort(s.text)
	if err := new(Tally).add(excess); err != nil && !s.isEarlier {
		return survey{err: err}
	}
	re, err := parseRoughly(s.text)
	if err != nil {
		return survey{err: err}
	}
	cost, _, _ := measure(re)
	if expands(s.text) {
		excess += max(cost.Steps-len(s.text), 0)
	}
	return survey{Cost: cost, excess: excess, bytes: perRegexp + stepBytes*(max(cost.Steps, len(s.text))+foldEffort(s.text)), matchesEmpty: matchesEmpty(re)}
}

func matchesEmpty(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpNoMatch, syntax.OpLiteral, syntax.OpCharClass, syntax.OpAnyChar, syntax.OpAnyCharNotNL, syntax.OpWordBoundary:
		return false
	case syntax.OpStar, syntax.OpQuest:
		return true
	case syntax.OpRepeat:
		return re.Min == 0 || matchesEmpty(re.Sub[0])
	case syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, matchesEmpty)
	}
	return !slices.ContainsFunc(re.Sub, func(sub *syntax.Regexp) bool { return !matchesEmpty(sub) })
}

func (e *expression) compile() {
	defer e.isCompiled.Store(true)
	defer func() {
		if cause := recover(); cause != nil { // No request's goroutine may be there to take it.
			e.err = fmt.Errorf("cannot compile the regular expression: %v", cause)
		}
	}()
	e.matches = func(string) bool { return false }
	e.outline = outlines(func() Outline { return Outline{Listed: true} })
	switch {
	case e.isList():
		e.compileList()
	case e.isEarlier:
		e.err = e.compileText(withQuickClasses(e.text))
	default:
		if e.err = new(Tally).Add(e.text); e.err == nil {
			e.err = e.compileText(e.text)
		}
	}
}

func (e *expression) compileList() {
	values := valuesOf(e.text)
	e.set = setOf(values)
	o := listOutline(values)
	e.outline = outlines(func() Outline { return o })
	e.matches = o.lists
	if len(o.Values) <= fewValues {
		e.matches = func(value string) bool { return slices.Contains(o.Values, value) }
	}
}

func (e *expression) compileText(text string) error {
	re, err := parse(text)
	if err != nil {
		return err
	}
	if hasWideClass(re) {
		err = e.compileWide(re)
	} else {
		err = e.compileAsPrometheus(text)
	}
	if err != nil {
		return err
	}
	s, set, prefix := e.source, e.set, e.prefix
	e.outline = outlines(func() Outline { return s.outline(set, prefix) })
	if len(text)+parseEffort(text) > promptCompile { // An index asks for it under a lock.
		e.outline()
	}
	return nil
}

func (e *expression) compileAsPrometheus(text string) error {
	m, err := labels.NewMatcher(labels.MatchRegexp, "", text)
	if err != nil {
		return err
	}
	e.matches = (*regexField.in(m)).MatchString
	if program := programOf(m); program != nil {
		e.keepProgram(program)
	}
	e.set = m.SetMatches()
	e.prefix = m.Prefix()
	return nil
}

func (e *expression) keepProgram(program *regexp.Regexp) {
	e.instructions = sync.OnceValue(func() *syntax.Prog { return instructionsOf(program.String()) })
}

// compileWide does what Prometheus does with an expression that has a wide class, for which it has no quick way. It compiles what
// the parsed expression prints as, and first looks for the literals that every match has.
func (e *expression) compileWide(re *syntax.Regexp) error {
	program, err := regexp.Compile("^(?s:" + printQuickly(re) + ")$")
	if err != nil {
		return err
	}
	prefix, inner, suffix := literalsOf(re)
	e.matches = func(value string) bool {
		lacks := func(literal string) bool { return !strings.Contains(value, literal) }
		return strings.HasPrefix(value, prefix) && strings.HasSuffix(value, suffix) && !slices.ContainsFunc(inner, lacks) && program.MatchString(value)
	}
	e.keepProgram(program)
	e.prefix = prefix
	return nil
}

// literalsOf returns the plain texts that stand in the outermost sequence of an expression.
func literalsOf(re *syntax.Regexp) (prefix string, inner []string, suffix string) {
	const mostInner = 8
	if re = uncaptured(re); re.Op != syntax.OpConcat {
		return "", nil, ""
	}
	parts := re.Sub
	if parts[0].Op == syntax.OpBeginText {
		parts = parts[1:]
	}
	if last := len(parts) - 1; parts[last].Op == syntax.OpEndText {
		parts = parts[:last]
	}
	for i, part := range parts {
		part = uncaptured(part)
		switch {
		case part.Op != syntax.OpLiteral || part.Flags&syntax.FoldCase != 0:
		case i == 0:
			prefix = string(part.Rune)
		case i == len(parts)-1:
			suffix = string(part.Rune)
		case len(inner) < mostInner:
			inner = append(inner, string(part.Rune))
		}
	}
	return prefix, inner, suffix
}

func uncaptured(re *syntax.Regexp) *syntax.Regexp {
	for re.Op == syntax.OpCapture {
		re = re.Sub[0]
	}
	return re
}
