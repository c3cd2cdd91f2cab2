package ruler

import (
	"encoding/binary"
	"net/url"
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
		all = append(all, r.endingBatches(p)...)
	}
	return all
}

// firingBatches returns a batch for each rule that has firing alerts.
func (r *Ruler) firingBatches(p *published) (batches []notify.Batch) {
	for _, rule := range p.group.Rules {
		var notices []Notice
		for _, a := range p.state.Rules[rule.ID].Alerts {
			if a.State() == alert.Firing {
				notices = append(notices, Notice{Alert: a, Rule: rule.ID})
			}
		}
		if len(notices) > 0 {
			batches = append(batches, r.batchOf(p, rule, notices))
		}
	}
	return batches
}

// endingBatches returns a batch for each rule that has endings. They are for one goroutine.
func (r *Ruler) endingBatches(p *published) (batches []notify.Batch) {
	byRule := map[uint64][]Notice{}
	for _, n := range r.endings(p) {
		byRule[n.Rule] = append(byRule[n.Rule], n)
	}
	for _, rule := range p.group.Rules {
		if notices, ok := byRule[rule.ID]; ok {
			batches = append(batches, r.batchOf(p, rule, notices))
			delete(byRule, rule.ID)
		}
	}
	for _, notices := range byRule {
		batches = append(batches, r.batchOf(p, nil, notices))
	}
	return batches
}

// endings returns what to say now of the alerts that have stopped firing. A resolution is sent only if no later evaluation
// can have happened, because another owner may have announced that the alert fires again, and failed to save that.
func (r *Ruler) endings(p *published) (notices []Notice) {
	now := r.Now()
	synced := r.standing() == schedule.Synced
	// A round may last into the next interval. For a moment after it, what counts is when it began.
	asOf := now
	undisturbed := (synced && !p.unsaved) || now.Sub(p.began) < unsyncedRound+retryPause
	if undisturbed && now.Sub(p.at) < retryPause {
		asOf = p.began
	}
	justSaved := synced && !p.unsaved && now.Sub(p.at) < retryPause
	for _, n := range p.state.inTurn(now.UnixMilli()) {
		state, exists := p.state.Rules[n.Rule]
		reachable := asOf.UnixMilli()
		if limit, ok := p.barred[n.Rule]; ok && justSaved {
			reachable = limit
		}
		switch {
		case n.ResolvedAt == 0:
		case !exists && !synced, exists && p.state.timetableOfRule(n.Rule).grid().After(state.Done) <= reachable:
			continue
		}
		notices = append(notices, n)
	}
	return notices
}

// batchOf takes the notices of one rule, which is nil if it has been removed.
func (r *Ruler) batchOf(p *published, rule *ruleset.Rule, notices []Notice) notify.Batch {
	batch := notify.Batch{Tenant: p.group.Key.Namespace.Tenant, Digests: make([]uint64, len(notices))}
	var content []byte
	for i, n := range notices {
		content = content[:0]
		for _, part := range []uint64{p.group.Hash, n.Rule, n.Labels.Hash(), uint64(n.FiredAt), uint64(n.ResolvedAt), uint64(p.validity(rule, n))} {
			content = binary.LittleEndian.AppendUint64(content, part)
		}
		batch.Digests[i] = xxhash.Sum64(content)
	}
	held := heldAlerts{}
	batch.Alert = func(i int) (notify.Alert, bool) {
		n := notices[i]
		sent := r.withExternalLabels(n.Labels)
		endsAt := time.UnixMilli(n.ResolvedAt)
		if n.ResolvedAt == 0 {
			endsAt = r.Now().Add(p.validity(rule, n))
		} else if r.heldElsewhere(p, rule, sent, held) {
			return notify.Alert{}, false
		}
		return notify.Alert{
			Labels: withTenant(sent, batch.Tenant), Annotations: n.Annotations,
			StartsAt: time.UnixMilli(n.FiredAt).UTC(), EndsAt: endsAt.UTC(), GeneratorURL: r.linkTo(rule),
		}, true
	}
	return batch
}

// validity returns how long Alertmanager is to hold a firing alert.
func (p *published) validity(rule *ruleset.Rule, n Notice) time.Duration {
	if n.ResolvedAt != 0 || rule == nil || len(rule.Selectors) == 0 {
		return brieflyValidFor
	}
	if p.saved == p.state {
		return validFor
	}
	if alert.Fires(p.saved.Rules[n.Rule].Alerts, n.Labels) {
		return validFor
	}
	return brieflyValidFor
}

// heldAlerts has the state of some rules' alerts, by the hash of their labels with the external ones.
type heldAlerts map[*ruleset.Rule]map[uint64]string

// heldElsewhere reports whether another alert is sent with the same labels, so that a resolution would end it in Alertmanager.
// If the own rule has been removed, it may have moved to another group. A pending alert counts then, and so does a rule
// that has yet to be evaluated.
func (r *Ruler) heldElsewhere(p *published, own *ruleset.Rule, sent labels.Labels, cache heldAlerts) bool {
	for _, rule := range r.catalog().tenants[p.group.Key.Namespace.Tenant].alerts[sent.Get(labels.AlertName)] {
		isDistinct := rule == own && len(r.cfg.ExternalLabels) == 0
		if isDistinct || !rule.MayWrite(sent) {
			continue
		}
		state := p.state.Of(rule)
		if rule.Group.Key != p.group.Key {
			state = r.savedState(rule.Group.Key).Of(rule)
		}
		if own == nil && state.SampledAt == 0 {
			return true
		}
		if cache[rule] == nil {
			cache[rule] = make(map[uint64]string, len(state.Alerts))
			for _, a := range state.Alerts {
				cache[rule][r.withExternalLabels(a.Labels).Hash()] = a.State()
			}
		}
		held, found := cache[rule][sent.Hash()]
		if found && (own == nil || held == alert.Firing) {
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
	return tenant.Displace(lset).Set(tenant.Label, owner).Labels()
}

// linkTo returns the address at which the status page graphs a rule's query.
func (r *Ruler) linkTo(rule *ruleset.Rule) string {
	page := strings.TrimSuffix(r.cfg.ExternalURL.String(), "/") + "/"
	if rule == nil {
		return page
	}
	link := page + "#query=" + url.QueryEscape(rule.Query)
	if owner := rule.Group.Key.Namespace.Tenant; owner != "" {
		link += "&tenant=" + url.QueryEscape(owner)
	}
	return link
}
