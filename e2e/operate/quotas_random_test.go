package operate

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

var quotaSeed = flag.Uint64("quota-seed", 1, "for TestAQuotaThatIsNeverPassedChangesNothing")

const (
	// Each place of the quota has pods that take turns in it, and return.
	quotaPlaces, podsPerPlace = 4, 3
	turnMinutes, turnSenders  = 90, 3
)

// A turnSender has what it has yet to send, by minute.
type turnSender struct {
	queue   [][]promql.Series
	refused bool // its last request must be repeated
}

// takeTurns returns a history that fills the quota and never passes it. A turn ends with stale markers, or in silence.
func takeTurns(rng *rand.Rand, start int64) (senders []turnSender, samples int) {
	for range turnSenders {
		senders = append(senders, turnSender{queue: make([][]promql.Series, turnMinutes+1)})
	}
	add := func(pod, minute int, v float64) {
		queue := senders[pod%turnSenders].queue
		queue[minute] = append(queue[minute], scrapeOfPods([]int{pod}, start+int64(minute)*rig.Minute, v)...)
	}
	for place := range quotaPlaces {
		for minute, turn := 0, place; minute <= turnMinutes; turn += 1 + rng.IntN(podsPerPlace-1) {
			pod, end := place*podsPerPlace+turn%podsPerPlace, minute+2+rng.IntN(10)
			if end > turnMinutes-10 { // The first sender's pod has the last turn.
				pod, end = place*podsPerPlace, turnMinutes+1
				minute++ // It may have a stale marker in this one.
			}
			for ; minute < end; minute++ {
				add(pod, minute, float64(minute))
				samples += seriesPerPod
			}
			if minute > turnMinutes || rng.IntN(4) == 0 {
				minute += 5
			} else {
				add(pod, minute, math.Float64frombits(value.StaleNaN))
			}
		}
	}
	return senders, samples
}

// Senders bring one history to a tenant with a quota and to one without, each at its own pace. A 503 is repeated, as senders do.
func TestAQuotaThatIsNeverPassedChangesNothing(t *testing.T) {
	rig.Parallel(t)
	t.Log("seed", *quotaSeed)
	rng := rand.New(rand.NewPCG(*quotaSeed, 0))
	c := rig.Start(t, rig.Options{Gateways: 2})
	must := func(out rig.Output) { require.Zero(t, out.Code, out.Err) }
	must(c.Run("tenants", "set", "shop", "--series", strconv.Itoa(quotaPlaces*seriesPerPod)))
	end := rig.Now(second)
	start := end - turnMinutes*rig.Minute
	senders, samples := takeTurns(rng, start)

	send := func(s *turnSender, minutes int) {
		minutes = min(minutes, len(s.queue))
		series, gateway := slices.Concat(s.queue[:minutes]...), c.At(c.Gateways[len(s.queue)%2].HTTP)
		got := gateway.Of("shop").TryWrite(series...)
		s.refused = got.Code < http.StatusOK || got.Code >= http.StatusInternalServerError
		if !s.refused {
			require.Equal(t, http.StatusNoContent, finalReply(gateway.Of("free"), series).Code)
			require.Equal(t, http.StatusNoContent, got.Code, got.Body)
			s.queue = s.queue[minutes:]
		}
	}
	advance := func(s *turnSender, minutes int) {
		send(s, minutes)
		rig.Until(t, "no sender waits for another's stale markers", func() bool {
			waits := slices.ContainsFunc(senders, func(s turnSender) bool { return s.refused })
			for i := 0; waits && i < len(senders); i++ {
				send(&senders[i], minutes)
			}
			return !waits
		})
	}
	events := []func(){
		func() { c.Restart(c.Gateways...) },
		func() {
			c.Restart(c.Nodes...)
			c.AwaitWhole()
		},
		func() { must(c.Run("widen", "__tenant__/shop/work", "--shards", "8")) },
		func() {
			folder := filepath.Join(t.TempDir(), "all")
			must(c.Run("backup", folder))
			c = rig.Start(t, rig.Options{Gateways: 2})
			must(c.Run("restore", folder))
		},
	}
	advance(&senders[0], turnMinutes+1)                                    // It is on time, so its pods are back before the others tell of their gaps.
	for _, event := range append(rng.Perm(len(events)-1), len(events)-1) { // Restored series take no room, so that comes last.
		for range 6 {
			advance(&senders[1+rng.IntN(turnSenders-1)], 1+rng.IntN(6))
		}
		events[event]()
	}
	for slices.ContainsFunc(senders, func(s turnSender) bool { return len(s.queue) > 0 }) {
		advance(&senders[1+rng.IntN(turnSenders-1)], 1+rng.IntN(12))
	}

	all := rig.Query{Expr: "work", Start: start, End: end, Step: rig.Minute}
	require.Equal(t, c.Of("free").Ask(all).Body, c.Of("shop").Ask(all).Body)
	count := rig.Query{Expr: fmt.Sprintf("sum(count_over_time(work[%dm]))", turnMinutes+1), End: end}
	require.Equal(t, []float64{float64(samples)}, c.Of("shop").Ask(count).Values())
}
