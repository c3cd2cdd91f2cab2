package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
)

func TestNoEditFailsForGoodByAVersionInDoubt(t *testing.T) {
	scenario(t, "{record: r, expr: vector(1)}", func(t *testing.T, g *gateway) {
		ns := ruleset.Namespace{Name: "deleted"}
		edit := func() fault.Kind {
			return fault.KindOf(g.ruler.Edit(g.alive, ns, func([]ruleset.GroupSpec) ([]ruleset.GroupSpec, error) {
				return nil, fault.Invalid("no such group")
			}))
		}
		g.locked(func() {
			g.uncommitted = true
			g.registers.Apply(register.Put{Register: register.Register{Key: namespacePrefix + ns.String(), Version: 1}})
		})
		require.Equal(t, fault.KindRefused, edit())
		g.locked(func() { g.uncommitted = false })
		require.Equal(t, fault.KindInvalid, edit())
	})
}
