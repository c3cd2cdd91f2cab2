package widen

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/pulse"
)

var (
	seriesCount = flag.Int("series", 100_000, "for BenchmarkSwitch: of the metric that moves")
	history     = flag.Duration("history", time.Hour, "for BenchmarkSwitch: of each series")
	isOneSource = flag.Bool("one-source", false, "for BenchmarkSwitch: all series have one instance")
	widths      = flag.String("widths", "16,48,128,256", "for BenchmarkSwitch: the shards after each move")
)

// BenchmarkSwitch moves a metric to ever more shards while it is scraped every 15 s, and a fifth of its targets are 30 s late.
// For each move it logs the coordinator's own times, and the slowest write and panel. Run it with -benchtime 1x.
func BenchmarkSwitch(b *testing.B) {
	const interval, perTarget, requests = 15 * rig.Second, 100, 150
	c := rig.Start(b, rig.Options{Nodes: 6, Gateways: 2, Shards: 512, Spread: 4, Flags: map[string][]string{"node": {"--memory", "8GiB"}}})
	target := func(n int, from, to int64) (all []promql.Series) {
		for i := range perTarget {
			name := fmt.Sprintf(`%s{job="j%d",instance="i%d",path="/p%d"}`, moving, n%20, n, i)
			if *isOneSource {
				name = fmt.Sprintf(`%s{job="state",instance="one",pod="p%d",path="/p%d"}`, moving, n, i)
			}
			all = append(all, rig.Series(name, from, to, interval, func(k int) float64 { return float64((from/interval + int64(k)) % 1e5 * int64(i)) }))
		}
		return all
	}
	write := func(n int, series []promql.Series) rig.Reply {
		sender := c.At(c.Gateways[n%2].HTTP)
		sender.Acked = new(rig.Record)
		return sender.TryWrite(series...)
	}
	targets, end := *seriesCount/perTarget, rig.Now(interval)-rig.Minute
	for n := range targets {
		rig.Until(b, "history is written", func() bool { return write(n, target(n, end-history.Milliseconds(), end)).Code == http.StatusNoContent })
	}
	panel := func() rig.Query {
		now := rig.Now(interval)
		return rig.Query{Expr: "sum by (job) (rate(" + moving + "[1m]))", Start: now - 30*rig.Minute, End: now, Step: interval}
	}
	c.Steer("pin", panel())
	rig.Until(b, "the panel has its summary", func() bool { return c.Ask(panel()).Path == "summary" })

	var (
		mu             sync.Mutex
		writes, panels []time.Duration
		running        sync.WaitGroup
	)
	timed := func(times *[]time.Duration, f func() bool) {
		began := time.Now()
		ok := f()
		mu.Lock()
		defer mu.Unlock()
		*times = append(*times, time.Since(began))
		if !ok {
			b.Error("a request failed, or a panel left its summary")
		}
	}
	ctx, stop := context.WithCancel(b.Context())
	defer running.Wait()
	defer stop()
	running.Go(func() {
		for turn := 0; pulse.Sleep(ctx, pulse.Until(time.Duration(interval)*time.Millisecond/requests)); turn++ {
			var series []promql.Series
			for n := turn % requests; n < targets; n += requests {
				at := rig.Now(interval)
				if n%5 == 0 {
					at -= 2 * interval
				}
				series = append(series, target(n, at, at)...)
			}
			running.Go(func() { timed(&writes, func() bool { return write(turn, series).Code == http.StatusNoContent }) })
			running.Go(func() { timed(&panels, func() bool { return c.Ask(panel()).Path == "summary" }) })
		}
	})
	report := func(what string) {
		mu.Lock()
		defer mu.Unlock()
		fmt.Printf("%s: slowest write %v, slowest panel %v; the nodes have %.0f series and %.0f MB of files\n", what,
			slices.Max(writes).Round(time.Millisecond), slices.Max(panels).Round(time.Millisecond),
			total(c, "tidemark_store_live_series"), total(c, "tidemark_store_file_bytes")/1e6)
		writes, panels = nil, nil
	}
	time.Sleep(20 * time.Second)
	report("start")
	time.Sleep(15 * time.Second)
	report("no move")
	for field := range strings.SplitSeq(*widths, ",") {
		shards, err := strconv.Atoi(field)
		require.NoError(b, err)
		widen(c, moving, shards)
		time.Sleep(15 * time.Second) // Every series is defined again.
		report(fmt.Sprint("to ", shards, " shards"))
		rig.Until(b, "the sources are freed", func() bool { return total(c, "tidemark_store_live_series") == float64(3*targets*perTarget) })
		time.Sleep(5 * time.Second)
		report("freeing")
	}
	for _, p := range c.Nodes {
		for _, line := range regexp.MustCompile(`from=\d+ to=\d+ copy=.*`).FindAllString(p.Log(), -1) {
			fmt.Println(line)
		}
		require.NotContains(b, p.Log(), "was cancelled")
	}
}
