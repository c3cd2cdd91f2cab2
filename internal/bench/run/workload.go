package run

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
)

// The values of Config.Workload, besides "" for Harborline's.
const (
	// Estate is a Kubernetes company.
	Estate = "estate"
	// SLO is the queries of that company that read weeks, with only their metrics.
	SLO = "slo"
)

// workload is what a run does differently for a world and for an estate.
type workload struct {
	// One of world and estate is set.
	world  *world.World
	estate *estate.Estate

	series      int
	perMinute   float64
	description string
	// witness selects a few series that every run of the workload writes.
	witness string
}

func newWorkload(cfg *Config) (workload, error) {
	switch {
	case cfg.Workload == Estate || cfg.Workload == SLO:
		return newEstate(cfg)
	case cfg.Workload != "":
		return workload{}, fmt.Errorf("there is no workload %q", cfg.Workload)
	case cfg.Slice != "" || cfg.Rollout || cfg.Backlog > 0:
		return workload{}, errors.New("only the workloads estate and slo have slices, rollouts and backlogs")
	}
	w, err := world.New(cfg.World)
	if err != nil {
		return workload{}, err
	}
	return workload{
		world: w, series: w.Series, perMinute: traffic.FullRate * w.Scale,
		description: fmt.Sprintf("%d series of %d metrics on %d sources", w.Series, len(w.Names()), len(w.Sources)),
		witness:     `up{job="node-exporter",node="rotterdam-node-0000"}`,
	}, nil
}

func newEstate(cfg *Config) (workload, error) {
	for option, set := range map[string]bool{
		"native histograms": cfg.World.Native, "shapes": cfg.World.Shape != "", "remote write 2.0": cfg.V2,
		"pairs": cfg.Pairs != feed.NoPairs, "rules to load": cfg.Rules > 0, "thin past": cfg.Past > 0,
	} {
		if set {
			return workload{}, fmt.Errorf("the workload %s has no %s", cfg.Workload, option)
		}
	}
	e, err := estate.New(estate.Config{Seed: cfg.World.Seed, Scale: cfg.World.Scale, Slice: cfg.Slice, SLO: cfg.Workload == SLO})
	if err != nil {
		return workload{}, err
	}
	rate := float64(traffic.EstateRate)
	if e.SLO {
		rate = traffic.SLORate
	}
	return workload{
		estate: e, series: e.Series, perMinute: rate * min(1, e.Scale), witness: e.Witness(),
		description: fmt.Sprintf("%d series of %d metrics on %d pods, with %.0f samples a second on %d queues",
			e.Series, len(e.Names()), e.Pods, e.SamplesPerSecond, e.Queues()),
	}, nil
}

// formOf names a request's kind in the report.
func formOf(r traffic.Request) string { return string(r.Class) + ": " + r.Form + ", " + r.Scope }

// sampler returns what chooses the scheduled requests whose answers are checked.
func (s *Session) sampler() func(at time.Time, r traffic.Request) bool {
	length := s.cfg.Warmup + s.cfg.Duration
	rng := rand.New(rand.NewPCG(s.cfg.World.Seed, 4))
	if s.estate == nil {
		// Probes make a third of the checks. Ad hoc queries are few, but each is different.
		chance := float64(s.cfg.Checks) / 2 / (s.cfg.PerMinute * length.Minutes())
		return func(_ time.Time, r traffic.Request) bool {
			return (r.Class != traffic.Lookup && rng.Float64() < chance) || (r.Class == traffic.AdHoc && rng.Float64() < 2.5*chance)
		}
	}
	// An even chance would pick little but rules. So each form gets a like number of checks, at random times.
	due := map[string]time.Time{}
	return func(at time.Time, r traffic.Request) bool {
		form := formOf(r)
		next, seen := due[form]
		if s.cfg.Checks == 0 || r.Class == traffic.Lookup || at.Before(next) {
			return false
		}
		const fewestForms = 30
		gap := length.Seconds() * float64(max(fewestForms, len(due))*max(1, s.cfg.Part.Of)) / float64(s.cfg.Checks)
		due[form] = at.Add(time.Duration(rng.ExpFloat64() * gap * float64(time.Second)))
		return seen
	}
}

// closingProbes returns the requests to ask again after the timed part, and the time to spend on them at most.
func (s *Session) closingProbes() (probes []traffic.Request, limit time.Duration) {
	rng := rand.New(rand.NewPCG(s.cfg.World.Seed, 6))
	if s.estate == nil {
		for range s.cfg.Checks / 6 {
			if q, _, ok := s.choose(rng, false); ok && s.cfg.Part.Of <= 1 {
				probes = append(probes, traffic.Request{Query: q})
			}
		}
		return probes, 20 * time.Second
	}
	// Wide queries at "now" nearly always meet a sample in flight, so this is where every form is sure of a check.
	for _, form := range slices.Sorted(maps.Keys(s.latest)) {
		probes = append(probes, s.latest[form])
	}
	rng.Shuffle(len(probes), func(i, j int) { probes[i], probes[j] = probes[j], probes[i] })
	return probes[:min(len(probes), s.cfg.Checks/2)], time.Minute
}

// endingAt moves a query so that its last step is at a time. A range ends at the next step after that.
func endingAt(q client.Query, end int64) client.Query {
	if q.Step > 0 {
		end += q.Step - end%q.Step
	}
	q.Start += end - q.End
	q.End = end
	return q
}
