package ruler

import (
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// ruleText tells a rule from its namesakes, which are the rules of its group with the same name and labels. It holds hashes.
type ruleText struct {
	Query       uint32 `json:"query"`
	Annotations uint32 `json:"annotations"`
}

func textOf(r *ruleset.Rule) ruleText {
	return ruleText{uint32(xxhash.Sum64String(r.Query)), uint32(r.Annotations.Hash())}
}

// renumbered returns s, or after an edit that has moved some namesakes, a copy in which each has its own state again.
// Namesakes have consecutive IDs. So removing the first of two gives the second the ID of the first.
func (s *State) renumbered(g *ruleset.Group) *State {
	byID := make(map[uint64]*ruleset.Rule, len(g.Rules))
	for _, r := range g.Rules {
		byID[r.ID] = r
	}
	moves := map[uint64]uint64{}
	for _, first := range g.Rules {
		_, hadNamesake := s.Rules[first.ID+1]
		if byID[first.ID-1] != nil || (byID[first.ID+1] == nil && !hadNamesake) {
			continue
		}
		var before, after []ruleText
		for id := first.ID; byID[id] != nil; id++ {
			after = append(after, textOf(byID[id]))
		}
		for id := first.ID; s.has(id); id++ {
			before = append(before, s.Rules[id].Text)
		}
		for from, to := range matchNamesakes(before, after) {
			moves[first.ID+uint64(from)] = first.ID + uint64(to)
		}
	}
	maps.DeleteFunc(moves, func(from, to uint64) bool { return from == to })
	if len(moves) == 0 {
		return s
	}
	return s.moved(moves)
}

func (s *State) has(id uint64) bool {
	_, ok := s.Rules[id]
	return ok
}

func (s *State) moved(moves map[uint64]uint64) *State {
	next := s.clone()
	for from := range moves {
		delete(next.Rules, from)
	}
	for from, to := range moves {
		next.Rules[to] = s.Rules[from]
	}
	for i, n := range next.Resolved {
		if to, ok := moves[n.Rule]; ok {
			next.Resolved[i].Rule = to
		}
	}
	for i, e := range next.Earlier {
		if to, ok := moves[e.Rule]; ok {
			next.Earlier[i].Rule = to
		}
	}
	return next
}

// matchNamesakes returns the position of each earlier rule after an edit. Rules that are most alike are matched first, and the
// rest in their order. Those that were removed get positions past the last.
func matchNamesakes(before, after []ruleText) []int {
	positions := slices.Repeat([]int{-1}, len(before))
	taken := make([]bool, len(after))
	for _, part := range []func(ruleText) ruleText{
		func(t ruleText) ruleText { return t },
		func(t ruleText) ruleText { return ruleText{Query: t.Query} },
		func(t ruleText) ruleText { return ruleText{Annotations: t.Annotations} },
		func(ruleText) ruleText { return ruleText{} },
	} {
		for i := range min(len(before), len(after)) { // Among equals, one that has not moved comes first.
			if positions[i] < 0 && !taken[i] && part(before[i]) == part(after[i]) {
				positions[i] = i
				taken[i] = true
			}
		}
		free := map[ruleText][]int{}
		for i, text := range after {
			if !taken[i] {
				free[part(text)] = append(free[part(text)], i)
			}
		}
		for i, text := range before {
			if alike := free[part(text)]; positions[i] < 0 && len(alike) > 0 {
				positions[i] = alike[0]
				taken[alike[0]] = true
				free[part(text)] = alike[1:]
			}
		}
	}
	past := len(after)
	for i := range positions {
		if positions[i] < 0 {
			positions[i] = past
			past++
		}
	}
	return positions
}
