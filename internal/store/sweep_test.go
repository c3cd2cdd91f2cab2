package store_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestASweepThatSeveralPrimariesLogCountsOnce(t *testing.T) {
	sh := storetest.New(t)
	sh.Append(named("m"), 100, 1)
	for i, number := range []uint64{0, 1, 1, 0, 1, 2, 2, 1} {
		sh.Entry((&batch.Upkeep{Floor: int64(i), Sweep: number}).Append(nil))
		require.Equal(t, int64(i), sh.Floor())
		require.True(t, sh.IsLive(named("m")))
	}
	sh.Entry((&batch.Upkeep{Sweep: 3}).Append(nil))
	require.False(t, sh.IsLive(named("m")))
}

func TestOnlySeriesThatAreOverRetireEarly(t *testing.T) {
	sh, now := storetest.New(t), time.Now()
	ago := func(seconds int64) int64 { return now.UnixMilli() - seconds*1000 }
	ends := map[string]bool{}
	write := func(name string, over bool, from batch.Sender, last float64, times ...int64) {
		ends[name] = over
		sh.Write(func(b *batch.Builder) {
			ref := b.Define(named(name))
			b.From(from)
			for _, at := range times[:len(times)-1] {
				b.Float(ref, ago(at), 1)
			}
			b.Float(ref, ago(times[len(times)-1]), last)
		})
	}
	var plain batch.Sender
	write("marked", true, plain, staleMarker, 115, 100)
	write("history", true, plain, 1, 20015, 20000)
	write("seen once", true, plain, 1, 400)
	write("restored", true, batch.Sender{Replica: batch.History}, 1, 415, 400)
	write("restored and sent since", false, batch.Sender{Replica: batch.History}, 1, 445, 430)
	write("restored and sent since", false, plain, 1, 400)
	write("slow", false, plain, 1, 235, 115)
	write("new and slow", false, plain, 1, 115)
	write("sender away", false, plain, 1, 415, 400)
	write("one failed scrape", false, plain, staleMarker, 220, 100)
	write("owned", false, processOf(1), 1, 400)
	write("back after the first search", false, plain, staleMarker, 115, 100)
	write("back after the second", false, plain, staleMarker, 115, 100)

	confirmed, found := sh.Ended(now, nil)
	require.Empty(t, confirmed)
	sh.Append(named("back after the first search"), ago(90), staleMarker)
	confirmed, _ = sh.Ended(now, found)
	sh.Append(named("back after the second"), ago(0), 1)
	sh.Entry((&batch.Upkeep{Floor: math.MinInt64, Ended: confirmed}).Append(nil))
	sh.Reopen()
	for name, over := range ends {
		require.Equal(t, !over, sh.IsLive(named(name)), name)
	}
	require.Zero(t, sh.Sweeps())

	next := sh.Append(named("next"), ago(0), 1).Refs[0]
	require.Equal(t, confirmed[0].Ref.Slot(), next.Slot())
	require.NotEqual(t, confirmed[0].Ref, next)
}

func TestReplicasThatDifferBelowTheFloorRetireTheSameSeries(t *testing.T) {
	var next []batch.Ref
	for _, compacts := range []bool{true, false} {
		sh := storetest.New(t)
		ref := sh.Append(named("m"), 1, 1).Refs[0]
		sh.Flush()
		sh.Sweep(10)
		if compacts {
			sh.Flush()
			require.NoError(t, sh.Compact())
			require.Zero(t, sh.Usage().Files)
		}
		sh.Append(named("m"), 20, 1)
		sh.Entry(batch.Stamp{}.Append(nil, deleteAll(15, 25)))
		// The primary still has the sample at 1.
		sh.Entry((&batch.Upkeep{Ended: []batch.Ending{{Ref: ref, Newest: 1}}}).Append(nil))
		next = append(next, sh.Append(named("other"), 30, 1).Refs[0])
	}
	require.Equal(t, next[0], next[1])
}

func TestASweepInPartsRetiresWhatAWholeOneDoes(t *testing.T) {
	const series = 3*store.RetiredAtOnce + 100
	whole, parted := storetest.New(t), storetest.New(t)
	write := func(at int64, isSent func(i int) bool) (refs [2][]batch.Ref) {
		for k, sh := range []*storetest.Shard{whole, parted} {
			refs[k] = sh.Write(func(b *batch.Builder) {
				for i := range series {
					if isSent(i) {
						b.Float(b.Define(labels.FromStrings("__name__", "m", "pod", strconv.Itoa(i))), at, 1)
					}
				}
			}).Refs
		}
		return refs
	}
	first := write(1, func(int) bool { return true })
	for number := uint64(1); number <= 3; number++ {
		write(1+int64(number), func(i int) bool { return i%5 == 0 })
		whole.Entry((&batch.Upkeep{Sweep: number}).Append(nil))
		for u := (batch.Upkeep{Sweep: number}); u.Part.End != math.MaxUint32; {
			before := parted.Usage().Series
			u.Part = parted.NextPart(u.Part.End)
			parted.Entry(u.Append(nil))
			require.LessOrEqual(t, before-parted.Usage().Series, int64(store.RetiredAtOnce))
			parted.Reopen()
		}
		parted.Entry((&batch.Upkeep{Sweep: number - 1, Part: batch.SlotRange{First: 1, End: series}}).Append(nil)) // of a former primary
		require.Equal(t, number, parted.Sweeps())
		require.Equal(t, whole.Usage().Series, parted.Usage().Series)
	}
	require.EqualValues(t, (series+4)/5, parted.Usage().Series)
	for i, ref := range write(9, func(int) bool { return true })[1] {
		require.Equal(t, first[1][i].Slot(), ref.Slot())
		require.Equal(t, i%5 == 0, ref == first[1][i], "only a series that has stayed keeps its ref")
	}
}
