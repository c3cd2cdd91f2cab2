package operate

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/backup"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/wire"
)

// widths is a frame.Sink that lists how many buckets each histogram has.
type widths []int

func (w *widths) Add(s *frame.Series) error {
	for _, h := range s.H {
		*w = append(*w, len(h.PositiveBuckets))
	}
	return nil
}

func (*widths) Describe(frame.Metadata) error { return nil }

// backUpWidths returns a backup of the cluster, and the widths of the histograms in it.
func backUpWidths(c rig.Client) (dir string, m *backup.Manifest, found widths) {
	dir = filepath.Join(c.T.TempDir(), "backup")
	require.Zero(c.T, c.Run("backup", dir).Code)
	m, err := backup.Open(dir)
	require.NoError(c.T, err)
	require.NoError(c.T, backup.Read(c.T.Context(), dir, m, &found))
	return dir, m, found
}

func TestVeryWidePaddingIsNotLoaded(t *testing.T) {
	rig.Parallel(t)
	const wide = 5000
	now := rig.Now(minute)
	start := func() rig.Client { return rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4").Client }
	gauges := func(buckets ...[]float64) promql.Series {
		s := promql.Series{Metric: rig.Labels("h")}
		for i, counts := range buckets {
			s.Histograms = append(s.Histograms, promql.HPoint{T: now - minute + int64(i), H: &histogram.FloatHistogram{
				CounterResetHint: histogram.GaugeType, Schema: 8, Count: wide, PositiveSpans: []histogram.Span{{Length: uint32(len(counts))}}, PositiveBuckets: counts,
			}})
		}
		return s
	}
	full, narrow, padded := slices.Repeat([]float64{1}, wide), []float64{wide}, append([]float64{wide}, make([]float64, wide-1)...)

	c := start()
	load(c, 0, "import", writeBlock(t, t.TempDir(), []promql.Series{gauges(full, narrow)}, nil))
	_, _, got := backUpWidths(c)
	require.Equal(t, widths{wide, 1}, got, "an import")

	c = start()
	c.Write(gauges(full, padded))
	dir, m, _ := backUpWidths(c)
	for _, want := range []widths{{wide, wide}, {wide, 1}} {
		c = start()
		load(c, 0, "restore", dir)
		_, _, got = backUpWidths(c)
		require.Equal(t, want, got, "a restore, where the empty buckets are known to be the sender's: %t", m.Listed)
		m.Listed = false // as 0.2.0 wrote it
		manifest, err := json.Marshal(m)
		require.NoError(t, err)
		require.NoError(t, wire.WriteFile(filepath.Join(dir, "manifest"), "TMBK", 1, manifest))
	}
}
