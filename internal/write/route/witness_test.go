package route

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

func openWitness(t *testing.T, path string) *witness {
	w := new(witness)
	w.open(t.Context(), path, slog.New(slog.DiscardHandler))
	t.Cleanup(w.close)
	return w
}

func (w *witness) saw(m *cluster.Map, id cluster.ShardID, index uint64) {
	w.note(m, func(int) cluster.ShardID { return id }, batch.Reply{{Position: cluster.Position{Epoch: 3, Index: index}}})
	w.keep()
}

func TestAWitnessKeepsWholeSlotsOfItsOwnCluster(t *testing.T) {
	path, m := filepath.Join(t.TempDir(), "acked"), &cluster.Map{Cluster: "ours"}
	require.NoError(t, os.Mkdir(path, 0o700))
	w := openWitness(t, path)
	w.saw(m, 7, 70) // which cannot be written yet
	require.NoError(t, os.Remove(path))
	w.saw(m, 2, 20)
	w.saw(m, 5, 50)
	w.saw(m, 5, 49)
	var data []byte
	require.Eventually(t, func() bool {
		w.keep()
		data, _ = os.ReadFile(path)
		return len(data) > 5*slotBytes && data[5*slotBytes] != 0
	}, 20*syncEvery, keepTimeout/10)
	data[2*slotBytes+6] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))

	w = openWitness(t, path)
	for id, index := range []uint64{5: 50, 7: 70, 9: 0} {
		require.Equal(t, index, w.getLocked(saltOf(m), cluster.ShardID(id)).Index)
		require.Zero(t, w.getLocked(saltOf(&cluster.Map{Cluster: "another"}), cluster.ShardID(id)))
	}
}

// No one reads the pipe, so opening it hangs.
func TestAWitnessGoesOnWhileItsDiskHangs(t *testing.T) {
	path, m := filepath.Join(t.TempDir(), "acked"), &cluster.Map{}
	w := openWitness(t, path)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	for index := range uint64(100_000) { // hours, if each waited
		w.saw(m, 0, index)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	t.Cleanup(func() { _ = pipe.Close() })
}
