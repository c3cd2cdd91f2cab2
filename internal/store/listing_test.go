package store

import (
	"io"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
)

// prepareLoosely makes the files of a deletion with their listings uncut, as 0.2.0 could leave them.
func prepareLoosely(t *testing.T, sh *Shard, d batch.Deletion) {
	_, err := sh.PrepareDeletion(t.Context(), d.Append(nil))
	require.NoError(t, err)
	r, err := sh.removalOf(&d)
	require.NoError(t, err)
	for f := range sh.rewrite.files {
		path, seg, err := sh.store.spool(func(w io.Writer) error {
			return f.Without(t.Context(), w, r, func(e segment.Entry) (segment.Range, error) { return e.Range, nil })
		})
		require.NoError(t, err)
		sh.rewrite.files[f] = spooled{path, seg}
	}
}

func TestDeletionsInPiecesLeaveEachSeriesListedOnce(t *testing.T) {
	for name, released := range map[string]bool{"by this build": false, "by 0.2.0": true} {
		t.Run(name, func(t *testing.T) {
			sh := emptyShard(t)
			apply := func(entry []byte) {
				require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, nil))
			}
			write := func(times ...int64) {
				var b batch.Builder
				for _, at := range times {
					b.Float(b.Define(labels.FromStrings("__name__", "m")), at, 1)
				}
				apply(b.Append(nil))
			}
			retire := func() {
				for range retireAfter {
					apply(batch.Sweep(math.MinInt64))
				}
				_, err := sh.Checkpoint()
				require.NoError(t, err)
			}
			listed := func(mint, maxt int64) int {
				found, err := sh.Select(nil, nil, mint, maxt)
				require.NoError(t, err)
				return len(found)
			}
			write(0, 50, 100)
			retire()
			write(-50, 101, 102)
			for i, r := range [][2]int64{{0, 50}, {51, 100}, {-60, -40}} {
				d := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: r[0], MaxT: r[1]}
				if released {
					d.ID = uint64(i + 1)
					prepareLoosely(t, sh, d)
				}
				apply(d.Append(nil))
			}
			require.Equal(t, 1, listed(-1000, 1000))
			retire()
			require.Equal(t, 1, listed(-1000, 1000))
			if !released {
				require.Zero(t, listed(0, 100))
			}
		})
	}
}
