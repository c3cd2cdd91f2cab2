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

// outages returns a world of up alone. The target is down for both replicas at times, and at others for the first. The second has the trouble.
func outages(seed uint64, has trouble) *world {
	const never = math.MaxInt64
	r := rand.New(rand.NewPCG(seed, 4))
	every := []int64{2000, 5000, 15_000, 60_000}[seed%4]
	w := &world{has: has, first: every, second: every, change: never, retire: never, delete: never, end: 130 * every}
	some := func(from, longest int64) span {
		from = from*every + r.Int64N(20*every)
		return span{from, from + every + r.Int64N(longest*every)}
	}
	down, again, lost, away := some(20, 8), some(40, 3), some(35, 8), some(20, 50)
	for replica := range 2 {
		w.ids = append(w.ids, uint32(r.Int32N(1<<20))<<5|uint32(replica)<<2|3)
		flush := r.Int64N(5000)
		for t := r.Int64N(every); t < w.end; t += every {
			s := sent{replica: replica, t: t + r.Int64N(3), v: 1, arrives: (t+flush+5002)/5000*5000 - flush}
			if s.failed = down.has(t) || again.has(t) || replica == 0 && lost.has(t); s.failed {
				s.v = 0
			}
			switch {
			case replica == 0 || !away.has(s.arrives):
			case has&restarts != 0:
				continue
			case has&anyOrder != 0:
				s.arrives = away.to + r.Int64N(10_000)
			default:
				s.arrives = away.to
			}
			w.sent = append(w.sent, s)
		}
	}
	slices.SortStableFunc(w.sent, func(a, b sent) int { return cmp.Compare(a.arrives, b.arrives) })
	return w
}

// outcome has what is wrong with the samples that such a world stores, by kind.
type outcome struct{ hole, falseZero, lostZero error }

func playOutages(t *testing.T, seed uint64, has trouble) (o outcome) {
	w := outages(seed, has)
	sh, err := w.play(pair.New, 0, nil)
	require.NoError(t, cmp.Or(err, w.checkOnce(sh)), "seed %d", seed)
	for i := 1; i < len(sh.stored); i++ {
		if a, b := sh.stored[i-1], sh.stored[i]; b.t-a.t > 2*w.first-10 {
			o.hole = fmt.Errorf("nothing is stored between %v and %v", a.sent, b.sent)
		}
	}
	var last [2]sent
	for _, s := range slices.SortedStableFunc(slices.Values(w.sent), func(a, b sent) int { return cmp.Compare(a.t, b.t) }) {
		zeroIn := func(from, to int64) bool {
			return slices.ContainsFunc(sh.stored, func(k kept) bool { return k.failed && from <= k.t && k.t <= to })
		}
		own, other := last[s.replica], last[1-s.replica]
		if !s.failed && !own.failed && s.t-own.t < w.first*3/2 && zeroIn(own.t, s.t) {
			o.falseZero = fmt.Errorf("a 0 is stored between %v and %v", own, s)
		}
		if s.failed && other.failed && s.t-other.t <= w.first/2 && !zeroIn(other.t-w.first-5, s.t+w.first+5) {
			o.lostZero = fmt.Errorf("no 0 is stored near %v and %v", other, s)
		}
		last[s.replica] = s
	}
	return o
}

// What seldom goes wrong in these worlds is in TestKnownAnOutageIsSeldomOffByAScrapeOrTwo.
func TestAStandbyThatIsAwayCostsNoTrueZero(t *testing.T) {
	t.Parallel()
	for seed := range *worlds {
		down, cutOff := playOutages(t, seed, restarts), playOutages(t, seed, oneCutOff)
		require.NoError(t, cmp.Or(down.lostZero, down.falseZero, cutOff.lostZero, cutOff.hole), "seed %d", seed)
	}
}

// The writer's zeros are still queued or held when the standby is back.
func TestAStandbysFirstSuccessLeavesNoHole(t *testing.T) {
	for _, seed := range []uint64{0, 9, 49, 80, 125, 585} {
		require.NoError(t, playOutages(t, seed, restarts).hole, "seed %d", seed)
	}
}
