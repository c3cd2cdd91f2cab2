package operate

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// A costlyRequest is one kind of request that takes a gateway much memory. round differs each time.
type costlyRequest func(c rig.Client, round int) rig.Reply

// valueList is a regular expression of about so many bytes.
func valueList(round, bytes int) string {
	var list strings.Builder
	for i := 0; list.Len() < bytes; i++ {
		fmt.Fprintf(&list, "pod-%d-%d|", round, i)
	}
	return list.String() + "1"
}

func seriesWithText(metric string, n int) (series []promql.Series) {
	now := time.Now().UnixMilli()
	for i := range n {
		lset := labels.NewBuilder(withText(i, 100)).Set("__name__", metric).Labels()
		series = append(series, promql.Series{Metric: lset, Floats: []promql.FPoint{{T: now, F: 1}}})
	}
	return series
}

func costlyRequests() map[string]costlyRequest {
	ranged := func(query func(round int) string) costlyRequest {
		return func(c rig.Client, round int) rig.Reply {
			end := time.Now().Unix() / 15 * 15
			return c.Post("/api/v1/query_range", url.Values{
				"query": {query(round)}, "start": {fmt.Sprint(end - 3600)}, "end": {fmt.Sprint(end)}, "step": {"15"}, "timeout": {"20s"},
			})
		}
	}
	written := seriesWithText("written", 50_000)
	otlp := asOTLP(seriesWithText("flood", 10_000))
	var rules strings.Builder
	rules.WriteString("groups:\n- name: g\n  interval: 1d\n  rules:\n")
	for i := range 5000 {
		fmt.Fprintf(&rules, "  - {alert: A%d, expr: 'absent_metric{job=\"%d\"} > 1', annotations: {summary: '%0200d'}}\n", i, i, i)
	}
	return map[string]costlyRequest{
		"write": func(c rig.Client, _ int) rig.Reply {
			c.Acked = new(rig.Record)
			return c.TryWrite(written...)
		},
		"OTLP": func(c rig.Client, _ int) rig.Reply {
			return c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", otlp, "Content-Type", "application/json")
		},
		"wide answer":   ranged(func(round int) string { return fmt.Sprintf(`stored{instance=~"[1-3].."} + %d`, round) }),
		"cached answer": ranged(func(round int) string { return fmt.Sprintf(`stored{instance=~"[1-9]."} * %d`, round) }),
		"join":          ranged(func(round int) string { return fmt.Sprintf(`count(stored * on (instance) (stored > -%d))`, round) }),
		"long query":    ranged(func(round int) string { return fmt.Sprintf(`sum(stored{instance=~%q})`, valueList(round, 600<<10)) }),
		"series": func(c rig.Client, _ int) rig.Reply {
			return c.Post("/api/v1/series", url.Values{"match[]": {"written"}})
		},
		"federation": func(c rig.Client, _ int) rig.Reply {
			return c.Get("/federate?match[]=written")
		},
		"cardinality": func(c rig.Client, _ int) rig.Reply { return c.Get("/api/v1/status/tsdb?limit=1000") },
		"deletion": func(c rig.Client, round int) rig.Reply {
			return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {fmt.Sprintf(`absent{instance=~%q}`, valueList(round, 200<<10))}})
		},
		"rule file": func(c rig.Client, _ int) rig.Reply {
			return c.Send(http.MethodPut, "/config/v1/rules/flood", rules.String(), "Content-Type", "application/yaml")
		},
		"rule list": func(c rig.Client, _ int) rig.Reply { return c.Get("/api/v1/rules") },
	}
}

// BenchmarkGatewayFloods sends a small gateway each kind of costly request from many clients, and then all kinds at once. It fails if
// the gateway has more anonymous memory than its --memory, or if a steady job loses a sample. Run it with -benchtime 1x.
func BenchmarkGatewayFloods(b *testing.B) {
	kinds := costlyRequests()
	for name, request := range kinds {
		b.Run(name, func(b *testing.B) { floodGateway(b, map[string]costlyRequest{name: request}, 64) })
	}
	b.Run("everything", func(b *testing.B) { floodGateway(b, kinds, 16) })
}

func floodGateway(b *testing.B, kinds map[string]costlyRequest, clientsEach int) {
	const memory = 256 << 20
	c := rig.Start(b, rig.Options{Flags: map[string][]string{"gateway": {"--memory", fmt.Sprint(memory)}}})
	now := time.Now().UnixMilli()
	for i := range 2000 {
		c.Write(rig.Series(fmt.Sprintf(`stored{instance="%d"}`, i), now-3600_000, now, 240_000, func(k int) float64 { return float64(i + k) }))
	}
	for series := range slices.Chunk(seriesWithText("written", 50_000), 5000) {
		c.Write(series...)
	}
	ctx, cancel := context.WithTimeout(b.Context(), *floodFor)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()

	var mu sync.Mutex
	codes := map[string]map[int]int{}
	keepSending := func(name string, client int, pause time.Duration, request costlyRequest) {
		for round := client << 20; ctx.Err() == nil; round++ {
			code := request(c.Client, round).Code
			mu.Lock()
			if codes[name] == nil {
				codes[name] = map[int]int{}
			}
			codes[name][code]++
			mu.Unlock()
			if pause > 0 || code >= http.StatusBadRequest {
				time.Sleep(max(pause, 100*time.Millisecond))
			}
		}
	}
	for name, request := range kinds {
		for client := range clientsEach {
			running.Go(func() { keepSending(name, client, 0, request) })
		}
	}
	running.Go(func() {
		keepSending("steady", 0, time.Second, func(c rig.Client, _ int) rig.Reply { return c.TryWrite(seriesWithText("steady", 200)...) })
	})
	var peak float64
	for ctx.Err() == nil {
		time.Sleep(20 * time.Millisecond)
		peak = max(peak, anonymousBytes(b, c.Member("gateway-1").PID())/memory)
	}
	running.Wait()
	b.ReportMetric(100*peak, "peak-%")
	b.Log("answers by status:", codes)
	require.LessOrEqual(b, peak, 1.0, "the gateway took more than its memory")
	require.Equal(b, []int{http.StatusNoContent}, slices.Collect(maps.Keys(codes["steady"])))
}
