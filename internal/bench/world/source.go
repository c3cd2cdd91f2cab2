package world

import (
	"fmt"
	"math/rand/v2"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
)

// Lengths of time, in scrapes.
const (
	// podLife is 3.6 hours. Pods hold nine tenths of the series, so a quarter of all series are replaced in an hour.
	podLife = 3240
	// rolloutScrapes is the five minutes within which a service that rolls out replaces all its pods.
	rolloutScrapes = 75
	month          = 30 * 86400 * 1000 / Interval
	forever        = 1 << 40
)

const maxJitter = 40 // milliseconds

// Source is a scrape target. A pod is replaced from time to time by one with another name and address: each is one
// generation of the same Source. A host has a single generation.
type Source struct {
	ID      int
	Service *Service
	// Lag is how long after a scrape its samples are sent, in milliseconds. It is 0 for 99% of sources.
	Lag int64

	shape             string
	host              int
	key               uint64
	offset            int64 // of scrapes within the interval, in milliseconds
	life, lifePhase   int64
	uptime, upPhase   int64 // the process restarts, and its counters reset, every uptime scrapes
	period, wavePhase int64 // of the slow swing in its traffic
}

func (w *World) addSource(rng *rand.Rand, svc *Service, host int) *Source {
	s := &Source{
		ID: len(w.Sources), Service: svc, shape: w.Shape, host: host, key: rng.Uint64(),
		offset: rng.Int64N(Interval - maxJitter), life: forever, uptime: month,
		period: 150 + rng.Int64N(750), wavePhase: rng.Int64N(900),
	}
	if svc != w.Hosts && s.ID%12 == 3 {
		s.uptime = 200 + rng.Int64N(700)
	}
	s.upPhase = rng.Int64N(s.uptime)
	w.Sources = append(w.Sources, s)
	svc.Sources = append(svc.Sources, s)
	return s
}

// IsSourceLabel reports whether a label comes from the source. All others come from the template.
func IsSourceLabel(name string) bool {
	switch name {
	case "app", "host", "cluster", "exported_instance", "exported_job", "instance", "job", "namespace", "node", "pod":
		return true
	}
	return false
}

// Labels returns the labels that one generation adds to all its series.
func (s *Source) Labels(generation int64) labels.Labels {
	return reshape(s.shape, s.UsualLabels(generation))
}

// UsualLabels is Labels whatever the world's shape.
func (s *Source) UsualLabels(generation int64) labels.Labels {
	cluster, _ := word("rotterdam singapore savannah", s.host)
	node := fmt.Sprintf("%s-node-%04d", cluster, s.host)
	if s.life == forever {
		return labels.FromStrings("cluster", cluster, "instance", node+":9100", "job", s.Service.Name, "node", node)
	}
	h := Mix(s.key + uint64(generation))
	pod := fmt.Sprintf("%s-%08x-%s", s.Service.Name, uint32(h), strconv.FormatInt(int64(36*36*36*36+s.ID), 36))
	address := fmt.Sprintf("10.%d.%d.%d:8080", (generation*16+int64(s.ID>>16))&255, s.ID>>8&255, s.ID&255)
	return labels.FromStrings("cluster", cluster, "instance", address, "job", s.Service.Name,
		"namespace", s.Service.Namespace, "node", node, "pod", pod)
}

// Time returns when scrape k happens. It lies in [k*Interval, (k+1)*Interval). Three scrapes in ten run a little late.
func (s *Source) Time(k int64) int64 {
	t := k*Interval + s.offset
	if h := Mix(s.key ^ uint64(k)); h%10 < 3 {
		t += 1 + int64(h>>32)%maxJitter
	}
	return t
}

// After returns the first scrape later than t.
func (s *Source) After(t int64) int64 {
	k := max(t, 0) / Interval
	if s.Time(k) <= t {
		k++
	}
	return k
}

// Shift moves the timestamps of the scrapes after some time, by less than an Interval. The zero value moves none.
type Shift struct{ After, By int64 }

// Apply returns the timestamp of a scrape that happens at t.
func (s Shift) Apply(t int64) int64 {
	if t > s.After {
		return t + s.By
	}
	return t
}

// Generation returns the generation that scrape k reads.
func (s *Source) Generation(k int64) int64 { return (k + s.lifePhase) / s.life }

// Run is a stretch of one generation's scrapes: From up to, but not including, To.
type Run struct {
	Source     *Source
	Generation int64
	From, To   int64
}

// Runs appends what scrapes [from, to) write, by generation. The first scrape of a generation also ends the run of the
// one before, with stale markers.
func (s *Source) Runs(dst []Run, from, to int64) []Run {
	if from >= to {
		return dst
	}
	for g := s.Generation(from - 1); g <= s.Generation(to-1); g++ {
		first := g*s.life - s.lifePhase
		dst = append(dst, Run{Source: s, Generation: g, From: max(from, first), To: min(to, first+s.life+1)})
	}
	return dst
}

// Scrape is what all series of a source share at one index.
type Scrape struct {
	Time int64
	// Stale is set if the generation has just gone away.
	Stale bool

	key, tick uint64
	swing     float64 // in [-1, 1]
	work      float64 // done since the process started; grows by 0.6 to 1.4 a scrape
}

// Scrape returns scrape k, which must lie in the run.
func (r Run) Scrape(k int64) Scrape {
	s := r.Source
	born := r.Generation*s.life - s.lifePhase
	started := max(born, k-(k+s.upPhase)%s.uptime)
	swing := s.swing(k)
	return Scrape{
		Time: s.Time(k), Stale: k == born+s.life,
		key: s.key + uint64(r.Generation), tick: Mix(uint64(k)), swing: swing,
		work: float64(k-started) + float64(s.period)/20*(swing-s.swing(started)),
	}
}

// swing is a smooth wave of two parabolas, with a slope of at most 8 per period.
func (s *Source) swing(k int64) float64 {
	p := float64((k+s.wavePhase)%s.period) / float64(s.period)
	if p < 0.5 {
		return 16 * p * (0.5 - p)
	}
	return -16 * (p - 0.5) * (1 - p)
}

// Mix scrambles the bits of x.
func Mix(x uint64) uint64 {
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}

// Unit maps a hash to [0, 1).
func Unit(h uint64) float64 { return float64(int64(h>>11)) / (1 << 53) }
