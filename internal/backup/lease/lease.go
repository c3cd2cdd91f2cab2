// Package lease lets one restore or import at a time choose a stream for a tenant's samples with no replica's name. Two that
// ran together would both find the same stream free.
//
// The package has no I/O. A gateway keeps the Table in a register, and changes it by compare-and-set.
package lease

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

const (
	// Path/STEP?holder=H takes a POST. The answer is 409 if the step is refused.
	Path = "/api/v1/admin/backup/lease"
	// Term is for how long a lease keeps others out after its last renewal.
	Term = 15 * time.Second
)

// Step is what a load asks for.
type Step string

const (
	// Take is refused while another load holds any of the tenants.
	Take Step = "take"
	// Renew is refused once another load has taken any of them, even if that has ended.
	Renew Step = "renew"
	// Release is never refused.
	Release Step = "release"
)

// Lease is one load's hold on some tenants.
type Lease struct {
	Holder  string       `json:"holder"`
	Tenants tenant.Scope `json:"tenants"`
	Renewed time.Time    `json:"renewed"`
}

func (l Lease) overlaps(other Lease) bool {
	return l.Tenants == tenant.All || slices.ContainsFunc(l.Tenants.IDs(), other.Tenants.Has)
}

// Table is leases of which no two share a tenant.
type Table []Lease

// Apply returns the table after a step, or false if that is refused. own.Renewed is the present.
func (t Table) Apply(step Step, own Lease) (Table, bool) {
	others := slices.DeleteFunc(slices.Clone(t), func(l Lease) bool { return l.Holder == own.Holder })
	if step == Release {
		return others, true
	}
	// One from the future has run out too, so that a wrong clock keeps no load out for long.
	isRival := func(l Lease) bool { return l.overlaps(own) && own.Renewed.Sub(l.Renewed).Abs() < Term }
	isLost := step == Renew && len(others) == len(t)
	if isLost || slices.ContainsFunc(others, isRival) {
		return t, false
	}
	return append(slices.DeleteFunc(others, own.overlaps), own), true
}
