package demand

import (
	"hash/maphash"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	maxTemplates = 20_000
	// templateLife is how long a template's variants and sizes are trusted.
	templateLife = 10 * minute
	// minVariants is the fewest texts that are worth a look at the lifted leaf. maxVariants are lifted if the budget allows.
	minVariants = 4
	maxVariants = 1024
	// minSeparate is the least that they must cost for it, since the look reads every series of the lifted leaf.
	minSeparate = 1 << 20
	// holdBack is how long variants stay out of digests while their lifted leaf is measured.
	holdBack = 3 * second
	// verdictWithin is how long the planner may take to admit a shape that keeps missing.
	verdictWithin = 15 * second
)

// template is a leaf with the values of its matchers left open, and a window. Its variants are the leaves that fill them in.
type template struct {
	first  *leaf.Leaf
	window plan.Window
	born   int64

	// The variants that lifted does not serve, what their own summaries would cost, and the labels on which they differ.
	variants map[uint64]struct{}
	separate int64
	typical  Size
	varying  []string

	// proposed lifts all of varying. It is being measured from askedAt until that is 0 again.
	proposed     *leaf.Leaf
	proposedSize Size
	askedAt      int64

	lifted *leaf.Leaf // nil while separate summaries are cheaper
	size   Size

	requests int   // that have counted for lifted, up to Repeats
	ripeAt   int64 // the time of the last of those
	refused  bool  // the budget had no room for a lifted leaf, so the variants ask for their own summaries
}

type measurement struct {
	size Size
	at   int64
}

// cost is a summary's price in bytes. Its place in the plan and on every shard costs time, which counts as some more.
func (tm *template) cost(l *leaf.Leaf, s Size) int64 {
	const perSummary = 48 << 10
	return perSummary + s.Bytes(l, tm.window, cluster.NewDirectory(placement.Default()))
}

// template counts o's leaf as a variant of its template.
func (t *Table) template(o Observation, w plan.Window, now int64) *template {
	var names []string
	for _, m := range o.Leaf.Matchers {
		if o.Leaf.Liftable(m.Name) {
			names = append(names, m.Name)
		}
	}
	w.Phase = 0
	text := w.Append([]byte(o.Leaf.Lift(names).Key()))
	for _, name := range o.Leaf.Grouping { // lifting hides which labels the query itself groups by
		text = append(append(text, 0), name...)
	}
	key := string(text)
	tm, ok := t.templates.Get(key)
	if !ok || now-tm.born > templateLife || (tm.lifted != nil && t.forbids(tm.lifted)) {
		tm = &template{first: o.Leaf, window: w, born: now, variants: map[uint64]struct{}{}}
		t.templates.Add(key, tm, o.Leaf.Bytes())
	}
	if tm.covers(o.Leaf) && tm.hasLost(t.cfg.Plan(), now) {
		tm.lifted, tm.refused = nil, true
	}
	if tm.refused {
		return tm
	}
	id := maphash.String(t.seen.seed, o.Leaf.Key())
	if _, known := tm.variants[id]; known || tm.covers(o.Leaf) || len(tm.variants) >= maxVariants {
		return tm
	}
	tm.variants[id] = struct{}{}
	if o.Series > 0 { // a refused query knows no size, and is taken to be like the last that did
		tm.typical = Size{o.Series, o.Groups}
	}
	tm.separate += tm.cost(o.Leaf, tm.typical)
	for _, name := range names {
		if !slices.Contains(tm.varying, name) && !slices.Equal(matchersOn(o.Leaf, name), matchersOn(tm.first, name)) {
			tm.varying = append(tm.varying, name)
		}
	}
	if len(tm.variants) >= minVariants && tm.separate >= minSeparate && tm.askedAt == 0 {
		t.propose(tm, now)
	}
	return tm
}

// hasLost counts a request for the lifted leaf, and reports whether the planner has had time to admit that and found no room.
func (tm *template) hasLost(p *plan.Plan, now int64) bool {
	if tm.requests < Repeats {
		tm.requests++
		tm.ripeAt = now
	}
	if p == nil || !p.Policy.BudgetFull || now-tm.ripeAt < verdictWithin {
		return false
	}
	for s := range p.Serving(tm.lifted) {
		if s.State == plan.Active && (s.Window.Until != 0 || s.Window.Span >= tm.window.Span) {
			return false
		}
	}
	return true
}

func matchersOn(l *leaf.Leaf, name string) []string {
	var out []string
	for _, m := range l.Matchers {
		if m.Name == name {
			out = append(out, m.String())
		}
	}
	return out
}

// propose lifts if the size of the lifted leaf is known and low enough, and otherwise asks for it.
func (t *Table) propose(tm *template, now int64) {
	l := tm.first.Lift(tm.varying)
	if tm.proposed != nil && tm.proposed.Key() == l.Key() {
		tm.decide(t.forbids(l))
		return
	}
	if !slices.ContainsFunc(l.Matchers, func(m *labels.Matcher) bool { return !m.Matches("") }) {
		return // it would select every series
	}
	// Most that are measured turn out far too large, which an earlier count of the same series can tell.
	if series, known := t.counts.Get(countKey(l)); known && len(tm.variants) < maxVariants {
		const doubt = 2
		if least := (Size{series, max(series*tm.typical.Groups/max(tm.typical.Series, 1)/doubt, 1)}); 2*tm.separate < tm.cost(l, least) {
			return
		}
	}
	select {
	case t.toMeasure <- tm:
		tm.proposed = l
		tm.askedAt = now
	default: // the next variant asks again
	}
}

func (tm *template) measured(size Size, ok, forbidden bool) {
	tm.askedAt = 0
	tm.proposedSize = size
	if !ok {
		tm.proposed = nil
		return
	}
	tm.decide(forbidden)
}

// decide lifts once the variants seen so far cost half as much as the lifted leaf, since more of them tend to follow.
func (tm *template) decide(forbidden bool) {
	if !forbidden && !tm.refused && (2*tm.separate >= tm.cost(tm.proposed, tm.proposedSize) || len(tm.variants) >= maxVariants) {
		tm.lifted = tm.proposed
		tm.size = tm.proposedSize
		tm.separate = 0
		tm.requests = 0
		clear(tm.variants)
	}
}

func (tm *template) covers(l *leaf.Leaf) bool {
	if tm.lifted == nil {
		return false
	}
	_, ok := tm.lifted.Serves(l)
	return ok
}

func (tm *template) holdsBack(now int64) bool { return tm.askedAt != 0 && now-tm.askedAt < holdBack }
