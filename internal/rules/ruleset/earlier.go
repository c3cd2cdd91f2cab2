package ruleset

import "slices"

// behaviour is all that decides a rule's samples and firings.
type behaviour struct {
	identity            uint64
	query               string
	wait, keepFiringFor int64
}

func (r *Rule) behaviour() behaviour { return behaviour{r.Identity, r.Query, r.For, r.KeepFiringFor} }

// WithEarlier returns a copy of a group that has some rules from before its edits. Each takes the place of its successor, or else
// follows the rule that it used to follow. That holds for one that is like its successor too, since an edit may lie between them.
// origins has the group that each is from.
func (g *Group) WithEarlier(earlier []*Rule) (_ *Group, origins map[*Rule]*Group) {
	kept := slices.Clone(g.Rules)
	inserted := make([][]*Rule, len(kept)+1) // before each of kept
	matches := map[*Group][]match{}
	for _, old := range earlier {
		if matches[old.Group] == nil {
			matches[old.Group] = g.match(old.Group)
		}
		if m := matches[old.Group][old.position]; m.successor == nil {
			inserted[m.place] = append(inserted[m.place], old)
		} else {
			kept[m.successor.position] = old
		}
	}
	rules := inserted[0]
	for i, r := range kept {
		rules = append(append(rules, r), inserted[i+1]...)
	}

	spec := g.Spec
	spec.Labels = nil
	spec.Rules = make([]RuleSpec, len(rules))
	for i, r := range rules {
		spec.Rules[i] = r.Group.Spec.Rules[r.position]
		spec.Rules[i].Labels = r.Labels.Map()
	}
	mixed := Compile(g.Key.Namespace, spec, g.Since)
	origins = map[*Rule]*Group{}
	for i, r := range rules {
		if r.Group != g {
			origins[mixed.Rules[i]] = r.Group
		}
	}
	return mixed, origins
}

// match is what has become of an earlier rule.
type match struct {
	successor *Rule
	place     int // if it has none, the position before which it belongs
}

// match returns one for each rule of an earlier form of g. Among namesakes, those that have not changed are matched first.
func (g *Group) match(old *Group) []match {
	matches := make([]match, len(old.Rules))
	taken := map[*Rule]bool{}
	for _, key := range []func(*Rule) behaviour{(*Rule).behaviour, func(r *Rule) behaviour { return behaviour{identity: r.Identity} }} {
		free := map[behaviour][]*Rule{}
		for _, r := range g.Rules {
			if !taken[r] {
				free[key(r)] = append(free[key(r)], r)
			}
		}
		for i, r := range old.Rules {
			if alike := free[key(r)]; matches[i].successor == nil && len(alike) > 0 {
				matches[i].successor = alike[0]
				taken[alike[0]] = true
				free[key(r)] = alike[1:]
			}
		}
	}
	place := 0
	for i, m := range matches {
		if m.successor != nil {
			place = m.successor.position + 1
		}
		matches[i].place = place
	}
	return matches
}
