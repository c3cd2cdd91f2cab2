package ruler

import (
	"cmp"
	"slices"
)

// tellTime is how long the notifier may take to send what has become due, in milliseconds.
const tellTime = 2000

// eachAfter visits the times after told at which a firing or a pause between two begins, with their notices.
func (s *State) eachAfter(told int64, visit func(n *Notice, at *int64)) {
	if told == 0 {
		return
	}
	each := func(n *Notice, times ...*int64) {
		for _, at := range times {
			if *at > told {
				visit(n, at)
			}
		}
	}
	for i := range s.Earlier {
		e := &s.Earlier[i]
		each(&e.Notice, &e.NoticedAt, &e.From, &e.Ends, &e.Until)
	}
	for i := range s.Resolved {
		if n := &s.Resolved[i]; n.NoticedAt >= n.Since { // Otherwise an earlier round has published it as firing.
			each(n, &n.NoticedAt)
		}
	}
}

func (s *State) firstUntold() (first int64, ok bool) {
	s.eachAfter(s.Told, func(_ *Notice, at *int64) { first = min(cmp.Or(first, *at), *at) })
	return first, first != 0
}

// noteTold sets State.Told for a round that began at some time. It reports whether a turn has begun since, which must be saved.
func (s *State) noteTold(began int64) (changed bool) {
	first, ok := s.firstUntold()
	s.Told = 0
	if len(s.Resolved)+len(s.Earlier) > 0 {
		s.Told = began - tellTime
	}
	return ok && first <= s.Told
}

// resumedAt returns a saved State for an owner that takes it over at some time.
//
// The invariant is that no turn passes while the group has no owner. An alert's first turn that is not known to have begun
// begins no sooner than now, and its later ones follow. An owner saves the start of each turn before the next begins. So the
// next one may prolong the turn that it was in, but does not go back to one that is over, which would page twice.
func (s *State) resumedAt(now int64) *State {
	delays := map[alertID]int64{}
	s.eachAfter(s.Told, func(n *Notice, at *int64) {
		if *at < now {
			delays[n.id()] = max(delays[n.id()], now-*at)
		}
	})
	return s.delayed(s.Told, delays)
}

// publishedAt returns the State of a round that began at some time, for a notifier that has only had last until now.
//
// A turn that last lacks begins no sooner than now. Otherwise one of 3 s would pass unsent while its save times out.
func (s *State) publishedAt(last *State, began, now int64) *State {
	type turn struct {
		alertID
		begins int64
	}
	known := map[turn]bool{}
	last.eachAfter(began-1, func(n *Notice, _ *int64) { known[turn{n.id(), n.NoticedAt}] = true })
	delays := map[alertID]int64{}
	s.eachAfter(began-1, func(n *Notice, at *int64) {
		if at == &n.NoticedAt && *at < now && !known[turn{n.id(), *at}] {
			delays[n.id()] = max(delays[n.id()], now-*at)
		}
	})
	return s.delayed(began-1, delays)
}

// delayed returns a State in which some alerts' times after told are later.
func (s *State) delayed(told int64, delays map[alertID]int64) *State {
	if len(delays) == 0 {
		return s
	}
	next := *s
	next.Resolved, next.Earlier = slices.Clone(s.Resolved), slices.Clone(s.Earlier)
	next.eachAfter(told, func(n *Notice, at *int64) {
		*at += delays[n.id()]
		if at == &n.NoticedAt { // Its resolution is kept for as long as it would have been.
			n.Since += delays[n.id()]
		}
	})
	return &next
}
