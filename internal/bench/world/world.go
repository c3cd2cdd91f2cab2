// Package world defines Harborline's fleet and every sample that it ever produces.
//
// A sample's time and value are a pure, constant-time function of the seed, the series and the scrape index, and the
// index counts from the Unix epoch. So nothing is stored, separate machines agree without talking, and a second run
// with the same Config repeats the first one's samples instead of conflicting with them. A World is immutable and safe
// for concurrent use.
package world

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Interval is the time between two scrapes of a source, in milliseconds.
const Interval = 4000

// The fleet at scale 1.
const (
	fullSeries   = 12_000_000
	fullPods     = 24_000
	fullHosts    = 3_000
	fullServices = 300
)

// Config chooses a world.
type Config struct {
	Seed uint64 `json:"seed"`
	// Scale is the share of full load: 1 is 12 million live series.
	Scale float64 `json:"scale"`
	// Native adds two native histogram series to every pod.
	Native bool `json:"native_histograms"`
	// Shape is one of those in shape.go, or "" for the usual fleet.
	Shape string `json:"shape,omitempty"`
}

// World is the fleet.
type World struct {
	Config
	// Services run in pods, and are ordered from the largest down.
	Services []*Service
	// Hosts is the job that watches the machines.
	Hosts *Service
	// Sources lists the pods and hosts, by Source.ID.
	Sources  []*Source
	Families []*Family
	// Series is the number of series that are live at any time.
	Series int

	byName map[string][]Export
	// federated has the matchers, as text, that name a job or a namespace behind the federation.
	federated map[string]bool
}

// Service is a job: a set of sources that all export the same templates.
type Service struct {
	Name, Namespace string
	Sources         []*Source
	Families        []*Family
	Templates       []*Template

	first labels.Labels // of its first source
}

// Export is what one service exports under one metric name.
type Export struct {
	Service   *Service
	Templates []*Template
}

// New builds the world that cfg describes.
func New(cfg Config) (*World, error) {
	if !(cfg.Scale > 0 && cfg.Scale <= 100) {
		return nil, fmt.Errorf("scale %v is not above 0 and at most 100", cfg.Scale)
	}
	w := &World{Config: cfg, byName: map[string][]Export{}}
	rng := rand.New(rand.NewPCG(cfg.Seed, 1))
	w.addFleet(rng)
	if cfg.Shape == Huge {
		w.addHugeSource(rng)
	}
	w.addCatalog(rng)
	if cfg.Shape == Federated {
		w.federate()
	}
	for _, svc := range append(slices.Clip(w.Services), w.Hosts) {
		svc.first = svc.Sources[0].Labels(0)
	}
	return w, nil
}

// Exports returns the series templates of one metric name.
func (w *World) Exports(name string) []Export { return w.byName[name] }

// Names returns how many series each metric name has at any time.
func (w *World) Names() map[string]int {
	sizes := make(map[string]int, len(w.byName))
	for name, exports := range w.byName {
		for _, e := range exports {
			sizes[name] += len(e.Templates) * len(e.Service.Sources)
		}
	}
	return sizes
}

func (w *World) addFleet(rng *rand.Rand) {
	pods := max(4, int(math.Round(fullPods*w.Scale)))
	hosts := max(1, int(math.Round(fullHosts*w.Scale)))
	// A smaller company has both fewer services and smaller ones.
	services := max(2, min(pods/3, int(fullServices*math.Sqrt(w.Scale))))

	w.Hosts = &Service{Name: "node-exporter"}
	for i := range hosts {
		w.addSource(rng, w.Hosts, i)
	}
	for i, size := range zipfSizes(pods, services, 0.7) {
		svc := &Service{Name: serviceName(i), Namespace: namespaceName(i, services)}
		w.Services = append(w.Services, svc)
		rollout, rolls := rng.Int64N(podLife), i%2 == 1
		for j := range size {
			s := w.addSource(rng, svc, rng.IntN(hosts))
			s.life, s.lifePhase = podLife, rng.Int64N(podLife)
			if rolls {
				s.lifePhase = rollout + int64(j)*rolloutScrapes/int64(size)
			}
		}
	}
	late := max(1, (len(w.Sources)+50)/100)
	for _, i := range rng.Perm(len(w.Sources))[:late] {
		w.Sources[i].Lag = (2 + rng.Int64N(3)) * 60_000
	}
}

// zipfSizes splits total into n falling sizes, each at least 1.
func zipfSizes(total, n int, exponent float64) []int {
	var weight float64
	for i := range n {
		weight += math.Pow(float64(i+1), -exponent)
	}
	sizes := make([]int, n)
	left := total
	for i := range sizes {
		sizes[i] = 1 + int(float64(total-n)*math.Pow(float64(i+1), -exponent)/weight)
		left -= sizes[i]
	}
	for i := range left {
		sizes[i%n]++
	}
	return sizes
}
