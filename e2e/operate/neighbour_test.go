package operate

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidemark/e2e/rig"
)

var (
	neighbourPhase  = flag.Duration("neighbour-phase", 25*time.Second, "for BenchmarkNeighbour: how long each flood lasts")
	neighbourFloods = flag.String("neighbour-floods", "none,queries,writes,backlog", "for BenchmarkNeighbour: the floods, in order")
	neighbourSeed   = flag.Uint64("neighbour-seed", 1, "for BenchmarkNeighbour: draws the times of the quiet tenant's requests")
	neighbourAlone  = flag.Bool("neighbour-alone", false, "for BenchmarkNeighbour: the quiet tenant sends nothing beside the floods")
)

// twoTenants is two tenants of 40,000 series each.
type twoTenants struct {
	quiet, noisy rig.Client
	loaded       time.Time
	serial       atomic.Int64
}

func sendScrape(to rig.Client, scrape string) rig.Reply {
	return to.Send(http.MethodPost, "/api/v1/write", scrape, "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
}

func (n *twoTenants) load() {
	n.loaded = time.Now()
	var loading sync.WaitGroup
	for team := range 20 {
		loading.Go(func() {
			for at := n.loaded.Add(-5 * time.Minute); at.Before(n.loaded); at = at.Add(15 * time.Second) {
				sendScrape(n.quiet, teamScrape(team, at))
				sendScrape(n.noisy, teamScrape(team, at))
			}
		})
	}
	loading.Wait()
}

func (n *twoTenants) ask(of rig.Client, text string) rig.Reply {
	end := n.loaded.UnixMilli()
	return of.Post("/api/v1/query_range", rig.Query{Expr: text, Start: end - 5*rig.Minute, End: end, Step: 15 * rig.Second, Exact: true}.Form())
}

// askAdHoc reads all of a tenant's series, with a text that is new each time.
func (n *twoTenants) askAdHoc(of rig.Client) rig.Reply {
	return n.ask(of, fmt.Sprintf(`sum by (job) ({kind!="%d", job!=""})`, 1000+n.serial.Add(1)))
}

// flood returns a flood's clients, and what each does over and over. Bodies are made beforehand, to spare the clients' core.
func (n *twoTenants) flood(name string) (clients int, send func() rig.Reply) {
	var scrapes []string
	sendNext := func() rig.Reply { return sendScrape(n.noisy, scrapes[int(n.serial.Add(1))%len(scrapes)]) }
	switch name {
	case "queries":
		return 3000, func() rig.Reply { return n.askAdHoc(n.noisy) }
	case "writes":
		for team := range 20 {
			scrapes = append(scrapes, teamScrape(team, time.Now().Add(*neighbourPhase)))
		}
		return 1500, sendNext
	case "backlog": // 15 minutes of 200,000 new series
		n.serial.Store(0)
		for i := range 3000 {
			scrapes = append(scrapes, teamScrape(100+i%100, n.loaded.Add(time.Duration(i/100-30)*30*time.Second)))
		}
		return 96, sendNext
	}
	return 0, nil
}

// BenchmarkNeighbour logs what becomes of one tenant's requests: alone, and while another floods the cluster. The health checks
// show the wait for a member's cores alone. Run it with -benchtime 1x.
func BenchmarkNeighbour(b *testing.B) {
	c := rig.Start(b, rig.Options{Shards: 64, Program: *teamsProgram, Flags: map[string][]string{"": {"--memory", "2GiB"}}})
	n := &twoTenants{quiet: c.Of("quiet"), noisy: c.Of("noisy")}
	n.quiet.HTTP = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	n.noisy.HTTP = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4000}}
	n.load()
	scrape, node := teamScrape(0, n.loaded), c.At(c.Nodes[0].HTTP)
	requests := map[string]func() rig.Reply{
		"ad hoc":         func() rig.Reply { return n.askAdHoc(n.quiet) },
		"panel":          func() rig.Reply { return n.ask(n.quiet, `sum by (job) (rate(service_metric_0_total[1m]))`) },
		"write":          func() rig.Reply { return sendScrape(n.quiet, scrape) },
		"gateway health": func() rig.Reply { return n.quiet.Get("/-/healthy") },
		"node health":    func() rig.Reply { return node.Get("/-/healthy") },
	}
	if *neighbourAlone {
		clear(requests)
	}
	for name := range strings.SplitSeq(*neighbourFloods, ",") {
		clients, send := n.flood(name)
		var running sync.WaitGroup
		var served atomic.Int64
		end := time.Now().Add(*neighbourPhase)
		for client := range clients {
			running.Go(func() {
				time.Sleep(time.Duration(client) * time.Second / time.Duration(clients))
				for time.Now().Before(end) {
					if send().Code/100 != 2 {
						time.Sleep(time.Second)
					} else if time.Now().Before(end) {
						served.Add(1)
					}
				}
			})
		}
		for i, kind := range slices.Sorted(maps.Keys(requests)) {
			gaps := rand.New(rand.NewPCG(*neighbourSeed, uint64(i)))
			running.Go(func() { fmt.Printf("%s: %s: %s\n", name, kind, timeUntil(end, gaps, requests[kind])) })
		}
		time.Sleep(time.Until(end))
		running.Wait()
		fmt.Printf("%s: the flood had %.0f requests served a second\n", name, float64(served.Load())/neighbourPhase.Seconds())
	}
}

// timeUntil sends about ten requests a second, and describes their outcomes, with the mean stages of the slowest tenth.
func timeUntil(end time.Time, gaps *rand.Rand, send func() rig.Reply) string {
	type outcome struct {
		took   time.Duration
		left   time.Duration // of the flood
		stages string
	}
	var (
		mu       sync.Mutex
		outcomes []outcome
		failed   atomic.Int64
		sending  sync.WaitGroup
	)
	for due := time.Now(); due.Before(end); due = due.Add(time.Duration(50+gaps.IntN(100)) * time.Millisecond) {
		time.Sleep(time.Until(due))
		sending.Go(func() {
			began := time.Now()
			reply := send()
			took := time.Since(began).Round(100 * time.Microsecond)
			if reply.Code/100 != 2 {
				failed.Add(1)
			}
			mu.Lock()
			defer mu.Unlock()
			outcomes = append(outcomes, outcome{took, end.Sub(began), reply.Header.Get("Server-Timing")})
		})
	}
	sending.Wait()
	slices.SortFunc(outcomes, func(a, b outcome) int { return int(a.took - b.took) })
	count := len(outcomes)
	slowest, stages := outcomes[count*9/10:], map[string]float64{}
	for _, o := range slowest {
		for stage := range strings.SplitSeq(o.stages, ",") {
			name, text, _ := strings.Cut(strings.TrimSpace(stage), ";dur=")
			if ms, err := strconv.ParseFloat(text, 64); err == nil {
				stages[name] += ms / float64(len(slowest))
			}
		}
	}
	report := fmt.Sprintf("%d of %d failed, p50 %s, p90 %s, p99 %s", failed.Load(), count, outcomes[count/2].took, slowest[0].took, outcomes[count*99/100].took)
	report += ", the slowest with"
	for _, o := range outcomes[count-4:] {
		report += fmt.Sprintf(" %.1f", o.left.Seconds())
	}
	report += " s to go"
	for _, name := range slices.Sorted(maps.Keys(stages)) {
		if stages[name] >= 1 {
			report += fmt.Sprintf("; %s %.0f", name, stages[name])
		}
	}
	return report
}
