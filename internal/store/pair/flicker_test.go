package pair_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/pair"
)

// flickering returns a world of two replicas that are well, and of one series that comes and goes, as an alert does.
func flickering(seed uint64) *world {
	const never = math.MaxInt64
	r := rand.New(rand.NewPCG(seed, 3))
	every := []int64{2000, 3000, 5000, 15_000, 60_000}[seed%5]
	w := &world{first: every, second: every, change: never, retire: never, delete: never, end: 100 * every}
	some := func(tenths ...int64) int64 { return tenths[r.IntN(len(tenths))] * every * (70 + r.Int64N(60)) / 1000 }
	var present []span
	for t := every; t < 80*every; t = present[len(present)-1].to + some(6, 12, 20, 50, 100, 200) {
		present = append(present, span{t, t + some(6, 6, 10, 10, 12, 20, 50)})
	}
	for replica := range 2 {
		w.ids = append(w.ids, uint32(r.Int32N(1<<20))<<5|uint32(replica)<<2|3)
		had, flush := false, r.Int64N(5000)
		for t := r.Int64N(every); t < w.end; t += every {
			s := sent{replica: replica, series: 1, t: t, v: float64(t), arrives: (t+flush+4999)/5000*5000 - flush}
			if s.failed = !slices.ContainsFunc(present, func(p span) bool { return p.has(t) }); s.failed {
				s.v = staleMarker
			}
			if had || !s.failed {
				w.sent = append(w.sent, s)
			}
			had = !s.failed
		}
	}
	slices.SortStableFunc(w.sent, func(a, b sent) int { return cmp.Compare(a.arrives, b.arrives) })
	return w
}

// checkEnded requires that a series is in no answer once both replicas have been without it for an interval.
func (w *world) checkEnded(sh *shard) error {
	byTime := slices.SortedStableFunc(slices.Values(w.sent), func(a, b sent) int { return cmp.Compare(a.t, b.t) })
	var has [2]bool
	for i, s := range byTime {
		has[s.replica] = !s.failed
		until := w.end
		if i+1 < len(byTime) {
			until = byTime[i+1].t
		}
		if k, _ := sh.search(until); !has[0] && !has[1] && until-s.t > w.first && k > 0 && !sh.stored[k-1].failed {
			return fmt.Errorf("marker: neither replica has the series from %d to %d", s.t, until)
		}
	}
	return nil
}

func TestASeriesThatComesAndGoesKeepsItsMarkersAndSamples(t *testing.T) {
	t.Parallel()
	for seed := range 5 * *worlds {
		w := flickering(seed)
		sh, err := w.play(pair.New, 1, nil)
		require.NoError(t, cmp.Or(err, w.checkOnce(sh), w.checkNoLoss(sh, 1), w.checkEnded(sh)), "seed %d", seed)
	}
}
