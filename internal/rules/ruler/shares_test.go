package ruler

import (
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestNoTenantsRulesCrowdOutAnothers(t *testing.T) {
	c := &catalog{namespaces: map[string]compiledNamespace{}}
	// load gives a namespace rules that weigh 100 each.
	load := func(owner, name string, weight int) error {
		ns, group := ruleset.Namespace{Tenant: owner, Name: name}, ruleset.GroupSpec{Name: "g", Interval: model.Duration(300 * time.Millisecond)}
		for range weight / 100 {
			group.Rules = append(group.Rules, ruleset.RuleSpec{Record: "r", Expr: "1"})
		}
		groups, key := []ruleset.GroupSpec{group}, namespacePrefix+ns.String()
		err := c.checkShare(ns, groups)
		if err == nil {
			c.namespaces[key] = new(Ruler).compileNamespace(register.Register{Key: key, Value: encodeGroups(nil, groups, 1)}, c)
		}
		return err
	}
	require.NoError(t, load("", "x", 120_000), "the only tenant")
	require.NoError(t, load("a", "x", 33_000), "an equal share, although nothing is free")
	require.Error(t, load("", "y", 100))
	require.NoError(t, load("", "x", 110_000), "less is always allowed")
	require.NoError(t, load("", "x", 10_000))
	require.NoError(t, load("a", "y", 12_000), "as much as it leaves")
	require.ErrorContains(t, load("a", "z", 100), "would have 45100 rules, and its share of the cluster's room is 45000")
	require.NoError(t, load("b", "x", 25_000))
}
