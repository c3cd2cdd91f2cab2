package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/usage"
)

const (
	periods = 6
	// settled is the first period that begins after a whole retention.
	settled = 2
	// growth is how much more the last period may use than that one.
	growth = 1.25
)

// soakSchedule deals more than enough faults. Each harms one member and leaves the cluster as large as it was.
func soakSchedule(rng *rand.Rand, cfg Config) ([]fault, error) {
	if cfg.Retention <= 0 || cfg.Retention > cfg.Soak/periods*settled || len(cfg.Faults) > 0 {
		return nil, errors.New("a soak chooses its own faults, and needs a retention of at most a third of its length")
	}
	deck, err := named(
		"kill-node", "restart-node", "pause-node", "empty-node", "old-node", "torn-log", "flip-checkpoint", "full-node", "cut-node", "mute-node",
		"slow-node", "kill-controller", "pause-controller", "old-controller", "cut-controller", "kill-gateway", "pause-gateway", "cut-gateway",
	)
	return deal(rng, func() []fault { return deck }, 1+int(cfg.Soak/max(time.Second, cfg.Gap))), err
}

// spared reports whether a member is never a victim. A restart would hide what it leaks.
func (f *fleet) spared(m *member) bool {
	return f.cfg.Soak > 0 && (m.id == node+"-1" || m.id == gateway+"-1")
}

// Trend is a soak, cut into equal periods.
type Trend []*Period

// Period holds the medians of what members used in it, by a name such as "node-1 goroutines", and its panels' waits.
type Period struct {
	From   time.Time          `json:"from"`
	To     time.Time          `json:"to"`
	Use    map[string]float64 `json:"use"`
	Panels report.Latency     `json:"panels"`
	// Reachable leaves out the panels that met a gateway's fault, since a client waits for the gateway that it chose.
	Reachable report.Latency `json:"reachable"`
}

// follow measures the members until the soak's last period or ctx ends.
func (f *fleet) follow(ctx context.Context) (trend Trend) {
	length := f.cfg.Soak / periods
	for from := time.Now(); len(trend) < periods && ctx.Err() == nil; from = from.Add(length) {
		p := &Period{From: from, To: from.Add(length), Use: map[string]float64{}}
		readings := map[string][]float64{}
		for at := from; at.Before(p.To) && client.SleepUntil(ctx, at); at = at.Add(length / 40) {
			for name, v := range f.use(ctx) {
				readings[name] = append(readings[name], v)
			}
		}
		for name, all := range readings {
			slices.Sort(all)
			p.Use[name] = all[len(all)/2]
		}
		trend = append(trend, p)
	}
	return trend
}

// use reads the sums over all members, and each spared member's own figures.
func (f *fleet) use(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	use := map[string]float64{}
	f.eachProcess(func(m *member, p procfs.Proc) {
		if status, err := p.NewStatus(); err == nil {
			use["all MB"] += float64(status.VmRSS) / 1e6
			if f.spared(m) {
				use[m.id+" MB"] = float64(status.VmRSS) / 1e6
			}
		}
		use["disk MB"] += float64(usage.Disk(m.dir)) / 1e6
		if f.spared(m) {
			// A missing reading only leaves the median to the others.
			if n, err := m.metric(ctx, "go_goroutines"); err == nil {
				use[m.id+" goroutines"] = n
			}
		}
	})
	return use
}

// conclude counts the panels, and finds what grew. The waits are for the reader to judge, as all times are.
func (t Trend) conclude(r *record, episodes []*Episode, found findings) {
	for _, p := range t {
		for _, o := range r.Panels {
			if o.Due.Before(p.From) || !o.Due.Before(p.To) {
				continue
			}
			p.Panels.Add(o.Answered.Sub(o.Due), o.Path, o.Err != "")
			if !slices.ContainsFunc(episodes, func(e *Episode) bool {
				return strings.HasSuffix(e.Fault, gateway) && o.Answered.After(e.Began) && o.Due.Before(e.Whole)
			}) {
				p.Reachable.Add(o.Answered.Sub(o.Due), o.Path, o.Err != "")
			}
		}
	}
	if len(t) < periods {
		return // it is no soak, or it ended early with a finding
	}
	for name, before := range t[settled].Use {
		if after := t[periods-1].Use[name]; after > growth*before {
			found.add(bounded, "%s grew from %.0f to %.0f in the second half of the soak", name, before, after)
		}
	}
}

func (t Trend) print(out io.Writer) {
	if len(t) == 0 {
		return
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	row := func(name string, cell func(*Period) string) {
		fmt.Fprint(w, name)
		for _, p := range t {
			fmt.Fprint(w, "\t", cell(p))
		}
		fmt.Fprintln(w)
	}
	row("\nfrom", func(p *Period) string { return p.From.Format(time.TimeOnly) })
	for _, name := range slices.Sorted(maps.Keys(t[0].Use)) {
		row(name, func(p *Period) string { return fmt.Sprintf("%.0f", p.Use[name]) })
	}
	row("panel p50, ms", func(p *Period) string { return p.Panels.Percentile(0.5) })
	row("panel p99, ms", func(p *Period) string { return p.Panels.Percentile(0.99) })
	row("failed panels", func(p *Period) string { return strconv.Itoa(p.Panels.Failed) })
	row("p99 with both gateways, ms", func(p *Period) string { return p.Reachable.Percentile(0.99) })
	row("failed with both", func(p *Period) string { return strconv.Itoa(p.Reachable.Failed) })
	_ = w.Flush() // nobody is left to tell
}
