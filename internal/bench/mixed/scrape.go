package mixed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	scrapeInterval = 2000 // milliseconds
	// historyInterval is between the scrapes from before the start.
	historyInterval = 10_000
	podsPerScraper  = 5
)

// instrument is a series that each pod of a scraper has. It is a counter unless it is a gauge or constant.
type instrument struct {
	metric          string
	label, value    string
	kind            kind
	gauge, constant bool
}

// A scraper is one Prometheus. Its pods end, with or without stale markers, and some return.
type scraper struct {
	*Load
	tenant      string
	protocol    protocol
	instruments []instrument
	// unruly sends some scrapes up to 100 s late, and some samples up to a minute early.
	unruly bool
	// doomed offers its samples to the deleters.
	doomed bool
	// tidy always sends stale markers.
	tidy bool

	running, ended []*pod
	stored         []Sample // one of each write
}

func (l *Load) scrapers(tenant string) (all []*scraper) {
	ordinary := []instrument{
		{metric: "requests_total", label: "code", value: "200"},
		{metric: "requests_total", label: "code", value: "500"},
		{metric: "depth", gauge: true},
		{metric: "pod_info", label: "node", value: "k1", constant: true},
		{metric: "latency", kind: exponentialBuckets},
		{metric: "size", kind: customBuckets},
		{metric: "wait_bucket", label: "le", value: "1.0"},
		{metric: "wait_bucket", label: "le", value: "+Inf"},
	}
	late := []instrument{{metric: "late_total"}, {metric: "late_depth", gauge: true}, {metric: "late_latency", kind: exponentialBuckets}}
	doomed := []instrument{{metric: "doomed_depth", gauge: true}, {metric: "doomed_latency", kind: exponentialBuckets}}
	for _, p := range []protocol{remoteWrite1, remoteWrite2} {
		all = append(all,
			&scraper{Load: l, tenant: tenant, protocol: p, instruments: ordinary},
			&scraper{Load: l, tenant: tenant, protocol: p, instruments: late, unruly: true},
			&scraper{Load: l, tenant: tenant, protocol: p, instruments: doomed, doomed: true})
	}
	return append(all, &scraper{Load: l, tenant: tenant, protocol: remoteWrite1, instruments: []instrument{{metric: "alive", constant: true}}, tidy: true})
}

type pod struct {
	name   string
	offset int64    // of its scrapes within the interval; a multiple of 10, which leaves other times to other samples
	last   []Sample // of each instrument
}

func (s *scraper) newPod(rng *rand.Rand) *pod {
	var n int
	s.locked(func() {
		s.pods[s.tenant]++
		n = s.pods[s.tenant]
	})
	p := &pod{name: fmt.Sprint("p", n), offset: pick(rng, 0, 10*rng.Int64N(scrapeInterval/10))}
	target := labels.FromStrings("job", fmt.Sprint("j", n%3), "instance", fmt.Sprint("i", n), "pod", p.name, "zone", fmt.Sprint("z", n%4))
	for _, in := range s.instruments {
		lset := withLabel(withLabel(target, "__name__", in.metric), in.label, in.value)
		p.last = append(p.last, Sample{Series: s.addSeries(Series{Tenant: s.tenant, Labels: lset, Kind: in.kind})})
	}
	return p
}

func (s *scraper) run(ctx context.Context, rng *rand.Rand, hasHistory func()) {
	for range podsPerScraper {
		s.running = append(s.running, s.newPod(rng))
	}
	var samples []Sample
	round := (s.origin - history) / historyInterval * historyInterval
	for ; round < s.origin-historyInterval; round += historyInterval {
		samples = append(samples, s.scrape(ctx, rng, round)...)
	}
	s.send(ctx, rng, samples)
	hasHistory()

	delay := scrapeInterval + rng.Int64N(scrapeInterval) // so that the scrapers take turns
	for client.SleepUntil(ctx, time.UnixMilli(round+delay)) {
		samples = nil
		var born *pod
		for ; round+delay <= now(); round += scrapeInterval {
			if oneIn(rng, 8) {
				var markers []Sample
				born, markers = s.replacePod(rng, round)
				samples = append(samples, markers...)
			}
			samples = append(samples, s.scrape(ctx, rng, round)...)
		}
		s.send(ctx, rng, samples)
		if born != nil {
			s.askAboutPod(ctx, rng, s.tenant, fmt.Sprintf("%s{pod=%q}", s.instruments[0].metric, born.name))
		}
	}
}

// replacePod ends a pod, and starts a new one or one that had ended.
func (s *scraper) replacePod(rng *rand.Rand, round int64) (born *pod, markers []Sample) {
	i := rng.IntN(len(s.running))
	old := s.running[i]
	if s.tidy || !oneIn(rng, 3) {
		for _, x := range old.last {
			markers = append(markers, Sample{Series: x.Series, T: round + old.offset, V: staleMarker})
		}
	}
	if len(s.ended) > 0 && oneIn(rng, 2) {
		j := rng.IntN(len(s.ended))
		born = s.ended[j]
		s.ended = slices.Delete(s.ended, j, j+1)
	} else {
		born = s.newPod(rng)
	}
	s.running[i] = born
	s.ended = append(s.ended, old)
	return born, markers
}

// scrape returns a round's samples, but for those that it has sent later by another goroutine.
func (s *scraper) scrape(ctx context.Context, rng *rand.Rand, round int64) (samples []Sample) {
	for _, p := range s.running {
		for i, in := range s.instruments {
			x := &p.last[i]
			x.T = round + p.offset
			x.V = in.next(rng, x.V)
			x.Exemplar = oneIn(rng, 10)
		}
		if s.unruly && oneIn(rng, 20) {
			s.sendLate(ctx, fork(rng), slices.Clone(p.last))
			continue
		}
		samples = append(samples, p.last...)
		if s.unruly && oneIn(rng, 100) {
			for _, x := range p.last {
				x.T += 60_005
				samples = append(samples, x)
			}
		}
	}
	return samples
}

func (in instrument) next(rng *rand.Rand, last int64) int64 {
	switch {
	case in.constant:
		return 1
	case in.gauge:
		return 1 + rng.Int64N(100_000)
	case oneIn(rng, 200): // a restart
		return 1 + rng.Int64N(5)
	}
	return last + 1 + rng.Int64N(40)
}

func (s *scraper) sendLate(ctx context.Context, rng *rand.Rand, samples []Sample) {
	s.clients.Go(func() {
		if sleep(ctx, rng.Int64N(pick[int64](rng, 3000, 20_000, 100_000))) {
			s.write(ctx, rng, Write{Protocol: s.protocol, Samples: samples})
			s.read(ctx, pick(rng, s.gateways...), pick(rng, latePanels()...).request(s.tenant, now()))
		}
	})
}

// send writes samples, now and then with a repeat or an invalid one. A deletion could make either of those something else.
func (s *scraper) send(ctx context.Context, rng *rand.Rand, samples []Sample) {
	w := Write{Protocol: s.protocol, Samples: samples}
	if len(s.stored) > 0 {
		old := pick(rng, s.stored...)
		switch rng.IntN(12) {
		case 0:
			w.Samples = append(w.Samples, old)
		case 1:
			w.Invalid = []Sample{{Series: old.Series, T: old.T, V: old.V + 1000}}
		case 2:
			w.Invalid = []Sample{{Series: old.Series, T: now() + tooFarAhead, V: 5}}
		}
	}
	first := s.write(ctx, rng, w)
	switch {
	case s.doomed && first.stalled():
		deleter{s.Load, s.tenant}.chase(ctx, fork(rng), first)
	case !first.acknowledged():
	case s.doomed:
		s.offerForDeletion(s.tenant, pick(rng, samples...))
	default:
		s.stored = append(s.stored, pick(rng, samples...))
	}
}

// tooFarAhead is beyond what a gateway accepts, in milliseconds.
const tooFarAhead = 3_600_000
