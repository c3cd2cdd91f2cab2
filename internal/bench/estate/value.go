package estate

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/bench/world"
)

// kind is how a series' values behave.
type kind uint8

const (
	constant kind = iota // size
	setting              // a small multiple of size, the same in all pods of a service
	started              // when the process started
	restarts             // how often the process has restarted
	flag                 // 1 for a share of the series, chosen anew every ten minutes, and otherwise 0
	replicas             // the service's pods, less one for a share of the services
	level                // a whole number that seldom changes
	memory               // whole pages, which change in every scrape
	noisy                // uses every bit of a float
	counter              // whole numbers
	seconds              // a counter with fractions
	bucket               // the part of a counter that lies below a bound
	sum                  // of a histogram
)

// behaviour gives a series its values.
type behaviour struct {
	kind kind
	// idle is the share of series that never move, in sixteenths.
	idle uint8
	// below is how many buckets this one lies below the first that counts everything.
	below uint8
	// size is a gauge's usual value, a counter's usual growth in a second, or a share.
	size float64
	// key is shared by the series of one histogram.
	key uint64
}

// scrape is what all series of a source share at one time.
type scrape struct {
	time  int64
	stale bool

	key, serviceKey, tick uint64
	pods                  int
	started, restarts     int64
	// swing is in [-1, 1].
	swing float64
	// work has been done since the process started. It grows by 0.6 to 1.4 a second, and so by more than slack in a scrape.
	work, slack float64
}

// scrape returns scrape k, which must lie in the run.
func (r *run) scrape(k int64) scrape {
	due := r.due(k)
	sc := scrape{
		time: r.time(k), stale: due >= r.ends, pods: r.service.Pods, slack: 0.00059 * float64(r.interval),
		key: world.Mix(r.key + uint64(r.number)), serviceKey: r.service.key, tick: world.Mix(uint64(k)), started: r.born,
	}
	if uptime := r.uptime(); due-r.born >= uptime {
		sc.restarts = (due - r.born) / uptime
		sc.started += sc.restarts * uptime
	}
	sc.swing = swing(due, r.key)
	sc.work = float64(due-sc.started)/1000 + swingPeriod/20_000.0*(sc.swing-swing(sc.started, r.key))
	return sc
}

// uptime returns how long a process runs until it restarts and its counters reset. One pod in 32 keeps crashing.
func (s *source) uptime() int64 {
	if s.job.subject == eachPod && s.key&31 == 0 {
		return 10*60_000 + int64(s.key>>16%3_600_000)
	}
	return 30*day + int64(s.key>>16%(30*day))
}

// swingPeriod is about 35 minutes.
const swingPeriod = 1 << 21

// swing is the slow wave in a source's traffic. Its slope is at most 8 for each period.
func swing(t int64, key uint64) float64 {
	p := float64((uint64(t)+key>>40)%swingPeriod)/swingPeriod*2 - 1
	return 4 * p * (1 - math.Abs(p))
}

// value returns a series' sample. The family's key tells apart the metrics that share a behaviour.
func (b *behaviour) value(sc *scrape, family uint64) float64 {
	if sc.stale {
		return math.Float64frombits(value.StaleNaN)
	}
	switch b.kind {
	case constant:
		return b.size
	case setting:
		return b.size * float64(1+sc.serviceKey>>20&3)
	case started:
		return float64(sc.started / 1000)
	case restarts:
		return float64(sc.restarts)
	}
	h := world.Mix(sc.key ^ b.key ^ family)
	if b.kind >= counter {
		return b.count(sc, h)
	}
	return b.gauge(sc, h)
}

// sizeOf spreads the sizes of a behaviour's series over a factor of 128.
func (b *behaviour) sizeOf(h uint64) float64 {
	return b.size * (1 + world.Unit(h)) * float64(int64(1)<<(h>>4&7)) / 48
}

func (b *behaviour) isIdle(h uint64) bool { return uint8(h&15) < b.idle }

func (b *behaviour) gauge(sc *scrape, h uint64) float64 {
	if b.kind == flag || b.kind == replicas {
		raised := 0.0
		if world.Unit(world.Mix(h+uint64(sc.time/600_000))) < b.size {
			raised = 1
		}
		if b.kind == replicas {
			return float64(sc.pods) - raised
		}
		return raised
	}
	size := b.sizeOf(h)
	if b.isIdle(h) {
		return math.Floor(size)
	}
	noise := world.Unit(world.Mix(h ^ sc.tick))
	switch b.kind {
	case level:
		return math.Floor(size * (1 + 0.2*sc.swing + 0.1*noise))
	case memory:
		return 4096 * math.Floor(size/4096*(1+0.1*sc.swing+0.01*noise))
	}
	return size * (1 + 0.25*sc.swing + 0.2*noise)
}

func (b *behaviour) count(sc *scrape, h uint64) float64 {
	// An idle counter counted a little when its process started.
	total := float64(int64(h >> 8 & 7))
	if !b.isIdle(h) {
		total = b.sizeOf(h) * (sc.work + sc.slack*world.Unit(world.Mix(h^sc.tick)))
	}
	switch b.kind {
	case seconds:
		return math.Floor(total*1e6) / 1e6
	case sum:
		return math.Floor(total) * (0.01 + world.Unit(h<<20))
	case bucket:
		return float64(shareBelow(int64(total), int(b.below)-int(sc.serviceKey>>24&3)))
	}
	return math.Floor(total)
}

// shareBelow returns how many of n observations are left so many buckets down. Each bucket takes a share of the next,
// so that no bucket ever gains more in a scrape than the one above it.
func shareBelow(n int64, buckets int) int64 {
	shares := [...]int64{254, 245, 215, 140, 60}
	if buckets > len(shares) {
		return 0
	}
	for _, share := range shares[:max(0, buckets)] {
		n = n * share >> 8
	}
	return n
}
