package otlp

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/promote"
	"harborline.example/tidemark/internal/write/route"
)

// Promotions returns a tenant's schedule of promoted resource attributes. It fails if that may be out of date.
type Promotions func(context.Context, tenant.ID) (promote.Schedule, error)

// scheduleOf comes after the body has been read, which may take longer than promote.Notice.
func (r *Receiver) scheduleOf(ctx context.Context, req *route.Request) (promote.Schedule, error) {
	if r.Promotions == nil {
		return nil, nil
	}
	id, err := req.Scope().One()
	if err != nil {
		return nil, err
	}
	return r.Promotions(ctx, id)
}

// promoted is the labels that one change of the schedule gives the series of a resource.
type promoted struct {
	change     int // its index, or -1 before the first
	labels     labelList
	key        route.Key
	labelBytes int
}

// promotedBy takes an index into the schedule, or -1.
func (a *appender) promotedBy(change int, r *resource) *promoted {
	if i := slices.IndexFunc(r.promoted, func(p *promoted) bool { return p.change == change }); i >= 0 {
		return r.promoted[i]
	}
	p := &promoted{change: change}
	if change >= 0 {
		p.labels = a.labeller.promote(r, a.schedule[change].Rule)
	}
	a.keyPromoted(p)
	r.promoted = append(r.promoted, p)
	return p
}

// promote follows Prometheus: of two attributes that become one label, the later counts.
func (b *labeller) promote(r *resource, rule promote.Rule) (list labelList) {
	for attribute, value := range r.attributes.All() {
		if !rule.Has(attribute) {
			continue
		}
		if name := b.nameOf(attribute); name != "" && name != placement.ProcessLabel {
			list = list.set(name, value.AsString())
		}
		if len(list) > route.MaxLabels { // That is enough to have the series rejected.
			break
		}
	}
	for _, l := range r.inherited {
		isListed := slices.ContainsFunc(rule.Names, func(attribute string) bool { return b.nameOf(attribute) == l.Name })
		if isListed != rule.All && l.Name != model.InstanceLabel && list.index(l.Name) < 0 {
			list = append(list, l)
		}
	}
	return list
}

// renamingLasts is how many milliseconds after a change a query may still find a series from before it. A sender whose clock is
// ahead may have stored points with the old labels for up to route.MaxAhead after the change.
const renamingLasts = int64((route.MaxAhead + lookback) / 1e6)

// endUnpromoted ends the series that a sample would have been in before the latest changes. Otherwise a sum would count both for
// five minutes. If the sample itself is in one of them, from an earlier try of its request, the end takes its place.
func (a *appender) endUnpromoted(it *item) {
	p := it.point
	for change := p.promoted.change; change >= 0 && it.t < a.schedule[change].From+renamingLasts; change-- {
		lset, differs := a.renamedBy(change-1, it)
		if differs {
			a.req.End(it.t, it.fingerprint(), p.namesOf(lset)...)
		}
	}
}

// namesOf returns the series that the point's process may have for some labels. It has the first that exists.
func (p *point) namesOf(lset labels.Labels) []labels.Labels {
	if !p.claim.MaySetApart() {
		return []labels.Labels{lset}
	}
	return []labels.Labels{p.setApart(lset), lset}
}

func (p *point) setApart(lset labels.Labels) labels.Labels {
	process := batch.ProcessLabel(p.claim.Start)
	return labels.NewBuilder(lset).Set(process.Name, process.Value).Labels()
}

// renamedBy returns the labels that a sample would have by another change, if they are not its own.
func (a *appender) renamedBy(change int, it *item) (_ labels.Labels, differs bool) {
	other := a.promotedBy(change, it.resource)
	if other.key == it.point.promoted.key {
		return labels.EmptyLabels(), false
	}
	lset := a.labeller.with(it, other)
	return lset, !labels.Equal(lset, a.labeller.of(it)) // The point may have attributes of those names.
}

// refutesFrom returns the earliest end that a point may take back, as far as the schedule is concerned. An end from before the point's
// change is true: the series had other labels then. So is one after the next change, which a shard would refute if it were
// within a second of the point.
func (a *appender) refutesFrom(p *point) int64 {
	const second = 1000
	change := p.promoted.change
	switch {
	case a.schedule.Index(p.t+second) != change:
		return p.t + second
	case change < 0:
		return 0
	}
	return a.schedule[change].From
}
