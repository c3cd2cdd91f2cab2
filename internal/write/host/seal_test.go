package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

func FuzzSeals(f *testing.F) {
	seed := map[cluster.ShardID]replica.Seal{0: {Token: 7, End: cluster.Position{Epoch: 2, Index: 9}}, 900: {Token: 1 << 40}}
	decoded, err := decodeSeals(appendSeals(nil, seed))
	require.NoError(f, err)
	require.Equal(f, seed, decoded)

	f.Add(appendSeals(nil, seed))
	f.Fuzz(func(t *testing.T, payload []byte) {
		seals, err := decodeSeals(payload)
		if err != nil {
			return
		}
		again, err := decodeSeals(appendSeals(nil, seals))
		require.NoError(t, err)
		require.Equal(t, seals, again)
	})
}
