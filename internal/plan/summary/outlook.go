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
// It is immutable, and shared by the parts of a feed that have the same reach.
type outlook struct {
	leaving *leaving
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
	return o != nil && o.leaving.from <= start && start <= o.leaving.split && o.through <= end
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
func (p *part) reviewOutlooksLocked(now, edge int64, sc *scratch, shared *memo) error {
	if p.outlookBytes = 0; !p.readForInstants(now) {
		p.outlooks = nil
		return nil
	}
	if n := len(p.members); n > len(p.outlooks) {
		p.outlooks = append(make([]*outlook, 0, n), p.outlooks...)[:n]
	}
	sc.lastLeaving = nil
	for i := p.past; i < len(p.outlooks); i += sealBatch {
		if i > p.past {
			p.makeWayLocked(sc)
		}
		if err := p.reviewSomeLocked(i, min(i+sealBatch, len(p.outlooks)), edge-lookBack, sc, shared); err != nil {
			return err
		}
	}
	return nil
}

// reviewSomeLocked moves the outlooks in [i, j) on to the windows that end from end on. Whichever part makes one is charged for it.
func (p *part) reviewSomeLocked(i, j int, end int64, sc *scratch, shared *memo) (err error) {
	var known *sheet[*outlook]
	if shared != nil {
		shared.suitLocked(p)
		// With news waiting, the part's own outlooks may be void, and must not reach a part that has absorbed it.
		if !p.hasNews.Load() {
			known = shared.outlooks.of(p.summary.leaf.Reach)
		}
	}
	start := end - p.summary.leaf.Reach
	for ; i < j; i++ {
		m, last := &p.members[i], sc.lastLeaving
		id := p.idLocked(m)
		through, shares := min(end, m.seen), known != nil && id.Ref() != 0
		if shares {
			if o := known.find(id); o != nil && (*o).lasts(start, end) {
				p.outlooks[i] = *o
				continue
			}
		}
		if p.outlooks[i], err = sc.review(p.outlooks[i], m, start, through); err != nil {
			return err
		}
		o := p.outlooks[i]
		if o == nil {
			continue
		}
		if p.outlookBytes += int64(unsafe.Sizeof(*o)) + int64(cap(o.values)); o.leaving != last {
			sc.lastLeaving, p.outlookBytes = o.leaving, p.outlookBytes+int64(unsafe.Sizeof(*last))+int64(sizeOf(o.leaving.times))
		}
		if shares {
			known.put(id, o)
		}
	}
	return nil
}

// lasts reports whether o answers the window given, and those after it until the next review.
func (o *outlook) lasts(start, end int64) bool {
	return o.answers(start+lookBack+lazyEvery+2*settle, end)
}

// review returns an outlook of (start, through] that builds on o if it can, or nil if there can be none.
func (sc *scratch) review(o *outlook, m *member, start, through int64) (*outlook, error) {
	if through <= start {
		return nil, nil
	}
	var next outlook
	if o.lasts(start, through) {
		next = *o
	} else if ok, err := sc.renew(&next, m, start, through); !ok {
		return nil, err
	}
	if next.through < through {
		more, ok, err := sc.part.store().Stats(sc.part.bareLocked(m), next.through+1, through)
		if next.through = through; !ok || !next.middle.Extend(more) {
			return nil, err
		}
	}
	return new(next), nil
}

// renew starts o at from, and reports whether it could. It may stop short of through.
func (sc *scratch) renew(o *outlook, m *member, from, through int64) (ok bool, err error) {
	split, s, last := min(from+outlookSpan, through), &sc.samples, sc.lastLeaving
	if through-from > maxLoadedReach {
		through = split
	}
	if err := sc.part.store().Load(sc.part.bareLocked(m), from+1, through, s); err != nil {
		return false, err
	}
	n, _ := slices.BinarySearch(s.T, split+1)
	if n > maxLeaving {
		n, split = maxLeaving, s.T[maxLeaving-1]
	}
	if last == nil || last.from != from || last.split != split || !slices.Equal(last.times, s.T[:n]) {
		last = &leaving{from, split, slices.Clone(s.T[:n])}
	}
	if n > 0 {
		o.values = sc.packer.Pack(nil, s.V[:n])
	}
	rest := store.Samples{T: s.T[n:], V: s.V[n:]}
	o.leaving, o.through = last, through
	o.middle, ok = rest.Stats()
	return ok && len(s.H) == 0, nil
}
