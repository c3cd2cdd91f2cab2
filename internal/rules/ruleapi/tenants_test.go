package ruleapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

func TestAnEditWaitsForARenamingOfTheDefaultTenant(t *testing.T) {
	for name, c := range map[string]struct {
		names     [2]string
		owner     string
		isRefused bool
	}{
		"it gets the name":  {names: [2]string{"main"}},
		"the name is taken": {names: [2]string{"old"}, owner: "main"},
		"it does not end":   {names: [2]string{"old", "main"}, owner: "main", isRefused: true},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ends := time.Now().Add(3 * time.Second)
				x := Routes{ReservedTenants: func() [2]string {
					if time.Now().Before(ends) {
						return [2]string{"old", "main"}
					}
					return c.names
				}}
				ns := x.afterRenaming(tenant.With(t.Context(), tenant.ID("main").Scope()), ruleset.Namespace{Tenant: "main", Name: "n"})
				require.Equal(t, ruleset.Namespace{Tenant: c.owner, Name: "n"}, ns)
				require.Equal(t, c.isRefused, x.checkTenantsName(ns) != nil)
			})
		})
	}
}
