package operate

import (
	"context"
	"flag"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

var floodFor = flag.Duration("flood-for", time.Minute, "how long each flood of BenchmarkFloods lasts")

// A flood sends new series for as long as it runs, whatever is refused.
type flood struct {
	labelsOf func(i int) labels.Labels
	perWrite int  // by default 2,000
	ends     bool // each series has its stale marker at once
	queries  bool // wide queries run meanwhile, and ask for summaries
	restarts bool // one node is killed after two thirds of the time
	buckets  int  // each sample is a native histogram with so many
	otlp     bool // each write is one of OTLP
	// scraped series are written again and again. Every 20 s of the second half, all are replaced, as in a rollout.
	scraped int
	small   bool // one node has half the memory of the others
}

func lone(i int) labels.Labels {
	return labels.FromStrings("__name__", "flood", "job", "bad", "instance", strconv.Itoa(i))
}

func sibling(i int) labels.Labels {
	return labels.FromStrings("__name__", "flood", "job", "bad", "instance", strconv.Itoa(i/16), "le", strconv.Itoa(i%16))
}

func withText(i, length int) labels.Labels {
	return labels.FromStrings("__name__", "flood", "job", "bad", "instance", strconv.Itoa(i), "text", fmt.Sprintf("%0*d", length, i))
}

func floods() map[string]flood {
	return map[string]flood{
		"siblings":             {labelsOf: sibling},
		"longest labels":       {labelsOf: func(i int) labels.Labels { return withText(i, 4000) }, perWrite: 500},
		"churn":                {labelsOf: func(i int) labels.Labels { return withText(i, 400) }, ends: true},
		"all at once":          {labelsOf: func(i int) labels.Labels { return withText(i, 100) }, ends: true, queries: true, restarts: true},
		"a full node restarts": {labelsOf: lone, restarts: true},
		"native histograms":    {labelsOf: lone, buckets: 100, perWrite: 500},
		"OTLP":                 {labelsOf: lone, otlp: true},
		"rollouts":             {labelsOf: sibling, scraped: 1_000_000, queries: true},
		"queries":              {labelsOf: lone, queries: true},
		"a smaller node":       {labelsOf: func(i int) labels.Labels { return withText(i, 400) }, small: true},
		"names and jobs": {labelsOf: func(i int) labels.Labels {
			return labels.FromStrings("__name__", fmt.Sprint("flood", i), "job", strconv.Itoa(i))
		}},
		"pairs": {labelsOf: func(i int) labels.Labels {
			return labels.NewBuilder(withText(i/2, 400)).Set("__replica__", strconv.Itoa(i%2)).Labels()
		}},
		// The mean is low when the costly ones begin, and they weigh the same.
		"cheap, then costly": {labelsOf: func(i int) labels.Labels {
			if i < 400_000 {
				return sibling(i)
			}
			return labels.NewBuilder(withText(i, 400)).Set("job", strconv.Itoa(i)).Labels()
		}},
	}
}

// BenchmarkFloods tries to run nodes out of memory. It fails if one has more anonymous memory than its --memory, or if
// a steady job loses a sample. Run it with -benchtime 1x.
func BenchmarkFloods(b *testing.B) {
	for name, f := range floods() {
		b.Run(name, f.run)
	}
}

func (f flood) run(b *testing.B) {
	memory := []int64{512 << 20, 512 << 20, 512 << 20}
	if f.small {
		memory[2] /= 2
	}
	flags := map[string][]string{}
	for i, bytes := range memory {
		flags[fmt.Sprint("node-", i+1)] = []string{"--memory", fmt.Sprint(bytes)}
	}
	c := rig.Start(b, rig.Options{Flags: flags})
	ctx, cancel := context.WithTimeout(b.Context(), *floodFor)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()

	write := func(series []promql.Series) int {
		client := c.Client
		client.Acked = new(rig.Record) // One record would keep every series.
		return client.TryWrite(series...).Code
	}
	writeFlood := write
	if f.otlp {
		writeFlood = func(series []promql.Series) int {
			return c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", asOTLP(series), "Content-Type", "application/json").Code
		}
	}
	began := time.Now()
	var sent, steadyLost, answered atomic.Int64
	for range 4 {
		running.Go(func() {
			for ctx.Err() == nil {
				series := f.next(&sent, time.Since(began))
				for writeFlood(series) == http.StatusServiceUnavailable && ctx.Err() == nil {
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
	}
	running.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			now := time.Now().UnixMilli()
			var series []promql.Series
			for i := range 200 {
				series = append(series, rig.Series(fmt.Sprintf(`steady{job="api",id="%d"}`, i), now, now, 1, func(int) float64 { return 1 }))
			}
			code := write(series)
			for f.restarts && code == http.StatusServiceUnavailable { // while a shard fails over
				code = write(series)
			}
			if code != http.StatusNoContent {
				steadyLost.Add(1)
			}
		}
	})
	for i := 0; f.queries && i < 8; i++ {
		running.Go(func() {
			for round := 0; ctx.Err() == nil; round++ {
				end := time.Now().Unix() / 15 * 15
				form := url.Values{
					"query": {fmt.Sprintf(`count(max by (instance) (count_over_time(flood{instance=~".*[%d-%d]"}[%dm])) * on (instance) flood)`, i, i+round%3, 5+round%7)},
					"start": {fmt.Sprint(end - 600)}, "end": {fmt.Sprint(end)}, "step": {"15"}, "timeout": {"20s"},
				}
				if c.Post("/api/v1/query_range", form).Code == http.StatusOK {
					answered.Add(1)
				}
			}
		})
	}

	var peak, summaries, reads float64
	last, restartAt := c.At(c.Nodes[2].HTTP), time.Now().Add(*floodFor*2/3)
	for look := 0; ctx.Err() == nil; look++ {
		time.Sleep(20 * time.Millisecond)
		if f.restarts && time.Now().After(restartAt) {
			restartAt = restartAt.Add(*floodFor)
			c.Nodes[0].Kill()
			require.NoError(b, c.Nodes[0].Start())
		}
		if f.queries && look%10 == 0 {
			summaries = max(summaries, last.Metric("tidemark_node_summary_bytes"))
			reads = max(reads, last.Metric("tidemark_node_read_memory_bytes"))
		}
		for i, n := range c.Nodes {
			peak = max(peak, anonymousBytes(b, n.PID())/float64(memory[i]))
		}
	}
	b.ReportMetric(100*peak, "peak-%")
	b.ReportMetric(100*last.Metric("tidemark_series_memory_bytes")/float64(memory[2]), "held-%")
	b.ReportMetric(100*summaries/float64(memory[2]), "summaries-%")
	b.ReportMetric(100*reads/float64(memory[2]), "queries-%")
	b.ReportMetric(float64(sent.Load()), "offered")
	b.ReportMetric(last.Metric("tidemark_store_live_series"), "live")
	b.ReportMetric(last.Metric("tidemark_series_limit"), "limit")
	b.ReportMetric(float64(answered.Load()), "answers")
	if peak > 1 || steadyLost.Load() > 0 {
		b.Errorf("a node took %.0f%% of its memory, and %d writes of the steady job failed", 100*peak, steadyLost.Load())
	}
}

// next returns the series of one write.
func (f flood) next(sent *atomic.Int64, passed time.Duration) (series []promql.Series) {
	n := 2000
	if f.perWrite > 0 {
		n = f.perWrite
	}
	now, end := time.Now().UnixMilli(), int(sent.Add(int64(n)))
	points := []promql.FPoint{{T: now, F: 1}}
	if f.ends {
		points = append(points, promql.FPoint{T: now + 1000, F: math.Float64frombits(value.StaleNaN)})
	}
	var histograms []promql.HPoint
	if f.buckets > 0 {
		h := &histogram.FloatHistogram{PositiveSpans: []histogram.Span{{Length: uint32(f.buckets)}}}
		for i := range f.buckets {
			h.PositiveBuckets = append(h.PositiveBuckets, float64(1+i*i%97))
			h.Count += h.PositiveBuckets[i]
		}
		points, histograms = nil, []promql.HPoint{{T: now, H: h}}
	}
	first := end - n
	if f.scraped > 0 {
		rollouts := max(passed-*floodFor/2+20*time.Second, 0) / (20 * time.Second)
		first = first%f.scraped + int(rollouts)*f.scraped
	}
	for i := first; i < first+n; i++ {
		series = append(series, promql.Series{Metric: f.labelsOf(i), Floats: points, Histograms: histograms})
	}
	return series
}

// asOTLP makes each series the counter of a process of its own.
func asOTLP(series []promql.Series) string {
	var resources []string
	for _, s := range series {
		resources = append(resources, fmt.Sprintf(`{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"bad"}},
			{"key":"service.instance.id","value":{"stringValue":%q}}]},"scopeMetrics":[{"metrics":[{"name":"flood","sum":{"isMonotonic":true,
			"aggregationTemporality":2,"dataPoints":[{"startTimeUnixNano":"%d000000","timeUnixNano":"%d000000","asInt":"1"}]}}]}]}`,
			s.Metric.Get("instance"), s.Floats[0].T-1000, s.Floats[0].T))
	}
	return `{"resourceMetrics":[` + strings.Join(resources, ",") + "]}"
}

func anonymousBytes(b *testing.B, pid int) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(b, err, "the node has died")
	found := regexp.MustCompile(`RssAnon:\s*(\d+) kB`).FindSubmatch(status)
	require.NotNil(b, found, "the node has died")
	kibibytes, err := strconv.ParseFloat(string(found[1]), 64)
	require.NoError(b, err)
	return kibibytes * 1024
}
