package route

import (
	"cmp"
	"context"
	"slices"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/drop"
)

// A series that one of its tenant's drop rules matches leaves the request before anything is counted or looked up, as if its sender
// had left it out. Loads and computed series are never dropped: a restore must bring back what was stored before the rule.

// Drops has the tenants' drop rules.
type Drops interface {
	// DropRules returns nil if a tenant has none.
	DropRules(tenant.ID) *drop.Rules
	// ConfirmDrops fails if one of the rules may have been removed. The samples that it would discard are wanted by then.
	ConfirmDrops(context.Context, tenant.ID, *drop.Rules) error
}

// dropRulesOf returns those that a request goes by from its start to its end, or nil.
func (w *Writer) dropRulesOf(scope tenant.Scope) *drop.Rules {
	id, err := scope.One()
	if err != nil || w.cfg.Drops == nil {
		return nil
	}
	return w.cfg.Drops.DropRules(id)
}

// MayDrop reports whether a drop rule can match a series of a metric.
func (r *Request) MayDrop(metric string) bool {
	return r.drops != nil && new(drop.Pass).MayMatch(r.drops, metric)
}

// dropMatching takes out the series that a drop rule matches, with their samples and exemplars.
func (r *Request) dropMatching() error {
	if r.drops == nil || r.history || r.notes != nil || !r.canWait() {
		return nil
	}
	if !r.isKeyed() {
		r.readReplicaLabels()
	}
	exemplars := len(r.exemplars.tokens)
	matched, err := r.matchDrops()
	if err != nil {
		return err
	}
	if matched == nil && len(r.exemplars.tokens) == exemplars && len(r.claims.splits) == 0 {
		return nil
	}
	ctx, cancel := context.WithDeadline(r.w.ctx, r.deadline)
	defer cancel()
	if err := r.w.cfg.Drops.ConfirmDrops(ctx, tenant.ID(r.scope), r.drops); err != nil {
		return err
	}
	if matched != nil {
		r.discard(matched)
	}
	return nil
}

// matchDrops returns the rule of each series, or nil if none has one. It takes out the exemplars that have one.
func (r *Request) matchDrops() (matched []*drop.Rule, err error) {
	pace := &dropPace{r: r}
	defer pace.end()
	var pass drop.Pass
	ruleOf := func(token uint32, apart bool) (rule *drop.Rule) {
		if err == nil && r.labelsOf(&series{token: token, apart: apart}) == nil { // Resolve reports labels that cannot be read.
			rule, err = pass.Match(r.drops, r.list, pace)
		}
		return rule
	}
	for i := range r.series {
		if r.series[i].spared {
			continue
		}
		if rule := ruleOf(r.series[i].token, false); rule != nil {
			if matched == nil {
				matched = make([]*drop.Rule, len(r.series))
			}
			matched[i] = rule
		}
	}
	if r.claims.body != nil {
		unread := r.matchClaims(matched, func(token uint32) *drop.Rule { return ruleOf(token, true) })
		err = cmp.Or(err, unread)
	}
	r.exemplars.tokens = slices.DeleteFunc(r.exemplars.tokens, func(token uint32) bool {
		_, isSplit := r.claims.splits[token]
		return !isSplit && ruleOf(token, false) != nil
	})
	return matched, err
}

// discard removes each series that has a rule, and notes its samples for that rule.
func (r *Request) discard(matched []*drop.Rule) {
	moved := make([]uint32, len(r.series)) // the new index of each series that stays
	kept := r.series[:0]
	for i, s := range r.series {
		if matched[i] == nil {
			moved[i] = uint32(len(kept))
			kept = append(kept, s)
		}
	}
	r.keyer.labelBytes = r.keyer.labelBytes * int64(len(kept)) / int64(len(r.series))
	r.series = kept

	r.dropped = map[*drop.Rule]int{}
	stays := func(series *uint32) bool {
		if rule := matched[*series]; rule != nil {
			r.dropped[rule]++
			return false
		}
		*series = moved[*series]
		return true
	}
	floatsBefore := make([]uint32, len(r.floats)+1) // how many of the first so many floats stay
	floats := r.floats[:0]
	for i, s := range r.floats {
		if stays(&s.series) {
			floats = append(floats, s)
		}
		floatsBefore[i+1] = uint32(len(floats))
	}
	histograms := r.histograms[:0]
	for _, s := range r.histograms {
		if stays(&s.series) {
			s.after = floatsBefore[min(int(s.after), len(r.floats))]
			histograms = append(histograms, s)
		}
	}
	r.floats = floats
	r.histograms = histograms
}

// countDropped is for a request that fits. One that does not is decoded again in pieces, which count their own.
func (r *Request) countDropped() {
	for rule, samples := range r.dropped {
		rule.Count(samples, r.w.cfg.Now())
	}
}
