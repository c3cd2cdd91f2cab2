package store

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/tenant"
)

// Writes wait while a selector is matched under the shard's lock, and a regular expression can take any time. So only those
// matchers run there that are known to be quick on the shard's present values. The rest are tried on each series that the
// quick ones have selected, with no lock held.
const (
	// quickWork is in steps of package pattern, which take up to about 15 ns.
	quickWork = 4 << 20
	// quickMatchers each have a column in an index, of which it keeps only so many.
	quickMatchers = 16
	// maxVerdicts bounds the values that a selection remembers having tried.
	maxVerdicts = 4096
	// selectSlice is how long a selection that is InSlices works without giving a series.
	selectSlice = time.Millisecond
)

// ErrUnfinished is from a Selection that is InSlices. It has more series, but has found none for a while.
var ErrUnfinished = errors.New("the selection is not finished")

// divide returns the matchers that may run under the lock, and the rest.
func (sh *Shard) divide(ms []*labels.Matcher) (quick, rest []*labels.Matcher) {
	ms, rest = divideForStreams(ms)
	if len(ms) <= quickMatchers && !slices.ContainsFunc(ms, isPattern) {
		return ms, rest
	}
	type priced struct {
		*labels.Matcher
		pattern.Cost
	}
	all := make([]priced, len(ms))
	for i, m := range ms {
		all[i].Matcher = m
		if isPattern(m) {
			all[i].Cost = pattern.OfMatcher(m)
		}
	}
	// Those on the name come first, since they say whose values the others meet.
	rank := func(p priced) int {
		if onName(p.Matcher) {
			return int(p.Type) - int(labels.MatchNotRegexp) - 1
		}
		return int(p.Type)
	}
	slices.SortStableFunc(all, func(a, b priced) int { return rank(a) - rank(b) })
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	left := int64(quickWork)
	for i, p := range all {
		var work int64
		if p.PerValue > 0 && !p.Slow() && i < quickMatchers {
			work = p.Work(sh.valuesOf(p.Name, quick))
		}
		if p.Slow() || work > left || i >= quickMatchers {
			rest = append(rest, p.Matcher)
		} else {
			quick, left = append(quick, p.Matcher), left-work
		}
	}
	return quick, rest
}

// isPattern reports whether a matcher runs a regular expression. A tenant's boundary only compares a prefix.
func isPattern(m *labels.Matcher) bool {
	_, isBoundary := tenant.BoundaryOf(m)
	return pattern.IsRegexp(m.Type) && !isBoundary
}

// valuesOf returns how many values of a label a matcher may meet in memory beside some others, and their length. The caller holds mu.
func (sh *Shard) valuesOf(label string, ms []*labels.Matcher) (values, bytes int) {
	add := func(n, length int) { values, bytes = values+n, bytes+length }
	if label == segment.NameLabel {
		sh.live.eachMetric(ms, func(m *metric, _ []*labels.Matcher) { add(1, len(m.name)) })
	} else {
		sh.eachIndex(ms, func(m *metric, _ []*labels.Matcher) { add(m.Values(label, sh.indexSource())) })
	}
	if x := sh.limboOf(ms); x != nil {
		add(x.Values(label, x))
	}
	return values, bytes
}

// A sieve tries the matchers that do not run under the lock.
type sieve struct {
	ms       []*labels.Matcher
	matches  func(*labels.Matcher, string) bool
	verdicts map[verdict]bool
	waiting  []Series // that have yet to be tried
	buffer   []Series
}

type verdict struct {
	matcher int
	value   string
}

func (s *sieve) passes(lset labels.Labels) bool {
	for i, m := range s.ms {
		key := verdict{i, lset.Get(m.Name)}
		ok, known := s.verdicts[key]
		if !known {
			ok = s.matches(m, key.value)
			if len(s.verdicts) < maxVerdicts {
				s.verdicts[key] = ok
			}
		}
		if !ok {
			return false
		}
	}
	return true
}

// InSlices lets Next return ErrUnfinished, so that its caller can take turns or give up, and returns sel.
func (sel *Selection) InSlices() *Selection {
	sel.inSlices = true
	return sel
}

// prepare sets the slow matchers apart. Later calls do nothing.
func (sel *Selection) prepare() {
	if sel.prepared {
		return
	}
	sel.prepared = true
	var rest []*labels.Matcher
	matches := (*labels.Matcher).Matches
	if sel.trial != nil {
		matches = sel.trial.matches
	}
	sel.ms, rest = sel.sh.divide(sel.ms)
	if len(rest) > 0 { // They need all the labels.
		sel.sieve = &sieve{ms: rest, matches: matches, verdicts: map[verdict]bool{}}
		sel.names = nil
	}
}

// Next appends up to most series, and none only if there are no more.
func (sel *Selection) Next(dst []Series, most int) (_ []Series, err error) {
	if sel.inSlices {
		sel.sliceBegan = time.Now()
	}
	sel.prepare()
	s := sel.sieve
	if s == nil {
		return sel.next(dst, most)
	}
	for had := len(dst); len(dst)-had < most; {
		if len(s.waiting) == 0 {
			s.buffer, err = sel.next(s.buffer[:0], viewLen)
			if errors.Is(err, ErrUnfinished) && len(dst) > had {
				break
			}
			if err != nil || len(s.buffer) == 0 {
				return dst, err
			}
			s.waiting = s.buffer
			if label := batch.StreamsAs(s.ms); label != "" {
				if s.waiting, err = sel.streamsOf(s.buffer, label); err != nil {
					return dst, err
				}
				continue
			}
		}
		if s.passes(s.waiting[0].lset) {
			dst = append(dst, s.waiting[0])
		}
		s.waiting = s.waiting[1:]
		if !sel.sliceOver() {
			continue
		}
		if len(dst) == had {
			return dst, ErrUnfinished
		}
		break
	}
	return dst, nil
}

func (sel *Selection) sliceOver() bool {
	return sel.inSlices && time.Since(sel.sliceBegan) > selectSlice
}

// NextWith is Next, and calls between now and then while it finds nothing. An error from that ends it.
func (sel *Selection) NextWith(dst []Series, most int, between func() error) (_ []Series, err error) {
	for sel.InSlices(); ; {
		if dst, err = sel.Next(dst, most); !errors.Is(err, ErrUnfinished) {
			return dst, err
		}
		if err = between(); err != nil {
			return dst, err
		}
	}
}

// listEach is List for a selector that is not all quick.
func (sh *Shard) listEach(l *Listing, ms []*labels.Matcher, mint, maxt int64, slivers map[segment.Key]bool) error {
	scratch := WithoutBuckets()
	sel := sh.Selection(ms, mint, maxt)
	sel.allLive = l.allLive
	var some []Series
	for more := true; more; more = len(some) > 0 {
		err := l.pause()
		if err == nil {
			some, err = sel.NextWith(some[:0], viewLen, l.pause)
		}
		if err != nil {
			return err
		}
		for i := range some {
			if slivers[some[i].key] {
				scratch.Reset()
				if err := sh.Load(some[i], mint, maxt, &scratch); err != nil {
					return err
				}
				if len(scratch.T) == 0 {
					continue
				}
			}
			some[i].lset.Range(l.addLabel)
		}
	}
	return nil
}
