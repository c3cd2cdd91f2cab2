package index

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/kept"
)

const (
	// quickWork is what one attempt may spend on regular expressions, in steps of package pattern. Those take up to about 15 ns.
	quickWork = 1 << 20
	// workPerPause is how many such steps Run takes before it asks whether to stop.
	workPerPause = 1 << 16
)

// Trials takes regular expressions out from under the lock that guards an index, for which writes wait.
//
// A reader calls Begin, and then Select or Distinct under its lock. If those meet more values than are quick to match, they
// leave them Pending and their result is void. The reader then lets go of the lock, calls Run, and makes another attempt,
// which has only to match the values that have come meanwhile.
//
// An expression that is pattern.Cost.Slow is never run. It passes each value that begins as its matches do, and the reader must
// try it on the result. With a nil *Trials, every expression is run at once, and the result is exact.
type Trials struct {
	// Work counts the values and rows that have been looked at.
	Work int
	// Reading, if set, runs a function under the reader's lock. Run then builds large indexes too.
	Reading func(func())

	builds []func()
	built  int // attempts that were given up for those

	held       []*kept.Item
	cramped    bool
	isVoid     bool // the attempt has found that it is cramped
	wasRefused bool // see mayExtend

	budget   int64
	lenient  bool
	trials   map[trialKey]*trial
	pending  []*trial
	unsorted []unsorted
}

type trialKey struct {
	column  *column
	matcher *labels.Matcher
}

// A trial is the matching of one column's values with no lock held.
type trial struct {
	matcher *labels.Matcher
	outline *pattern.Outline
	values  texts

	asked    codeSet // what Run has tried, or will
	waiting  codeSet // what it has yet to try
	accepted []int32
}

// codeSet is the codes in [from, to), and some more, which are sorted.
type codeSet struct {
	from, to int32
	more     []int32
}

func (s codeSet) len() int { return int(s.to-s.from) + len(s.more) }

func (s codeSet) has(code int32) bool {
	_, found := slices.BinarySearch(s.more, code)
	return found || (s.from <= code && code < s.to)
}

func (s *codeSet) pop() (code int32) {
	if s.from < s.to {
		s.from++
		return s.from - 1
	}
	code = s.more[0]
	s.more = s.more[1:]
	return code
}

// without drops the codes of a set whose range begins at 0. It may leave some that are in that set's more.
func (s codeSet) without(o codeSet) codeSet {
	s.from = min(max(s.from, o.to), s.to)
	s.more = slices.DeleteFunc(slices.Clone(s.more), o.has)
	return s
}

// Begin starts an attempt. A lenient one leaves nothing pending: it treats what is not quick as it does a slow expression.
func (ts *Trials) Begin(lenient bool) {
	ts.budget = quickWork
	ts.lenient = lenient
}

// Pending reports whether the attempt is void, and Run is due.
func (ts *Trials) Pending() bool {
	return ts != nil && (ts.isVoid || len(ts.pending)+len(ts.unsorted)+len(ts.builds) > 0)
}

// maxBuilt bounds the attempts of a reader whose indexes are dropped as fast as it builds them.
const maxBuilt = 24

// MayPostpone reports whether Postpone may be called.
func (ts *Trials) MayPostpone() bool {
	return ts != nil && ts.Reading != nil && !ts.lenient && ts.built < maxBuilt
}

// Postpone voids the attempt, and has Run build something.
func (ts *Trials) Postpone(build func()) { ts.builds = append(ts.builds, build) }

// Built returns how many attempts have been given up to build an index. They do not show that values come too fast.
func (ts *Trials) Built() int { return ts.built }

// Run does the pending work, and needs no lock. It returns false if stop has interrupted it, and can then be called again.
func (ts *Trials) Run(stop func() bool) (finished bool) {
	ts.isVoid = false
	if len(ts.builds) > 0 {
		ts.built++
	}
	for _, build := range ts.builds {
		build()
	}
	ts.builds = nil
	for _, u := range ts.unsorted {
		u.sort()
	}
	ts.unsorted = nil
	var work int64
	for len(ts.pending) > 0 {
		t := ts.pending[0]
		for t.waiting.len() > 0 {
			code := t.waiting.pop()
			value := t.values.text(code)
			if t.outline.Matches(t.matcher, value) {
				t.accepted = append(t.accepted, code)
			}
			ts.Work++
			work += t.outline.Work(1, len(value))
			if work < workPerPause {
				continue
			}
			work = 0
			if stop() {
				return false
			}
		}
		ts.pending = ts.pending[1:]
	}
	return true
}

func (ts *Trials) count(n int) {
	if ts != nil {
		ts.Work += n
	}
}

// spend reports whether an expression may be run on some values now.
func (ts *Trials) spend(c pattern.Cost, values, bytes int) bool {
	if ts == nil {
		return true
	}
	work := c.Work(values, bytes)
	if c.Slow() || work > ts.budget {
		return false
	}
	ts.budget -= work
	return true
}

// try returns the codes that a term accepts among some, and perhaps others that it accepts, in no order. It returns false if it
// has not run the expression.
func (ts *Trials) try(t *term, codes codeSet) (accepted []int32, ok bool) {
	key := trialKey{t.column, t.matcher}
	var earlier *trial
	if ts != nil {
		earlier = ts.trials[key]
	}
	if earlier != nil {
		if earlier.waiting.len() > 0 { // The selector has this matcher twice.
			return nil, false
		}
		codes = codes.without(earlier.asked)
		accepted = slices.Clone(earlier.accepted)
	}
	if !ts.spend(t.outline.Cost, codes.len(), t.bytesOf(codes)) {
		if !ts.lenient && !t.outline.Slow() {
			ts.postpone(t, codes)
		}
		return nil, false
	}
	ts.count(codes.len())
	for codes.len() > 0 {
		if code := codes.pop(); t.outline.Matches(t.matcher, t.text(code)) {
			accepted = append(accepted, code)
		}
	}
	return accepted, true
}

// postpone leaves some codes to Run.
func (ts *Trials) postpone(t *term, codes codeSet) {
	if ts.trials == nil {
		ts.trials = map[trialKey]*trial{}
	}
	key := trialKey{t.column, t.matcher}
	tr := ts.trials[key]
	if tr == nil {
		tr = &trial{matcher: t.matcher, outline: t.outline}
		ts.trials[key] = tr
	}
	tr.values = t.texts
	tr.waiting = codes
	tr.asked.to = max(tr.asked.to, codes.to)
	tr.asked.more = append(tr.asked.more, codes.more...)
	slices.Sort(tr.asked.more)
	ts.pending = append(ts.pending, tr)
}
