package block

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimesComeBackWithAndWithoutVectorCode(t *testing.T) {
	can := spreads
	defer func() { spreads = can }()
	r := rand.New(rand.NewPCG(1, 2))
	var p packer
	for range 5000 {
		times := make([]int64, 1+r.IntN(MaxSamples))
		origin, jitter, share := r.Int64()>>r.IntN(64)-1<<40, int64(1)<<r.IntN(11), r.Float64()
		for i := range times {
			times[i] = origin + int64(i)*4000
			if r.Float64() < share {
				times[i] += r.Int64N(jitter)
			}
		}
		packed := p.appendTimes(nil, times)
		for _, spreads = range []bool{false, can} {
			var got Column
			in := NewInput(packed)
			got.read(&in, times[0], len(times), 0, len(times))
			require.NoError(t, in.Err())
			require.Equal(t, times, got[:len(times)])
		}
	}
}
