package store

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

func TestAnEntryThatPanicsCostsOnlyItsShardsCopy(t *testing.T) {
	metric := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}
	write := func(name, pod string, at int64) []byte {
		var b batch.Builder
		b.Float(b.Define(labels.FromStrings("__name__", name, "pod", pod)), at, 1)
		return b.Append(nil)
	}
	for name, entry := range map[string][]byte{
		"a write, under the lock":     write("m", "new", 2),
		"a deletion, before the lock": (&batch.Deletion{Selectors: [][]*labels.Matcher{metric}, MaxT: 9}).Append(nil),
	} {
		t.Run(name, func(t *testing.T) {
			s, err := Open(t.TempDir(), Options{})
			require.NoError(t, err)
			defer s.Close()
			apply := func(sh *Shard, entry []byte) error {
				return sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, nil)
			}
			requireSeries := func(sh *Shard) {
				found, err := sh.Select(nil, metric, math.MinInt64, math.MaxInt64)
				require.NoError(t, err)
				require.Len(t, found, 1)
			}
			var shards [2]*Shard
			for id := range shards {
				shards[id], err = s.Open(cluster.ShardID(id))
				require.NoError(t, err)
				require.NoError(t, apply(shards[id], write("m", "old", 1)))
				checkpoint, err := shards[id].Checkpoint()
				require.NoError(t, err)
				require.NoError(t, checkpoint.Publish())
			}
			hit, other := shards[0], shards[1]

			hit.mu.Lock()
			hit.live.byName["m"] = math.MaxInt32 // the planted bug
			hit.mu.Unlock()
			require.ErrorIs(t, apply(hit, entry), ErrCorrupt)
			require.Equal(t, uint64(1), hit.Position().Index)
			_, err = hit.Select(nil, metric, math.MinInt64, math.MaxInt64)
			require.ErrorIs(t, err, ErrCorrupt)
			_, err = hit.Checkpoint()
			require.ErrorIs(t, err, ErrCorrupt)

			require.NoError(t, apply(other, write("m", "old", 2)))
			requireSeries(other)
			reopened, err := s.Open(0)
			require.NoError(t, err)
			requireSeries(reopened)
		})
	}
}
