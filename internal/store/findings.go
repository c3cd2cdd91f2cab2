package store

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/segment"
)

// A shard's writes wait while it applies a deletion, and a regular expression can take any time. So the deletion's expressions
// are tried while it is prepared, and the entry looks the results up. A result that is missing costs only time.
const (
	// worthKeeping is the least work, in steps of package pattern, of a match whose result is kept. It doubles as they grow many.
	worthKeeping, findingsPerDoubling = 1024, 1 << 15
	// plainPerByte is enough for an expression like .*foo.*, which a deletion leaves to the indexes and the catalogs.
	plainPerByte = 8
	// mostPasses bounds how often a deletion goes back for the series that were born while it matched.
	mostPasses = 4
)

// findings are the results of deletions' costly matches, by a hash of the matcher and the value. The zero value is ready.
type findings struct {
	mu      sync.Mutex
	matched map[[sha256.Size]byte]bool
	expiry  *time.Timer // empties matched, preparedFor after the last addition
}

func (f *findings) get(key [sha256.Size]byte) (matched, known bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	matched, known = f.matched[key]
	return matched, known
}

func (f *findings) add(key [sha256.Size]byte, matched bool, work int64) (kept bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if work>>(len(f.matched)/findingsPerDoubling) < worthKeeping {
		return false
	}
	if f.matched == nil {
		f.matched = map[[sha256.Size]byte]bool{}
		f.expiry = time.AfterFunc(preparedFor, f.forget)
	}
	f.matched[key] = matched
	f.expiry.Reset(preparedFor)
	return true
}

func (f *findings) forget() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.matched = nil
}

// A trial is one pass of a deletion over a shard's series.
type trial struct {
	ctx      context.Context
	findings *findings
	matchers map[*labels.Matcher]triedMatcher
	work     int64 // of the results that it has added to the findings
}

type triedMatcher struct {
	pattern.Cost
	hash [sha256.Size]byte
}

func (f *findings) begin(ctx context.Context) *trial {
	return &trial{ctx: ctx, findings: f, matchers: map[*labels.Matcher]triedMatcher{}}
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
		tried = triedMatcher{pattern.Parsed(m.Value), sha256.Sum256([]byte(m.Type.String() + m.Value))}
		t.matchers[m] = tried
	}
	return tried
}

// divide sets apart the matchers that must go through the findings. Shard.divide cannot tell, since it knows no retired series' values.
func (t *trial) divide(ms []*labels.Matcher) (plain, intricate []*labels.Matcher) {
	for _, m := range ms {
		if t.about(m).PerByte > plainPerByte {
			intricate = append(intricate, m)
		} else {
			plain = append(plain, m)
		}
	}
	return plain, intricate
}

func (t *trial) matches(m *labels.Matcher, value string) bool {
	tried := t.about(m)
	work := tried.Work(1, len(value))
	if work < worthKeeping {
		return m.Matches(value)
	}
	key := sha256.Sum256(append(tried.hash[:], value...))
	matched, known := t.findings.get(key)
	if !known {
		matched = m.Matches(value)
		if t.findings.add(key, matched, work) {
			t.work += work
		}
	}
	return matched
}

func (t *trial) selects(selectors [][]*labels.Matcher, lset labels.Labels) bool {
	fails := func(m *labels.Matcher) bool { return !t.matches(m, lset.Get(m.Name)) }
	return slices.ContainsFunc(selectors, func(ms []*labels.Matcher) bool { return !slices.ContainsFunc(ms, fails) })
}

// matchAhead is removalOf that also tries the series with exemplars, and those that are born meanwhile.
func (sh *Shard) matchAhead(ctx context.Context, d *batch.Deletion) (*segment.Removal, error) {
	for pass := 1; ; pass++ {
		t := sh.store.findings.begin(ctx)
		var withExemplars []labels.Labels
		sh.reading(func() { withExemplars = sh.exemplars.Candidates(d.Selectors) })
		for i := 0; i < len(withExemplars) && ctx.Err() == nil; i++ {
			t.selects(d.Selectors, withExemplars[i])
		}
		r, err := sh.removalBy(t, d)
		if err != nil || t.work <= quickWork || pass == mostPasses {
			return r, err
		}
	}
}
