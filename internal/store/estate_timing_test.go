package store_test

import (
	"flag"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store"
)

var (
	estateScale  = flag.Float64("estate-scale", 0, "measure the store under this share of the estate")
	estateShards = flag.Int("estate-shards", 128, "on so many shards")
	estateSlice  = flag.String("estate-slice", "", "with only these metrics")
	estateSeed   = flag.Uint64("estate-seed", 1, "with this seed")
)

// TestWhatTheEstateCosts is a benchmark, which needs the simulated clock. It logs what each minute of twenty costs.
func TestWhatTheEstateCosts(t *testing.T) {
	if *estateScale == 0 {
		t.Skip("needs -estate-scale, such as 0.01")
	}
	bubble.Test(t, func(t *testing.T) {
		n := newEstateNode(t, estate.Config{Seed: *estateSeed, Scale: *estateScale, Slice: *estateSlice}, *estateShards)
		n.scrape(time.Minute)
		t.Logf("%d series: %d ns for each, with its first samples", n.births, int(n.applying)/n.births)
		var heap float64
		for minute := 2; minute <= 20; minute++ {
			if minute == 11 {
				n.samples, n.applying = 0, 0
			}
			n.scrape(time.Minute)
			if minute > 10 {
				heap += n.heap() / 10 / float64(n.Series)
			}
			if minute%5 == 0 {
				n.sweep()
			}
			if minute%10 == 0 {
				t.Logf("checkpoint: %d ns a series", int(threadTime(t, n.checkpoint))/n.Series)
			}
		}
		t.Logf("%.0f bytes a series, %d ns a sample", heap, int(n.applying)/n.samples)
		t.Logf("opening: %d ns a series", int(threadTime(t, n.reopen))/n.Series)
	})
}

// TestWhatADayOfChurnCosts is a benchmark too. It logs every second hour.
func TestWhatADayOfChurnCosts(t *testing.T) {
	if *estateScale == 0 {
		t.Skip("needs -estate-scale, such as 0.001")
	}
	bubble.Test(t, func(t *testing.T) {
		n := newEstateNode(t, estate.Config{Seed: *estateSeed, Scale: *estateScale, Slice: *estateSlice}, *estateShards)
		n.churn(time.Hour)
		for hour := 3; hour <= 25; hour += 2 {
			n.births, n.samples, n.applying = 0, 0, 0
			upkeep := n.churn(2 * time.Hour)
			u := n.store.Stats()
			t.Logf("hour %d: %d live series, %d born; for each live one %.0f bytes of heap, and %d of %d files, of which %d are resident; "+
				"applying %v, upkeep %v, look-ups %v",
				hour, u.Series, n.births, n.heap()/float64(u.Series), u.Bytes/u.Series, u.Files, residentFileBytes()/u.Series,
				n.applying.Round(time.Millisecond), upkeep.Round(time.Millisecond), threadTime(t, n.lookUp).Round(time.Microsecond))
		}
	})
}

// TestWhatFilesCost is a benchmark too. It logs the CPU time of 80 minutes' checkpoints and merges, and that of opening the last.
func TestWhatFilesCost(t *testing.T) {
	if *estateScale == 0 {
		t.Skip("needs -estate-scale, such as 0.004 with -estate-shards 4")
	}
	bubble.Test(t, func(t *testing.T) {
		const periods = 8
		n := newEstateNode(t, estate.Config{Seed: *estateSeed, Scale: *estateScale, Slice: *estateSlice}, *estateShards)
		var checkpoints []int
		var merging time.Duration
		for range periods {
			for range 2 {
				n.scrape(store.MaxSweepEvery)
				n.sweep()
			}
			var took time.Duration
			runtime.GC() // The harness has left much garbage.
			for _, sh := range n.shards {
				var cp *store.Checkpoint
				took += threadTime(t, func() { cp = must(t, sh.Checkpoint) })
				merging += processTime(t, func() {
					took += threadTime(t, func() { require.NoError(t, cp.Publish()) })
					require.NoError(t, sh.Compact()) // or it waits for the store's own
				})
			}
			checkpoints = append(checkpoints, int(took)/n.Series)
		}
		u := n.store.Stats()
		t.Logf("ns a series: checkpoints %v, merges with publishing %d a period, opening %d; %d bytes a series in %d files, %.2f a sample",
			checkpoints, int(merging)/n.Series/periods, int(threadTime(t, n.reopen))/n.Series, u.Bytes/u.Series, u.Files, float64(u.Bytes)/float64(u.Samples))
	})
}

func must[T any](t *testing.T, f func() (T, error)) T {
	result, err := f()
	require.NoError(t, err)
	return result
}

// processTime includes the collector's.
func processTime(t *testing.T, work func()) time.Duration {
	var before, after unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
	work()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
	return time.Duration(after.Nano() - before.Nano())
}

// residentFileBytes returns those of this process' segments, or 0 on another system than Linux.
func residentFileBytes() (bytes int64) {
	maps, _ := os.ReadFile("/proc/self/smaps")
	for _, mapping := range regexp.MustCompile(`\.seg\n(?:.*\n)*?Rss: +([0-9]+) kB`).FindAllSubmatch(maps, -1) {
		kB, _ := strconv.ParseInt(string(mapping[1]), 10, 64)
		bytes += kB << 10
	}
	return bytes
}
