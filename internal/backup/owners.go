package backup

import (
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

// A restore gives what a tenant had to the tenant of the same name, and to no other. The one exception is a backup of a single
// tenant that is restored for a single tenant, which is how an operator copies or renames one.

// handover is all that decides who gets what of a backup.
type handover struct {
	saved       export.Tenants // whom the backup was made for; unknown for one of 0.4.0 or earlier
	present     []tenant.ID    // those whose stored names it has, ascending
	target      export.Tenants // whom the restore is for
	sameCluster bool
	// hasTenants says that the cluster has samples of others than its default tenant.
	hasTenants bool
	// damaged says that present may lack some, and ownerLost that the backup did say whose it is.
	damaged, ownerLost bool
}

// owners says where each tenant's part of a backup goes. Its keys are the backup's tenants, and its values the cluster's.
type owners struct {
	to map[tenant.ID]tenant.ID
	// single says that the backup has one tenant's names as that tenant wrote them, which count as tenant.Default's in to.
	single bool
	target tenant.Scope
	note   string // for the operator
}

// holdsOne reports whether a backup's names are one tenant's own, and not stored names.
func (h handover) holdsOne() bool {
	if h.saved.Known() {
		_, err := h.saved.Scope.One()
		return err == nil
	}
	return !h.hasOthers()
}

func (h handover) hasOthers() bool {
	return slices.ContainsFunc(h.present, func(id tenant.ID) bool { return id != tenant.Default })
}

func (h handover) owners() (owners, error) {
	o := owners{to: map[tenant.ID]tenant.ID{}, single: h.holdsOne(), target: h.target.Scope}
	if o.single {
		id, err := h.ownerOfSingle()
		o.to[tenant.Default] = id
		if !h.saved.Known() && h.target.Scope == tenant.All && !h.sameCluster {
			o.note = fmt.Sprintf("The backup does not name its tenant, so it went to this cluster's default one, %s.", h.target.Default)
		}
		return o, err
	}
	return h.ownersOfSeveral(o)
}

func (h handover) ownerOfSingle() (tenant.ID, error) {
	if id, err := h.target.Scope.One(); err == nil {
		if h.damaged && id != tenant.Default {
			return id, fault.Invalid("nothing was written: the backup does not say whose it is, and its damage hides whether it is of one tenant or of all. "+
				"If it is only %s's, restore it into an empty cluster with no --tenant, and back that up with --tenant", id)
		}
		return id, nil
	}
	if !h.saved.Known() && (h.hasTenants || h.ownerLost || h.target.Scope.IsSeveral()) {
		return tenant.Default, fault.Invalid("nothing was written: the backup is of one tenant, and does not say which. "+
			"Name it with --tenant; the default tenant is %s", h.target.Default)
	}
	id := h.namesake(tenant.ID(h.saved.Scope))
	if !h.target.Scope.Has(id) {
		return id, fault.Invalid("nothing was written: the backup is of %s, and the restore is for others. Name one of those with --tenant", h.saved)
	}
	return id, nil
}

func (h handover) ownersOfSeveral(o owners) (owners, error) {
	present := h.present
	// In this case two of the backup's tenants would become one. The one that really has the name keeps it.
	hasTwoDefaults := slices.Contains(present, tenant.Default) && slices.Contains(present, tenant.ID(h.target.Default))
	if hasTwoDefaults && h.namesake(tenant.Default) == tenant.Default {
		if h.target.Scope == tenant.All {
			return o, fault.Invalid("nothing was written: the backup has a tenant %s besides its default tenant. "+
				"Restore it into a cluster with another --default-tenant", h.target.Default)
		}
		present = present[1:]
	}
	for _, id := range present {
		if owner := h.namesake(id); h.target.Scope.Has(owner) {
			o.to[id] = owner
		}
	}
	if len(o.to) == 0 && len(present) > 0 {
		return o, fault.Invalid("nothing was written: the backup is of several tenants, and has nothing of %s. "+
			"Only a backup that was made with --tenant can be restored as another tenant", tenant.ID(h.target.Scope).Name(h.target.Default))
	}
	owner, loadsDefault := o.to[tenant.Default]
	switch {
	case !loadsDefault || h.sameCluster:
	case !h.saved.Known():
		o.note = fmt.Sprintf("The backup does not name its default tenant, whose part went to this cluster's, %s.", h.target.Default)
	case owner != tenant.Default:
		o.note = fmt.Sprintf("The backup's default tenant, %s, is not this cluster's, so its requests need X-Scope-OrgID or a bound token.", owner)
	}
	return o, nil
}

// namesake returns the cluster's tenant for one of the backup's. A cluster's default tenant stays the same one if it is renamed.
func (h handover) namesake(id tenant.ID) tenant.ID {
	staysDefault := h.sameCluster || !h.saved.Known()
	if id == tenant.Default && staysDefault {
		return tenant.Default
	}
	return tenant.Named(id.Name(h.saved.Default), h.target.Default)
}

// rename returns the name under which a metric or a namespace of the backup is sent, or false if it is left out.
func (o owners) rename(saved string) (name string, isLoaded bool, _ error) {
	id, name := tenant.Default, saved
	if !o.single {
		id, name = tenant.Split(saved)
	}
	owner, isLoaded := o.to[id]
	if !isLoaded || o.target != tenant.All {
		return name, isLoaded, nil
	}
	stored, err := owner.StoredName(name)
	if err != nil {
		return "", false, fmt.Errorf("%.200q: %w", name, err)
	}
	return stored, true, nil
}
