package summary

import (
	"slices"
	"unsafe"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/block"
)

// An instant can be at any millisecond, so it has to visit every member. But a member's window changes only at its two
// ends. While a part is read for instants, upkeep keeps an outlook for each member, and a read then decodes only the
// samples of the last half minute, however long the window is.
const (
	// minOutlookReach is the shortest window that costs more to decode than its outlook does to keep.
	minOutlookReach = 120_000
	// lookBack is how long before the edge an instant may be and still use an outlook.
	lookBack = 15_000
	// An outlook holds the samples that will leave the window in this long, up to so many.
	outlookSpan, maxLeaving = 150_000, 64
	// maxLoadedReach is the longest window that is loaded whole. Block headers describe the middle of a longer one.
	maxLoadedReach = 1_200_000
)

// outlook describes one member's samples in (from, through]. Since through is not after the member's newest sample, only
// a rewrite can change those. It answers the windows that start in [from, split] and end at or after through.
type outlook struct {
	leaving *leaving     // nil if there is no outlook
	values  block.Values // at leaving.times
	middle  store.Stats  // of (split, through]
	through int64
}

// leaving is the times of the samples in (from, split]. It is immutable, and shared by the series of a scrape.
type leaving struct {
	from, split int64
	times       []int64
}

func (o *outlook) answers(start, end int64) bool {
	return o.leaving != nil && o.leaving.from <= start && start <= o.leaving.split && o.through <= end
}

// stats describes the window that starts after start, given the samples that it has after through.
func (o *outlook) stats(start int64, recent *store.Samples, room *[block.MaxSamples]float64) (store.Stats, bool) {
	left := store.Samples{T: o.leaving.times}
	for len(left.T) > 0 && left.T[0] <= start {
		left.T = left.T[1:]
	}
	if len(left.T) > 0 {
		left.V = o.values.Unpack(room, len(o.leaving.times)-len(left.T))
	}
	all, ok := left.Stats()
	last, lastOK := recent.Stats()
	return all, ok && lastOK && all.Extend(o.middle) && all.Extend(last)
}

// wantsOutlooks reports whether the summary's instants would gain from outlooks.
func (s *summary) wantsOutlooks() bool {
	return s.program.TakesStats() && s.leaf.Reach >= minOutlookReach && s.window.Until == 0
}

func (p *part) readForInstants(now int64) bool {
	return p.summary.wantsOutlooks() && now-p.lastInstant.Load() < eagerFor
}

// reviewOutlooksLocked makes every member's outlook last until the next review, or drops them all if nobody reads them.
func (p *part) reviewOutlooksLocked(now, edge int64, sc *scratch) error {
	if p.outlookBytes = 0; !p.readForInstants(now) {
		p.outlooks = nil
		return nil
	}
	if n := len(p.members); n > len(p.outlooks) {
		p.outlooks = append(make([]outlook, 0, n), p.outlooks...)[:n]
	}
	var last *leaving
	for i := p.past; i < len(p.outlooks); i++ {
		if i%sealBatch == sealBatch-1 {
			p.mu.Unlock()
			p.mu.Lock() // reads that were waiting have gone first
		}
		o := &p.outlooks[i]
		if err := sc.review(o, &p.members[i], edge-lookBack, last); err != nil {
			o.leaving = nil
			return err
		}
		if p.outlookBytes += int64(cap(o.values)); o.leaving != nil && o.leaving != last {
			last, p.outlookBytes = o.leaving, p.outlookBytes+int64(unsafe.Sizeof(*last))+int64(sizeOf(o.leaving.times))
		}
	}
	return nil
}

// review moves o on to the windows that end from end on. last is that of the member before, or nil.
func (sc *scratch) review(o *outlook, m *member, end int64, last *leaving) error {
	const lasts = lookBack + lazyEvery + 2*settle
	start, through := end-sc.part.summary.leaf.Reach, min(end, m.seen)
	if through <= start {
		*o = outlook{}
		return nil
	}
	if !o.answers(start+lasts, through) {
		if err := sc.renew(o, m, start, through, last); err != nil {
			return err
		}
	}
	if o.leaving == nil || o.through == through {
		return nil
	}
	more, ok, err := sc.part.store().Stats(m.bare(), o.through+1, through)
	if o.through = through; !ok || !o.middle.Extend(more) {
		o.leaving = nil
	}
	return err
}

// renew starts o at from. It may stop short of through.
func (sc *scratch) renew(o *outlook, m *member, from, through int64, last *leaving) error {
	split, s := min(from+outlookSpan, through), &sc.samples
	if through-from > maxLoadedReach {
		through = split
	}
	if err := sc.part.store().Load(m.bare(), from+1, through, s); err != nil {
		return err
	}
	n, _ := slices.BinarySearch(s.T, split+1)
	if n > maxLeaving {
		n, split = maxLeaving, s.T[maxLeaving-1]
	}
	if last == nil || last.from != from || last.split != split || !slices.Equal(last.times, s.T[:n]) {
		last = &leaving{from, split, slices.Clone(s.T[:n])}
	}
	if n > 0 {
		o.values = sc.packer.Pack(o.values, s.V[:n])
	}
	rest, ok := store.Samples{T: s.T[n:], V: s.V[n:]}, false
	o.leaving, o.through = last, through
	if o.middle, ok = rest.Stats(); !ok || len(s.H) > 0 {
		o.leaving = nil
	}
	return nil
}
