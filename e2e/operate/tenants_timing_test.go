package operate

import (
	"flag"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

var (
	teams        = flag.Int("teams", 1000, "for BenchmarkTenants: each has 2,000 series")
	teamMetrics  = flag.Int("team-metrics", 200, "for BenchmarkTenants: the metrics among which a team's series are spread")
	teamsProgram = flag.String("teams-program", "", "for BenchmarkTenants and BenchmarkNeighbour: another build to run")
)

// teamScrape is two targets of 1,000 series each. Half of the series are in a tenth of the metrics.
func teamScrape(team int, at time.Time) string {
	var req prompb.WriteRequest
	job := fmt.Sprint("team", team)
	for target := range 2 {
		instance := fmt.Sprint(job, "-", target, ":9100")
		for i := range 1000 {
			metric := i * *teamMetrics / 5000
			if i >= 500 {
				metric = (i - 500) * *teamMetrics / 500
			}
			req.Timeseries = append(req.Timeseries, prompb.TimeSeries{
				Labels: []prompb.Label{
					{Name: "__name__", Value: "service_metric_" + strconv.Itoa(metric) + "_total"},
					{Name: "instance", Value: instance}, {Name: "job", Value: job}, {Name: "kind", Value: strconv.Itoa(i)},
				},
				Samples: []prompb.Sample{{Timestamp: at.UnixMilli(), Value: float64(at.Unix() % 1e5 * int64(i%7))}},
			})
		}
	}
	body, _ := req.Marshal()
	return string(snappy.Encode(nil, body))
}

// BenchmarkTenants gives the same load to one tenant, and to a tenant for each team. Each team writes every 15 s, refreshes
// two panels every 30 s and lists its metrics every 5 minutes. It measures the last two of four minutes. Run it with -benchtime 1x.
func BenchmarkTenants(b *testing.B) {
	for _, name := range []string{"one", "many"} {
		b.Run(name, func(b *testing.B) { runTeams(b, name == "many") })
	}
}

func runTeams(b *testing.B, apart bool) {
	const interval, warm, rounds = 15 * time.Second, 8, 16
	c := rig.Start(b, rig.Options{Shards: 1024, Program: *teamsProgram, Flags: map[string][]string{"": {"--memory", "16GiB"}}})
	sum := func(members []*fleet.Process, metric string) (total float64) {
		for _, p := range members {
			total += c.At(p.HTTP).Metric(metric)
		}
		return total
	}
	var failures atomic.Int64
	act := func(team, round int, at time.Time) {
		client := c.Client
		if apart {
			client = c.Of(fmt.Sprint("team", team))
		}
		replies := []rig.Reply{client.Send(http.MethodPost, "/api/v1/write", teamScrape(team, at), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")}
		end := rig.Now(15 * rig.Second)
		panel := fmt.Sprintf(`sum by (kind) (rate(service_metric_%d_total{job="team%d"}[1m]))`, team%10+round%2*10, team)
		replies = append(replies, client.Post("/api/v1/query_range", rig.Query{Expr: panel, Start: end - rig.Hour, End: end, Step: 15 * rig.Second}.Form()))
		if (team+round)%20 == 0 {
			replies = append(replies, client.Post("/api/v1/label/__name__/values", url.Values{"match[]": {fmt.Sprintf(`{job="team%d"}`, team)}}))
		}
		for _, r := range replies {
			if r.Code/100 != 2 && failures.Add(1)%200 == 1 {
				b.Logf("round %d: %d %s", round, r.Code, r.Body)
			}
		}
	}
	roles := map[string][]*fleet.Process{"node": c.Nodes, "gateway": c.Gateways, "all": slices.Concat(c.Nodes, c.Gateways, c.Controllers)}
	before := map[string]float64{}
	var acting sync.WaitGroup
	began := time.Now()
	for round := range rounds {
		for role, members := range roles {
			if round == warm {
				before[role] = sum(members, "process_cpu_seconds_total")
			}
		}
		for team := range *teams {
			at := began.Add(time.Duration(round)*interval + time.Duration(team)*interval/time.Duration(*teams))
			time.Sleep(time.Until(at))
			acting.Go(func() { act(team, round, at) })
		}
	}
	acting.Wait()
	for role, members := range roles {
		b.ReportMetric((sum(members, "process_cpu_seconds_total")-before[role])/((rounds-warm)*interval).Seconds(), role+"-cores")
		b.ReportMetric(sum(members, "process_resident_memory_bytes")/1e6, role+"-MB")
	}
	b.ReportMetric(float64(failures.Load()), "failures")
}

// BenchmarkSmallTenant logs the nodes' time for the reads of one team, alone and then beside a tenant that has all the other
// teams' series under the same metric names. Run it with -benchtime 1x.
func BenchmarkSmallTenant(b *testing.B) {
	c := rig.Start(b, rig.Options{Nodes: 1, Shards: 1024, Flags: map[string][]string{"": {"--memory", "16GiB"}}})
	write := func(tenant string, team int) {
		reply := c.Of(tenant).Send(http.MethodPost, "/api/v1/write", teamScrape(team, time.Now()), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
		if reply.Code != http.StatusNoContent {
			b.Error(reply.Body)
		}
	}
	measure := func(when string) {
		for _, path := range []string{"query?exact=true&query=sum(service_metric_0_total)", `query?exact=true&query=count({kind="1"})`, "labels"} {
			const requests = 1000
			before := c.At(c.Nodes[0].HTTP).Metric("process_cpu_seconds_total")
			for range requests {
				require.Equal(b, http.StatusOK, c.Of("small").Get("/api/v1/"+path).Code)
			}
			seconds := c.At(c.Nodes[0].HTTP).Metric("process_cpu_seconds_total") - before
			b.Logf("%s: %.2f ms for %s", when, 1000*seconds/requests, path)
		}
	}
	write("small", 0)
	measure("alone")
	for first := 1; first < *teams; first += 20 {
		var writing sync.WaitGroup
		for team := first; team < min(first+20, *teams); team++ {
			writing.Go(func() { write("large", team) })
		}
		writing.Wait()
	}
	time.Sleep(10 * time.Second)
	measure("beside")
}
