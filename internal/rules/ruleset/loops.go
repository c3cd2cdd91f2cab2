package ruleset

import (
	"slices"
	"sync"
)

type loopCache struct {
	find   sync.Once
	isPart map[*Rule]bool
}

// Loops reports whether r waits for a rule of another group that waits for r, directly or not.
func (x Index) Loops(r *Rule) bool {
	x.loops.find.Do(func() {
		s := loopSearch{index: x, order: map[waiter]int{}, isPart: map[*Rule]bool{}}
		for _, rule := range x.rules {
			s.visit(waiter{rule: rule})
		}
		x.loops.isPart = s.isPart
	})
	return x.loops.isPart[r]
}

// A waiter is a rule, or the first rules of a shared list. With those, n rules that all read each other make 4n edges, and not n².
type waiter struct {
	rule   *Rule
	list   ListID
	length int
}

// loopSearch is Tarjan's search for strongly connected components.
type loopSearch struct {
	index  Index
	order  map[waiter]int // from 1, or finished
	stack  []waiter
	isPart map[*Rule]bool
}

const finished = 1 << 30

// visit returns the least order of the unfinished waiters that w reaches. rules is those of w's list, if it is no rule.
func (s *loopSearch) visit(w waiter, rules ...*Rule) int {
	if order := s.order[w]; order != 0 {
		return order
	}
	order := len(s.order) + 1
	s.order[w] = order
	depth := len(s.stack)
	s.stack = append(s.stack, w)
	least := order
	if w.rule != nil {
		for _, in := range s.index.Inputs(w.rule) {
			least = min(least, s.visitList(in.Rules))
		}
	} else {
		least = min(least, s.visit(waiter{rule: rules[w.length-1]}), s.visitList(rules[:w.length-1]))
	}
	if least == order {
		s.finish(s.stack[depth:])
		s.stack = s.stack[:depth]
	}
	return least
}

func (s *loopSearch) visitList(rules []*Rule) int {
	if len(rules) == 0 {
		return finished
	}
	return s.visit(waiter{list: Input{Rules: rules}.List(), length: len(rules)}, rules...)
}

func (s *loopSearch) finish(component []waiter) {
	var rules []*Rule
	for _, w := range component {
		s.order[w] = finished
		if w.rule != nil {
			rules = append(rules, w.rule)
		}
	}
	if slices.ContainsFunc(rules, func(r *Rule) bool { return r.Group != rules[0].Group }) {
		for _, r := range rules {
			s.isPart[r] = true
		}
	}
}
