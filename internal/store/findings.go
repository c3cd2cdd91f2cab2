package store

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/pattern/compiler"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// A shard's writes wait while it applies a deletion, and a regular expression can take any time. So the deletion's expressions
// are tried while it is prepared, and the entry looks the results up. A result's key has all that it depends on, so one that is
// missing costs only time.
const (
	// worthKeeping is the least work, in steps of package pattern, of a result that is kept. It doubles as they grow many.
	worthKeeping, matchesPerDoubling, verdictsPerDoubling = 1024, 1 << 15, 1 << 19
	// mostPasses bounds how often a deletion goes back for the series that were born while it matched.
	mostPasses = 4
)

// findings are the results of deletions' costly work. The zero value is ready.
type findings struct {
	verdicts results // by a search's choices and the labels that they look at
	matches  results // by a matcher and a value, which series with different verdicts can share

	starting sync.Once
	compiler *compiler.Compiler
	programs atomic.Pointer[[]*labels.Matcher] // keeps those of the last costly deletion alive for its entry
}

// compile readies a deletion's regular expressions while no lock is held.
func (f *findings) compile(ctx context.Context, d *batch.Deletion) error {
	all := slices.Concat(d.Selectors...)
	if !pattern.IsCostly(all) {
		return nil
	}
	f.starting.Do(func() { f.compiler = compiler.New(sched.Process(), nil) })
	if f.compiler.Ready(ctx, tenant.OfSelector(d.Selectors[0]).Scope(), sched.Fresh, all) == nil {
		f.programs.Store(&all)
		time.AfterFunc(preparedFor, func() { f.programs.Store(nil) })
	}
	return ctx.Err()
}

type resultKey [16]byte

func resultKeyOf(text []byte) resultKey {
	sum := sha256.Sum256(text)
	return resultKey(sum[:])
}

type results struct {
	mu     sync.Mutex
	byKey  map[resultKey]bool
	expiry *time.Timer // empties byKey, preparedFor after the last addition
}

func (r *results) get(key resultKey) (result, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	result, known = r.byKey[key]
	return result, known
}

func (r *results) add(key resultKey, result bool, work int64, perDoubling int) (kept bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if work>>(len(r.byKey)/perDoubling) < worthKeeping {
		return false
	}
	if r.byKey == nil {
		r.byKey = map[resultKey]bool{}
		r.expiry = time.AfterFunc(preparedFor, r.forget)
	}
	r.byKey[key] = result
	r.expiry.Reset(preparedFor)
	return true
}

func (r *results) forget() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.byKey = nil
}

// A trial is one pass of a deletion over a shard's series. Once its context has ended, what it says of a series means nothing.
type trial struct {
	ctx      context.Context
	findings *findings
	matchers map[*labels.Matcher]triedMatcher
	searches []search
	reading  byte  // of the regular expressions: 1 if one is pattern.IsEarlier
	work     int64 // of the results that it has added to the findings
	text     []byte
}

type triedMatcher struct {
	pattern.Cost
	hash resultKey
}

func (f *findings) begin(ctx context.Context, selectors [][]*labels.Matcher) *trial {
	t := &trial{ctx: ctx, findings: f, matchers: map[*labels.Matcher]triedMatcher{}}
	if slices.ContainsFunc(slices.Concat(selectors...), pattern.IsEarlier) {
		t.reading = 1
	}
	t.searches = searchesFor(selectors, func(m *labels.Matcher) pattern.Cost { return t.about(m).Cost })
	return t
}

// in makes sel a part of a trial, and returns it.
func (sel *Selection) in(t *trial) *Selection {
	sel.trial = t
	return sel
}

// err says why t, which may be nil, must end.
func (t *trial) err() error {
	if t == nil {
		return nil
	}
	return t.ctx.Err()
}

func (t *trial) about(m *labels.Matcher) triedMatcher {
	tried, known := t.matchers[m]
	if !known && isPattern(m) {
		tried = triedMatcher{pattern.Parsed(m.Value), resultKeyOf([]byte(m.Type.String() + m.Value))}
		t.matchers[m] = tried
	}
	return tried
}

func (t *trial) matches(m *labels.Matcher, value string) bool {
	tried := t.about(m)
	work := tried.Work(1, len(value))
	if work < worthKeeping {
		return m.Matches(value)
	}
	t.text = append(append(t.text[:0], tried.hash[:]...), value...)
	return t.recall(&t.findings.matches, work, matchesPerDoubling, func() bool {
		matches, _ := pattern.MatchesWith(m, value, t.err)
		return matches
	})
}

// chooses reports whether a series passes one of a search's choices.
func (t *trial) chooses(s *search, lset labels.Labels) bool {
	find := func() bool {
		return slices.ContainsFunc(s.choices, func(ms []*labels.Matcher) bool { return t.err() == nil && t.matchesAll(ms, lset) })
	}
	if len(s.perByte) == 0 {
		return find()
	}
	work := s.perSeries
	t.text = append(t.text[:0], s.hash[:]...)
	lset.Range(func(l labels.Label) {
		if perByte, counts := s.perByte[l.Name]; counts {
			work += perByte * int64(len(l.Value))
			t.text = wire.AppendString(wire.AppendString(t.text, l.Name), l.Value)
		}
	})
	if work < worthKeeping {
		return find()
	}
	return t.recall(&t.findings.verdicts, work, verdictsPerDoubling, find)
}

// recall returns the result that t.text stands for. It calls find unless that is known.
func (t *trial) recall(from *results, work int64, perDoubling int, find func() bool) bool {
	t.text = append(t.text, t.reading)
	key := resultKeyOf(t.text)
	result, known := from.get(key)
	if !known {
		result = find()
		if t.err() == nil && from.add(key, result, work, perDoubling) {
			t.work += work
		}
	}
	return result
}

func (t *trial) matchesAll(ms []*labels.Matcher, lset labels.Labels) bool {
	return !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !t.matches(m, lset.Get(m.Name)) })
}

// selects reports whether a series matches one of the selectors.
func (t *trial) selects(lset labels.Labels) bool {
	for i := range t.searches {
		if s := &t.searches[i]; t.matchesAll(s.shared, lset) && t.chooses(s, lset) {
			return true
		}
	}
	return false
}

// matchAhead is removalOf that also tries the series with exemplars, and those that are born meanwhile.
func (sh *Shard) matchAhead(ctx context.Context, d *batch.Deletion) (*segment.Removal, error) {
	if err := sh.store.findings.compile(ctx, d); err != nil {
		return nil, err
	}
	for pass := 1; ; pass++ {
		t := sh.store.findings.begin(ctx, d.Selectors)
		var withExemplars []labels.Labels
		sh.reading(func() { withExemplars = sh.exemplars.Candidates(d.Selectors) })
		for i := 0; i < len(withExemplars) && ctx.Err() == nil; i++ {
			t.selects(withExemplars[i])
		}
		r, err := sh.removalBy(t, d)
		if err != nil || t.work <= quickWork || pass == mostPasses {
			return r, err
		}
	}
}
