package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// A real collision takes 2^40 hashes to find, so the labels of a live series are changed under its key.
func TestASeriesIsNotMergedWithARetiredOneOfTheSameKey(t *testing.T) {
	for _, filed := range []bool{false, true} {
		sh := emptyShard(t)
		sweep := func(floor int64) {
			require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, batch.Sweep(floor), nil))
		}
		writeOne(t, sh, 1, "a", 0)
		writeOne(t, sh, 1, "b", 0)
		sh.live.identities[0].labels = sh.live.keep(labels.FromStrings("__name__", "a", "with", "the same key"))
		for range retireAfter {
			sweep(0)
		}
		if filed {
			_, err := sh.Checkpoint()
			require.NoError(t, err)
		}
		require.Equal(t, []batch.Reject{{Cause: batch.Conflict}}, writeOne(t, sh, 1, "a", 0).Rejects)
		require.Empty(t, writeOne(t, sh, 1, "b", 0).Rejects)
		sweep(2)
		require.Empty(t, writeOne(t, sh, 1, "a", 0).Rejects, "the other is past retention")
	}
}

// An entry with one define leaves nothing to guess. The refs must not depend on that.
func TestDefinesGetTheSameRefsTogetherAsOneByOne(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	together, alone := emptyShard(t), emptyShard(t)
	apply := func(sh *Shard, entry []byte) (res batch.Result) {
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, &res))
		return res
	}
	define := func(sh *Shard, at int64, lsets ...labels.Labels) []batch.Ref {
		var b batch.Builder
		for _, lset := range lsets {
			b.Float(b.Define(lset), at, 1)
		}
		return apply(sh, b.Append(nil)).Refs
	}
	for at := range int64(300) {
		var (
			lsets []labels.Labels
			want  []batch.Ref
		)
		replica := []string{"", "", "a", "b"}[r.IntN(4)]
		for n := r.IntN(300); len(lsets) < 30; n += []int{1, 1, 1, 1, 0, 5}[r.IntN(6)] {
			series := labels.FromStrings("__name__", "m", "le", fmt.Sprint(n%7), "pod", fmt.Sprint(n/7))
			lsets = append(lsets, labels.NewBuilder(series).Set(batch.StreamLabel, replica).Labels())
			want = append(want, define(alone, at, lsets[len(lsets)-1])...)
		}
		require.Equal(t, want, define(together, at, lsets...))
		if r.IntN(5) == 0 {
			apply(together, batch.Sweep(0))
			apply(alone, batch.Sweep(0))
		}
	}
}

func TestALiveSeriesInItsOrderNeedsNoSearch(t *testing.T) {
	sh := emptyShard(t)
	writeOne(t, sh, 1, "a", 0)
	want := writeOne(t, sh, 1, "b", 0).Refs[0]
	r := recognizer{live: &sh.live}
	r.identify(labels.FromStrings("__name__", "a"))
	clear(sh.live.byKey)
	key, slot := r.identify(labels.FromStrings("__name__", "b"))
	require.Equal(t, keyOf(labels.FromStrings("__name__", "b")), key)
	require.Equal(t, want.Slot(), slot)
}
