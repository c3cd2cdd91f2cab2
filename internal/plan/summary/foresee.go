package summary

import (
	"math"

	"harborline.example/tidemark/internal/store"
)

// A step is final only once the member's next sample has come, a whole scrape interval later. Until then every read
// would evaluate it. But a member that is scraped on a steady beat tells when that sample will be, so an eager part
// folds a step as soon as it has the last sample before it. That is an assumption like the one that a series has
// ended: reads check it, and a sample that contradicts it makes the step dirty.
const (
	// lead is how long before its time a step may be folded.
	lead = 4_000
	// waryReviews is for how many reviews a member that broke its beat is not trusted again.
	waryReviews = 20
)

// beat is the rhythm of a member's samples.
type beat struct {
	interval uint16 // between the two newest when last observed, or 0
	changed  moment // when the member's seen last changed
	traits   trait
}

// trait is a set of flags, and above them the number of reviews for which the member is not trusted.
type trait uint8

const (
	retired trait = 1 << iota // seen cannot change unless the feed says that the series is back
	steady                    // the interval was about the same the time before
	early                     // the watermark is past the newest sample because of the beat
	oneReview
)

func (b *beat) is(t trait) bool { return b.traits&t != 0 }

func (b *beat) set(t trait, on bool) {
	if b.traits &^= t; on {
		b.traits |= t
	}
}

func (b *beat) wary() bool { return b.traits >= oneReview }
func (b *beat) distrust()  { b.traits = b.traits%oneReview + waryReviews*oneReview }

func (b *beat) forgive() {
	if b.wary() {
		b.traits -= oneReview
	}
}

func (b *beat) hear(gap int32) {
	if gap > math.MaxUint16 {
		gap = 0
	}
	last := int32(b.interval)
	b.interval = uint16(gap)
	b.set(steady, gap > 0 && max(gap-last, last-gap) <= gap/32)
}

// foreseenLocked returns the last step that m's next sample is expected to leave as it is, or never.
func (p *part) foreseenLocked(m *member, edge int64) int64 {
	if !p.eager || !m.is(steady) || m.wary() {
		return never
	}
	return p.summary.lastStep(min(m.seen+int64(m.interval-m.interval/16), edge+lead))
}

// expectsLocked reports whether m may by now have a sample that settles the step at target, or may do without one.
func (p *part) expectsLocked(m *member, edge, target int64) bool {
	interval := int64(m.interval)
	if !m.is(steady) || m.seen >= target || m.through < min(target, m.seen+interval) && p.foreseenLocked(m, edge) > m.through {
		return true
	}
	return edge >= m.seen+interval && edge >= m.seen+interval*((target-m.seen)/interval)
}

// holds reports whether the panes are right for an assumed member whose newest sample is now later than m.seen.
func (sc *scratch) holds(m *member, now store.Pulse) (bool, error) {
	switch {
	case now.Newest <= m.through:
		return false, nil
	case now.Newest-int64(now.Gap) == m.seen:
		return true, nil
	}
	err := sc.part.store().Load(sc.part.bareLocked(m), m.seen+1, m.through, &sc.samples)
	return err == nil && len(sc.samples.T) == 0, err
}
