package route

import (
	"encoding/json"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/write/batch"
)

// The log lost a deletion, and was copied in the epoch after that loss, before the deletion was repeated.
func TestKnownASecondLossUndoesARepeatedDeletion(t *testing.T) {
	m := &cluster.Map{Cluster: "c"}
	w := New(Config{Source: fixedMap{m}, DeletionsDir: t.TempDir()})
	defer w.Close()
	r := w.openReceipt(m, batch.Deletion{MaxT: math.MaxInt64})
	w.receipts.note(r, batch.Entry{Shard: 3, Data: []byte("deletion")}, cluster.Position{Epoch: 1, Index: 10})
	w.closeReceipt(r)
	missedAfter := func(end cluster.Position) (missed []batch.Missed) {
		req, err := json.Marshal(batch.LogEnds{Cluster: "c", Ends: map[cluster.ShardID]cluster.Position{3: end}})
		require.NoError(t, err)
		reply, err := w.listMissed(t.Context(), req)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(reply, &missed))
		return missed
	}
	require.Len(t, missedAfter(cluster.Position{Epoch: 1, Index: 5}), 1)
	var broken error
	if len(missedAfter(cluster.Position{Epoch: 2, Index: 6})) == 0 {
		broken = errors.New("the copy passes for one that has the deletion")
	}
	knownbug.Open(t, "second-loss-undoes-delete", broken)
}
