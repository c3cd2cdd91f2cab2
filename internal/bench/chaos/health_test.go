package chaos

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAShardIsInSyncOnItsReplicasAndReadersAlone(t *testing.T) {
	for _, c := range []struct {
		inSync, readers string
		want            bool
	}{
		{"c a b", "", true},
		{"a b c", "c", true},
		{"a b c d", "c d", true},
		{"a b", "", false},
		{"a b c", "d", false},
		{"a b c d", "", false},
		{"a b c d", "c", false},
		{"a b c e", "d", false},
	} {
		s := shard{Replicas: []string{"a", "b", "c"}, InSync: strings.Fields(c.inSync), Readers: strings.Fields(c.readers)}
		require.Equal(t, c.want, s.allInSync(), "%+v", c)
	}
}
