package dedup

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

func TestBucketsWithTheirOwnTimesCostInProportionToTheirSamples(t *testing.T) {
	const replicas, buckets, scrapes = 4, 300, 8
	for name, timesOf := range map[string]func(bucket int64) (first, step, n int64){
		"each at its own offset": func(bucket int64) (int64, int64, int64) { return bucket, 15_000, scrapes },
		"one after another":      func(bucket int64) (int64, int64, int64) { return bucket * 1_000_000, 15_000, scrapes },
		"one far more often": func(bucket int64) (int64, int64, int64) {
			if bucket == 0 {
				return 0, 1000, 200 * scrapes
			}
			return 0, 200_000, scrapes
		},
	} {
		var family [][]Stream
		samples := 0
		for bucket := range int64(buckets) {
			var s Stream
			first, step, n := timesOf(bucket)
			for i := range n {
				s.T, s.V = append(s.T, first+i*step), append(s.V, 1)
			}
			family = append(family, []Stream{s, s, s, s})
			samples += replicas * len(s.T)
		}
		var c Chooser
		for bucket, runs := range c.Choose(family, false) {
			require.Equal(t, []Run{{To: len(family[bucket][0].T)}}, runs, name)
		}
		require.Less(t, c.compared, 10*replicas*samples, name)
	}
}

// A deletion of one bucket's range, a drop rule or lost batches leave the same holes in both replicas.
func TestABucketThatBothReplicasLackHidesNoOther(t *testing.T) {
	const scrapes, interval = 50, 15_000
	for seed := range uint64(suite.Size(300, 3000)) {
		rng := rand.New(rand.NewPCG(seed, 0))
		holes := map[int]bool{}
		for range 1 + rng.IntN(4) {
			first := 1 + rng.IntN(scrapes-2)
			for k := range min(1+rng.IntN(1<<rng.IntN(6)), scrapes-1-first) {
				holes[first+k] = true
			}
		}
		family := [][]Stream{make([]Stream, 2), make([]Stream, 2), make([]Stream, 2)}
		phase, jitter := rng.Int64N(interval), 1+rng.Int64N(2)*rng.Int64N(1500)
		for k := range scrapes {
			for rank := range int64(2) {
				at := int64(k)*interval + rank*phase + rng.Int64N(jitter)
				for bucket := range family {
					if s := &family[bucket][rank]; bucket > 0 || !holes[k] {
						s.T, s.V = append(s.T, at), append(s.V, float64(at))
					}
				}
			}
		}
		var shown []int64
		for _, run := range new(Chooser).Choose(family, false)[2] {
			shown = append(shown, family[2][run.Stream].T[run.From:run.To]...)
		}
		require.InDelta(t, scrapes, len(shown), 1, "seed %d", seed)
		for i := 1; i < len(shown); i++ {
			require.LessOrEqual(t, shown[i]-shown[i-1], 3*interval/2+2*jitter, "seed %d at %d", seed, shown[i])
		}
	}
}
