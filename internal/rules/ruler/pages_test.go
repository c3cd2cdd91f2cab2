package ruler

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/suite"
)

// pagingRules read four pods. Each always has a load, which is high now and then, and has crashes only while it crashes.
const pagingRules = `groups:
- name: g
  interval: 10s
  rules:
  - {record: pods, expr: "count(count_over_time(load[20s])) or vector(0)"}
  - {record: highest, expr: max(load)}
  - {record: crashing, expr: "count(crashes) or vector(0)"}
  - {alert: FewRecorded, expr: pods < 4, for: 20s}
  - {alert: HighRecorded, expr: highest > 1, for: 10s}
  - {alert: CrashRecorded, expr: crashing > 0, for: 10s}
- name: h
  interval: 10s
  rules:
  - {alert: High, expr: max(load) > 1, for: 10s}
  - {alert: Crash, expr: count(crashes), for: 10s}`

// heldSender scrapes one pod every 5 s. While it is held up it sends nothing. Then it backs off, and catches up at its own rate.
type heldSender struct {
	pod          string
	hasUp        bool
	rate         float64 // scrapes that it sends for each that it makes
	from, until  time.Time
	high, crash  time.Time // each lasts 40 s
	unsent       [][]promql.Series
	wasCrashing  bool
	sendingQuota float64
}

func (s *heldSender) scrape() {
	now := time.Now()
	during := func(began time.Time) bool { return !now.Before(began) && now.Sub(began) < 40*time.Second }
	var samples []promql.Series
	add := func(metric string, v float64) {
		samples = append(samples, promql.Series{Metric: labels.FromStrings("__name__", metric, "pod", s.pod), Floats: []promql.FPoint{{T: now.UnixMilli(), F: v}}})
	}
	add("load", map[bool]float64{false: 1, true: 2}[during(s.high)])
	if s.hasUp {
		add("up", 1)
	}
	if during(s.crash) {
		add("crashes", 1)
	} else if s.wasCrashing {
		add("crashes", math.Float64frombits(value.StaleNaN))
	}
	s.wasCrashing = during(s.crash)
	s.unsent = append(s.unsent, samples)
}

func (s *heldSender) run(w *world, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(5 * time.Second) {
		s.scrape()
		if now := time.Now(); now.After(s.from) && now.Before(s.until) {
			continue
		}
		for s.sendingQuota += s.rate; s.sendingQuota >= 1 && len(s.unsent) > 0; s.sendingQuota-- {
			if _, err := w.store(s.unsent[0]...); err != nil {
				w.t.Error(err)
			}
			s.unsent = s.unsent[1:]
		}
		s.sendingQuota = min(s.sendingQuota, 1)
	}
}

// wrongPages holds up one pod's sender, which has a high load and crashes meanwhile. It returns the alerts that were sent though
// Prometheus would not have over all samples, and those that were not though it would have.
func wrongPages(t *testing.T, r *rand.Rand, fault string, hasUp bool) (falsely, missed []string) {
	between := func(least, most time.Duration) time.Duration {
		return least + time.Duration(r.Int64N(int64(most-least)))
	}
	length := between(45*time.Second, 4*time.Minute)
	switch fault {
	case "a short silence":
		length = between(45*time.Second, 55*time.Second)
	case "a long silence":
		length = between(70*time.Second, 4*time.Minute)
	}
	const calm = 2 * time.Minute
	began := time.Now().Add(calm)
	held := &heldSender{pod: "held", hasUp: hasUp, rate: []float64{1.5, 3, 100}[r.IntN(3)], from: began}
	held.until = began.Add(length + between(0, 8*time.Second))
	held.high = began.Add(between(0, length-40*time.Second))
	held.crash = began.Add(between(0, length-40*time.Second))

	w := newWorld(t, "a", "b")
	var senders sync.WaitGroup
	total := calm + 4*length + 3*time.Minute
	senders.Go(func() { held.run(w, total) })
	for pod := range 3 {
		senders.Go(func() { (&heldSender{pod: fmt.Sprint(pod), hasUp: hasUp, rate: 1}).run(w, total) })
	}
	used := w.gateways[[]string{"a", "b"}[r.IntN(2)]]
	w.locked(func() { used.holding = fault != "an outage" })
	time.Sleep(time.Minute)
	used.loadAsWritten(pagingRules)
	time.Sleep(time.Until(began))
	if fault == "an outage" {
		w.inflict(faults{otherShardDown: true}, length)
		w.heal(0)
	} else {
		used.pause(length)
	}
	senders.Wait()

	groups, err := used.ruler.Status(t.Context(), "")
	require.NoError(t, err)
	for _, g := range groups {
		for _, rule := range slices.DeleteFunc(slices.Clone(g.Rules), func(r *ruleset.Rule) bool { return !r.Alerting }) {
			isFalse, isMissed := w.judgePages(rule, g.State.Of(rule).Done)
			if isFalse {
				falsely = append(falsely, rule.Name)
			}
			if isMissed {
				missed = append(missed, rule.Name)
			}
		}
	}
	return falsely, missed
}

// judgePages takes any page for the one firing that a rule may have, since a slow backlog shows it late.
func (w *world) judgePages(rule *ruleset.Rule, until int64) (isFalse, isMissed bool) {
	_, firings := w.undisturbed(rule, until)
	wasSent := w.firings(rule.Name) > 0
	return wasSent && len(firings) == 0, !wasSent && len(firings) > 0
}

// With -v and -seeds, this counts the wrong pages of each kind of world, as journal/repair.md has them.
func TestAHeldSenderCostsNoPage(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"an outage", "a short silence", "a long silence"} {
		for _, hasUp := range suite.Size([]bool{false}, []bool{true, false}) {
			t.Run(fmt.Sprint(fault, ", up ", hasUp), func(t *testing.T) {
				t.Parallel()
				forSeeds(t, []uint64{1}, func(t *testing.T, r *rand.Rand) {
					falsely, missed := wrongPages(t, r, fault, hasUp)
					t.Logf("WORLD %s|%v|%v|%v", fault, hasUp, falsely, missed)
					require.Empty(t, missed)
					require.Subset(t, []string{"FewRecorded"}, falsely, "only an alert on a sender's absence can fire while it is given up")
				})
			})
		}
	}
}
