package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// dumpTimes reads no value, as count_over_time does.
func dumpTimes(sh *store.Shard, series []store.Series) (out [][]any, err error) {
	all := store.Range{MinT: math.MinInt64, MaxT: math.MaxInt64}
	var (
		list store.StripList
		r    store.StripReader
	)
	sh.Strips(&list, series, 0, all)
	err = sh.EachStrip(&r, list.Strips, all, func(int) error {
		out = append(out, []any{r.Mask, fmt.Sprint(r.T, r.Absent)})
		return nil
	})
	return out, err
}

// The file has a tile with lanes of each form and a hole, and a record with times of its own. The series stay live, so reads also
// go through what the shard remembers of the file.
func TestAFlippedBitInATileIsNeverServed(t *testing.T) {
	dir, r := t.TempDir(), rand.New(rand.NewPCG(1, 6))
	sh := storetest.Open(t, newReplica(t, dir).store, 7)
	for row := range 40 {
		at := int64(row)*15_000 + r.Int64N(40)
		values := []float64{7, float64(row*100 + r.IntN(90)), float64(r.IntN(1000)) / 100, r.Float64()}
		if row == 20 {
			values = values[:2]
		}
		sh.Write(func(b *batch.Builder) {
			for i, v := range values {
				b.Float(b.Define(labels.FromStrings("__name__", "m", "le", fmt.Sprint(i))), at, v)
			}
			b.Float(b.Define(named("lone")), at+r.Int64N(900), float64(r.IntN(1000)))
		})
	}
	sh.Flush()
	series, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	path := filepath.Join(dir, "0007", "00000001.seg")

	for name, read := range map[string]func(*store.Shard, []store.Series) ([][]any, error){
		"times": dumpTimes, "values": dumpTogether, "spared times": dumpSpared,
	} {
		want, err := read(sh.Shard, series)
		require.NoError(t, err)
		require.NotEmpty(t, want)
		refused := 0
		for at := range sizeOf(t, path) {
			bit := int(at % 8)
			flip(t, path, at, bit)
			if got, err := read(sh.Shard, series); err != nil {
				require.ErrorIs(t, err, store.ErrCorrupt)
				refused++
			} else {
				require.Equal(t, want, got, "%s, with byte %d damaged", name, at)
			}
			flip(t, path, at, bit)
		}
		require.Positive(t, refused, name)
	}
}
