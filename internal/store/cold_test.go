package store_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestAFileShrinksOnceNoPanelOfAMonthReadsIt(t *testing.T) {
	const hour = 3600_000
	sh, r := storetest.New(t), rand.New(rand.NewPCG(1, 1))
	var values [5]float64
	for at := int64(0); at < 4*hour; at += 15_000 {
		sh.Write(func(b *batch.Builder) {
			for i := range values {
				values[i] += float64(r.IntN(1 << r.IntN(12)))
				b.Float(b.Define(labels.FromStrings("__name__", "m"+strconv.Itoa(i/4), "id", strconv.Itoa(i))), at, values[i])
			}
		})
	}
	sizeAt := func(now int64) int64 {
		sh.Append(labels.FromStrings("__name__", "clock"), now, 1)
		sh.Flush()
		before := retained(t, sh)
		require.NoError(t, sh.Compact())
		sh.Reopen()
		require.Equal(t, before, retained(t, sh))
		return sh.Usage().Bytes
	}
	hot := sizeAt(4 * hour)
	require.Greater(t, sizeAt(32*24*hour+3*hour), hot)
	require.Less(t, sizeAt(32*24*hour+5*hour), hot*9/10)
}
