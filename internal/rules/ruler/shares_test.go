package ruler

import (
	"errors"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

func TestKnownATenantMayHaveAnyNumberOfRules(t *testing.T) {
	scenario(t, `{record: r, expr: load}`, func(t *testing.T, g *gateway) {
		const wholeCluster = 30_000
		groups := []ruleset.GroupSpec{{Name: "g", Rules: slices.Repeat([]ruleset.RuleSpec{{Record: "r", Expr: "1"}}, wholeCluster+1)}}
		err := g.ruler.Edit(g.alive, ruleset.Namespace{Tenant: "shop", Name: "many"}, func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error) { return groups, nil })
		var broken error
		if err == nil {
			broken = errors.New("one of two tenants has more rules than the cluster is sized for")
		}
		knownbug.Open(t, "tenant-rules-unlimited", broken)
	})
}

func TestAlertsThatDifferInADisplacedLabelStayDistinct(t *testing.T) {
	sent := func(original string) labels.Labels {
		return withTenant(labels.FromStrings(tenant.Label, "x", tenant.OriginalLabel, original), "shop")
	}
	require.NotEqual(t, sent("a"), sent("b"))
	require.Equal(t, "shop", sent("a").Get(tenant.Label))
}
