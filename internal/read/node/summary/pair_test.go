package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// Two replicas are cut off and lose targets at random, so the shard takes samples and stale markers back. The oracle is
// shown what it has at each instant.
func TestSummariesFollowWhatAPairShows(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const targets = 4
			w, r := newWorld(t, 1, Config{}), rand.New(rand.NewPCG(seed, 0))
			sh, l := w.shards[0], overTime([]string{"_", "sum_over_time(_[5m])", "rate(_[5m])"}[seed%3], lookback, leaf.Sum)
			id := w.add(l, plan.Window{Step: 15 * second, Span: 20 * minute})
			type sample struct {
				target int
				t      int64
				v      float64
			}
			var (
				unsent    [2][]sample
				cutUntil  [2]int64
				lostUntil [2][targets]int64
				withdrawn int
			)
			w.pass(40*minute, 5*second, func() {
				for replica := range 2 {
					for target := range targets {
						switch lost := &lostUntil[replica][target]; {
						case (w.now()/(5*second)+int64(replica*target))%3 != 0 || w.now() < *lost:
						case r.IntN(25) == 0:
							*lost, unsent[replica] = w.now()+r.Int64N(10*minute), append(unsent[replica], sample{target, w.now() - int64(replica), stale()})
						default:
							unsent[replica] = append(unsent[replica], sample{target, w.now() - int64(replica), float64(w.now() - epoch)})
						}
					}
					if w.now() >= cutUntil[replica] {
						sh.Write(func(b *batch.Builder) {
							for _, s := range unsent[replica] {
								stream := storetest.Sample{Labels: instance(s.target), Replica: fmt.Sprint(replica)}.Stream()
								b.Float(b.Define(stream), s.t, s.v)
							}
						})
						unsent[replica] = nil
						if r.IntN(30) == 0 {
							cutUntil[replica] = w.now() + r.Int64N(8*minute)
						}
					}
				}
				withdrawn += w.believe(sh.Shard)
				last := w.now() - leaf.Mod(w.now(), 15*second)
				if w.now() > epoch+minute {
					require.NoError(t, w.compare(w.read(id, l, leaf.Between(last-12*minute, last, 15*second))))
				}
			})
			require.Positive(t, withdrawn)
		})
	}
}

// believe shows the oracle a shard's samples in place of those that it had, and returns in how many series some have gone.
func (w *world) believe(sh *store.Shard) (shrunk int) {
	found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(w, err)
	for _, s := range found {
		var samples store.Samples
		require.NoError(w, sh.Load(s, math.MinInt64, math.MaxInt64, &samples))
		now := &promql.Series{Metric: sh.Labels(s)}
		for i, t := range samples.T {
			now.Floats = append(now.Floats, promql.FPoint{T: t, F: samples.V[i]})
		}
		if was := w.written[now.Metric.String()]; was != nil && len(was.Floats) > 0 {
			if n := len(was.Floats); n > len(now.Floats) || was.Floats[n-1].T != now.Floats[n-1].T {
				shrunk++
			}
		}
		w.written[now.Metric.String()] = now
	}
	return shrunk
}
