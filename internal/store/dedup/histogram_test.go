package dedup

import (
	"testing"

	"github.com/stretchr/testify/require"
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
