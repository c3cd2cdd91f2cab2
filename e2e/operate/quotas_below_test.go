package operate

import (
	"fmt"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant/usage"
)

const seriesPerPod = 20

func scrapeOfPods(pods []int, at int64, v float64) (all []promql.Series) {
	for _, pod := range pods {
		for i := range seriesPerPod {
			name := fmt.Sprintf(`work{i="%d",instance="%d",job="api"}`, i, pod)
			all = append(all, rig.Series(name, at, at, 1, func(int) float64 { return v }))
		}
	}
	return all
}

// finalReply repeats a write for as long as a sender would.
func finalReply(c rig.Client, series []promql.Series) (reply rig.Reply) {
	rig.Until(c.T, "a write is taken or rejected", func() bool {
		reply = c.TryWrite(series...)
		return reply.Code >= http.StatusOK && reply.Code < http.StatusInternalServerError
	})
	return reply
}

func TestATenantWithinItsQuotaLosesNothing(t *testing.T) {
	rig.Parallel(t)
	rng := suite.Rand(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	shop := c.Of("shop")
	must := func(out rig.Output) { require.Zero(t, out.Code, out.Err) }
	pods := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}
	quota := len(pods) * seriesPerPod
	must(c.Run("tenants", "set", "shop", "--series", strconv.Itoa(quota)))

	start := rig.Now(second)
	at, stored := start, 0
	send := func(series []promql.Series) {
		reply := finalReply(shop.At(c.Gateways[rng.IntN(2)].HTTP), series)
		require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
	}
	scrape := func(markers []promql.Series) {
		at += 10 * second
		stored += quota
		send(append(scrapeOfPods(pods, at, 1), markers...))
	}
	rollOut := func(meanwhile func()) {
		n := 1 + rng.IntN(2)
		markers := scrapeOfPods(pods[:n], at+10*second, math.Float64frombits(value.StaleNaN))
		if meanwhile != nil {
			send(markers)
			markers = nil
			meanwhile()
		}
		for range n {
			pods = append(pods[1:], slices.Max(pods)+1)
		}
		scrape(markers)
		scrape(nil)
	}
	events := []func(){
		nil, // One request has the markers and the successors.
		func() {},
		func() {
			c.Restart(c.Nodes...)
			c.AwaitWhole()
		},
		func() { must(c.Run("widen", "__tenant__/shop/work", "--shards", "8")) },
		func() {
			must(shop.Run("delete", "work", "--end", strconv.FormatInt(start/second+10, 10), "--yes"))
			stored -= quota
		},
	}
	scrape(nil)
	scrape(nil)
	for _, i := range rng.Perm(len(events)) {
		rollOut(events[i])
	}
	require.Equal(t, []float64{float64(stored)}, shop.Ask(rig.Query{Expr: "sum(count_over_time(work[1h]))", End: at}).Values())
}

func TestRestoredHistoryTakesNoQuota(t *testing.T) {
	rig.Parallel(t)
	old, now := rig.Start(t, rig.Options{Nodes: 1}), rig.Now(second)
	old.Of("shop").Write(scrapeOfPods([]int{0, 1, 2, 3, 4}, now-hour, 1)...)
	folder := filepath.Join(t.TempDir(), "all")
	shop := shopWithQuota(t, "--series", strconv.Itoa(seriesPerPod/2))
	for _, out := range []rig.Output{old.Run("backup", folder), shop.Of("").Run("restore", folder)} {
		require.Zero(t, out.Code, out.Err)
	}
	require.Equal(t, http.StatusNoContent, finalReply(shop, scrapeOfPods([]int{5}, now, 1)).Code)
	require.Equal(t, http.StatusBadRequest, finalReply(shop, scrapeOfPods([]int{0}, now, 1)).Code)
	require.EqualValues(t, seriesPerPod, rig.Decode[usage.List](t, shop.Get("/api/v1/tenants")).Tenants[0].Series)
}

func TestATenantsOwnRestoreAsksForNoRoom(t *testing.T) {
	rig.Parallel(t)
	old, now := rig.Start(t, rig.Options{Nodes: 1}).Of("shop"), rig.Now(second)
	old.Write(scrapeOfPods([]int{0}, now-hour, 1)...)
	folder := filepath.Join(t.TempDir(), "shop")
	shop := shopWithQuota(t, "--series", strconv.Itoa(seriesPerPod/2))
	for _, out := range []rig.Output{old.Of("").Run("backup", folder, "--tenant", "shop"), shop.Of("").Run("restore", folder, "--tenant", "shop")} {
		require.Zero(t, out.Code, out.Err)
	}
	reply := shop.TryWrite(scrapeOfPods([]int{1}, now, 1)...)
	require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
	require.Equal(t, http.StatusBadRequest, finalReply(shop, scrapeOfPods([]int{0}, now, 1)).Code)
}

func TestALabelChangeWhoseMarkersComeLastLosesNothing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	for name, start := range map[string]int64{"recent": rig.Now(second) + 5*rig.Minute, "backlog": rig.Now(second) - hour} {
		require.Zero(t, c.Run("tenants", "set", name, "--series", strconv.Itoa(3*seriesPerPod)).Code)
		send := func(minutes int64, v float64, pods ...int) int {
			return finalReply(c.Of(name), scrapeOfPods(pods, start+minutes*rig.Minute, v)).Code
		}
		codes := []int{send(0, 1, 0, 1, 2), send(1, 1, 0, 1, 2), send(2, 1, 3), send(2, 1, 4), send(2, 1, 5)}
		codes = append(codes, send(2, math.Float64frombits(value.StaleNaN), 0, 1, 2), send(3, 1, 3, 4, 5))
		require.Equal(t, slices.Repeat([]int{http.StatusNoContent}, len(codes)), codes, name)
	}
}

func TestTheMarkersOfRefusedSeriesTakeNoRoom(t *testing.T) {
	rig.Parallel(t)
	shop, now := shopWithQuota(t, "--series", strconv.Itoa(seriesPerPod)), rig.Now(second)+5*rig.Minute
	require.Equal(t, http.StatusNoContent, finalReply(shop, scrapeOfPods([]int{0}, now, 1)).Code)
	require.Equal(t, http.StatusBadRequest, finalReply(shop, scrapeOfPods([]int{1, 2, 3}, now, 1)).Code)
	for pod := range 4 {
		finalReply(shop, scrapeOfPods([]int{pod}, now+second, math.Float64frombits(value.StaleNaN)))
	}
	require.Equal(t, http.StatusNoContent, finalReply(shop, scrapeOfPods([]int{4}, now+2*second, 1)).Code)
}

// Prometheus sends the stale markers of a target that has gone two intervals late, and scrapes a new one at a time of its own.
func TestTargetsThatChangeAtAFullQuotaLoseNothing(t *testing.T) {
	rig.Parallel(t)
	c, start := rig.Start(t, rig.Options{Nodes: 1, Gateways: 2}), rig.Now(second)+5*rig.Minute
	pod := func(n int, seconds int64) []promql.Series { return scrapeOfPods([]int{n}, start+seconds*second, 1) }
	labelled := func(more string, n int, seconds int64) (all []promql.Series) {
		for i := range seriesPerPod {
			at := start + seconds*second
			all = append(all, rig.Series(fmt.Sprintf(`work{i="%d",instance="%d",job="api",%s}`, i, n, more), at, at, 1, func(int) float64 { return 1 }))
		}
		return all
	}
	// Each tenant has pod 0 at seconds 0, 60 and 120, and pod 1 ten seconds later.
	run := func(name string, goOn func(send func(...[]promql.Series))) {
		t.Run(name, func(t *testing.T) {
			require.Zero(t, c.Run("tenants", "set", name, "--series", strconv.Itoa(2*seriesPerPod)).Code)
			shop, requests := c.Of(name), 0
			shop.T = t
			send := func(scrapes ...[]promql.Series) {
				for half := range slices.Chunk(slices.Concat(scrapes...), seriesPerPod/2) {
					requests++
					reply := finalReply(shop.At(c.Gateways[requests%2].HTTP), half)
					require.Equal(t, http.StatusNoContent, reply.Code, reply.Body)
				}
			}
			send(pod(0, 0), pod(1, 10), pod(0, 60), pod(1, 70), pod(0, 120), pod(1, 130))
			goOn(send)
		})
	}
	run("replaced", func(send func(...[]promql.Series)) {
		send(pod(2, 150), pod(1, 190), pod(2, 210), pod(3, 220), pod(2, 270), pod(3, 280))
	})
	run("relabelled", func(send func(...[]promql.Series)) {
		send(labelled(`zone="b"`, 0, 150), pod(1, 190), labelled(`zone="b"`, 0, 210))
	})
	run("added", func(send func(...[]promql.Series)) {
		send(pod(2, 150), labelled(`zone="b"`, 0, 180), pod(1, 190), pod(2, 210), labelled(`zone="b"`, 0, 240), pod(1, 250))
	})
	run("grown", func(send func(...[]promql.Series)) {
		send(pod(1, 150), labelled(`user="7"`, 1, 150))
	})
}
