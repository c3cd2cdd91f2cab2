package summary

import (
	"maps"

	"github.com/prometheus/prometheus/model/labels"
)

// One summary can serve queries that filter on its grouping labels: sum by (pod) (x) also answers sum(x{pod="a"}). This file
// finds the groups that pass such a filter. It builds an inverted index for a label the first time that a read filters on
// it, and starts from the cheapest matcher.

// postings lists a part's groups by the values of the labels that reads have filtered on. It is immutable.
type postings map[string]labelPostings

type labelPostings struct {
	groups  int // how many of the part's groups it lists; later ones must be tried in turn
	byValue map[string][]int32
}

func (ps *postings) bytes() (n int) {
	const perGroup, perValue = 6, 64
	if ps != nil {
		for _, lp := range *ps {
			n += perGroup*lp.groups + perValue*len(lp.byValue)
		}
	}
	return n
}

// postingsLocked returns the postings of one label, building them if they are missing or far behind.
// It needs only a read lock. If two reads build at once, one's work is lost.
func (p *part) postingsLocked(name string) labelPostings {
	var all postings
	if ps := p.postings.Load(); ps != nil {
		all = *ps
	}
	lp, ok := all[name]
	if ok && len(p.groups)-lp.groups <= 2*maxUnindexed+lp.groups/256 {
		return lp
	}
	lp = labelPostings{groups: len(p.groups), byValue: make(map[string][]int32, len(lp.byValue))}
	for g := range p.groups {
		v := p.groups[g].labels.Get(name)
		lp.byValue[v] = append(lp.byValue[v], int32(g))
	}
	next := postings{}
	maps.Copy(next, all)
	next[name] = lp
	p.postings.Store(&next)
	return lp
}

// condition is one matcher of a filter, with the values that it accepts if they are few and known.
type condition struct {
	*labels.Matcher
	values map[string]struct{}
}

func conditionsOf(filter []*labels.Matcher) []condition {
	conds := make([]condition, len(filter))
	for i, m := range filter {
		conds[i].Matcher = m
		if set := m.SetMatches(); m.Type == labels.MatchRegexp && len(set) > 0 {
			conds[i].values = map[string]struct{}{}
			for _, v := range set {
				conds[i].values[v] = struct{}{}
			}
		}
	}
	return conds
}

// each calls visit with the groups of each value that c accepts.
func (c condition) each(lp labelPostings, visit func([]int32)) {
	switch {
	case c.Type == labels.MatchEqual:
		visit(lp.byValue[c.Value])
	case c.values != nil:
		for v := range c.values {
			visit(lp.byValue[v])
		}
	default:
		for v, groups := range lp.byValue {
			if c.Matches(v) {
				visit(groups)
			}
		}
	}
}

// cost estimates how many values and groups must be tried if a search starts from c.
func (c condition) cost(lp labelPostings) (n int) {
	if c.Type != labels.MatchEqual && c.values == nil {
		return len(lp.byValue) + lp.groups/4
	}
	c.each(lp, func(groups []int32) { n += len(groups) })
	return n
}

// selectLocked appends the groups that pass the read's filter, which is not empty.
func (r *reader) selectLocked(dst []int32, p *part) []int32 {
	listed := 0
	if len(p.groups) > 2*maxUnindexed {
		best, lp := r.conditions[0], p.postingsLocked(r.conditions[0].Name)
		for _, c := range r.conditions[1:] {
			if other := p.postingsLocked(c.Name); c.cost(other) < best.cost(lp) {
				best, lp = c, other
			}
		}
		best.each(lp, func(groups []int32) {
			for _, g := range groups {
				if len(r.filter) == 1 || matches(r.filter, p.groups[g].labels) {
					dst = append(dst, g)
				}
			}
		})
		listed = lp.groups
	}
	for g := listed; g < len(p.groups); g++ {
		if matches(r.filter, p.groups[g].labels) {
			dst = append(dst, int32(g))
		}
	}
	return dst
}
