package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestAnAlertsLinkNamesItsTenant(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		spec := ruleset.GroupSpec{Rules: []ruleset.RuleSpec{{Alert: "Up", Expr: "up"}}}
		for owner, want := range map[string]string{"": "/#query=up", "shop": "/#query=up&tenant=shop"} {
			rule := ruleset.Compile(ruleset.Namespace{Tenant: owner}, spec, 0).Rules[0]
			require.Equal(t, want, g.ruler.linkTo(rule))
		}
	})
}
