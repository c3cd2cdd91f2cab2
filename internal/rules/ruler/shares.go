package ruler

import (
	"cmp"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// ruleCapacity is what all tenants' rules may weigh. Every gateway holds them all.
	ruleCapacity = 100_000
	// A rule weighs 1 if it runs at most once in usualInterval and has under usualBytes.
	usualInterval, usualBytes = 30 * time.Second, 4 << 10
)

func weightOf(groups ...ruleset.GroupSpec) (weight int) {
	for _, g := range groups {
		interval := time.Duration(cmp.Or(g.Interval, ruleset.DefaultInterval))
		weight += max(len(g.Rules), 1)*int(max(usualInterval/interval, 1)) + len(encode(g))/usualBytes
	}
	return weight
}

// checkShare refuses to let a namespace grow if its tenant would then be over its share of ruleCapacity. The share is half of
// what the other tenants leave free, or an equal part with one more tenant counted, whichever is more. The default tenant has no
// limit while no other has rules.
func (c *catalog) checkShare(ns ruleset.Namespace, groups []ruleset.GroupSpec) error {
	more := weightOf(groups...) - c.namespaces[namespacePrefix+ns.String()].weight
	weights, total := map[string]int{ns.Tenant: more}, more
	for _, other := range c.namespaces {
		if len(other.groups) > 0 {
			weights[other.groups[0].Key.Namespace.Tenant] += other.weight
			total += other.weight
		}
	}
	own, onlyDefault := weights[ns.Tenant], len(weights) == 1 && ns.Tenant == ""
	share := max((ruleCapacity-total+own)/2, ruleCapacity/(len(weights)+1))
	if more <= 0 || onlyDefault || own <= share {
		return nil
	}
	return fault.Invalid("the tenant would have %d rules, and its share of the cluster's room is %d; "+
		"a rule counts once for each evaluation in 30 s, and once more for each 4 KiB", own, share)
}
