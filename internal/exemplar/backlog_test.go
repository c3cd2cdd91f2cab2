package exemplar

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestABacklogGivesWhatSingleExemplarsDo(t *testing.T) {
	rng := suite.Rand(t)
	var merged, single Table
	for range 100 {
		var entry []Series
		from, width := rng.Int64N(3000), 1+rng.Int64N(1000)
		for range rng.IntN(200) {
			f := fact{fmt.Sprint("m", rng.IntN(2)), from + rng.Int64N(width), strings.Repeat("x", 1+50*rng.IntN(3))}
			entry = append(entry, f.from(""))
			single.Add(f.from(""))
		}
		snapshot, saved := merged.Snapshot(), facts(&merged, 0, math.MaxInt64)
		merged.Add(entry...)
		require.Equal(t, facts(&single, 0, math.MaxInt64), facts(&merged, 0, math.MaxInt64))
		before := restore(t, snapshot)
		require.Equal(t, saved, facts(&before, 0, math.MaxInt64), "a snapshot never changes")
		capacity := single.Bytes() * 9 / 10
		require.Equal(t, single.Trim(capacity), merged.Trim(capacity))
		require.Equal(t, single.Bytes(), merged.Bytes())
	}
}

// Late exemplars that come one by one must not leave a series in ever more, or ever larger, chunks.
func TestMergesKeepChunksFull(t *testing.T) {
	var table Table
	const count = 5000
	for _, at := range rand.New(rand.NewPCG(1, 0)).Perm(count) {
		table.Add(fact{"m", int64(at), strings.Repeat("x", 32)}.from(""))
	}
	chunks := table.allSeries()[0].list
	require.Less(t, len(chunks), 3*int(table.Bytes())/chunkBytes)
	for _, chunk := range chunks {
		require.LessOrEqual(t, len(chunk), chunkBytes)
	}
}

// A table that is read from a checkpoint has other chunks. Which of two twins stays must not depend on those.
func TestABacklogOfTwinsGivesTheSameAfterACheckpoint(t *testing.T) {
	rng := suite.Rand(t)
	var table Table
	for range 50 {
		var entry []Series
		for range 100 {
			f := fact{"m", rng.Int64N(5000), strings.Repeat("x", 1+50*rng.IntN(2))}
			entry = append(entry, f.from([]string{"a", "b"}[rng.IntN(2)]))
		}
		restored := restore(t, table.Snapshot())
		restored.Add(entry...)
		table.Add(entry...)
		require.Equal(t, facts(&table, 0, math.MaxInt64), facts(&restored, 0, math.MaxInt64))
	}
}

// BenchmarkBacklog adds 480,000 exemplars of one series at once.
func BenchmarkBacklog(b *testing.B) {
	const count = 480_000
	ascending := make([]int64, count)
	for i := range ascending {
		ascending[i] = int64(i)
	}
	descending, shuffled := slices.Clone(ascending), slices.Clone(ascending)
	slices.Reverse(descending)
	rand.New(rand.NewPCG(1, 0)).Shuffle(count, func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for name, times := range map[string][]int64{"oldest_first": ascending, "newest_first": descending, "shuffled": shuffled} {
		s := Series{Labels: labels.FromStrings("__name__", "m")}
		for _, t := range times {
			s.Records = s.Records.Append(Exemplar{T: t, Labels: labels.FromStrings("trace_id", strings.Repeat("f", 32))}, 0)
		}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				new(Table).Add(s)
			}
		})
	}
}
