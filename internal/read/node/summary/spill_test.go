package summary

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestASpillFileGivesBackWhatItTookAndReusesItsRoom(t *testing.T) {
	const limit = 200 * spillPage
	s, err := openSpillFile(filepath.Join(t.TempDir(), "steps"), limit)
	require.NoError(t, err)
	defer s.close()
	type item struct {
		extent
		data []byte
	}
	var held []item
	r, refused := rand.New(rand.NewPCG(1, 2)), 0
	for i := 0; i < 2000 || len(held) > 0; i++ {
		if i < 2000 && r.IntN(5) < 3 {
			data := bytes.Repeat([]byte{byte(i)}, leastSpilled+r.IntN(5*spillPage))
			if e, ok := s.put(slices.Clone(data)); ok {
				held = append(held, item{e, data})
			} else {
				require.Greater(t, s.used.Load(), int64(limit/2))
				refused++
			}
		} else if len(held) > 0 {
			k := r.IntN(len(held))
			got := make([]byte, len(held[k].data))
			require.NoError(t, s.read(got, held[k].at))
			require.Equal(t, held[k].data, got)
			s.release(held[k].extent)
			held = slices.Delete(held, k, k+1)
		}
		s.trim()
		require.LessOrEqual(t, s.end, int64(limit))
	}
	require.Positive(t, refused)
	info, err := s.file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, rootSize, info.Size())
}

// noisyPods adds a summary of six hours whose steps hardly pack.
func noisyPods(w *world) plan.ID {
	r := rand.New(rand.NewPCG(1, 2))
	for i := range 8 {
		w.fill(pod(i), w.now()-6*hour, func(int64) float64 { return r.Float64() })
	}
	defer w.settle()
	return w.add(sumOf(false, "pod"), plan.Window{Step: step, Span: 6 * hour})
}

func TestOldStepsLeaveMemoryUnlessTheSpillFileIsFull(t *testing.T) {
	roomy, full := newWorld(t, 1, Config{}), newWorld(t, 1, Config{SpillBytes: 1})
	for _, w := range []*world{roomy, full} {
		w.served(noisyPods(w), sumOf(false, "pod"), w.last(6*hour, step))
	}
	require.Zero(t, full.spillFile.used.Load())
	require.Less(t, roomy.bytes.Load(), full.bytes.Load()/4)
}

func TestADamagedSpillFileCostsOnlyTime(t *testing.T) {
	for name, damage := range map[string]func(b []byte) []byte{
		"a changed bit":  func(b []byte) []byte { b[20] ^= 1; return b },
		"a short file":   func(b []byte) []byte { return b[:len(b)/2] },
		"another's page": func(b []byte) []byte { copy(b, b[len(b)/2&^(spillPage-1):]); return b },
	} {
		t.Run(name, func(t *testing.T) {
			w, l := newWorld(t, 1, Config{}), sumOf(false, "pod")
			id, g := noisyPods(w), w.last(6*hour, step)
			b, err := os.ReadFile(w.cfg.SpillFile)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(w.cfg.SpillFile, append(b[:rootSize], damage(b[rootSize:])...), 0o600))

			_, err = w.Reader(&shardapi.Read{Leaf: l, Grid: g, Summary: id})(t.Context(), partial.New(l, g), w.shards[0].Shard, new(shardapi.Attest))
			require.ErrorIs(t, err, serve.ErrSummaryLost)
			require.False(t, w.read(id, l, g).whole())
			w.pass(lazyEvery, lazyEvery, nil)
			w.served(id, l, w.last(6*hour, step))
		})
	}
}
