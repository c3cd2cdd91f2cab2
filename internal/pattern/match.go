package pattern

import (
	"regexp/syntax"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// promptSteps take a few milliseconds.
	promptSteps = 1 << 20
	// stepsPerLook is how often a long match asks whether to stop.
	stepsPerLook = 1 << 14
)

// A LongMatch is the matching of one value, which can be interrupted and taken up again. Go's own cannot, and may take minutes.
// It follows all the ways through the expression's program at once, a rune at a time.
type LongMatch struct {
	program   *syntax.Prog
	isNegated bool
	rest      string
	threads   []uint32 // the instructions that wait for the first rune of rest
	spare     []uint32
	stack     []uint32
	reached   []int // by instruction: one more than the length of rest when it was last reached
}

// BeginMatch returns nil if m.Matches(value) is quick.
func BeginMatch(m *labels.Matcher, value string) *LongMatch {
	if !IsRegexp(m.Type) || OfMatcher(m).PerByte*len(value) <= promptSteps {
		return nil
	}
	e := adopt(m).compiled()
	if e.instructions == nil || !e.outline()[0].HasPrefixOf(value) {
		return nil
	}
	return beginMatch(e.instructions(), m.Type, value)
}

func beginMatch(program *syntax.Prog, kind labels.MatchType, value string) *LongMatch {
	l := &LongMatch{program: program, isNegated: kind == labels.MatchNotRegexp, rest: value, reached: make([]int, len(program.Inst))}
	l.follow(uint32(program.Start), l.contextAfter(-1))
	return l
}

// instructionsOf compiles a text that Prometheus' package regexp has compiled before.
func instructionsOf(text string) *syntax.Prog {
	re, _ := syntax.Parse(text, syntax.Perl)
	program, _ := syntax.Compile(re.Simplify())
	return program
}

// Run matches until it knows the result, or until stop says so. It can then be called again.
func (l *LongMatch) Run(stop func() bool) (matches, finished bool) {
	for steps := 0; l.rest != "" && len(l.threads) > 0; {
		steps += len(l.threads)
		l.advance()
		if steps >= stepsPerLook {
			if steps = 0; stop() {
				return false, false
			}
		}
	}
	for _, at := range l.threads {
		matches = matches || l.program.Inst[at].Op == syntax.InstMatch
	}
	return matches != l.isNegated, true
}

func (l *LongMatch) advance() {
	r, size := utf8.DecodeRuneInString(l.rest)
	l.rest = l.rest[size:]
	around := l.contextAfter(r)
	waiting := l.threads
	l.threads = l.spare[:0]
	for _, at := range waiting {
		if inst := &l.program.Inst[at]; inst.Op != syntax.InstMatch && inst.MatchRune(r) {
			l.follow(inst.Out, around)
		}
	}
	l.spare = waiting
}

func (l *LongMatch) contextAfter(previous rune) syntax.EmptyOp {
	next, size := utf8.DecodeRuneInString(l.rest)
	if size == 0 {
		next = -1
	}
	return syntax.EmptyOpContext(previous, next)
}

// follow adds the threads that an instruction leads to without taking a rune.
func (l *LongMatch) follow(from uint32, around syntax.EmptyOp) {
	for l.stack = append(l.stack, from); len(l.stack) > 0; {
		at := l.stack[len(l.stack)-1]
		l.stack = l.stack[:len(l.stack)-1]
		if l.reached[at] == len(l.rest)+1 {
			continue
		}
		l.reached[at] = len(l.rest) + 1
		switch inst := &l.program.Inst[at]; inst.Op {
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			l.stack = append(l.stack, inst.Out, inst.Arg)
		case syntax.InstNop, syntax.InstCapture:
			l.stack = append(l.stack, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^around == 0 {
				l.stack = append(l.stack, inst.Out)
			}
		default:
			l.threads = append(l.threads, at)
		}
	}
}

// MatchesWith is m.Matches, and calls pause now and then during a long match. An error from that ends it.
func MatchesWith(m *labels.Matcher, value string, pause func() error) (_ bool, err error) {
	long := BeginMatch(m, value)
	if long == nil {
		return m.Matches(value), nil
	}
	matches, _ := long.Run(func() bool {
		err = pause()
		return err != nil
	})
	return matches, err
}

// Selects reports whether a series matches a selector. It calls pause before each regular expression, and as MatchesWith does.
func Selects(ms []*labels.Matcher, lset labels.Labels, pause func() error) (bool, error) {
	for _, m := range ms {
		if IsRegexp(m.Type) {
			if err := pause(); err != nil {
				return false, err
			}
		}
		if matches, err := MatchesWith(m, lset.Get(m.Name), pause); err != nil || !matches {
			return false, err
		}
	}
	return true, nil
}
