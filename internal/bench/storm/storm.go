// Package storm is the scenario that tests how Tidemark adapts: a flood of queries that all miss at first, beside the
// normal load, while a few quiet shapes begin to miss too. Without the flood, it times promise 5 alone.
//
// It watches only what any client can see: answers, the plan, and the controllers' processes.
package storm

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/usage"
)

// maxInFlight keeps the flood within the ports and files of one machine. A query beyond it counts as failed.
const maxInFlight = 8000

// recovery is how long after a storm the cluster should be calm again.
const recovery = 15 * time.Second

// Config describes a storm.
type Config struct {
	// Kind is one of the kinds in flood.go. The default is Pods.
	Kind string `json:"kind"`
	// PerSecond is the rate of the flood. It may be 0.
	PerSecond int `json:"per_second"`
	// Texts is about how many distinct texts the flood repeats. With NeverRepeat, every query is a new shape.
	Texts       int  `json:"texts"`
	NeverRepeat bool `json:"never_repeat"`
	// Calm is timed before the storm, for comparison. Length is the storm's. After is timed from recovery after its end.
	After  time.Duration `json:"after_ns"`
	Calm   time.Duration `json:"calm_ns"`
	Length time.Duration `json:"length_ns"`
	// Quiet is the number of quiet shapes. They begin one by one, in the first third of the storm.
	Quiet int `json:"quiet_shapes"`
}

type storm struct {
	cfg Config
	// part says which of the flood's queries this process sends.
	part feed.Part
	// salt makes the shapes differ from those of an earlier storm on the same cluster.
	salt int

	mu    sync.Mutex
	began time.Time // zero until the calm is over
	// established holds the dashboards that were seen before the storm.
	established map[string]bool
	result      Result
}

// Run conducts a benchmark run with a storm in its timed part.
func Run(ctx context.Context, base run.Config, cfg Config) (*Result, error) {
	if cfg.PerSecond < 0 || cfg.Texts < 1 || cfg.Quiet < 0 || cfg.Calm < 0 || cfg.After < 0 || cfg.Length < time.Second {
		return nil, errors.New("a storm lasts a second or more, has at least one text, and has no negative setting")
	}
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // the time that our own collector takes would count as waits
	start := cmp.Or(base.Start, time.Now())           // all parts get the same salt
	s := &storm{cfg: cfg, part: base.Part, salt: rand.New(rand.NewPCG(uint64(start.UnixNano()), 0)).IntN(1000), established: map[string]bool{}}
	s.result = Result{Config: cfg, Seconds: make([]Second, cfg.Length/time.Second+1), Quiet: make([]Adaptation, cfg.Quiet)}
	base.Duration = cfg.Calm + cfg.Length
	base.Beside = s.conduct
	base.OnOutcome = s.observe
	if cfg.After > 0 {
		base.Duration += recovery + cfg.After
	}
	var err error
	if s.result.Run, err = run.Run(ctx, base); err != nil {
		return nil, err
	}
	s.result.summarize()
	return &s.result, nil
}

// observe sorts rules, and the refreshes of established dashboards, into before, during and after.
func (s *storm) observe(o run.Outcome) {
	rule := o.Class == traffic.Alert
	if !rule && (o.Query.Dashboard == "" || o.First) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r, age := &s.result, o.At.Sub(s.began)
	before, during, after := &r.Before, &r.During, &r.After
	if rule {
		before, during, after = &r.RulesBefore, &r.RulesDuring, &r.RulesAfter
	}
	switch {
	case s.began.IsZero() || age < 0:
		s.established[o.Query.Dashboard] = true
		if o.Timed {
			before.Add(o.Wait, o.Answer.Path, o.Err != nil)
		}
	case !s.established[o.Query.Dashboard]:
	case age >= s.cfg.Length+recovery:
		after.Add(o.Wait, o.Answer.Path, o.Err != nil)
	case age <= s.cfg.Length:
		during.Add(o.Wait, o.Answer.Path, o.Err != nil)
		if !rule {
			second := &r.Seconds[age/time.Second]
			second.Established = max(second.Established, o.Wait.Milliseconds())
		}
	}
}

func (s *storm) conduct(ctx context.Context, session *run.Session) error {
	if s.cfg.Calm > 0 {
		calm, cancel := context.WithTimeout(ctx, s.cfg.Calm)
		s.result.ControllerBefore = watchControllers(calm, session)
		cancel()
	}
	s.mu.Lock()
	s.began = time.Now()
	s.mu.Unlock()

	plans := &planWatch{covered: map[uint64]time.Time{}}
	var all sync.WaitGroup
	all.Go(func() { s.result.Plan = plans.follow(ctx, session.Client) })
	all.Go(func() { s.result.ControllerDuring = watchControllers(ctx, session) })
	all.Go(func() { s.flood(ctx, session) })
	for i := range s.cfg.Quiet {
		all.Go(func() {
			client.SleepUntil(ctx, s.began.Add(s.cfg.Length/3*time.Duration(i+1)/time.Duration(s.cfg.Quiet)))
			s.result.Quiet[i] = adapt(ctx, session, plans, quietText(session.World, s.part.Index*s.cfg.Quiet+i, s.salt))
		})
	}
	all.Wait()
	return nil
}

// watchControllers returns the use of the busiest controller on this machine, until ctx ends.
func watchControllers(ctx context.Context, session *run.Session) ControllerUse {
	began := time.Now()
	var use ControllerUse
	for _, p := range usage.Watch(ctx, func() usage.Roles {
		roles := session.Processes(ctx)
		maps.DeleteFunc(roles, func(_ int, role string) bool { return role != "controller" })
		return roles
	}) {
		seconds := time.Since(began).Seconds()
		use = ControllerUse{true, max(use.Cores, p.CPUSeconds/seconds), max(use.BytesPerSecond, float64(p.ReadBytes)/seconds)}
	}
	return use
}

func hourPanel(expr string, now time.Time) client.Query {
	return traffic.Range(expr, now, time.Hour, traffic.Step(time.Hour, 1000))
}

func (s *storm) count(o run.Outcome) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result.Flood.Add(o.Wait, o.Answer.Path, o.Err != nil)
	second := &s.result.Seconds[o.At.Sub(s.began)/time.Second]
	second.Due++
	if o.Err == nil {
		s.result.Answered.Add(o.Wait, o.Answer.Path, false)
	} else if strings.Contains(o.Err.Error(), "overloaded") {
		s.result.Refused.Add(o.Wait, "", false)
	}
	if o.Err != nil {
		second.Failed++
	} else if o.Answer.Path == "summary" {
		second.Summary++
	}
}
