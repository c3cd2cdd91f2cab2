package backup

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

func TestADefaultQuotaIsSpelledOutForEachTenant(t *testing.T) {
	all := tenantSettings{
		limit.Defaults: {Quota: limit.Quota{Series: 9, Retention: 3}},
		"shop":         {Quota: limit.Quota{Retention: 90}, Drops: []string{"m"}},
	}
	require.Equal(t, tenantSettings{
		tenant.Default: {Quota: limit.Quota{Series: 9, Retention: 3}},
		"shop":         {Quota: limit.Quota{Series: 9, Retention: 90}, Drops: []string{"m"}},
	}, all.spelledOut([]tenant.ID{tenant.Default}))
	require.Equal(t, all, (&Manifest{Quotas: all}).settings(), "as 0.6.0 wrote it")
}

func TestTenantsAreFoundAmongMoreMetricsThanOneLookUpGives(t *testing.T) {
	sizes := map[tenant.ID]int{tenant.Default: 2 * namesPerPage, "a.b": 3 * namesPerPage, "a-b": 1, "shop": namesPerPage, "shop2": 7}
	var all []string
	for id, size := range sizes {
		for i := range size {
			name, err := id.StoredName(fmt.Sprint(string("Az"[i%2]), i))
			require.NoError(t, err)
			all = append(all, name)
		}
	}
	slices.Sort(all)
	found, err := tenantsAmongMetrics(func(selector string) (names []string, _ error) {
		ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
		require.NoError(t, err)
		for _, name := range all {
			if len(names) < namesPerPage && ms[0].Matches(name) && ms[1].Matches(name) {
				names = append(names, name)
			}
		}
		return names, nil
	})
	require.NoError(t, err)
	require.ElementsMatch(t, slices.Collect(maps.Keys(sizes)), found)
}
