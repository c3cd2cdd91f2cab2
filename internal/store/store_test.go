package store_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func named(name string) labels.Labels { return labels.FromStrings("__name__", name) }

func entryOf(lset labels.Labels, t int64, v float64) []byte {
	var b batch.Builder
	b.Float(b.Define(lset), t, v)
	return b.Append(nil)
}

func TestTheFirstValueStaysWhereverItLies(t *testing.T) {
	sh := storetest.New(t)
	ref := sh.AppendAll(named("g"), []int64{30, 60}, []float64{9, 1}).Refs[0]
	retireAndFlush := func() { sh.RetireAll(); sh.Reopen() }
	for _, move := range []func(){func() {}, sh.RetireAll, sh.Flush, retireAndFlush} {
		move()
		require.Equal(t, []batch.Reject{{Cause: batch.Conflict}}, sh.Append(named("g"), 30, 7).Rejects)
		require.Empty(t, sh.Append(named("g"), 30, 9).Rejects)
		got, err := dump(sh.Shard)
		require.NoError(t, err)
		require.Equal(t, []float64{9, 1}, got[named("g").String()][1])
	}
	require.Equal(t, []batch.Reject{{Cause: batch.UnknownRef}}, sh.Write(func(b *batch.Builder) { b.Float(ref, 90, 1) }).Rejects)
}

func TestAnUnpublishedFloorDeletesNothing(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(named("g"), 30, 9)
	sh.Flush()
	sh.Sweep(100)
	cp, err := sh.Checkpoint()
	require.NoError(t, err)
	require.NoError(t, sh.Compact())

	reopened := storetest.Open(t, sh.Store, sh.ID)
	require.ErrorIs(t, cp.Publish(), store.ErrClosed)
	got, err := dump(reopened.Shard)
	require.NoError(t, err)
	require.Equal(t, []float64{9}, got[named("g").String()][1])
}

func listed(t *testing.T, st *store.Store) []cluster.ShardID {
	ids, err := st.Shards()
	require.NoError(t, err)
	return ids
}

func TestAnEmptyShardHasNoFilesAndCanBeCopied(t *testing.T) {
	sh := storetest.New(t)
	sh.Flush()
	require.Empty(t, listed(t, sh.Store))
	e, err := sh.Export()
	require.NoError(t, err)
	copied, err := copyShard(t, e, sh.Store, nil)
	require.NoError(t, err)
	require.Equal(t, store.Usage{}, copied.Usage())
	require.Equal(t, []cluster.ShardID{7}, listed(t, sh.Store))
	require.NoError(t, sh.Store.Drop(7))
	require.Empty(t, listed(t, sh.Store))
	require.ErrorIs(t, copied.Verify(), store.ErrClosed)
}

func TestALateHistogramOutsideTheRangeDoesNotHideStats(t *testing.T) {
	sh := storetest.New(t)
	sh.AppendAll(named("g"), []int64{30, 20}, []float64{1, 2})
	sh.AppendHistogram(named("g"), 10, tsdbutil.GenerateTestHistogram(1), nil)
	found := liveSeries(sh.Shard)
	st, ok, err := sh.Stats(found[0], 15, 30)
	require.NoError(t, err)
	require.True(t, ok)
	require.Equal(t, 2, st.Count)
}

// TestHistoryCostsNoMemoryAndBoundedDisk replaces all series every half hour for two days, with a day of retention.
func TestHistoryCostsNoMemoryAndBoundedDisk(t *testing.T) {
	const period, day = 30 * 60_000, 48
	sh := storetest.New(t)
	var heap []float64
	for i := range int64(2*day + 1) {
		sh.Write(func(b *batch.Builder) {
			for j := range 200 {
				b.Float(b.Define(fleetLabels(int(i), j, 200)), i*period, 1)
			}
		})
		sh.Sweep((i - day) * period)
		sh.Flush()
		require.NoError(t, sh.Compact())
		if i%day == 8 || i == 2*day {
			heap = append(heap, liveHeap())
		}
		u := sh.Usage()
		require.LessOrEqual(t, u.Series, int64(400))
		require.LessOrEqual(t, u.Samples, int64(200*day*5/4))
		require.LessOrEqual(t, u.Files, int64(20))
	}
	require.Less(t, heap[2]-heap[0], float64(20*200*2*day), "under 20 bytes for each series that came and went")

	sh.RetireAll()
	sh.Sweep(3 * day * period)
	sh.Flush()
	require.NoError(t, sh.Compact())
	require.Zero(t, sh.Usage().Files)
}

func TestFilesStayFewWhenEachSpansTooMuchToMerge(t *testing.T) {
	sh := storetest.New(t)
	sh.Sweep(0)
	for i := range int64(60) {
		sh.Append(named("g"), i%2*1e10+i, 1)
		sh.Flush()
	}
	require.NoError(t, sh.Compact())
	require.LessOrEqual(t, sh.Usage().Files, int64(40))
	require.EqualValues(t, 60, sh.Usage().Samples)
}

func TestALongHistorySentBackwards(t *testing.T) {
	sh, ts := storetest.New(t), make([]int64, 20_000)
	for i := range ts {
		ts[i] = int64(len(ts) - i)
	}
	require.Empty(t, sh.AppendAll(named("g"), ts, make([]float64, len(ts))).Rejects)
	slices.Reverse(ts)
	got, err := dump(sh.Shard)
	require.NoError(t, err)
	require.Equal(t, ts, got[named("g").String()][0])
}

func TestTheChangeListKeepsMetricsApartAndKnowsItsLog(t *testing.T) {
	sh := storetest.New(t)
	for _, name := range []string{"quiet", "live", "late", "back"} {
		sh.Append(named(name), 600_000, 1)
	}
	sh.RetireAll()
	for _, name := range []string{"live", "late"} {
		sh.Append(named(name), 700_000, 1)
	}
	since := sh.Position()
	sh.Epoch++
	sh.Append(named("live"), 704_000, 1)
	sh.Append(named("late"), 1000, 1)
	sh.Append(named("back"), 704_000, 1)
	for name, want := range map[string]int64{"quiet": math.MaxInt64, "live": 704_000, "late": 1000, "": 1000} {
		got, ok := sh.Oldest(name, since)
		require.True(t, ok)
		require.Equal(t, want, got, name)
	}
	for name, want := range map[string]int{"quiet": 0, "live": 0, "late": 1, "back": 1, "": 2} {
		got, ok := sh.Rewrites(nil, name, since)
		require.True(t, ok)
		require.Len(t, got, want, name)
	}
	sh.Reopen()
	_, listed := sh.Rewrites(nil, "late", since)
	require.False(t, listed, "no checkpoint has the notes")
	got, listed := sh.Rewrites(nil, "late", sh.Position())
	require.True(t, listed)
	require.Empty(t, got)
	for _, pos := range []cluster.Position{{Epoch: 1, Index: since.Index + 1}, {Epoch: 2, Index: since.Index}, {Epoch: 2, Index: 1000}} {
		_, ok := sh.Oldest("live", pos)
		_, listed := sh.Rewrites(nil, "live", pos)
		require.False(t, ok || listed, pos)
	}
}

func TestMetadataIsKeptOnceAndBounded(t *testing.T) {
	sh := storetest.New(t)
	for i := range 40 {
		sh.Write(func(b *batch.Builder) {
			b.Metadata("steady", metadata.Metadata{Type: "gauge", Unit: "bytes", Help: "h"})
			b.Metadata("fickle", metadata.Metadata{Help: fmt.Sprint(i)})
		})
	}
	sh.Reopen()
	require.Equal(t, map[string][]metadata.Metadata{"steady": {{Type: "gauge", Unit: "bytes", Help: "h"}}}, sh.Metadata("steady"))
	require.Len(t, sh.Metadata("")["fickle"], 40, "any of them may still be sent, through a gateway that knows it")
	require.Empty(t, sh.Metadata("absent"))
	describe := func(from, to int) (sent []metadata.Metadata) {
		for i := from; i < to; i++ {
			sent = append(sent, metadata.Metadata{Help: fmt.Sprint(i)})
			sh.Write(func(b *batch.Builder) { b.Metadata("fickle", sent[i-from]) })
		}
		sh.Reopen()
		return sent
	}
	require.Equal(t, describe(40, 140)[100-64:], sh.Metadata("")["fickle"])
	for range 3 {
		sh.Sweep(0)
	}
	last := describe(140, 148)
	require.Equal(t, last, sh.Metadata("")["fickle"])

	for range 2 {
		sh.Sweep(0)
	}
	last = append(last, describe(148, 156)...)
	require.Equal(t, last, sh.Metadata("")["fickle"], "a gateway may not have passed the older ones on again yet")
	for i := 156; i < 170; i++ {
		for range 3 {
			sh.Sweep(0)
		}
		last = append(last, describe(i, i+1)...)
	}
	require.Equal(t, last[len(last)-8:], sh.Metadata("")["fickle"], "the last eight stay, however far apart they came")
}

func TestEntriesOfTheLastReleaseKeepEightDescriptions(t *testing.T) {
	sh := storetest.New(t)
	for i := range 40 {
		var b batch.Builder
		b.Metadata("fickle", metadata.Metadata{Help: fmt.Sprint(i)})
		entry := b.Append(nil)
		entry[0] = 2 // the version that 0.2.0 logged
		sh.Entry(entry)
	}
	require.Len(t, sh.Metadata("")["fickle"], 8)
}

// TestReadsSeeEveryAppliedSampleOnce runs readers against a writer, checkpoints and compaction. Round r writes the times
// 2r+1 and then 2r, late, to half of the series, while the other half idles long enough to retire.
func TestReadsSeeEveryAppliedSampleOnce(t *testing.T) {
	const series, rounds, shift = 40, 600, 8
	sh := storetest.New(t)
	active := func(id int, round int64) bool { return (round/shift+int64(id))%2 == 0 }
	read := func(round int64) error {
		found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "id", "")}, 0, math.MaxInt64)
		if round > shift && len(found) != series {
			return fmt.Errorf("%d series after round %d", len(found), round)
		}
		var got store.Samples
		for i := 0; i < len(found) && err == nil; i++ {
			var want []int64
			for at := range 2 * round {
				if active(len(sh.Labels(found[i]).Get("id")), at/2) {
					want = append(want, at)
				}
			}
			if err = sh.Load(found[i], 0, 2*round-1, &got); err == nil && !slices.Equal(want, got.T) {
				err = fmt.Errorf("%v has %v after round %d", sh.Labels(found[i]), got.T, round)
			}
		}
		return err
	}
	write := func(round int64) {
		sh.Write(func(b *batch.Builder) {
			for id := 1; id <= series; id++ {
				if active(id, round) {
					ref := b.Define(labels.FromStrings("__name__", "g", "id", fmt.Sprintf("%0*d", id, 0)))
					b.Float(ref, 2*round+1, 1)
					b.Float(ref, 2*round, 1)
				}
			}
		})
		sh.Sweep(0)
	}
	overlap(t, sh, rounds, write, read, read)
}

func TestFillingAGapInOrderStillFindsWhatIsStored(t *testing.T) {
	for _, flush := range []bool{false, true} {
		sh := storetest.New(t)
		stored, want := []int64{0, 50_000, 51_000, 900_000, 1_000_000}, []float64(nil)
		sh.AppendAll(named("g"), stored, make([]float64, len(stored)))
		if flush {
			sh.Flush()
		}
		for range 2 {
			want = nil
			for at := int64(0); at <= 1_000_000; at += 1000 {
				conflicts := slices.Contains(stored, at)
				require.Equal(t, conflicts, len(sh.Append(named("g"), at, 1).Rejects) > 0, at)
				want = append(want, 1)
				if conflicts {
					want[len(want)-1] = 0
				}
				if at == 400_000 { // into the stretch that is known to be vacant, and then back
					stored = append(stored, 420_000)
					require.Empty(t, sh.Append(named("g"), 420_000, 0).Rejects)
				}
			}
		}
		got, err := dump(sh.Shard)
		require.NoError(t, err)
		require.Equal(t, want, got[named("g").String()][1])
	}
}
