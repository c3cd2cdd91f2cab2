package writers

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/batch"
)

// There are four signs of a second writer. A lone sender shows each of them once at a restart, a rollback or a backlog,
// so most count only when they repeat.
//
//  1. Two start times, or two variants, take turns.
//  2. Two values come for one time.
//  3. A count falls and rebounds to a steady beat.
//  4. The reports of a scrape keep no beat.

const (
	// scrapedTurns in a row are suspect. A scraped target that is rolled back gives one.
	scrapedTurns = 2
	// clashesNeeded is how many of a series' newest samples in a row must have been contradicted by another.
	clashesNeeded = 3
	// lookback is for how many milliseconds a query finds a writer's last sample.
	lookback = 5 * 60_000
)

// signs is the evidence so far, besides the turns of each life.
type signs struct {
	previous, newest Point // the two newest samples
	suspectedAt      int64 // the time of the last suspect sample, so that its retry is suspect too
	clashedAt        int64 // newest.T at the last clash
	clashes          uint8
	zigzag           zigzag
	beat             *beat // only for a batch.Report
}

func noSigns() signs {
	none := Point{T: None}
	return signs{previous: none, newest: none, suspectedAt: None, clashedAt: None, zigzag: zigzag{peak: none}}
}

// watchStored records a sample that has been stored, and reports whether it is a sign of a second writer.
func (s *Series) watchStored(c *batch.Claim, p Point, st Store) bool {
	own := s.lifeOf(c)
	isForgotten := p.T < s.horizon || (c.Mended && st.IsOld())
	suspect := own == nil && isForgotten && misfitsThePast(c, p, st)
	if c.Has(batch.Monotonic) && s.signs.watchCount(p, own, s.signs.peakLasts(c, p)) {
		suspect = true
	}
	if c.Has(batch.Report) && s.signs.watchBeat(p.T) {
		suspect = true
	}
	if s.watchTurns(own, c, p) || s.ranBesideApart(c, p) {
		suspect = true
	}
	if p.T > s.signs.newest.T {
		s.signs.previous = s.signs.newest
		s.signs.newest = p
	}
	if suspect {
		s.signs.suspectedAt = p.T
	}
	return p.T == s.signs.suspectedAt
}

// hearApart records a point that has been set apart, and reports whether every other writer has long been silent.
func (s *Series) hearApart(c *batch.Claim, p Point) (isAlone bool) {
	own := s.lifeOf(c)
	since := min(own.heard, p.T-lookback)
	own.heard = max(own.heard, p.T)
	return !slices.ContainsFunc(s.lives, func(l life) bool { return !l.isOf(c) && max(l.last, l.heard) > since })
}

// ranBesideApart reports whether a late point is from a time when another process ran, which may have passed for alone.
func (s *Series) ranBesideApart(c *batch.Claim, p Point) bool {
	return slices.ContainsFunc(s.lives, func(l life) bool {
		return l.heard != 0 && !l.isOf(c) && millis(l.start) < p.T && p.T <= l.heard
	})
}

// watchConflict reports whether a sample whose time has another value is a sign of a second writer.
func (s *Series) watchConflict(c *batch.Claim, p Point) bool {
	if c.Has(batch.Scraped) && !c.Has(batch.Report) {
		return false // Some targets, such as cAdvisor, give a timestamp of their own to several values.
	}
	isAnothers := func(l life) bool { return !l.isOf(c) && l.spans(p.T) }
	if slices.ContainsFunc(s.lives, isAnothers) {
		return true
	}
	return s.signs.clash()
}

// watchTurns adds p to its writer's life, and reports whether that writer and another take turns. own may be nil.
func (s *Series) watchTurns(own *life, c *batch.Claim, p Point) bool {
	if own.spans(p.T) || c.IsBare() {
		return false
	}
	tookTurn := false
	for i := range s.lives {
		other := &s.lives[i]
		tookTurn = tookTurn || (other != own && other.differsFrom(c) && other.comesBetween(own, p.T))
	}
	own = s.extend(own, c, p)
	if !tookTurn {
		own.turns = 0
		return false
	}
	own.turns = min(own.turns+1, scrapedTurns)
	return own.turns == scrapedTurns || !c.Has(batch.Scraped)
}

// misfitsThePast reports whether a count from a time whose writers are forgotten contradicts the rising samples around it.
func misfitsThePast(c *batch.Claim, p Point, st Store) bool {
	if !c.Has(batch.Anonymous | batch.Monotonic | batch.TrueStart) {
		return false
	}
	before, after := st.Neighbours()
	return millis(c.Start) < before.T && misfits(before, p, after)
}

func misfits(before, p, after Point) bool {
	isBetween := before.T != None && before.T < p.T && p.T < after.T
	return isBetween && before.Level <= after.Level && (contradicts(before, p) || contradicts(p, after))
}

// clash notes that a sample contradicts what the series has, and reports whether that keeps happening.
func (s *signs) clash() bool {
	switch s.clashedAt {
	case s.newest.T:
	case s.previous.T:
		s.clashes = min(s.clashes+1, clashesNeeded)
	default:
		s.clashes = 1
	}
	s.clashedAt = s.newest.T
	return s.clashes == clashesNeeded
}

// watchCount reports whether a count behaves like several. own is nil for the first point of a writer.
func (s *signs) watchCount(p Point, own *life, peakLasts int64) bool {
	switch {
	case p.T <= s.newest.T: // If another start has the newest sample, a restart explains a fall.
		return own.spans(s.newest.T) && s.watchLateCount(p, peakLasts)
	case own == nil:
		s.zigzag = zigzag{peak: p}
		return false
	}
	return s.zigzag.add(p, peakLasts)
}

// watchLateCount is for a point that the newest has overtaken. One of two writers may always come late, and workers that
// export within milliseconds of each other come in any order.
func (s *signs) watchLateCount(p Point, peakLasts int64) bool {
	if misfits(s.previous, p, s.newest) && s.clash() {
		return true
	}
	falls := contradicts(s.previous, p) || contradicts(p, s.newest)
	return falls && s.zigzag.add(p, peakLasts)
}

func (s *signs) watchBeat(t int64) bool {
	if s.beat == nil {
		s.beat = newBeat()
	}
	return s.beat.add(t) && s.beat.isBroken()
}

const (
	// A rebound scores higherScore if it passes the peak, and 1 if it only reaches it, as a gauge that is declared a
	// counter often does. So four rebounds of a rising count are suspect, or twelve of an idle one.
	higherScore, suspectScore = 3, 12
	// peakGaps is how many gaps between samples a peak lasts, and usualGap the least that one counts for.
	peakGaps, usualGap = 6, 60_000
)

// peakLasts returns how many milliseconds a fallen count has to rebound, before the fall is taken for a restart.
func (s *signs) peakLasts(c *batch.Claim, p Point) int64 {
	if !c.Mended || s.previous.T == None {
		return peakGaps * usualGap
	}
	return peakGaps * max(usualGap, p.T-s.newest.T, s.newest.T-s.previous.T)
}

// zigzag follows the highest of the counts that share a series. That one passes its own peak once each interval, and the
// others fall below it in between, as in 900, 20, 905, 40, 910.
type zigzag struct {
	peak   Point
	period int32 // between the last two rebounds, in milliseconds
	fell   bool  // since the peak
	score  uint8 // of the rebounds in a row that kept the period
}

// add takes a sample, and reports whether it is a suspect rebound.
func (z *zigzag) add(p Point, peakLasts int64) bool {
	since := p.T - z.peak.T
	peakHasGone := z.score == suspectScore && since > 3*int64(z.period)
	if since > peakLasts || peakHasGone {
		*z = zigzag{peak: p}
		return false
	}
	if p.Level < z.peak.Level {
		z.fell = true
		return false
	}
	if since <= 0 {
		return false
	}
	keepsBeat := alike(since, int64(z.period))
	if !z.fell && keepsBeat { // The others' samples of this interval may come just after it.
		z.peak = p
		return false
	}
	if !z.fell {
		*z = zigzag{peak: p}
		return false
	}
	score := uint8(1)
	if p.Level > z.peak.Level {
		score = higherScore
	}
	if keepsBeat {
		score += z.score
	}
	*z = zigzag{peak: p, period: int32(min(since, math.MaxInt32)), score: min(score, suspectScore)}
	return z.score == suspectScore
}

// alike reports whether two lengths of time differ by no more than jitter: a quarter of the shorter.
func alike(a, b int64) bool { return distance(a, b) <= min(a, b)/4 }

// beat is the newest times of a scrape's report, in ascending order.
type beat [8]int64

func newBeat() *beat {
	b := new(beat)
	for i := range b {
		b[i] = None
	}
	return b
}

// add reports whether t is among the newest times now, and was not before.
func (b *beat) add(t int64) bool {
	if t <= b[0] || slices.Contains(b[:], t) {
		return false
	}
	b[0] = t
	slices.Sort(b[:])
	return true
}

// resumesAt reports whether a scrape may be missing just before one of the newest times.
func (b *beat) resumesAt(t int64) bool {
	i := slices.Index(b[:], t)
	if i < 2 {
		return false
	}
	return b[i-2] == None || !alike(b[i-1]-b[i-2], t-b[i-1])
}

// isBroken reports whether no single scrape loop explains the times. One loop gives equal gaps, or multiples of its
// interval where requests are lost or late.
func (b *beat) isBroken() bool {
	if b[0] == None {
		return false
	}
	var gaps [len(b) - 1]int64
	for i := range gaps {
		gaps[i] = b[i+1] - b[i]
		if i > 0 && alike(gaps[i-1], gaps[i]) {
			return false
		}
	}
	shortest := slices.Min(gaps[:])
	offBeat := 0
	for _, gap := range gaps {
		if rest := gap % shortest; min(rest, shortest-rest) > shortest/10 {
			offBeat++
		}
	}
	return offBeat >= len(gaps)/2
}
