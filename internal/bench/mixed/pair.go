package mixed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	replicaLabel       = "__replica__"
	preferred, standby = "a", "b"
	pairMetric         = "paired_total"
	// standbyOffset is how long after the preferred replica the standby scrapes, in milliseconds.
	standbyOffset = 700
)

// replica is one Prometheus of a pair. Both read the same counters, each at its own times. Only the preferred one misses scrapes.
type replica struct {
	*Load
	tenant, name string
	protocol     protocol
	offset       int64
	ids          []int
}

func (l *Load) pair(tenant string) []*replica {
	both := []*replica{
		{Load: l, tenant: tenant, name: preferred, protocol: remoteWrite1},
		{Load: l, tenant: tenant, name: standby, protocol: remoteWrite2, offset: standbyOffset},
	}
	for _, r := range both {
		for i := range 4 {
			lset := labels.FromStrings("__name__", pairMetric, "job", fmt.Sprint("j", i%2), "pod", fmt.Sprint("h", i))
			r.ids = append(r.ids, l.addSeries(Series{Tenant: tenant, Labels: lset, Replica: r.name}))
		}
	}
	return both
}

func (r *replica) run(ctx context.Context, rng *rand.Rand) {
	const evenFor = 30_000 // between holes, so that they do not pass for a new interval
	first := (r.origin - evenFor) / scrapeInterval * scrapeInterval
	missesUntil := first
	for t := first + r.offset; client.SleepUntil(ctx, time.UnixMilli(t)); {
		var samples []Sample
		for ; t <= now(); t += scrapeInterval {
			if r.name == preferred && t > missesUntil+evenFor && oneIn(rng, 4) {
				missesUntil = t + pick[int64](rng, 1, 3000, 20_000)
			}
			if t < missesUntil {
				continue
			}
			for i, id := range r.ids {
				samples = append(samples, Sample{Series: id, T: t, V: 1 + int64(i+len(r.tenant)) + (t-first)/100})
			}
		}
		w := r.write(ctx, rng, Write{Protocol: r.protocol, Samples: samples})
		if w.acknowledged() && oneIn(rng, 8) {
			r.offerForDeletion(r.tenant, pick(rng, samples...))
		}
	}
}

// takeover is how far the standby must be ahead of a silent preferred replica to be shown, in milliseconds.
const takeover = scrapeInterval + 5000

// chooseStandby gives each of the standby's samples the state that it has in a read that shows one sample of each scrape.
// Both lists are in the order of time, and hold no absent sample. The preferred replica's samples keep their states.
func chooseStandby(ofPreferred, ofStandby []sighting) (shown []sighting) {
	var newest int64
	for _, x := range ofStandby {
		if x.state == required {
			newest = x.T
		}
	}
	next := 0
	for _, x := range ofStandby {
		for next < len(ofPreferred) && ofPreferred[next].T < x.T {
			next++
		}
		isAfterSure := next > 0 && ofPreferred[next-1].state == required
		switch {
		case !isAfterSure:
			x.state = optional
		case x.T-ofPreferred[next-1].T < scrapeInterval/2:
			continue // It is the same scrape.
		case next < len(ofPreferred): // It lies in a hole.
			x.state = min(x.state, ofPreferred[next].state)
		case newest-ofPreferred[next-1].T <= takeover:
			x.state = optional
		}
		shown = append(shown, x)
	}
	return shown
}
