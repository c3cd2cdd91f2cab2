package ruler

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// encodeToFit returns a State that takes at most limit bytes, and its encoding. That is s, unless it has too many alerts.
// Other groups and the lists of rules need the group's progress even then, so the rules with the most alerts are saved without
// them, and with an error that says so. The owner keeps and sends those alerts all the same.
func (s *State) encodeToFit(limit int) (*State, []byte) {
	for {
		value := encode(s)
		counts := s.alertCounts()
		if len(value) <= limit || len(counts) == 0 {
			return s, value
		}
		s = s.shed(counts, 0.9*float64(limit)/float64(len(value)))
	}
}

// alertCounts has the rules that hold any alerts, also resolved ones.
func (s *State) alertCounts() map[uint64]int {
	counts := map[uint64]int{}
	for id, rule := range s.Rules {
		n := len(rule.Alerts)
		if rule.Replay != nil {
			n += len(rule.Replay.Alerts)
		}
		for _, d := range rule.Dropped {
			n += len(d.Alerts)
		}
		if n > 0 {
			counts[id] = n
		}
	}
	for _, n := range s.Resolved {
		counts[n.Rule]++
	}
	for _, e := range s.Earlier {
		counts[e.Rule]++
	}
	return counts
}

// shed returns a copy with at most a share of the alerts.
func (s *State) shed(counts map[uint64]int, share float64) *State {
	left := 0
	for _, n := range counts {
		left += n
	}
	room := int(share * float64(left))
	next := s.clone()
	dropped := map[uint64]bool{}
	mostFirst := func(a, b uint64) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }
	for _, id := range slices.SortedFunc(maps.Keys(counts), mostFirst) {
		if left <= room {
			break
		}
		left -= counts[id]
		dropped[id] = true
		if rule, ok := next.Rules[id]; ok {
			rule.Error = fmt.Sprintf("its %d active and resolved alerts are too many to save: they are sent, but are not listed, and start afresh on another gateway", counts[id])
			rule.Alerts = nil
			rule.Replay = nil
			rule.Bookmarks = nil
			rule.Dropped = nil
			next.Rules[id] = rule
		}
	}
	next.Resolved = slices.DeleteFunc(next.Resolved, func(n Notice) bool { return dropped[n.Rule] })
	next.Earlier = slices.DeleteFunc(next.Earlier, func(e earlierFiring) bool { return dropped[e.Rule] })
	return next
}
