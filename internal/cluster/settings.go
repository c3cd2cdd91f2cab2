package cluster

import "fmt"

// AnonymousTenant is the default tenant until a controller names another.
const AnonymousTenant = "anonymous"

// Tenant returns the default tenant, or "" if m is nil or was last written by release 0.3.0.
func (m *Map) Tenant() string {
	if m == nil {
		return ""
	}
	return m.DefaultTenant
}

// IgnoredFlags returns a sentence for each --shards, --spread and --default-tenant of a controller that the cluster does not follow.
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
	return sentences
}
