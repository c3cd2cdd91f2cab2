package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
)

func TestTheDefaultTenantChangesOnlyWhenTheControllersAgree(t *testing.T) {
	m := &Map{}
	for _, step := range []struct {
		a, b, want string
		ignored    int
	}{
		{"", "", "anonymous", 0},
		{"ops", "", "ops", 0},
		{"prod", "ops", "ops", 1},
		{"prod", "prod", "prod", 0},
		{"", "", "prod", 0},
	} {
		m.Members = map[ID]Member{
			"a": {ID: "a", Role: Controller, TenantFlag: step.a},
			"b": {ID: "b", Role: Controller, TenantFlag: step.b, State: Down},
		}
		m.SettleTenant()
		if m.Renaming.Pending() {
			m.FinishRenaming(m.Renaming, false)
		}
		require.Equal(t, step.want, m.Tenant(), "%+v", step)
		require.Len(t, m.IgnoredFlags(), step.ignored, "%+v", step)
	}
}

func TestALayoutFlagThatComesTooLateIsNamed(t *testing.T) {
	m := &Map{Layout: placement.Layout{Shards: 16, Spread: 16}, Members: map[ID]Member{
		"same":  {ID: "same", Role: Controller, ShardsFlag: 16, SpreadFlag: 24},
		"unset": {ID: "unset", Role: Controller},
		"other": {ID: "other", Role: Controller, ShardsFlag: 64, SpreadFlag: 8},
	}}
	ignored := m.IgnoredFlags()
	require.Len(t, ignored, 2)
	require.Contains(t, ignored[0], "--shards of other, 64, has no effect: the cluster was founded with 16")
	require.Contains(t, ignored[1], "--spread of other, 8, has no effect")
}

func TestTheDefaultTenantGetsOnlyANameThatWasFoundFree(t *testing.T) {
	m := &Map{DefaultTenant: "anonymous"}
	ask := func(name string) Renaming {
		m.Version++
		m.Members = map[ID]Member{"c": {ID: "c", Role: Controller, TenantFlag: name}}
		m.SettleTenant()
		return m.Renaming
	}
	first := ask("shop")
	require.Equal(t, [2]string{"anonymous", "shop"}, m.ReservedTenants())
	ask("")
	second := ask("shop")
	m.FinishRenaming(first, false)
	require.Equal(t, "anonymous", m.Tenant(), "shop could write between the attempts")

	m.FinishRenaming(second, true)
	require.False(t, ask("shop").Pending())
	require.Equal(t, [2]string{"anonymous"}, m.ReservedTenants())
	require.Contains(t, m.IgnoredFlags()[0], "another tenant has that name")
}

func TestEveryGatewaysReplicaLabelsHoldOnceAllCanFollowThem(t *testing.T) {
	m := &Map{Members: map[ID]Member{
		"a": {ID: "a", Role: Gateway, ReplicaLabelsFlag: "rule_replica,replica", State: Down},
		"b": {ID: "b", Role: Gateway},
	}}
	require.Empty(t, m.ReplicaLabels([]string{"ha"}))
	require.Equal(t, []string{"The --replica-label of a has no effect until `tidemark upgrade finalize`."}, m.IgnoredFlags())

	m.Reached = level.Grown
	require.Equal(t, []string{"replica", "rule_replica"}, m.ReplicaLabels(nil))
	require.Equal(t, []string{"ha", "replica", "rule_replica"}, m.ReplicaLabels([]string{"replica", "ha"}))
	require.Empty(t, m.IgnoredFlags())
}
