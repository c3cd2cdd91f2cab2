package store_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// retained lists every sample that a shard would answer with.
func retained(t *testing.T, sh *storetest.Shard) map[string]float64 {
	found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	all := map[string]float64{}
	for _, s := range found {
		var samples store.Samples
		require.NoError(t, sh.Load(s, math.MinInt64, math.MaxInt64, &samples))
		for i, at := range samples.T {
			all[fmt.Sprint(sh.Labels(s), at)] = samples.V[i]
		}
	}
	return all
}

func TestADeletionChangesAPairsStateWhateverIsHeldBelowTheFloor(t *testing.T) {
	tidy, lazy := storetest.New(t), storetest.New(t)
	for _, sh := range []*storetest.Shard{tidy, lazy} {
		remove := func(from, to int64) {
			sh.Entry((&batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: from * 1000, MaxT: to * 1000}).Append(nil))
		}
		for _, s := range scrapes(1, 10, 10, 10) {
			offer(sh, "m", s)
		}
		sh.Flush()
		for _, s := range scrapes(1, 100, 200, 10) {
			offer(sh, "m", s)
		}
		sh.Sweep(50_000)
		if sh == tidy {
			sh.Flush()
			require.NoError(t, sh.Compact())
		}
		remove(95, 130)
		remove(60, 139)
		for _, s := range scrapes(2, 131, 131, 10) {
			offer(sh, "m", s)
		}
	}
	require.Equal(t, retained(t, lazy), retained(t, tidy))
}

// One replica drops expired samples as soon as it can, and the other never does.
func TestReplicasAgreeWhateverTheyStillHoldBelowTheFloor(t *testing.T) {
	for seed := range suite.Size[uint64](3, 20) * *seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			rng, tidy, lazy := rand.New(rand.NewPCG(seed, 1)), storetest.New(t), storetest.New(t)
			var now, floor int64
			for step := range 150 {
				var entry []byte
				name := fmt.Sprint("m", rng.IntN(4))
				now += 15_000
				switch rng.IntN(12) {
				case 0, 1:
					floor = max(floor, now-rng.Int64N(120_000))
					entry = (&batch.Upkeep{Floor: floor, Sweep: tidy.Sweeps() + rng.Uint64N(2)}).Append(nil)
				case 2, 3:
					from := now - rng.Int64N(200_000)
					ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", name)}
					entry = (&batch.Deletion{Selectors: [][]*labels.Matcher{ms}, MinT: from, MaxT: from + rng.Int64N(200_000)}).Append(nil)
				case 4:
					_, ended := []*storetest.Shard{tidy, lazy}[rng.IntN(2)].Ended(time.Now(), nil)
					entry = (&batch.Upkeep{Ended: ended}).Append(nil)
				default:
					var b batch.Builder
					sample := storetest.Sample{Labels: named(name)}
					if name < "m2" {
						sample.Replica = []string{"", "a", "b"}[rng.IntN(3)]
					}
					ref := b.Define(sample.Stream())
					b.Float(ref, now-rng.Int64N(2)*rng.Int64N(150_000), float64(step))
					entry = b.Append(nil)
				}
				require.Equal(t, lazy.Entry(entry), tidy.Entry(entry), "step %d", step)
				require.Equal(t, lazy.Usage().Series, tidy.Usage().Series, "step %d", step)
				if rng.IntN(2) == 0 {
					tidy.Flush()
					require.NoError(t, tidy.Compact())
				}
			}
			require.Equal(t, retained(t, lazy), retained(t, tidy))
		})
	}
}

func TestAShortRetentionKeepsLittleExpiredData(t *testing.T) {
	const every, retention = 20_000, 20 * 60_000
	sh, began := storetest.New(t), time.Now().UnixMilli()
	for now := began; now < began+3*retention; now += every {
		sh.Append(named("m"), now, 1)
		sh.Sweep(now - retention)
		sh.Flush()
		require.NoError(t, sh.Compact())
		require.LessOrEqual(t, sh.Usage().Samples, int64(retention/every*5/4), "after %d ms", now-began)
	}
}
