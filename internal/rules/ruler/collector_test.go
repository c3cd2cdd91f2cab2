package ruler

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// gaugeRules page if a pod's load is 1 for 30 s. One reads the load, and the other what another group records of it.
const gaugeRules = `groups:
- {name: direct, interval: 2s, rules: [{alert: Direct, expr: load > 0, for: 30s}]}
- {name: source, interval: 2s, rules: [{record: copied, expr: load * 1}]}
- {name: reader, interval: 2s, rules: [{alert: Foreign, expr: copied > 0, for: 30s}]}`

// collector scrapes some pods, whose loads go up and down. As OpenTelemetry's does, it retries each scrape by itself, and backs
// off from 5 s to 30 s. So after a fault the holes behind its newest scrapes fill in any order.
type collector struct {
	*world
	interval  time.Duration
	consumers chan struct{} // one for each scrape that it is trying to send
	isTaken   func() bool   // whether a write would succeed now
	loads     [][]promql.FPoint
	delays    []delay // guarded by the world's lock
	// mayHoldBack lets an alert stay pending while its load lasts and some scrape has not come, as docs/internals/rule-behaviour.md allows.
	mayHoldBack bool
}

// delay is the time from a scrape until it was stored.
type delay struct{ from, to int64 }

// lacksScrape reports whether some scrape from before a time had not been stored by then.
func (c *collector) lacksScrape(at int64) bool {
	return slices.ContainsFunc(c.delays, func(d delay) bool { return d.from <= at && at < d.to })
}

func (c *collector) run(r *rand.Rand, length time.Duration) {
	var retries sync.WaitGroup
	defer retries.Wait()
	c.loads = make([][]promql.FPoint, 12)
	flipAt, loads := make([]time.Time, len(c.loads)), make([]float64, len(c.loads))
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(c.interval) {
		var scrape []promql.Series
		for pod := range c.loads {
			if time.Now().After(flipAt[pod]) {
				loads[pod] = 1 - loads[pod]
				flipAt[pod] = time.Now().Add(time.Duration(5+r.IntN(45)) * time.Second)
			}
			p := promql.FPoint{T: time.Now().UnixMilli(), F: loads[pod]}
			c.loads[pod] = append(c.loads[pod], p)
			scrape = append(scrape, promql.Series{Metric: labels.FromStrings("__name__", "load", "pod", strconv.Itoa(pod)), Floats: []promql.FPoint{p}})
		}
		jitter := 0.5 + r.Float64()
		retries.Go(func() {
			c.consumers <- struct{}{}
			defer func() { <-c.consumers }()
			for pause := 5 * time.Second; !c.isTaken(); pause = min(pause*3/2, 30*time.Second) {
				time.Sleep(time.Duration(jitter * float64(pause)))
			}
			_, _ = c.store(scrape...) // No time is sent twice.
			c.locked(func() { c.delays = append(c.delays, delay{scrape[0].Floats[0].T, time.Now().UnixMilli()}) })
		})
	}
}

// heldFor returns for how long a pod's load had been 1 at a time, or -1 if it was 0.
func (c *collector) heldFor(pod int, at int64) int64 {
	held := int64(-1)
	for _, p := range slices.Backward(c.loads[pod]) {
		if p.T <= at && p.F == 0 {
			break
		}
		if p.T <= at {
			held = at - p.T
		}
	}
	return held
}

// wrongPages returns the firings that were sent though the load had not lasted, and those that were not though it had. Evaluations
// are 2 s apart, so a few seconds count either way. A page may be late by the source's offset, and by a sender's usual lag.
func (c *collector) wrongPages(rule *ruleset.Rule, from, until int64) (falsely, missed []string) {
	const slack = 4000
	for pod := range c.loads {
		ends := map[int64]int64{} // of the firings, by when they began
		for _, n := range c.notices(rule.Name) {
			if n.Labels.Get("pod") == strconv.Itoa(pod) {
				ends[n.StartsAt.UnixMilli()] = n.EndsAt.UnixMilli()
			}
		}
		for at := range ends {
			isTrue := false
			for t := at - c.interval.Milliseconds() - 2*eval.UsualLag; t <= at; t += 500 {
				isTrue = isTrue || c.heldFor(pod, t) >= rule.For-slack
			}
			if !isTrue && at > from && at < until {
				falsely = append(falsely, fmt.Sprintf("%s of pod %d at %d s", rule.Name, pod, (at-from)/1000))
			}
		}
		for at := from; at < until; at += 1000 {
			held := c.heldFor(pod, at)
			if held < rule.For+slack || held >= rule.For+slack+1000 {
				continue
			}
			dueBy := at
			for c.mayHoldBack && c.lacksScrape(dueBy) && c.heldFor(pod, dueBy+1000) > held {
				dueBy += 1000
			}
			isSent := false
			for began, ended := range ends {
				isSent = isSent || (ended >= at-slack && began <= dueBy+2*eval.UsualLag)
			}
			if !isSent {
				missed = append(missed, fmt.Sprintf("%s of pod %d at %d s", rule.Name, pod, (at-from)/1000))
			}
		}
	}
	return falsely, missed
}

// collectThroughKills runs some rules on a collector's samples, and kills its gateway. It returns the time of the first kill.
func collectThroughKills(t *testing.T, r *rand.Rand, file string, kills int) (c *collector, from int64) {
	ids := []string{"a", "b"}[:1+r.IntN(2)]
	w := newWorld(t, ids...)
	used := ids[r.IntN(len(ids))]
	c = &collector{world: w, interval: []time.Duration{1, 2, 5, 10, 15}[r.IntN(5)] * time.Second}
	c.consumers = make(chan struct{}, []int{1, 10}[r.IntN(2)])
	c.isTaken = func() (ok bool) {
		w.locked(func() {
			ok = w.gateways[used].alive.Err() == nil
			w.gateways[used].holding = true
		})
		return ok
	}
	var sending sync.WaitGroup
	sending.Go(func() { c.run(r, 9*time.Minute) })
	time.Sleep(time.Minute)
	w.gateways[used].loadAsWritten(file)
	time.Sleep(70 * time.Second)
	from = time.Now().UnixMilli()
	for range kills {
		w.gateways[used].kill()
		time.Sleep(44 * time.Second)
		w.start(used, 0, nil)
		time.Sleep(25 * time.Second)
	}
	sending.Wait()
	return c, from
}

func TestACollectorsGatewayThatIsKilledCostsNoPage(t *testing.T) {
	for _, kills := range []int{1, 2} {
		t.Run(fmt.Sprint(kills, " kills"), func(t *testing.T) {
			t.Parallel()
			// With seeds 24 and 20, a replay that sees 15 s of the recorded series twice pages falsely.
			forSeeds(t, []uint64{2, 1, 3, 4, 24, 20}, func(t *testing.T, r *rand.Rand) {
				c, from := collectThroughKills(t, r, gaugeRules, kills)
				for _, name := range []string{"Direct", "Foreign"} {
					rule, _ := c.gateways["a"].rule(name)
					falsely, missed := c.wrongPages(rule, from, from+3*60_000)
					require.Empty(t, falsely)
					require.Empty(t, missed)
				}
			})
		})
	}
}

func TestAGatewayThatAnswersAsItStartsIsKnownToHaveRestarted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := newWorld(t, "a")
		h := heldSenders{reports: map[string]heardReport{}}
		h.heard(0, "a", SenderReport{Any: true})
		h.heard(44*time.Second, "a", w.gateways["a"].ruler.Answer(PeerRequest{}).Senders)
		_, silences := h.look(44 * time.Second)
		require.Equal(t, []schedule.Silence{schedule.FailedWrites(0, 44_000)}, silences)
	})
}

func TestASubqueryTrailsAnotherGroupAfterAFaultAsItDoesLive(t *testing.T) {
	const file = `groups:
- {name: source, interval: 2s, query_offset: 15s, rules: [{record: copied, expr: load * 1}]}
- {name: reader, interval: 2s, rules: [{alert: Nested, expr: "last_over_time(copied[4s:1s]) > 0", for: 30s}]}`
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { // With no fault, no page may be held back.
		c, from := collectThroughKills(t, rand.New(rand.NewPCG(2, 0)), file, 0)
		rule, _ := c.gateways["a"].rule("Nested")
		require.Empty(t, slices.Concat(c.wrongPages(rule, from, from+3*60_000)))
	})
	forSeeds(t, []uint64{2, 1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16}, func(t *testing.T, r *rand.Rand) {
		c, from := collectThroughKills(t, r, file, 2)
		c.mayHoldBack = true
		rule, _ := c.gateways["a"].rule("Nested")
		require.Empty(t, slices.Concat(c.wrongPages(rule, from, from+3*60_000)))
	})
}

func TestAnAlertSeesASenderOfARecordedMetricUpToItsOwnTime(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.send("errors", 1, -time.Minute+time.Second, time.Hour)
		g.loadAsWritten(`groups:
- {name: renaming, interval: 10s, rules: [{record: errors, expr: old_errors}]}
- {name: reader, interval: 10s, rules: [{alert: Silent, expr: "absent_over_time(errors[12s])"}]}`)
		time.Sleep(time.Minute)
		g.inflict(faults{nodesDown: true}, time.Minute)
		g.heal(2 * time.Minute)
		require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("Silent").Done+ruleset.DefaultOffset), 11*time.Second)
		require.Empty(t, g.notices("Silent"))
	})
}
