package cli

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestOnlyACurrentReplyEndsADecommission(t *testing.T) {
	const head = `{"cluster":"x","leader":"c","map_version":`
	replies := []string{
		head + `5,"members":[{"id":"a","role":"node","state":"leaving","shards":7}]}`,
		`{"members":[]}`,
		head + `4,"members":[]}`,
		head + `6,"members":[{"id":"a","role":"node","state":"up","shards":7}]}`,
	}
	var asked atomic.Int64
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, replies[asked.Add(1)-1]) }))
	defer gateway.Close()
	code, out := run("decommission", "a", "--url", gateway.URL)
	require.Equal(t, exitUnavailable, code, out)
	require.Contains(t, out, "a stays")
}

func TestADecommissionNamesWhatOnlyAnOperatorCanMend(t *testing.T) {
	const (
		leaving = `{"id":"a","state":"leaving"}`
		gone    = `{"id":"a","state":"down","written_off":true}`
		shard   = `"replicas":["a","b","c"],"in_sync":["a","b","c"]`
	)
	for _, c := range []struct {
		members, shard string
		unplaced       int
		want           string
	}{
		{leaving, shard, 0, `^$`},
		{leaving + `,{"id":"b","state":"down"}`, shard, 0, `^$`},
		{leaving, shard + `,"target":["d","b","c"]`, 1, `^$`},
		{leaving, shard, 1, `no node has room for its last 1 shards; add nodes with 5.0 GB of disk`},
		{gone + `,{"id":"b","state":"down"}`, shard, 0, `decommission b --gone`},
		{leaving + `,{"id":"d","stuck":true,"troubles":["its disk fails"]}`, shard, 0, `wait for d, .*its disk fails`},
		{leaving + `,{"id":"d","stuck":true}`, shard + `,"target":["e","b","c"]`, 0, `^$`},
		{gone, `"in_sync":["a"]`, 0, `accept-loss`},
	} {
		var st controlapi.ClusterStatus
		reply := fmt.Sprintf(`{"members":[%s],"shards":[{%s}],"headroom":{"now":{"copies":%d,"add_disk_bytes":4910000000}}}`, c.members, c.shard, c.unplaced)
		require.NoError(t, json.Unmarshal([]byte(reply), &st))
		require.Regexp(t, c.want, stallOf("a", st))
	}
}

func TestTheLastNodeOfAThirdZoneIsNoticed(t *testing.T) {
	var members []controlapi.MemberStatus
	for _, id := range []cluster.ID{"a1", "a2", "b1", "c1"} {
		members = append(members, controlapi.MemberStatus{Member: cluster.Member{ID: id, Role: cluster.Node, Zone: string(id[:1])}})
	}
	require.True(t, endsThirdZone("c1", members))
	require.False(t, endsThirdZone("a1", members))
}
