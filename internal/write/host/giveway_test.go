package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestAReplayGivesWayOnlyWhileOthersServeItsShard(t *testing.T) {
	members := map[cluster.ID]cluster.Member{"self": {State: cluster.Up}, "a": {State: cluster.Up}, "b": {State: cluster.Up}, "dead": {State: cluster.Down}}
	for name, tc := range map[string]struct {
		inSync   []cluster.ID
		givesWay bool
	}{
		"the others have dropped it": {[]cluster.ID{"a", "b"}, true},
		"everything has restarted":   {[]cluster.ID{"self", "a", "b"}, false},
		"another is down too":        {[]cluster.ID{"a", "dead"}, false},
	} {
		m := &cluster.Map{Members: members, Shards: []cluster.Shard{{View: cluster.View{InSync: tc.inSync}}}}
		require.Equal(t, tc.givesWay, goesOnWithout(m, 0, "self"), name)
	}
	require.False(t, goesOnWithout(nil, 0, "self"), "no controller has answered")
}
