package store_test

import (
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func oneSample(lset labels.Labels, t int64) []byte {
	var b batch.Builder
	b.Float(b.Define(lset), t, 1)
	return b.Append(nil)
}

func deleteAll(mint, maxt int64) []byte {
	return (&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: mint, MaxT: maxt}).Append(nil)
}

func TestOnlyEntriesThatNameTheLastDeletionTakeEffect(t *testing.T) {
	everything := deleteAll(math.MinInt64, math.MaxInt64)
	for name, second := range map[string][]byte{"it finds samples": everything, "it only moves the fence": new(batch.Deletion).Append(nil)} {
		t.Run(name, func(t *testing.T) {
			sh := storetest.New(t)
			under := func(fence uint64, entry []byte) batch.Result {
				return sh.Entry(batch.Stamp{Fence: fence}.Append(nil, entry))
			}
			require.False(t, under(0, oneSample(named("m"), 1)).Fenced)
			require.False(t, under(0, everything).Fenced)
			first := sh.Position().Index
			require.False(t, under(first, oneSample(named("other"), 1)).Fenced)
			require.False(t, under(first, second).Fenced)
			fence := sh.Position().Index
			sh.Reopen()

			require.False(t, under(fence, oneSample(named("m"), 2)).Fenced)
			for _, stale := range []uint64{0, first, fence + 1} {
				for _, late := range [][]byte{oneSample(named("m"), 1), everything} {
					got := under(stale, late)
					require.Equal(t, batch.Result{Fenced: true, Fence: fence, FenceAge: got.FenceAge}, got)
				}
			}
			require.Equal(t, []int64{2}, storedOf(t, sh, "m").T)
		})
	}
}

func TestADeletionThatFindsNothingKeepsSummariesGoing(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(named("m"), 1, 1)
	since := sh.Position()
	sh.Entry(batch.Stamp{}.Append(nil, new(batch.Deletion).Append(nil)))
	_, listed := sh.Rewrites(nil, "m", since)
	require.True(t, listed)
}

func TestADeletionThatMayBeUndoneDoesNotPassForNothingToDelete(t *testing.T) {
	sh, all := storetest.New(t), deleteAll(math.MinInt64, math.MaxInt64)
	sh.Append(named("m"), 1, 1)
	sh.Entry(all)
	for _, want := range []bool{true, false} {
		found, err := sh.PrepareDeletion(t.Context(), all)
		require.NoError(t, err)
		require.Equal(t, want, found)
		sh.Flush()
	}
}

func TestHistoriesThatGoOnFromOneStateGiveDifferentRefs(t *testing.T) {
	lost, restored := storetest.New(t), storetest.New(t)
	ref := lost.Entry(batch.Stamp{Salt: 1}.Append(nil, oneSample(named("staging"), 1))).Refs[0]
	restored.Entry(batch.Stamp{Salt: 2}.Append(nil, oneSample(named("billing"), 1)))
	require.Equal(t, []batch.Reject{{Cause: batch.UnknownRef}}, restored.Write(func(b *batch.Builder) { b.Float(ref, 2, 8) }).Rejects)
}

func TestReplicasKeepTheSameMetadataWhateverTheirMemory(t *testing.T) {
	var b batch.Builder
	for _, name := range []string{"a", "b", "c"} {
		b.Metadata(name, metadata.Metadata{Help: strings.Repeat("x", 800)})
	}
	for _, memory := range []int64{1000, 1 << 20} {
		s, err := store.Open(t.TempDir(), store.Options{MaxMetadataBytes: memory})
		require.NoError(t, err)
		sh := storetest.Open(t, s, 0)
		sh.Entry(batch.Stamp{MetadataCapacity: 2000}.Append(nil, b.Append(nil)))
		require.Len(t, sh.Metadata(""), 2)
		require.NoError(t, s.Close())
	}
}
