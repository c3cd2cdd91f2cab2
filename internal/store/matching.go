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

// Writes wait while a selector is matched under the shard's lock, and a regular expression can take any time. So an index runs
// one there only on a few values, and leaves the others to index.Trials, which matches them with no lock held.
//
// What an index cannot do, or has no room for, is left to a sieve, which builds the labels of each series that the index has selected.
const (
	// quickWork is what a pattern on metric names may take under the lock, in steps of package pattern, of up to about 15 ns.
	quickWork = 4 << 20
	// indexedMatchers each have a column in an index, of which it keeps only so many.
	indexedMatchers = 16
	// maxAttempts bounds the attempts of a selection whose values come faster than its trials can match them.
	maxAttempts = 5
	// maxVerdicts bounds the values that a selection remembers having tried.
	maxVerdicts = 4096
	// selectSlice is how long a selection that is InSlices works without giving a series.
	selectSlice = time.Millisecond
)

// ErrUnfinished is from a Selection that is InSlices. It has more series, but has found none for a while.
var ErrUnfinished = errors.New("the selection is not finished")

// divide returns the matchers for the indexes, and those for a sieve. A slow one is in both, since an index knows its prefixes.
func (sh *Shard) divide(ms []*labels.Matcher) (indexed, sieved []*labels.Matcher) {
	ms, sieved = divideForStreams(ms)
	if len(ms) <= indexedMatchers && !slices.ContainsFunc(ms, isPattern) {
		return ms, sieved
	}
	if len(ms) > indexedMatchers {
		// Those on the name come first, and then the equalities, since they select the least.
		rank := func(m *labels.Matcher) int {
			if onName(m) {
				return int(m.Type) - int(labels.MatchNotRegexp) - 1
			}
			return int(m.Type)
		}
		ms = slices.Clone(ms)
		slices.SortStableFunc(ms, func(a, b *labels.Matcher) int { return rank(a) - rank(b) })
		sieved = append(sieved, ms[indexedMatchers:]...)
		ms = ms[:indexedMatchers]
	}
	left := int64(quickWork)
	for _, m := range ms {
		if isPattern(m) && onName(m) {
			left -= sh.workOnNames(m, ms)
			if isSlow(m) || left < 0 {
				sieved = append(sieved, m)
				continue
			}
		}
		indexed = append(indexed, m)
		if isSlow(m) {
			sieved = append(sieved, m)
		}
	}
	return indexed, sieved
}

// isPattern reports whether a matcher runs a regular expression. A tenant's boundary only compares a prefix.
func isPattern(m *labels.Matcher) bool {
	_, isBoundary := tenant.BoundaryOf(m)
	return pattern.IsRegexp(m.Type) && !isBoundary
}

func isSlow(m *labels.Matcher) bool { return isPattern(m) && pattern.OutlineOf(m).Slow() }

// workOnNames returns the steps that a pattern takes on the names of the live metrics that a selector may be for.
func (sh *Shard) workOnNames(m *labels.Matcher, ms []*labels.Matcher) (work int64) {
	cost := pattern.OutlineOf(m).Cost
	if name, isFixed := segment.MetricOf(ms); isFixed || cost.PerValue == 0 {
		return cost.Work(1, len(name))
	}
	sh.reading(func() {
		for _, id := range sh.tenantsOf(ms) {
			for _, m := range sh.live.metricsOf(id) {
				work += cost.Work(1, len(m.name))
			}
		}
	})
	return work
}

// A sieve tries the matchers that an index does not.
type sieve struct {
	ms       []*labels.Matcher
	matches  func(*labels.Matcher, string) bool
	verdicts map[verdict]bool
	waiting  []Series // that have yet to be tried
	buffer   []Series
	// If a slice has ended within the first of waiting, that has passed so many matchers, and long is the next one's.
	passed int
	long   *pattern.LongMatch
}

type verdict struct {
	matcher int
	value   string
}

// passes must be given the same series again unless it has finished.
func (s *sieve) passes(lset labels.Labels, sliceOver func() bool) (passes, finished bool) {
	for passes = true; passes && s.passed < len(s.ms); s.passed++ {
		key := verdict{s.passed, lset.Get(s.ms[s.passed].Name)}
		var known bool
		if passes, known = s.verdicts[key]; known {
			continue
		}
		if passes, finished = s.match(s.ms[s.passed], key.value, sliceOver); !finished {
			return false, false
		}
		if len(s.verdicts) < maxVerdicts {
			s.verdicts[key] = passes
		}
	}
	s.passed = 0
	return passes, true
}

func (s *sieve) match(m *labels.Matcher, value string, sliceOver func() bool) (matches, finished bool) {
	if s.long == nil {
		s.long = pattern.BeginMatch(m, value)
	}
	if s.long == nil {
		return s.matches(m, value), true
	}
	if matches, finished = s.long.Run(sliceOver); finished {
		s.long = nil
	}
	return matches, finished
}

// InSlices lets Next return ErrUnfinished, so that its caller can take turns or give up, and returns sel.
func (sel *Selection) InSlices() *Selection {
	sel.inSlices = true
	return sel
}

// prepare divides the matchers, and lists the series that are in memory. It can return ErrUnfinished. Once it has succeeded,
// later calls do nothing.
func (sel *Selection) prepare() error {
	if sel.inSlices {
		sel.sliceBegan = time.Now()
	}
	if sel.begun {
		return nil
	}
	if sel.attempts == 0 {
		var sieved []*labels.Matcher
		sel.ms, sieved = sel.sh.divide(sel.ms)
		sel.addToSieve(sieved)
		sel.trials.Reading = sel.sh.readingIndexes
	}
	defer sel.sh.releaseIndexes(&sel.trials)
	for !sel.begun {
		if !sel.trials.Run(sel.sliceOver) {
			return ErrUnfinished
		}
		sel.attempts++
		isLast := sel.attempts-sel.trials.Built() == maxAttempts
		if (isLast || sel.trials.IsCramped()) && !sel.sievesAll {
			sel.sievesAll = true
			sel.addToSieve(sel.ms)
		}
		sel.trials.Begin(isLast)
		if err := sel.begin(); err != nil {
			return sel.sh.wrap(err)
		}
	}
	return nil
}

func (sel *Selection) addToSieve(ms []*labels.Matcher) {
	if len(ms) == 0 {
		return
	}
	if sel.sieve == nil {
		sel.sieve = &sieve{matches: matchByOutline, verdicts: map[verdict]bool{}}
		sel.names = nil // A sieve needs all the labels.
	}
	if sel.trial != nil {
		sel.sieve.matches = sel.trial.matches
	}
	sel.sieve.ms = append(sel.sieve.ms, ms...)
}

func matchByOutline(m *labels.Matcher, value string) bool {
	if !isPattern(m) {
		return m.Matches(value)
	}
	return pattern.OutlineOf(m).Matches(m, value)
}

// Next appends up to most series, and none only if there are no more.
func (sel *Selection) Next(dst []Series, most int) (_ []Series, err error) {
	if err := sel.prepare(); err != nil {
		return dst, err
	}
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
		passes, finished := s.passes(s.waiting[0].lset, sel.sliceOver)
		if passes {
			dst = append(dst, s.waiting[0])
		}
		if finished {
			s.waiting = s.waiting[1:]
		}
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

// listEach is List for a selector that needs a sieve.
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
			if some[i].ref == asStored && !l.allLive {
				overlaps, err := sh.streamOverlaps(&some[i], mint, maxt, &scratch)
				if err != nil {
					return err
				}
				if !overlaps {
					continue
				}
			}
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
