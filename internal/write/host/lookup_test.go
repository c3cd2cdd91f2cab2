package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
)

func TestALookupSaysThatAKeyIsLackingOnlyIfThePrimaryCanTell(t *testing.T) {
	r := newRig(t, 1, 1, nil)
	r.control.edit(useKeys)
	r.write()
	lacks := func(lookup batch.Lookup, lessons ...batch.Lesson) bool {
		m, sent := r.control.Map(), batch.Keys{Lookup: &lookup, Lessons: lessons}
		answer, err := r.pool.Call(t.Context(), m.Members[r.nodes[0].id].Address, batch.WriteMethod, sent.Append(nil))
		require.NoError(t, err)
		isLacking, err := batch.DecodeLookupAnswer(answer)
		require.NoError(t, err)
		return isLacking
	}
	key := keyOf("m")
	require.False(t, lacks(batch.Lookup{Key: key}), "no keyed write has made it recall its keys")
	r.commitKeyed(keyedFrame("m", 1, 1))
	require.True(t, lacks(batch.Lookup{Key: key}))
	require.False(t, lacks(batch.Lookup{Shard: 1 << 30, Key: key}, batch.Lesson{Shard: 1 << 30}))

	require.False(t, lacks(batch.Lookup{Key: key}, batch.Lesson{Series: []batch.KnownSeries{{Key: key, Ref: batch.MakeRef(1, 1)}}}))
	key.Tail++
	require.True(t, lacks(batch.Lookup{Key: key}), "another series has its short key")
}
