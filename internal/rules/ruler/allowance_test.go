package ruler

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestATenantsRulesAreLimitedAcrossItsNamespaces(t *testing.T) {
	scenario(t, `{record: r, expr: load}`, func(t *testing.T, g *gateway) {
		load := func(id, name string, rules int, expr string) error {
			groups := []ruleset.GroupSpec{{Name: "g", Rules: slices.Repeat([]ruleset.RuleSpec{{Record: "r", Expr: expr}}, rules)}}
			return g.ruler.Edit(g.alive, ruleset.Namespace{Tenant: id, Name: name}, func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error) { return groups, nil })
		}
		err := load("shop", "many", leastRules+1, "1")
		require.ErrorContains(t, err, "would have 30001 rules, and may have 30000")
		require.Equal(t, fault.KindInvalid, fault.KindOf(err))
		require.ErrorContains(t, load("shop", "long", 1000, strings.Repeat(" ", 64<<10)+"1"), "MiB of text")

		require.NoError(t, load("shop", "a", 6, "1"))
		release, err := g.ruler.reserve(ruleset.Namespace{Tenant: "shop", Name: "in progress"}, rulesSize{}, rulesSize{rules: leastRules - 10})
		require.NoError(t, err)
		require.ErrorContains(t, load("shop", "b", 5, "1"), "30001")
		require.NoError(t, load("shop", "b", 4, "1"))
		require.NoError(t, load("sho", "b", 20, "1"), "another tenant")
		require.NoError(t, load("shop", "a", 5, "1"))
		require.NoError(t, load("shop", "b", 5, "1"), "in the room that was freed")
		release()
		require.NoError(t, load("shop", "c", 20, "1"))
	})
}

func TestRulesFromBeforeTheLimitCanStillBeEdited(t *testing.T) {
	scenario(t, `{record: r, expr: load}`, func(t *testing.T, g *gateway) {
		ns, had := ruleset.Namespace{Tenant: "shop", Name: "old"}, rulesSize{rules: 2 * leastRules}
		_, err := g.ruler.reserve(ns, had, rulesSize{rules: had.rules, bytes: 100})
		require.NoError(t, err)
		_, err = g.ruler.reserve(ns, had, rulesSize{rules: had.rules + 1})
		require.Error(t, err)
		_, err = g.ruler.reserve(ruleset.Namespace{Name: "largest"}, rulesSize{}, rulesSize{rules: 100_000})
		require.NoError(t, err, "the default tenant")
	})
}
