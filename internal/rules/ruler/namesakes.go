package ruler

import (
	"cmp"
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

// renumber gives each moving rule the ID that it has in a text. Namesakes have consecutive IDs, so removing the first of two gives
// the second the ID of the first.
func (f *fitting) renumber(g *ruleset.Group) {
	moves := f.movesTo(g)
	if len(moves) == 0 {
		return
	}
	before := maps.Clone(f.moving)
	for from := range moves {
		delete(f.moving, from)
	}
	for from, to := range moves {
		rule := before[from]
		rule.id = to
		f.moving[to] = rule
		f.restarted[from] = true
		f.restarted[to] = true
	}
	for i, n := range f.next.Resolved {
		f.next.Resolved[i].Rule = cmp.Or(moves[n.Rule], n.Rule)
	}
	for i, e := range f.next.Earlier {
		f.next.Earlier[i].Rule = cmp.Or(moves[e.Rule], e.Rule)
	}
}

// movesTo returns the new IDs of the moving rules whose IDs change.
func (f *fitting) movesTo(g *ruleset.Group) map[uint64]uint64 {
	byID := make(map[uint64]*ruleset.Rule, len(g.Rules))
	for _, r := range g.Rules {
		byID[r.ID] = r
	}
	isMoving := func(id uint64) bool { return f.moving[id].id == id }
	moves := map[uint64]uint64{}
	for _, first := range g.Rules {
		if first.ID != first.Identity || (byID[first.ID+1] == nil && !isMoving(first.ID+1)) {
			continue
		}
		var before, after []ruleText
		for id := first.ID; byID[id] != nil; id++ {
			after = append(after, textOf(byID[id]))
		}
		for id := first.ID; isMoving(id); id++ {
			before = append(before, f.moving[id].Text)
		}
		for from, to := range matchNamesakes(before, after) {
			if from != to {
				moves[first.ID+uint64(from)] = first.ID + uint64(to)
			}
		}
	}
	return moves
}

func (s *State) has(id uint64) bool {
	_, ok := s.Rules[id]
	return ok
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
