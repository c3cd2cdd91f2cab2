package pattern

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
)

// promptCompile is the most steps that are compiled wherever they are needed. They take about a millisecond.
const promptCompile = 4096

// An expression of over longText bytes is not copied for each matcher.
const longText = 64 << 10

// A handle is one matcher's way to its expression. It holds on to the program only once that matcher has needed it, so a plan
// keeps none alive.
type handle struct {
	source
	held atomic.Pointer[expression] // is compiled

	surveying sync.Once
	surveyed  survey
	costing   sync.Once
	cost      Cost
}

// Matches implements labels.StringMatcher.
func (h *handle) Matches(value string) bool {
	if e := h.held.Load(); e != nil {
		return e.matches(value)
	}
	if value == "" && h.effort() > promptCompile {
		return h.survey().matchesEmpty
	}
	return h.compiled().matches(value)
}

func (h *handle) compiled() *expression {
	e := h.held.Load()
	if e == nil {
		e = expressionOf(h.source)
		e.compiling.Do(e.compile)
		h.held.Store(e)
	}
	return e
}

func (h *handle) survey() *survey {
	h.surveying.Do(func() { h.surveyed = expressionOf(h.source).survey() })
	return &h.surveyed
}

// effort returns the steps that are left to compile. It parses only a short expression.
func (h *handle) effort() int {
	if h.held.Load() != nil {
		return 0
	}
	if e := knownExpression(h.source); e != nil && e.isCompiled.Load() {
		h.held.Store(e)
		return 0
	}
	if h.isList() {
		return 0
	}
	steps := len(h.text) + parseEffort(h.text)
	if h.isEarlier {
		steps += wideClasses(h.text) * classSteps
	}
	if steps <= promptCompile && expands(h.text) {
		steps = max(steps, h.survey().Steps)
	}
	return steps
}

// Defer returns a matcher whose expression is neither checked nor compiled until it is needed. Decoders use it. Whoever may hold
// a lock when it matches calls Compile first. An expression that Compile refuses matches nothing.
//
// Its SetMatches knows only short lists, and its Prefix nothing. OutlineOf knows both.
func Defer(kind labels.MatchType, name, value string) *labels.Matcher {
	if !IsRegexp(kind) {
		return &labels.Matcher{Type: kind, Name: name, Value: value}
	}
	return (&handle{source: source{text: value}}).matcher(kind, name)
}

func (h *handle) matcher(kind labels.MatchType, name string) *labels.Matcher {
	if e := h.held.Load(); e != nil {
		return graft(labels.Matcher{Type: kind, Name: name, Value: e.text}, h, e.matches, e.set, e.prefix)
	}
	var set []string
	if len(h.text) <= longText && strings.Count(h.text, "|") < maxSet && h.isList() {
		set = setOf(valuesOf(h.text))
	}
	return graft(labels.Matcher{Type: kind, Name: name, Value: h.text}, h, h.Matches, set, "")
}

// NewMatcher is labels.NewMatcher, except that it defers an expression that is costly to compile.
func NewMatcher(kind labels.MatchType, name, value string) (*labels.Matcher, error) {
	return new(Tally).NewMatcher(kind, name, value)
}

// NewMatcher also counts the expression, as Add does. It defers all once it has compiled a few kilobytes.
func (t *Tally) NewMatcher(kind labels.MatchType, name, value string) (*labels.Matcher, error) {
	if !IsRegexp(kind) {
		return labels.NewMatcher(kind, name, value)
	}
	if err := t.Add(value); err != nil {
		return nil, err
	}
	h := &handle{source: source{text: value}}
	isList := h.isList()
	if !isList {
		t.compiled += len(value) + parseEffort(value)
	}
	if !isList && (t.compiled > promptCompile || h.effort() > promptCompile) {
		if err := h.survey().err; err != nil {
			return nil, err
		}
	} else if err := h.compiled().err; err != nil {
		return nil, err
	}
	return h.matcher(kind, name), nil
}

// OneOf returns the matcher that accepts only some values, of which there must be one at least.
func OneOf(name string, values []string) (*labels.Matcher, error) {
	quoted := make([]string, len(values))
	for i, value := range values {
		quoted[i] = regexp.QuoteMeta(value)
	}
	return NewMatcher(labels.MatchRegexp, name, strings.Join(quoted, "|"))
}

// IsCostly reports whether what is left to compile of some matchers takes more than about a millisecond.
func IsCostly(selectors ...[]*labels.Matcher) bool {
	steps := 0
	for _, ms := range selectors {
		for _, m := range ms {
			if h := handleOf(m); h != nil {
				steps += h.effort()
			}
			if steps > promptCompile {
				return true
			}
		}
	}
	return false
}

// Swells reports whether a matcher is far more costly to compile than its length says. No expression that people write does.
func Swells(m *labels.Matcher) bool {
	return IsRegexp(m.Type) && (expands(m.Value) || foldEffort(m.Value) > 0) && adopt(m).survey().excess > 4*promptCompile
}

// IsCompiled reports whether nothing is left to compile of some matchers.
func IsCompiled(ms []*labels.Matcher) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return handleOf(m) != nil && handleOf(m).effort() > 0 })
}

// Check fails if one of some matchers is invalid, or they are over MaxExcess together. It compiles nothing.
func Check(ms []*labels.Matcher) error { return new(Tally).AddMatchers(ms) }

// AddMatchers is Add for the expressions of some matchers. It also fails if one is invalid.
func (t *Tally) AddMatchers(ms []*labels.Matcher) error {
	for _, m := range ms {
		if !IsRegexp(m.Type) {
			continue
		}
		s := adopt(m).survey()
		if err := cmp.Or(s.err, t.add(s.excess)); err != nil {
			return err
		}
	}
	return nil
}

// Compile compiles the expressions of some matchers, unless that has been done, or it is Check that fails. It waits for whoever
// is compiling one, and cannot be interrupted.
func Compile(ms ...*labels.Matcher) error {
	if IsCostly(ms) {
		if err := Check(ms); err != nil {
			return err
		}
	}
	for _, m := range ms {
		if h := handleOf(m); h != nil && h.compiled().err != nil {
			return h.compiled().err
		}
	}
	return nil
}
