package cluster

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/level"
)

// AnonymousTenant is the default tenant until a controller names another.
const AnonymousTenant = "anonymous"

// Tenant returns the default tenant, or "" if m is nil or was last written by release 0.3.0.
func (m *Map) Tenant() string {
	if m == nil {
		return ""
	}
	return m.DefaultTenant
}

// ReplicaLabels returns, sorted, each --replica-label of any gateway. own is the caller's, which the map may not have yet.
//
// All gateways follow all of them. If one kept a label that the others drop, a sender behind a load balancer would write each series
// under two names, and count twice. A gateway of 0.5.0 keeps them all, so none holds before level.Grown.
func (m *Map) ReplicaLabels(own []string) []string {
	if m == nil || m.Level() < level.Grown {
		return nil
	}
	all := slices.Clone(own)
	for _, mb := range m.Members {
		if mb.ReplicaLabelsFlag != "" {
			all = append(all, strings.Split(mb.ReplicaLabelsFlag, ",")...)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// IgnoredFlags returns a sentence for each of a member's flags that the cluster does not follow, such as a controller's --shards.
func (m *Map) IgnoredFlags() []string {
	const fixed = "The %s of %s, %d, has no effect: the cluster was founded with %d. To change that, back up and restore into a new cluster."
	var sentences []string
	for _, c := range m.WithRole(Controller) {
		if c.ShardsFlag != 0 && c.ShardsFlag != m.Layout.Shards {
			sentences = append(sentences, fmt.Sprintf(fixed, "--shards", c.ID, c.ShardsFlag, m.Layout.Shards))
		}
		if c.SpreadFlag != 0 && min(c.SpreadFlag, m.Layout.Shards) != m.Layout.Spread {
			sentences = append(sentences, fmt.Sprintf(fixed, "--spread", c.ID, c.SpreadFlag, m.Layout.Spread))
		}
		if c.TenantFlag != "" && c.TenantFlag != m.Tenant() {
			sentences = append(sentences, m.ignoredTenantFlag(c))
		}
		sentences = append(sentences, m.ignoredBucketFlags(c)...)
	}
	for _, g := range m.WithRole(Gateway) {
		if g.ReplicaLabelsFlag != "" && m.Level() < level.Grown {
			sentences = append(sentences, fmt.Sprintf("The --replica-label of %s has no effect until `tidemark upgrade finalize`.", g.ID))
		}
	}
	return sentences
}
