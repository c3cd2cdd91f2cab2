package gather

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
)

func TestAHintNeverLeavesACachedShardUnaskedAndItsStepsInPlace(t *testing.T) {
	read, needed := cluster.Position{Epoch: 1, Index: 5}, []bool{true, false, false}
	for name, c := range map[string]struct {
		since  []cluster.Position
		ask    []bool
		afresh bool
	}{
		"a first read":                       {nil, needed, false},
		"a refresh":                          {[]cluster.Position{read, {}, read}, []bool{true, false, true}, false},
		"after a read of a summary's shards": {[]cluster.Position{read, read, read, read, read, read}, needed, true},
	} {
		ask, afresh := toAsk(needed, c.since)
		require.Equal(t, c.ask, ask, name)
		require.Equal(t, c.afresh, afresh, name)
	}
}
