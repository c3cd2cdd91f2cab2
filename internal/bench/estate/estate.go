// Package estate defines a Kubernetes company's fleet, and every sample that it ever produces.
//
// As in package world, a sample is a pure function of the seed, the series and the time. Here the pods are a function
// too: only the blueprints of 6,000 services are stored. A smaller estate runs the first of them, and a larger one runs
// them all several times. So memory does not depend on the scale, and neither does the size of a service.
//
// Pods are numbered service by service. A cluster takes a range of those numbers, and shuffles them over its slots.
// Slots in a row share a node, and nodes in a row share an agent, which scrapes and sends all that they export.
//
// An Estate is safe for concurrent use, and does no I/O.
package estate

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"runtime"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/bench/world"
)

const (
	podsPerNode    = 32
	podsPerAgent   = 40 * podsPerNode
	podsPerCluster = 4 * podsPerAgent
	// shuffle is a prime above podsPerCluster. Slot i of a cluster with n pods has pod i*shuffle mod n.
	shuffle = 7919

	// dailyChurn is the number of new series a day, for each live one.
	dailyChurn = 4.6
	day        = 24 * 3_600_000
)

// Config chooses an estate.
type Config struct {
	Seed uint64
	// Scale 1 is 100 million live series.
	Scale float64
	// Slice, if set, keeps all pods and few metrics. It lists metrics and named slices, with commas between.
	Slice string
	// SLO keeps only the metrics that objectives are about, unless there is a Slice. It makes a month of them cheap to
	// load: all are scraped once a minute, and pods live two days.
	SLO bool
}

// Size is how large an estate is at any time.
type Size struct {
	Series, Pods, Services int
	SamplesPerSecond       float64
}

// Estate is the fleet.
type Estate struct {
	Config
	Size

	*catalog
	// stretch multiplies the life of every pod, so that each scale has the same churn.
	stretch float64
	// unshuffle is the inverse of shuffle in a full cluster, and in the last.
	unshuffle [2]int
	rollout   atomic.Int64
	// encoders are one fewer than the cores. Without that bound, a burst of requests holds up the queries for tens of milliseconds.
	encoders chan *encoder
}

// New builds the estate that cfg describes.
func New(cfg Config) (*Estate, error) {
	if !(cfg.Scale > 0 && cfg.Scale <= 100) {
		return nil, fmt.Errorf("scale %v is not above 0 and at most 100", cfg.Scale)
	}
	e := &Estate{Config: cfg, catalog: newCatalog(cfg.Seed)}
	e.rollout.Store(math.MaxInt64 / 2)
	e.encoders = make(chan *encoder, max(1, runtime.GOMAXPROCS(0)-1))
	for range cap(e.encoders) {
		e.encoders <- new(encoder)
	}
	e.Pods = e.podsAt(cfg.Scale)
	e.Services = e.ServiceOfPod(e.Pods-1).index + 1
	for i, pods := range []int{podsPerCluster, (e.Pods-1)%podsPerCluster + 1} {
		e.unshuffle[i] = int(new(big.Int).ModInverse(big.NewInt(shuffle), big.NewInt(int64(pods))).Int64())
	}
	e.count()
	e.stretch = e.births() / (dailyChurn * float64(e.Series))
	if cfg.SLO {
		cfg.Slice = cmp.Or(cfg.Slice, "http_requests_total,up,go_goroutines")
		e.stretch = 1
		e.calm()
	}
	if cfg.Slice != "" {
		if err := e.cut(cfg.Slice); err != nil {
			return nil, err
		}
		e.count()
	}
	if e.Series == 0 {
		return nil, fmt.Errorf("the slice %q has no series at scale %v", cfg.Slice, cfg.Scale)
	}
	return e, nil
}

// podsAt returns how many pods have a share of one estate's series.
func (c *catalog) podsAt(scale float64) int {
	total := 0
	for _, b := range c.blueprints {
		total += b.pods * b.podSeries()
	}
	whole, part := math.Modf(scale)
	pods := int(whole) * len(c.blueprintOf)
	left := int(part * float64(total))
	for _, b := range c.blueprints {
		n := min(b.pods, left/b.podSeries())
		pods += n
		left -= n * b.podSeries()
		if n < b.pods {
			break
		}
	}
	return max(2, pods)
}

// eachExport visits what the fleet exports, with the number of sources that export it.
func (e *Estate) eachExport(visit func(x *export, sources int)) {
	for _, j := range e.jobs {
		for i := range e.owners(j) {
			s := e.Service(i)
			visit(s.exports[j.id], e.sourcesOf(j, s))
		}
	}
}

func (e *Estate) count() {
	e.Series = 0
	e.SamplesPerSecond = 0
	e.eachExport(func(x *export, sources int) {
		e.Series += x.series * sources
		e.SamplesPerSecond += float64(x.series*sources) * 1000 / float64(x.interval)
	})
}

// births returns the new series of a day, before pods' lives are stretched.
func (e *Estate) births() (series float64) {
	for i := range e.Services {
		s := e.Service(i)
		series += float64(s.Pods*s.podSeries()) * day / float64(s.life)
	}
	return series
}

// Names returns how many series each metric has at any time.
func (e *Estate) Names() map[string]int {
	sizes := map[string]int{}
	e.eachExport(func(x *export, sources int) {
		for _, f := range x.families {
			sizes[f.name] += len(f.variants) * sources
		}
	})
	return sizes
}

// Witness returns a selector of one of its metrics in the first cluster.
func (e *Estate) Witness() (selector string) {
	e.eachExport(func(x *export, _ int) {
		if selector == "" && x.series > 0 {
			selector = x.families[0].name + `{cluster="prod-0"}`
		}
	})
	return selector
}

// rolloutLength is the time within which a rollout replaces its pods, in milliseconds.
const rolloutLength = 5 * 60_000

// RollOut replaces the pods of every third service within five minutes from a time. Call it at most once, and before
// any sample of that time is read.
func (e *Estate) RollOut(at time.Time) { e.rollout.Store(at.UnixMilli()) }

// Service is a deployment.
type Service struct {
	*blueprint
	Pods int

	index, firstPod int
	// copy is 0 in the first estate, 1 in the second, and so on.
	copy int
	key  uint64
}

// Service returns one of the estate's services, counted from 0.
func (e *Estate) Service(i int) Service {
	s := Service{blueprint: e.blueprints[i%blueprints], index: i, copy: i / blueprints, key: world.Mix(e.Seed<<32 + uint64(i) + 1)}
	s.firstPod = s.copy*len(e.blueprintOf) + s.podsBefore
	s.Pods = min(s.pods, e.Pods-s.firstPod)
	return s
}

// ServiceOfPod returns the service of one of the estate's pods, counted from 0.
func (e *Estate) ServiceOfPod(pod int) Service {
	return e.Service(pod/len(e.blueprintOf)*blueprints + int(e.blueprintOf[pod%len(e.blueprintOf)]))
}

// clusterOf returns the first pod or slot of the cluster that has a pod or slot, and its number of pods.
func (e *Estate) clusterOf(i int) (first, pods int) {
	first = i - i%podsPerCluster
	return first, min(podsPerCluster, e.Pods-first)
}

func (e *Estate) podIn(slot int) int {
	first, pods := e.clusterOf(slot)
	return first + (slot-first)*shuffle%pods
}

func (e *Estate) slotOf(pod int) int {
	first, pods := e.clusterOf(pod)
	inverse := e.unshuffle[0]
	if pods < podsPerCluster {
		inverse = e.unshuffle[1]
	}
	return first + (pod-first)*inverse%pods
}

func divideUp(a, b int) int { return (a + b - 1) / b }
