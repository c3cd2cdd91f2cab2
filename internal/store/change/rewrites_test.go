package change

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

// noted is a rewrite as a plain log would keep it.
type noted struct {
	series int
	time   int64
	index  uint64
}

func metricOf(series int) string { return strconv.Itoa(series % 3) }

// requireCovers checks that a reader at some index hears of every later rewrite, and of no series that has had none.
func requireCovers(t *testing.T, rs *Rewrites[int, int], log []noted, metric string, since uint64) (complete bool) {
	got, complete := rs.Since(nil, metric, since)
	if !complete {
		return false
	}
	changed := map[int]bool{}
	for _, n := range log {
		if n.index <= since || metricOf(n.series) != metric {
			continue
		}
		changed[n.series] = true
		covers := func(w Rewrite[int]) bool { return w.Series == n.series && w.MinT <= n.time && n.time <= w.MaxT }
		if !slices.ContainsFunc(got, covers) {
			t.Fatalf("%+v is missing after %d", n, since)
		}
	}
	for _, w := range got {
		require.True(t, changed[w.Series], "%+v after %d", w, since)
	}
	return true
}

func encodeAndRead(t *testing.T, rs *Rewrites[int, int]) Rewrites[int, int] {
	r := wire.NewReader(rs.Append(nil, func(dst []byte, series int) []byte { return binary.AppendUvarint(dst, uint64(series)) }))
	read := ReadRewrites(r, func(r *wire.Reader) (id, series int) {
		series = int(r.Uvarint())
		return -series, series
	})
	require.NoError(t, r.Err())
	return read
}

func TestRewritesCoverAPlainLogAcrossFoldsSweepsAndRestarts(t *testing.T) {
	var (
		quick, slow Rewrites[int, int] // slow never calls Again
		log         []noted
		answers     int
	)
	rng := rand.New(rand.NewPCG(1, 2))
	for index := uint64(1); index <= 12_000; index++ {
		for range rng.IntN(4) {
			n := noted{series: int(index/500) + rng.IntN(20), time: rng.Int64N(1 << 20), index: index}
			log = append(log, n)
			w := Rewrite[int]{n.series, n.time, n.time}
			slow.Add(metricOf(n.series), index, -n.series, w)
			if !quick.Again(index, -n.series, n.time, n.time) {
				quick.Add(metricOf(n.series), index, -n.series, w)
			}
		}
		if index%1000 == 0 {
			quick.Sweep(index)
			slow.Sweep(index)
		}
		if index%3700 == 0 {
			saved := quick.Folded()
			quick, slow = encodeAndRead(t, &saved), encodeAndRead(t, &saved)
		}
		if index%50 != 0 {
			continue
		}
		metric, since := metricOf(rng.IntN(3)), index-rng.Uint64N(min(index, 4000))
		want, _ := slow.Since(nil, metric, since)
		got, _ := quick.Since(nil, metric, since)
		require.Equal(t, want, got)
		if requireCovers(t, &quick, log, metric, since) {
			answers++
		}
	}
	require.Greater(t, answers, 150)
	require.False(t, quick.Again(12_001, 0, 0, 0), "a sweep forgets a series together with its last rewrite")
}

func TestAFoldedCopyOfRewritesStaysAsItWas(t *testing.T) {
	var rs Rewrites[int, int]
	rs.Add("m", 1, 7, Rewrite[int]{70, 5, 5})
	rs.Add("m", 2, 8, Rewrite[int]{80, 6, 6})
	rs.Again(3, 7, 9, 9)
	saved := rs.Folded()
	rs.Again(3, 7, 1, 1)
	rs.Add("m", 4, 9, Rewrite[int]{90, 2, 2})
	got, _ := saved.Since(nil, "m", 0)
	require.Equal(t, []Rewrite[int]{{80, 6, 6}, {70, 5, 9}}, got)
}

func TestTwoSeriesUnderOneIDKeepTheirOwnRewrites(t *testing.T) {
	var rs Rewrites[int, int]
	rs.Add("m", 1, 7, Rewrite[int]{70, 5, 5})
	rs.Add("m", 1, 7, Rewrite[int]{71, 6, 6})
	rs.Add("n", 1, 7, Rewrite[int]{71, 7, 7})
	got, _ := rs.Since(nil, "m", 0)
	require.Equal(t, []Rewrite[int]{{70, 5, 5}, {71, 6, 6}}, got)
}
