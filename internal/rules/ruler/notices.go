package ruler

import (
	"encoding/binary"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/notify"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
	"harborline.example/tidemark/internal/tenant"
)

// There is no queue of notifications. Before each request, the notifier calls batches for the alerts that this gateway should be
// announcing now. They come from the latest State of each group that it owns. So a new owner simply sends what the saved State
// has, and an old owner falls silent.

const (
	// validFor is how long Alertmanager keeps a firing alert without hearing of it. So long may the whole cluster be down
	// before Alertmanager announces a resolution of its own.
	validFor = time.Hour
	// brieflyValidFor is Prometheus' term. It is for an alert that a later owner may not know of, and for one that reads no
	// samples, such as Watchdog, whose purpose is to lapse when alerting is down.
	brieflyValidFor = 4 * time.Minute
)

// batches returns what this gateway should be sending.
func (r *Ruler) batches() (all []notify.Batch) {
	for _, p := range r.owned() {
		if len(p.firing)+len(p.state.Resolved) == 0 {
			continue
		}
		saved := r.savedState(p.group.Key)
		if saved.version != p.base && saved.Writer != p.worker.id {
			pulse.Wake(p.worker.wake)
			continue
		}
		all = append(all, p.firing...)
		all = append(all, r.batchesOf(p, r.endings(p))...)
	}
	return all
}

func firingOf(g *ruleset.Group, s *State) (notices []Notice) {
	for _, rule := range g.Rules {
		for _, a := range s.Rules[rule.ID].Alerts {
			if a.State() == alert.Firing {
				notices = append(notices, Notice{Alert: a, Rule: rule.ID})
			}
		}
	}
	return notices
}

// endings returns what to say now of the alerts that have stopped firing. A resolution is sent only if no later evaluation
// can have happened, because another owner may have announced that the alert fires again, and failed to save that.
func (r *Ruler) endings(p *published) (notices []Notice) {
	now := r.clock.now()
	synced := r.standing() == schedule.Synced
	// A round may last into the next interval. For a moment after it, what counts is when it began.
	asOf := now
	undisturbed := (synced && !p.unsaved) || now.Sub(p.began) < unsyncedRound+retryPause
	if undisturbed && now.Sub(p.at) < retryPause {
		asOf = p.began
	}
	for _, n := range p.state.Resolved {
		state, exists := p.state.Rules[n.Rule]
		switch {
		case now.UnixMilli() < n.AnnouncedUntil():
			n.ResolvedAt = 0
		case !exists && !synced, exists && p.group.Grid.After(state.Done) <= asOf.UnixMilli():
			continue
		}
		notices = append(notices, n)
	}
	return notices
}

func (r *Ruler) batchesOf(p *published, notices []Notice) (batches []notify.Batch) {
	for some := range slices.Chunk(notices, notify.MaxBatch) {
		content := strconv.AppendBool([]byte(p.group.Key.String()), p.unsaved)
		for _, n := range some {
			content = binary.AppendUvarint(content, n.Labels.Hash())
			content = binary.AppendVarint(content, n.FiredAt)
			content = binary.AppendVarint(content, n.ResolvedAt)
		}
		batches = append(batches, notify.Batch{Digest: xxhash.Sum64(content), Len: len(some), Alerts: func() []notify.Alert { return r.alertsOf(p, some) }})
	}
	return batches
}

func (r *Ruler) alertsOf(p *published, notices []Notice) (alerts []notify.Alert) {
	now := r.clock.now()
	confirmed := !p.unsaved && r.standing() == schedule.Synced
	rules := map[uint64]*ruleset.Rule{}
	for _, rule := range p.group.Rules {
		rules[rule.ID] = rule
	}
	for _, n := range notices {
		rule := rules[n.Rule] // nil if it has been removed
		readsSamples := rule != nil && len(rule.Selectors) > 0
		endsAt := time.UnixMilli(n.ResolvedAt)
		switch {
		case n.ResolvedAt == 0 && confirmed && readsSamples:
			endsAt = now.Add(validFor)
		case n.ResolvedAt == 0:
			endsAt = now.Add(brieflyValidFor)
		case r.heldElsewhere(p.group.Key.Namespace.Tenant, rule, n.Labels):
			continue
		}
		alerts = append(alerts, notify.Alert{
			Labels: withTenant(r.withExternalLabels(n.Labels), p.group.Key.Namespace.Tenant), Annotations: n.Annotations,
			StartsAt: time.UnixMilli(n.FiredAt).UTC(), EndsAt: endsAt.UTC(), GeneratorURL: r.linkTo(rule),
		})
	}
	return alerts
}

// heldElsewhere reports whether another rule has an alert with the same labels, which a resolution would end in Alertmanager.
// If the own rule has been removed, it may have moved to another group. A pending alert counts then, and so does a rule
// that has yet to be evaluated.
func (r *Ruler) heldElsewhere(owner string, own *ruleset.Rule, lset labels.Labels) bool {
	for _, rule := range r.catalog().tenants[owner].alerts[lset.Get(labels.AlertName)] {
		if rule == own || !rule.MayWrite(lset) {
			continue
		}
		state := r.savedState(rule.Group.Key).Of(rule)
		if own == nil && state.SampledAt == 0 {
			return true
		}
		i, found := slices.BinarySearchFunc(state.Alerts, lset, func(a alert.Alert, l labels.Labels) int { return labels.Compare(a.Labels, l) })
		if found && (own == nil || state.Alerts[i].State() == alert.Firing) {
			return true
		}
	}
	return false
}

func (r *Ruler) withExternalLabels(lset labels.Labels) labels.Labels {
	b := labels.NewBuilder(lset)
	for name, value := range r.cfg.ExternalLabels {
		if !lset.Has(name) {
			b.Set(name, value)
		}
	}
	return b.Labels()
}

// withTenant says whose an alert is, since all tenants share the Alertmanagers. Otherwise one's rule could resolve another's alert.
// The default tenant's alerts have no such label.
func withTenant(lset labels.Labels, owner string) labels.Labels {
	b := labels.NewBuilder(lset).Set(tenant.Label, owner)
	if own := lset.Get(tenant.Label); own != "" {
		b.Set(tenant.OriginalLabel, own)
	}
	return b.Labels()
}

// linkTo returns the address at which the status page graphs a rule's query.
func (r *Ruler) linkTo(rule *ruleset.Rule) string {
	page := strings.TrimSuffix(r.cfg.ExternalURL.String(), "/") + "/"
	if rule == nil {
		return page
	}
	return page + "#query=" + url.QueryEscape(rule.Query)
}
