package route

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

// The metric has moved from shard 0 to shard 1, and 0.4.0 has sent its deletion only to the latter. The map no longer has that move.
func TestKnownAnEarlierReleasesDeletionDoesNotHoldAnOldShardBack(t *testing.T) {
	m := &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 2)}
	w := New(Config{Source: fixedMap{m}, DeletionsDir: t.TempDir()})
	defer w.Close()
	d := batch.Deletion{MaxT: 1, Pins: []cluster.Pin{{Metric: "m", Version: cluster.GridVersion{Generation: 1}, Member: true}}}
	piece := receiptPiece{Entry: d.Append(nil), At: shardPositions{1: {Epoch: 1, Index: 10}}}
	offer, err := json.Marshal(receiptOffer{Receipts: map[string]*receipt{"5_A.deletion": {Cluster: "c", Pieces: []receiptPiece{piece}}}})
	require.NoError(t, err)
	_, err = w.takeReceipts(t.Context(), offer)
	require.NoError(t, err)
	w.supplementReceipts(map[string]bool{})

	back := cluster.Proposal{View: cluster.View{Epoch: 2, InSync: []cluster.ID{"a", "b"}}, Resumes: &cluster.Position{Epoch: 1, Index: 1}}
	require.True(t, back.Forgets(w.witness.getLocked(saltOf(m), 1)))
	var broken error
	if !back.Forgets(w.witness.getLocked(saltOf(m), 0)) {
		broken = errors.New("the old shard may go on from before the move, with the deleted series")
	}
	knownbug.Limit(t, "salvage-revives-deleted", broken)
}
