package route

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

type fixedMap struct{ m *cluster.Map }

func (s fixedMap) Map() *cluster.Map      { return s.m }
func (fixedMap) Changed() <-chan struct{} { return nil }
func (fixedMap) Refresh()                 {}

func TestAGatewayNamesTheDeletionsThatALogLacks(t *testing.T) {
	m, dir := &cluster.Map{Cluster: "c"}, filepath.Join(t.TempDir(), "deletions")
	start := func() *Writer {
		w := New(Config{Source: fixedMap{m}, DeletionsDir: dir})
		t.Cleanup(func() { _ = w.Close() })
		return w
	}
	at := func(index uint64) cluster.Position { return cluster.Position{Epoch: 1, Index: index} }
	remove := func(w *Writer, entry string, maxT int64, index uint64) {
		r := w.openReceipt(m, batch.Deletion{MaxT: maxT})
		w.receipts.note(r, batch.Entry{Shard: 3, Data: []byte(entry)}, at(index))
		w.closeReceipt(r)
	}
	ask := func(w *Writer, name string, index uint64) (entries string, err error) {
		req, _ := json.Marshal(batch.LogEnds{Cluster: name, Ends: map[cluster.ShardID]cluster.Repair{3: {End: at(index)}, 4: {}}})
		reply, err := w.listMissed(context.Background(), req)
		if err != nil {
			return "", err
		}
		var missed []batch.Missed
		require.NoError(t, json.Unmarshal(reply, &missed))
		for _, d := range missed {
			require.Equal(t, []cluster.ShardID{3}, d.Shards)
			entries += string(d.Entry)
		}
		return entries, nil
	}
	requireMissed := func(w *Writer, name string, index uint64, want string) {
		t.Helper()
		got, err := ask(w, name, index)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}

	w := start()
	require.NoError(t, os.WriteFile(dir, nil, 0o600))
	remove(w, "m", math.MaxInt64, 5)
	require.NoError(t, os.Remove(dir))
	requireMissed(w, "c", 4, "m") // from memory

	w = start()
	remove(w, "a", 1000, 10)
	remove(w, "b", math.MaxInt64, 20)
	w = start()
	requireMissed(w, "c", 9, "ab")
	requireMissed(w, "c", 10, "b")
	requireMissed(w, "c", 20, "")
	requireMissed(w, "another", 9, "")

	m.Floor = 1001
	remove(w, "b", math.MaxInt64, 30)
	requireMissed(w, "c", 9, "b")

	require.NoError(t, os.WriteFile(filepath.Join(dir, "1_x"+receiptSuffix), []byte("torn"), 0o600))
	_, err := ask(w, "c", 9)
	require.ErrorContains(t, err, "1_x")
}

// The log lost a deletion, and was copied in an epoch after that loss, before the deletion was repeated.
func TestASecondLossRepeatsADeletionThatTheFirstHadYetToRepeat(t *testing.T) {
	m, dir := &cluster.Map{Cluster: "c"}, t.TempDir()
	w := New(Config{Source: fixedMap{m}, DeletionsDir: dir})
	r := w.openReceipt(m, batch.Deletion{MaxT: math.MaxInt64})
	w.receipts.note(r, batch.Entry{Shard: 3, Data: []byte("deletion")}, cluster.Position{Epoch: 1, Index: 10})
	w.closeReceipt(r)
	require.NoError(t, w.Close())
	missed := func(end cluster.Position, epoch uint32) (missed []batch.Missed) {
		w := New(Config{Source: fixedMap{m}, DeletionsDir: dir})
		defer w.Close()
		req, err := json.Marshal(batch.LogEnds{Cluster: "c", Ends: map[cluster.ShardID]cluster.Repair{3: {End: end, Epoch: epoch}}})
		require.NoError(t, err)
		reply, err := w.listMissed(t.Context(), req)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(reply, &missed))
		return missed
	}
	for range 3 {
		require.Len(t, missed(cluster.Position{Epoch: 1, Index: 5}, 3), 1)
	}
	files, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Len(t, files, 2, "a question that is asked again adds no receipt")
	require.Empty(t, missed(cluster.Position{Epoch: 4, Index: 9}, 6), "this log has the repeat, and perhaps later writes")
	require.Len(t, missed(cluster.Position{Epoch: 2, Index: 6}, 6), 1)
	require.Len(t, missed(cluster.Position{Epoch: 6, Index: 7}, 9), 1, "and so on, after a third loss")
}

func TestAGatewayNamesTheDeletionsOfMetricsThatHaveMoved(t *testing.T) {
	m := &cluster.Map{Cluster: "c"}
	w := New(Config{Source: fixedMap{m}, DeletionsDir: t.TempDir()})
	defer w.Close()
	pinned := batch.Deletion{MaxT: 1, Pins: []cluster.Pin{{Metric: "m", Version: cluster.GridVersion{Generation: 1}, Member: true}}}
	for _, d := range []batch.Deletion{pinned, {MaxT: 1}} {
		r := w.openReceipt(m, d)
		w.receipts.note(r, batch.Entry{Shard: 3, Data: d.Append(nil)}, cluster.Position{Epoch: 1, Index: 1})
		w.closeReceipt(r)
	}
	req, err := json.Marshal(batch.LogEnds{Cluster: "c", Ends: map[cluster.ShardID]cluster.Repair{4: {}}, Pinned: true})
	require.NoError(t, err)
	reply, err := w.listMissed(t.Context(), req)
	require.NoError(t, err)
	var missed []batch.Missed
	require.NoError(t, json.Unmarshal(reply, &missed))
	require.Equal(t, []batch.Missed{{Entry: pinned.Append(nil)}}, missed)
}

func TestAGatewayWitnessesTheDeletionsOfOthers(t *testing.T) {
	m := &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 3)}
	w := New(Config{Source: fixedMap{m}, DeletionsDir: t.TempDir()})
	defer w.Close()
	logged := cluster.Position{Epoch: 1, Index: 10}
	of := func(name string, id cluster.ShardID, at cluster.Position) *receipt {
		return &receipt{Cluster: name, Pieces: []receiptPiece{{At: map[cluster.ShardID]cluster.Position{id: at}}}}
	}
	offer, err := json.Marshal(receiptOffer{Receipts: map[string]*receipt{
		"5_A.deletion": of("c", 0, logged),
		"5_B.deletion": of("another", 1, logged),
		"5_C.deletion": of("c", 2, cluster.Repair{Epoch: 3}.Done()),
	}})
	require.NoError(t, err)
	_, err = w.takeReceipts(t.Context(), offer)
	require.NoError(t, err)
	reply, err := w.testify(t.Context(), batch.Inquiry{0, 1, 2}.Append(nil))
	require.NoError(t, err)
	var acked batch.Acked
	require.NoError(t, acked.Decode(reply))
	require.Equal(t, []cluster.Position{logged, {}, {}}, acked.Positions)
}

func TestAReceiptThatIsOfferedTwiceAtOnceIsSavedOnce(t *testing.T) {
	var logged bytes.Buffer
	m := &cluster.Map{Cluster: "c", Shards: make([]cluster.Shard, 1)}
	w := New(Config{Source: fixedMap{m}, DeletionsDir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(&logged, nil))})
	for i := range 30 {
		offer := fmt.Appendf(nil, `{"receipts":{"%d_A.deletion":{"cluster":"c","pieces":[{"at":{"0":{"epoch":1,"index":%d}}}]}}}`, i+1, i+1)
		var offers sync.WaitGroup
		for range 4 {
			offers.Go(func() {
				_, err := w.takeReceipts(t.Context(), offer)
				assert.NoError(t, err)
			})
		}
		offers.Wait()
	}
	require.NoError(t, w.Close())
	require.NotContains(t, logged.String(), "cannot keep a deletion")
}

func FuzzReceiptOffer(f *testing.F) {
	f.Add(`{"names":["5_A.deletion"],"receipts":{"5_A.deletion":{"cluster":"c","pieces":[{"entry":"YQ==","at":{"3":{"epoch":1,"index":2}}}]}}}`)
	f.Add(`{"receipts":{"5_/../../A.deletion":{"pieces":[{}]}}}`)
	f.Add(`{"receipts":{"5_A.deletion":null}}`)
	f.Fuzz(func(t *testing.T, offer string) {
		folder := t.TempDir()
		w := New(Config{Source: fixedMap{&cluster.Map{Cluster: "c"}}, DeletionsDir: filepath.Join(folder, "deletions")})
		defer w.Close()
		_, _ = w.takeReceipts(t.Context(), []byte(offer))
		strays, err := filepath.Glob(filepath.Join(folder, "*"+receiptSuffix))
		require.NoError(t, err)
		require.Empty(t, strays)
		_, err = w.listMissed(t.Context(), []byte(`{"cluster":"c"}`))
		require.NoError(t, err)
	})
}
