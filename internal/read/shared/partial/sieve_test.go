package partial

import (
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/wire"
)

// siftedRead follows sieves to a result, as a gateway does. fill gives a shard's table its values in each round.
// bytes is that of the largest round.
func siftedRead(t *testing.T, l *leaf.Leaf, g leaf.Grid, shards int, censusCost float64, fill func(table *Table, round, shard int)) (res Result, rounds, bytes int) {
	return siftedFrom(t, NewSieve(), l, g, shards, censusCost, fill)
}

func siftedFrom(t *testing.T, s *Sieve, l *leaf.Leaf, g leaf.Grid, shards int, censusCost float64, fill func(*Table, int, int)) (res Result, rounds, bytes int) {
	for ; ; rounds++ {
		replies, sent := NewReplies(l, g).Sift(s).Remember(true), 0
		replies.censusCost, replies.leastTables = censusCost, 1
		for shard := range shards {
			var received *Sieve
			if s != nil {
				r := wire.NewReader(s.Append(nil))
				received = ReadSieve(r, l, g)
				require.NoError(t, r.Done())
			}
			table := New(l, g).Sift(received)
			fill(table, rounds, shard)
			reply := table.Sifted().Append(nil)
			_, err := replies.Add(reply)
			require.NoError(t, err)
			sent += len(reply)
		}
		bytes = max(bytes, sent)
		var err error
		if s.Advises() {
			s, err = replies.NextSieve()
		} else if res, err = replies.Finish(false, free); errors.Is(err, ErrBand) {
			s, err = s.Retry(), nil
		} else {
			require.NoError(t, err)
			return res, rounds + 1, bytes
		}
		require.NoError(t, err)
	}
}

// shardsOf returns tables with a large group, a middling one and many small ones. A tenth of the values are absent.
func shardsOf(r *rand.Rand, l *leaf.Leaf, g leaf.Grid, shards, series int, draw func(*rand.Rand) float64) (tables []*Table) {
	for range shards {
		table := New(l, g)
		for i := range series / shards {
			s := &Steps{Grid: g, V: drawn(r, g.N, func(r *rand.Rand) float64 {
				if r.IntN(10) == 0 {
					return Absent()
				}
				return draw(r)
			})}
			zone := [...]string{"middling", strconv.Itoa(i % 700), "large"}[min(i%100/4, 2)]
			lset := labels.FromStrings("zone", zone, "pod", strconv.Itoa(r.Int()))
			table.Add(table.Group(l.GroupLabels(lset)), lset, s)
		}
		table.Pack()
		tables = append(tables, table)
	}
	return tables
}

func requireMerged(t *testing.T, got Result, l *leaf.Leaf, tables []*Table) (bytes int) {
	all := New(l, tables[0].grid)
	for _, table := range tables {
		all.Merge(table)
	}
	want, err := all.Finish()
	require.NoError(t, err)
	require.Equal(t, want.ErrorBound, got.ErrorBound)
	require.NoError(t, oracle.Diff(oracle.Answer{Matrix: got.Matrix}, oracle.Answer{Matrix: want.Matrix}, oracle.Tolerance{}))
	return len(all.Append(nil))
}

func quantileByZone(q float64) *leaf.Leaf { return sketching(leafOf(leaf.Quantile, "zone"), q).Exact() }

func TestASiftedQuantileIsExactAndMovesFewValues(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, g := rand.New(rand.NewPCG(1, 2)), leaf.Grid{Step: 10, N: 14}
			tables := shardsOf(r, quantileByZone(0), g, 4, 40_000, draw)
			for _, q := range []float64{0, 0.3, 0.5, 0.99, 1} {
				l := quantileByZone(q)
				for _, cost := range []float64{0, censusCost} {
					got, rounds, bytes := siftedRead(t, l, g, len(tables), cost, func(table *Table, _, shard int) { table.Merge(tables[shard]) })
					whole := requireMerged(t, got, l, tables)
					if cost == 0 {
						require.Equal(t, 3, rounds, "q=%v: a band from a census misses", q)
					}
					if name == "lognormal" && (q == 0.99 || cost == 0) {
						require.Less(t, bytes, whole/3, "q=%v", q)
					}
				}
			}
		})
	}
}

func TestSeriesAreSiftedAsTheyAreAdded(t *testing.T) {
	r, g, l := rand.New(rand.NewPCG(1, 2)), leaf.Grid{Step: 10, N: 6}, quantileByZone(0.9)
	series := shardsOf(r, leafOf(leaf.None), g, 2, 20_000, draws["odd"])
	got, _, _ := siftedRead(t, l, g, len(series), 0, func(table *Table, _, shard int) { table.Merge(series[shard]) })
	requireMerged(t, got, l, series)
}

func TestASiftedQuantileIsThatOfItsLastRound(t *testing.T) {
	r, g, l := rand.New(rand.NewPCG(1, 2)), leaf.Grid{Step: 10, N: 6}, quantileByZone(0.5)
	var history [][]*Table
	for _, name := range []string{"negative", "start times", "odd", "lognormal"} {
		history = append(history, shardsOf(r, l, g, 2, 20_000, draws[name]))
	}
	for i := range 2 * len(history) {
		changes := i / 2
		got, rounds, _ := siftedRead(t, l, g, 2, float64(i%2*censusCost), func(table *Table, round, shard int) { table.Merge(history[min(round, changes)][shard]) })
		require.GreaterOrEqual(t, rounds, min(changes+2, 3))
		requireMerged(t, got, l, history[min(rounds-1, changes)])
	}
}

func TestARefreshThroughTheLastBandsIsExact(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, g := rand.New(rand.NewPCG(3, 4)), leaf.Grid{Step: 10, N: 12}
			tables := shardsOf(r, quantileByZone(0), g, 2, 6000, draw)
			late := append(shardsOf(r, quantileByZone(0), g, 1, 60, draw), tables...)
			moved := append(shardsOf(r, quantileByZone(0), g, 1, 6000, draws["negative"]), tables...)
			for _, q := range []float64{0, 0.5, 0.99, 1} {
				l, bands := quantileByZone(q), (*Bands)(nil)
				for i, now := range [][]*Table{tables, late, late, moved, tables} {
					s, _ := bands.Sieve(g)
					got, rounds, bytes := siftedFrom(t, s, l, g, len(now), 0, func(table *Table, _, shard int) { table.Merge(now[shard]) })
					whole := requireMerged(t, got, l, now)
					bands = got.Bands
					if i == 1 || i == 2 {
						require.Equal(t, 1, rounds, "q=%v", q)
						require.True(t, name != "lognormal" || bytes < whole/2, "q=%v: %d bytes of %d", q, bytes, whole)
					}
				}
			}
		})
	}
}

func TestASketchIsNotSifted(t *testing.T) {
	r, g, l := rand.New(rand.NewPCG(1, 2)), leaf.Grid{Step: 10, N: 4}, sketching(quantileByZone(0), 0.9)
	exact, sketched := shardsOf(r, l, g, 4, 16_000, draws["pareto"]), shardsOf(r, l, g, 1, 8000, draws["pareto"])
	for from := range 3 { // It is there from the start, or comes in a later round.
		got, _, _ := siftedRead(t, l, g, 5, 0, func(table *Table, round, shard int) {
			if shard < 4 {
				table.Merge(exact[shard])
			} else if round >= from {
				table.Merge(sketched[0])
			}
		})
		require.Positive(t, got.ErrorBound)
		requireMerged(t, got, l, append(exact, sketched...))
	}
}
