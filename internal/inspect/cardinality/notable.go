package cardinality

import (
	"cmp"
	"slices"
	"strings"
)

// notable keeps the largest pairs, and those that grow fastest.
type notable struct{ largest, growing top }

func newNotable(n int) *notable {
	return &notable{
		largest: top{n: n, score: func(p *pair) int64 { return p.Series }},
		growing: top{n: n, score: func(p *pair) int64 { return p.growth() }},
	}
}

func (k *notable) offer(p *pair) {
	k.largest.offer(p)
	k.growing.offer(p)
}

// pairs may repeat.
func (k *notable) pairs() (list []pair) {
	k.largest.trim()
	k.growing.trim()
	for _, p := range slices.Concat(k.largest.kept, k.growing.kept) {
		list = append(list, *p)
	}
	return list
}

// top keeps the n pairs with the highest scores, and up to as many more until it is trimmed. Ties go by text, so all nodes list the same ones.
type top struct {
	n     int
	score func(*pair) int64
	kept  []*pair
	last  *pair // the lowest that a trim has kept, or nil
}

func (t *top) compare(a, b *pair) int {
	if order := cmp.Compare(t.score(b), t.score(a)); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
}

func (t *top) offer(p *pair) {
	if t.last != nil && t.compare(p, t.last) > 0 {
		return
	}
	t.kept = append(t.kept, p)
	if len(t.kept) == 2*t.n {
		t.trim()
	}
}

func (t *top) trim() {
	if len(t.kept) > t.n {
		slices.SortFunc(t.kept, t.compare)
		t.kept = t.kept[:t.n]
		t.last = t.kept[t.n-1]
	}
}
