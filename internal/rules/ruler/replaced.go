package ruler

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// From level.Grown, an edit first stores the texts that it replaces, in a register beside the namespace's. So whoever owns a group
// later knows which text was in force at each time, even if no gateway ran the group at the edit.

const (
	// maxReplacedBytes bounds the JSON of one namespace's replaced texts, which each edit writes again. The oldest go first.
	maxReplacedBytes = 8 << 20
	// replacedShare is the part of a gateway's memory that the replaced texts of one tenant may take, as 1/replacedShare.
	replacedShare = 64
	// expireEvery is how often the texts of namespaces that nobody edits are looked at.
	expireEvery = 10 * time.Minute
)

// storeReplaced must succeed before an edit from old to next is stored. If the edit then fails, the register lists a text that is
// still in force. Readers pass over that text, and the next edit corrects its Until.
func (r *Ruler) storeReplaced(ctx context.Context, ns ruleset.Namespace, old, next []storedGroup, now time.Time) error {
	ended := endedEditions(old, next, now.UnixMilli())
	if len(ended) == 0 || r.cfg.Cluster.Level() < level.Grown {
		return nil
	}
	key := replacedPrefix + ns.String()
	reg := r.mirror.Get(key)
	var kept []Edition
	_ = decode(reg.Value, &kept) // A record that cannot be read is replaced.
	inForce := map[string]int64{}
	for _, g := range old {
		inForce[g.Name] = g.Since
	}
	kept = slices.DeleteFunc(kept, func(e Edition) bool {
		return e.Since == inForce[e.Spec.Name] || now.UnixMilli()-e.Until > schedule.MaxBacklog
	})
	var value []byte
	if kept = newestWithin(append(kept, ended...), r.roomForReplaced(ns)); len(kept) > 0 {
		value = encode(kept)
	}
	_, err := r.mirror.PutLeading(ctx, key, reg.Version, value, now)
	return err
}

// endedEditions returns the groups that an edit changes or deletes.
func endedEditions(old, next []storedGroup, now int64) (ended []Edition) {
	since := map[string]int64{}
	for _, g := range next {
		since[g.Name] = g.Since
	}
	for _, g := range old {
		if since[g.Name] != g.Since {
			ended = append(ended, Edition{Spec: g.GroupSpec, Since: g.Since, Added: g.Added, Until: now})
		}
	}
	return ended
}

// roomForReplaced counts the tenant's other namespaces too. Otherwise loading and deleting ever new ones would fill every gateway.
func (r *Ruler) roomForReplaced(ns ruleset.Namespace) int64 {
	room := r.cfg.Memory / replacedShare
	for _, reg := range r.mirror.List(replacedPrefix + ruleset.Namespace{Tenant: ns.Tenant}.String()) {
		if reg.Key != replacedPrefix+ns.String() {
			room -= decodedBytes(reg.Value)
		}
	}
	return min(room, maxReplacedBytes)
}

func decodedBytes(value []byte) int64 {
	size, _ := s2.DecodedLen(value) // What is damaged is never decoded.
	return int64(size)
}

func newestWithin(editions []Edition, room int64) []Edition {
	for i, e := range slices.Backward(editions) {
		room -= decodedBytes(encode(e))
		if room < 0 {
			return editions[i+1:]
		}
	}
	return editions
}

type decodedReplaced struct {
	version register.Version
	byGroup map[string][]Edition
}

// replacedEditions returns those of a group that the mirror has.
func (r *Ruler) replacedEditions(key ruleset.Key) []Edition {
	reg := r.mirror.Get(replacedPrefix + key.Namespace.String())
	if cached, ok := r.replaced.Load(key.Namespace); ok && cached.(*decodedReplaced).version == reg.Version {
		return cached.(*decodedReplaced).byGroup[key.Name]
	}
	var all []Edition
	_ = decode(reg.Value, &all) // Without them, each owner goes by the edits that it has seen.
	d := &decodedReplaced{version: reg.Version, byGroup: map[string][]Edition{}}
	for _, e := range all {
		d.byGroup[e.Spec.Name] = append(d.byGroup[e.Spec.Name], e)
	}
	r.replaced.Store(key.Namespace, d)
	return d.byGroup[key.Name]
}

// recordersOf returns the times of a tenant's replaced texts, by the metrics that they recorded. The groups have no rules.
func (r *Ruler) recordersOf(tenant string, l level.Level) map[string][]*ruleset.Group {
	byMetric := map[string][]*ruleset.Group{}
	for _, reg := range r.mirror.List(replacedPrefix + ruleset.Namespace{Tenant: tenant}.String()) {
		ns := ruleset.ParseKey(strings.TrimPrefix(reg.Key, replacedPrefix)).Namespace
		var all []Edition
		_ = decode(reg.Value, &all) // as in replacedEditions
		for _, e := range all {
			times := e.Spec.At(l)
			times.Rules = nil
			g := ruleset.Compile(ns, times, e.Since)
			for _, rule := range e.Spec.Rules {
				byMetric[rule.Record] = append(byMetric[rule.Record], g)
			}
		}
	}
	delete(byMetric, "")
	return byMetric
}

// replacedRecorders returns the replaced texts that recorded a metric. The round's tasks may call it concurrently.
func (r *round) replacedRecorders(metric string) (groups []*ruleset.Group) {
	if replaced := r.rules.tenants[r.key.Namespace.Tenant].replaced; replaced != nil {
		groups = slices.Clone(replaced()[metric])
	}
	for _, e := range r.editions.open { // The register may lack these.
		if slices.ContainsFunc(e.group.Rules, func(rule *ruleset.Rule) bool { return rule.Name == metric && !rule.Alerting }) {
			groups = append(groups, e.group)
		}
	}
	return groups
}

// keepExpiring deletes the replaced texts of a namespace once its last edit is too old to matter.
func (r *Ruler) keepExpiring(ctx context.Context) {
	for pulse.Sleep(ctx, expireEvery) {
		r.replaced.Clear()
		for _, reg := range r.mirror.List(replacedPrefix) {
			if r.standing() == schedule.Synced && r.Now().Sub(reg.Version.Time()).Milliseconds() > schedule.MaxBacklog {
				_, _ = r.mirror.Put(ctx, reg.Key, reg.Version, nil, r.Now()) // Another gateway was first, or the next look tries again.
			}
		}
	}
}
