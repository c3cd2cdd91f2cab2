package plan

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/tenant"
)

func TestAForbidFromBeforeTenantsHoldsForTheDefaultTenant(t *testing.T) {
	count := func(ms []*labels.Matcher) *leaf.Leaf {
		return leaf.New(leaf.Leaf{Matchers: ms, Series: leaf.Placeholder, Op: leaf.Count})
	}
	for _, name := range []string{"__name__", "job"} {
		written := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, "api_.*")}
		policy := Policy{Forbidden: []Forbid{{Leaf: count(written)}}}
		for id, holds := range map[tenant.ID]bool{tenant.Default: true, "shop": false} {
			stored, err := id.Select(written)
			require.NoError(t, err)
			require.Equal(t, holds, policy.Forbids(count(stored)), stored)
			require.Equal(t, holds, policy.Touches(count(stored)), stored)
		}
	}
}
