package keys

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
)

// BenchmarkResolve times one primary's frames, with tables and entries of the sizes that two loads give them.
func BenchmarkResolve(b *testing.B) {
	b.Run("fleet", func(b *testing.B) { benchmarkResolve(b, 341, 12_000, 90) })
	b.Run("estate", func(b *testing.B) { benchmarkResolve(b, 171, 100_000, 20) })
}

func benchmarkResolve(b *testing.B, shards, series, perEntry int) {
	random := suite.Rand(b)
	tables := make([]Table, shards)
	frames, sent := make([]batch.Frame, 120), make([]batch.Keys, 120)
	for i := range sent {
		sent[i].Checks = make([]uint64, shards)
	}
	for shard := range tables {
		known := learnSome(random, &tables[shard], series/2+random.IntN(series))
		for i := range frames {
			var p batch.Packer
			for place := range perEntry {
				key := known[(i*perEntry+place)%len(known)].Key
				p.Float(batch.KeyedRef(key.Short, uint32(shard)), 0, float64(random.IntN(1000)))
				sent[i].Checks[shard] += Term(key.Tail, uint32(shard), place)
			}
			frames[i] = append(frames[i], batch.Entry{Shard: cluster.ShardID(shard), Data: p.Append(nil)})
		}
	}
	var r Resolver
	before := cpuTime(b)
	for b.Loop() {
		for i, frame := range frames {
			entries, err := r.Resolve(frame, &sent[i], func(entry int) *Table { return &tables[entry] })
			require.NoError(b, err)
			require.Len(b, entries[0].Floats, perEntry)
		}
	}
	b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N*len(frames)*shards*perEntry), "cpu-ns/sample")
}

// learnSome teaches a few series at a time, so that the table ends at any load.
func learnSome(random *rand.Rand, t *Table, series int) []batch.KnownSeries {
	known := make([]batch.KnownSeries, series)
	for i := range known {
		known[i] = batch.KnownSeries{Key: Key{random.Uint64(), random.Uint64()}.Series(), Ref: batch.MakeRef(uint32(i), 1)}
	}
	for from := 0; from < series; from += 100 {
		t.Learn(known[from:min(from+100, series)])
	}
	return known
}

func cpuTime(b *testing.B) time.Duration {
	var u syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
