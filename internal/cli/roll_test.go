package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestARollStopsIfANodeOfAnEarlierWaveHasEndedAgain(t *testing.T) {
	dir, ids := t.TempDir(), []cluster.ID{"a", "b", "c"}
	hasRestarted := func(id cluster.ID) bool {
		_, err := os.Stat(filepath.Join(dir, string(id)))
		return err == nil
	}
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		st := controlapi.ClusterStatus{Leader: "controller", Copies: 3}
		holders := ids
		if hasRestarted("b") { // By now a has ended, and its shard has been rebuilt.
			holders = []cluster.ID{"b", "c", "d"}
			st.Missed = []cluster.Member{{ID: "a"}}
		}
		for _, id := range holders {
			m := cluster.Member{ID: id, Role: cluster.Node, State: cluster.Up}
			if hasRestarted(id) {
				m.Started++
			}
			st.Members = append(st.Members, controlapi.MemberStatus{Member: m})
		}
		st.Shards = []controlapi.ShardStatus{{Replicas: holders, View: cluster.View{InSync: holders}}}
		_ = json.NewEncoder(w).Encode(st)
	}))
	defer gateway.Close()
	code, out := run("roll", "--url", gateway.URL, "--wait", "1s", "--", "touch", filepath.Join(dir, "{id}"))
	require.Equal(t, exitUnavailable, code, out)
	require.Contains(t, out, "wave 2: [a] did not come back")
	require.False(t, hasRestarted("c"))
}
