package summary

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/store"
)

// A window at the live edge mostly begins before the last checkpoint, and opening a file is four fifths of evaluating it. So
// for the pages of series that are evaluated often, upkeep reads ahead where such windows will begin (store.Past). That is only
// a saving: the store checks each against its own state. journal/live-edge.md has the figures.
const (
	// A past serves the windows that end from pastBehind before it was read to pastAhead after.
	pastBehind, pastAhead = 15_000, 90_000
	// Reading one costs about as much as it saves in three evaluations. Uses are halved at every pastAhead.
	worthPast = 4 * pageLen
	// wideUses is what an evaluation counts for in a read of membersPerHelper, whose wait matters more than its cost.
	wideUses = 8
)

// pasts is those of one length of window, by page.
type pasts struct {
	reach      int64
	halved     int64
	uses       []uint16
	pages      []*store.Past
	until      []int64 // when each must be read again, or 0 if there is none
	generation uint64  // the store's, before any of the pages was read
	held       int     // their bytes
}

func (r *roster) pastsLocked(reach, now int64) *pasts {
	i := slices.IndexFunc(r.pasts, func(ps *pasts) bool { return ps.reach == reach })
	if i < 0 {
		i = len(r.pasts)
		r.pasts = append(r.pasts, &pasts{reach: reach, halved: now})
	}
	ps := r.pasts[i]
	if more := (len(r.ids)+pageLen-1)/pageLen - len(ps.uses); more > 0 {
		ps.until = append(ps.until, make([]int64, more)...)
		ps.uses, ps.pages = append(ps.uses, make([]uint16, more)...), append(ps.pages, make([]*store.Past, more)...)
	}
	return ps
}

// hintLocked sets sc.hints for the missing series, and counts so many uses of each.
func (r *roster) hintLocked(s *summary, uses int, sc *scratch) {
	sc.hints = resize(sc.hints, len(sc.missing))
	if !s.program.UsesPast() {
		clear(sc.hints)
		return
	}
	ps := r.pastsLocked(s.leaf.Reach, sc.now)
	for i := range sc.missing {
		n := uint32(sc.missing[i].number)
		ps.uses[n/pageLen] = uint16(min(int(ps.uses[n/pageLen])+uses, math.MaxUint16))
		sc.hints[i] = store.Hint{Past: ps.pages[n/pageLen], Place: int(n % pageLen)}
	}
}

func (ps *pasts) bytes() int {
	return sizeOf(ps.uses) + sizeOf(ps.pages) + sizeOf(ps.until) + ps.held
}

func (ps *pasts) set(page int, p *store.Past, until int64) {
	ps.held += p.Bytes() - ps.pages[page].Bytes()
	ps.pages[page], ps.until[page] = p, until
}

// pastsVoid reports whether a checkpoint has made the roster's pasts useless.
func (r *roster) pastsVoid() bool {
	of := r.pastsOf.Load()
	return of != 0 && of-1 != r.store.Generation()
}

type duePast struct {
	*pasts
	page int
}

// renewPasts reads those that have so many uses and are missing, void or about to run out, and drops the others.
func (r *roster) renewPasts(worth uint16, sc *scratch) error {
	for _, due := range r.duePasts(sc.now, worth) {
		r.mu.Hold(func() {
			sc.ids = append(sc.ids[:0], r.ids[min(due.page*pageLen, len(r.ids)):min((due.page+1)*pageLen, len(r.ids))]...)
		})
		begins := sc.now - due.reach
		past, err := r.store.ReadPast(&sc.pasts, sc.ids, begins-pastBehind, begins+pastAhead)
		if err != nil {
			return err
		}
		until := sc.now + pastAhead - 2*pollEvery
		if past.Empty() {
			until = forever
		}
		r.mu.Hold(func() { due.set(due.page, past, until) })
		sc.pause()
	}
	return nil
}

func (r *roster) duePasts(now int64, worth uint16) (due []duePast) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.pasts) == 0 {
		return nil
	}
	generation := r.store.Generation()
	of := uint64(0)
	r.pasts = slices.DeleteFunc(r.pasts, func(ps *pasts) (unused bool) {
		halves := now-ps.halved >= pastAhead
		unused = halves
		if halves {
			ps.halved = now
		}
		for page, p := range ps.pages {
			if halves {
				ps.uses[page] /= 2
			}
			uses := ps.uses[page]
			unused = unused && uses == 0
			if uses < worth/2 || (uses < worth && p == nil) {
				ps.set(page, nil, 0)
				continue
			}
			of = generation + 1
			if ps.generation != generation || now >= ps.until[page] {
				due = append(due, duePast{ps, page})
			}
		}
		ps.generation = generation
		return unused
	})
	r.pastsOf.Store(of)
	return due
}
