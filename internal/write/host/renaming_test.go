package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
)

func TestNothingIsStoredUnderAReservedTenantsName(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, 1, nil)
	r.control.edit(func(m *cluster.Map) { m.DefaultTenant, m.Renaming = "old", cluster.Renaming{To: "new"} })
	r.heal()
	r.eventually("the node has the map", func() bool { return r.host(0).Leading().Map.Tenant() == "old" })
	for id, isFree := range map[tenant.ID]bool{"old": false, "new": false, "newer": true} {
		outcome := r.send(batch.Frame{{Data: sampleEntry("__tenant__/"+string(id)+"/m", time.Now().UnixMilli())}})[0]
		require.Equal(t, isFree, len(outcome.Result.Rejects) == 0, id)
		isStored, err := r.held(0, 0).HasSeriesOf(id)
		require.NoError(t, err)
		require.Equal(t, isFree, isStored, id)

		rules := register.Register{Key: ruleset.RegistersOf(string(id)) + "alerts", Version: 1, Value: []byte("groups")}
		outcome = r.send(batch.Frame{{Data: batch.Registers([]register.Put{{Register: rules}})}})[0]
		require.Equal(t, isFree, outcome.Status == batch.Committed, id)
	}
}
