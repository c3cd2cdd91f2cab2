package cluster

import (
	"cmp"
	"fmt"
	"time"
)

// A name means either the default tenant or a tenant that stores things under that name, never both. So the default tenant gets a
// new name in two steps. First the map reserves it: primaries then acknowledge no new series under that name. Once every primary
// has found nothing under it, a second map gives it to the default tenant. If one finds anything, the name stays its tenant's.

// NameLease is how long a process may go by the default tenant's name after it has made sure that no renaming is pending.
// The second map waits for as long, so no gateway takes the old name for the default tenant's once the new one holds.
const NameLease = 3 * time.Second

// Renaming is a new name that the controllers' flags ask for. The zero value is none.
type Renaming struct {
	To    string `json:"to"`
	Since uint64 `json:"since"` // the last map version without it, which tells attempts apart
	// Taken says that the name is another tenant's. That stands until the flags change, whatever the tenant deletes.
	Taken bool `json:"taken,omitempty"`
}

// Pending reports whether the shards have yet to be searched for the name.
func (r Renaming) Pending() bool { return r.To != "" && !r.Taken }

// ReservedTenants returns the names under which nothing new may be stored. Either may be empty, and m may be nil.
func (m *Map) ReservedTenants() [2]string {
	if m != nil && m.Renaming.Pending() {
		return [2]string{m.DefaultTenant, m.Renaming.To}
	}
	return [2]string{m.Tenant()}
}

// AskedTenant returns the name in the controllers' flags, up or down. It is empty if there is none, or two disagree.
func (m *Map) AskedTenant() (asked string) {
	for _, mb := range m.Members {
		if mb.TenantFlag == "" {
			continue
		}
		if asked != "" && asked != mb.TenantFlag {
			return ""
		}
		asked = mb.TenantFlag
	}
	return asked
}

// SettleTenant follows the controllers' flags, unless two of them disagree. So no election or crash decides whose data a name reaches.
func (m *Map) SettleTenant() {
	switch asked := m.AskedTenant(); {
	case m.DefaultTenant == "": // No request can have named a tenant yet.
		m.DefaultTenant = cmp.Or(asked, AnonymousTenant)
	case asked == "" || asked == m.DefaultTenant:
		m.Renaming = Renaming{}
	case asked != m.Renaming.To:
		m.Renaming = Renaming{To: asked, Since: m.Version}
	}
}

// FinishRenaming takes what a search of the shards has found. It ignores the outcome of an earlier attempt.
func (m *Map) FinishRenaming(searched Renaming, taken bool) {
	switch {
	case m.Renaming != searched:
	case taken:
		m.Renaming.Taken = true
	default:
		m.DefaultTenant = searched.To
		m.Renaming = Renaming{}
	}
}

// ignoredTenantFlag says why the default tenant lacks the name that a controller asks for.
func (m *Map) ignoredTenantFlag(c Member) string {
	why := " until every shard has shown that no other tenant has that name"
	switch {
	case m.AskedTenant() == "":
		why = " while another controller's differs"
	case m.Renaming.Taken:
		why = ": another tenant has that name, and keeps it. Remove the flag, or choose another name"
	}
	return fmt.Sprintf("The --default-tenant of %s, %s, has no effect%s.", c.ID, c.TenantFlag, why)
}
