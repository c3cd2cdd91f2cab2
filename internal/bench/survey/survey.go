// Package survey times every feature of a system through its HTTP interface, at two sizes, and checks each answer.
//
// A survey has three scenes, and starts the system afresh for each scene and size: "write" sends by each protocol,
// "read" asks about an hour of history, and "day" asks about a day of few series. Apart from the viewers of a dashboard,
// one thing happens at a time, and no summary or result cache may answer.
package survey

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/launch"
	"harborline.example/tidemark/internal/bench/usage"
)

// Config describes the survey of one system.
type Config struct {
	Seed uint64
	// Scale is the larger size, as a share of full load.
	Scale float64
	// History is how much the read scene loads. The day scene loads 24 times as much.
	History time.Duration
	// Settle is the pause after loading a history, in which a system can merge its files and show its new series.
	Settle time.Duration
	// Viewing is how long the viewers of a dashboard stay.
	Viewing time.Duration
	// Only chooses cases by "scene/name".
	Only *regexp.Regexp
	// Start starts the system on the data in a folder, which is made under Dir.
	Start func(dir string) (*launch.System, error)
	Dir   string
	// Lenient is set if answers differ from Prometheus' by design. They must then only not be empty.
	Lenient bool
	Log     io.Writer
}

// scene is one start of the system, at one size.
type scene struct {
	Config
	name  string
	large bool
	dir   string

	system  *launch.System
	client  *client.Client
	roles   usage.Roles
	results Results
}

// Run surveys one system. A case that fails is a result. An error means that a scene could not be played.
func Run(ctx context.Context, cfg Config) (Results, error) {
	var all Results
	var failures []error
	for _, play := range []struct {
		name  string
		cases []string
		run   func(*scene, context.Context) error
	}{
		{"write", names(sendings()), (*scene).write},
		{"read", slices.Concat(names(hourQuestions()), names(lookups()), names(exports()), []string{historyCase, viewersCase, restartCase}), (*scene).read},
		{"day", append(names(dayQuestions()), historyCase), (*scene).day},
	} {
		for _, large := range []bool{false, true} {
			s := &scene{Config: cfg, name: play.name, large: large}
			if ctx.Err() != nil || !slices.ContainsFunc(play.cases, s.wants) {
				continue
			}
			failures = append(failures, s.play(ctx, play.run))
			all = append(all, s.results...)
		}
	}
	return all, errors.Join(failures...)
}

func names[T fmt.Stringer](cases []T) []string {
	var all []string
	for _, c := range cases {
		all = append(all, c.String())
	}
	return all
}

func (s *scene) wants(name string) bool { return s.Only.MatchString(s.name + "/" + name) }

// size returns the larger size of something, or a tenth of it.
func (s *scene) size(large float64) float64 {
	if s.large {
		return large
	}
	return large / 10
}

func (s *scene) play(ctx context.Context, run func(*scene, context.Context) error) (err error) {
	if s.dir, err = os.MkdirTemp(s.Dir, "tidemark-survey-"); err != nil {
		return err
	}
	if err = s.start(ctx); err == nil {
		err = run(s, ctx)
		s.stop()
	}
	if err != nil {
		return fmt.Errorf("scene %s, whose data and logs stay in %s: %w", s.name, s.dir, err)
	}
	return os.RemoveAll(s.dir)
}

func (s *scene) start(ctx context.Context) error {
	system, err := s.Start(s.dir)
	if err != nil {
		return err
	}
	c, err := client.New(system.Target)
	if err != nil {
		system.Stop()
		return err
	}
	s.system, s.client, s.roles = system, c, usage.LocalMembers(ctx, c)
	maps.Copy(s.roles, system.Processes)
	return nil
}

func (s *scene) stop() {
	s.client.Close()
	s.system.Stop()
}

// measure times do, with the CPU and the peak memory of the system's processes.
func (s *scene) measure(ctx context.Context, do func() error) (Result, error) {
	var r Result
	watching, done := context.WithCancel(ctx)
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		for _, p := range usage.Watch(watching, func() usage.Roles { return s.roles }) {
			r.CPUSeconds = r.CPUSeconds + p.CPUSeconds
			r.PeakRSS = r.PeakRSS + p.PeakRSS
		}
	}()
	client.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) // for the watch's first readings
	began := time.Now()
	err := do()
	took := time.Since(began)
	done()
	<-watched
	r.Seconds = took.Seconds()
	return r, err
}

// errWrong marks an answer that differs from the right one.
var errWrong = errors.New("wrong answer")

func (s *scene) record(name string, r Result, err error) {
	r.System = s.system.Name
	r.Case = s.name + "/" + name
	r.Large = s.large
	if err != nil {
		r.Failure, r.Wrong = err.Error(), errors.Is(err, errWrong)
	}
	s.results = append(s.results, r)
	fmt.Fprintf(s.Log, "%s, %s, large=%t: %.4f s %s\n", r.System, r.Case, r.Large, r.Seconds, r.Failure)
}
