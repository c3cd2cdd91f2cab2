package route

import (
	"encoding/json"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
)

func deletionByGrid(version cluster.GridVersion) batch.Deletion {
	return batch.Deletion{
		Selectors: [][]*labels.Matcher{cluster.Whole("m")}, MaxT: math.MaxInt64,
		Pins: []cluster.Pin{{Metric: "m", Version: version, Member: true}},
	}
}

func TestOnlyAnEarlierReleasesDeletionAfterAKnownMoveGetsASupplement(t *testing.T) {
	first := cluster.GridVersion{Generation: 1, Plan: cluster.Position{Epoch: 1, Index: 1}}
	m := &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 4), Layout: placement.Layout{Shards: 4, Spread: 1}}
	supplements := func(d batch.Deletion) []receiptPiece {
		piece := receiptPiece{Entry: d.Append(nil), At: shardPositions{1: {Epoch: 1, Index: 10}}}
		return supplementOf("5_A.deletion", &receipt{Cluster: "c", Pieces: []receiptPiece{piece}}, m).Pieces
	}
	d := deletionByGrid(first)
	require.Empty(t, supplements(d), "the cluster has gone back to before the move, and may have taken writes since")

	old := m.Directory().Route(cluster.Whole("m")).Shards[0]
	m.Grids = []*cluster.Grid{{Metric: "m", Version: first, Shards: []cluster.ShardID{(old + 1) % 4}}}
	require.Len(t, supplements(d), 1)
	require.Contains(t, supplements(d)[0].Former, old)

	require.Empty(t, supplements(deletionByGrid(cluster.GridVersion{Generation: 1})), "that move has been undone, and another made")
	d.AlsoFormer = true
	require.Empty(t, supplements(d))
}

func TestASupplementHoldsAnOldShardBackUntilItHasRepeatedTheDeletion(t *testing.T) {
	m := &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 2)}
	w := New(Config{Source: fixedMap{m}, DeletionsDir: t.TempDir()})
	defer w.Close()
	d := deletionByGrid(cluster.GridVersion{Generation: 1})
	piece := receiptPiece{Entry: d.Append(nil), Former: shardPositions{0: {Epoch: 1, Index: 10}}}
	offer, err := json.Marshal(receiptOffer{Receipts: map[string]*receipt{supplementName("5_A.deletion"): {Cluster: "c", Pieces: []receiptPiece{piece}}}})
	require.NoError(t, err)
	_, err = w.takeReceipts(t.Context(), offer)
	require.NoError(t, err)
	back := cluster.Proposal{View: cluster.View{Epoch: 2, InSync: []cluster.ID{"a", "b"}}, Resumes: &cluster.Position{Epoch: 1, Index: 1}}
	require.True(t, back.Forgets(w.witness.getLocked(saltOf(m), 0)))

	isFormer := func(end cluster.Position, epoch uint32) bool {
		req, err := json.Marshal(batch.LogEnds{Cluster: "c", Ends: map[cluster.ShardID]cluster.Repair{0: {End: end, Epoch: epoch}}, Pinned: true})
		require.NoError(t, err)
		reply, err := w.listMissed(t.Context(), req)
		require.NoError(t, err)
		var missed []batch.Missed
		require.NoError(t, json.Unmarshal(reply, &missed))
		require.Len(t, missed, 1)
		require.Empty(t, missed[0].Shards, "the shard may have later samples, by another move")
		return slices.Contains(missed[0].Former, 0)
	}
	require.False(t, isFormer(cluster.Position{Epoch: 1, Index: 10}, 3))
	require.True(t, isFormer(cluster.Position{Epoch: 1, Index: 1}, 3))
	require.True(t, isFormer(cluster.Position{Epoch: 2, Index: 2}, 6), "this log is from before the repeat")
	require.False(t, isFormer(cluster.Position{Epoch: 7, Index: 9}, 9), "this one has it, and perhaps later writes")
}

func TestAStoredSupplementOpens(t *testing.T) {
	r, err := readReceipt("testdata/supplement", supplementName("5_A.deletion"))
	require.NoError(t, err)
	require.Len(t, r.Pieces, 1)
	require.Equal(t, shardPositions{0: {Epoch: 1, Index: 10}}, r.Pieces[0].Former)
	require.True(t, hasPins(r.Pieces[0].Entry))
}

// afterTwoOtherMoves has a deletion that went by a first move, and a map in which that may or may not have been undone.
func afterTwoOtherMoves() (batch.Deletion, *cluster.Map) {
	m := &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 1), Layout: placement.Layout{Shards: 1, Spread: 1}}
	m.Grids = []*cluster.Grid{{Metric: "m", Version: cluster.GridVersion{Generation: 2}, Shards: []cluster.ShardID{0}}}
	return deletionByGrid(cluster.GridVersion{Generation: 1}), m
}

func TestALaterMoveJustifiesNoSupplement(t *testing.T) {
	d, m := afterTwoOtherMoves()
	piece := receiptPiece{Entry: d.Append(nil), At: shardPositions{0: {Epoch: 1, Index: 10}}}
	require.Empty(t, supplementOf("5_A.deletion", &receipt{Cluster: "c", Pieces: []receiptPiece{piece}}, m).Pieces)
}

func TestOnlyASupplementRepeatsADeletionWhoseMoveTheMapLacks(t *testing.T) {
	d, m := afterTwoOtherMoves()
	m.Grids = nil
	require.Empty(t, d.Predated(0, widen.State{}, m.Directory(), false), "the shard may have later samples")
	require.NotEmpty(t, d.Predated(0, widen.State{}, m.Directory(), true))
}

// The first move was undone, and the old shard took the series again before the two others.
func TestALossRepeatsNoDeletionOnSamplesThatMayBeLater(t *testing.T) {
	d, m := afterTwoOtherMoves()
	require.Empty(t, d.Predated(0, widen.State{}, m.Directory(), false))
}
