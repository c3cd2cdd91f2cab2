// Package run conducts a benchmark: it loads history, keeps writing, sends the scheduled queries open loop, measures the
// timed part, and afterwards checks a sample of the answers.
//
// Scenarios such as a storm or a series of faults are built on Config.Beside and Config.OnOutcome.
package run

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/usage"
	"harborline.example/tidemark/internal/bench/world"
)

// Config describes a run.
type Config struct {
	// Workload is "" for Harborline's, or Estate or SLO, which take only the seed and the scale from World.
	Workload string
	// Slice is as in estate.Config. Rollout replaces a third of an estate's pods when the timed part begins.
	Slice   string
	Rollout bool
	// Backlog is how long a third of an estate's senders send nothing before the timed part.
	Backlog time.Duration
	World   world.Config
	Target  client.Config
	// V2 chooses remote write 2.0.
	V2 bool
	// Pairs gives every sender two replicas. One that goes down does so when the timed part begins.
	Pairs feed.Pairs
	// SenderSources is how many sources share a sender. 0 means the feed's default.
	SenderSources int
	// PerMinute is the rate of queries. 0 means the world's share of full load.
	PerMinute float64
	// TrafficSeed is added to the world's seed for the queries.
	TrafficSeed uint64
	// Rules, if positive, is how many rules the system evaluates itself. No alert is sent as a query then.
	Rules int
	// LoadRules is for a system that does not take rules as Tidemark does. It returns the base URLs of their evaluators.
	LoadRules func(ctx context.Context, file []byte) ([]string, error)
	// History is loaded first. Queries then run for Warmup, untimed, and for Duration. With no Duration there are none.
	History, Warmup, Duration time.Duration
	// Past is loaded before the history, with a scrape every PastEvery, and only for PastMetric if that is set.
	Past, PastEvery time.Duration
	PastMetric      string
	// Start, if set, is when queries begin. Parts must share one. By default they begin once the history is loaded.
	Start time.Time
	Part  feed.Part
	// Resume is the report of the last run against the same store, whose samples are then kept and continued.
	Resume *report.Report
	// Checks is about how many answers to check, over all parts.
	Checks int
	// Retention is the store's, if it is so short that samples of the run expire.
	Retention time.Duration
	// Ramp says how to search for the highest rate after the timed part. The zero value makes no search.
	Ramp Ramp

	// Processes are measured, with any members of a Tidemark cluster on this machine. DataDir is measured at the end.
	Processes usage.Roles
	DataDir   string

	// Progress gets a line now and then. It may be nil.
	Progress io.Writer
	// Settle, if set, is called after the history is loaded, under live writes. Queries begin when it returns.
	Settle func(context.Context) error
	// Beside, if set, is called when the timed part begins, which ends early if it returns. Its context ends with that part.
	Beside func(context.Context, *Session) error
	// OnOutcome, if set, is told of every scheduled query, concurrently.
	OnOutcome func(Outcome)
}

func (cfg *Config) validate() error {
	switch {
	case cfg.Duration < 0 || cfg.History < 0 || cfg.Past < 0 || cfg.Warmup < 0:
		return errors.New("the duration, history, past and warm-up must not be negative")
	case !(cfg.PerMinute >= 0 && cfg.PerMinute <= 1e8) || min(cfg.Checks, cfg.Rules, cfg.SenderSources) < 0:
		return errors.New("the query rate, or the number of checks, rules or sources for a sender, is out of range")
	case cfg.Ramp.Steps > 0 && (cfg.Part.Of > 1 || cfg.Ramp.Settle < 0 || cfg.Ramp.Timed <= 0):
		return errors.New("a ramp needs a run of one part, a positive timed length and a settling time that is not negative")
	case cfg.Backlog < 0 || cfg.Backlog > cfg.Warmup:
		return errors.New("a backlog builds up during the warm-up, so it must lie between 0 and that")
	case cfg.Part.Of > 1 && cfg.Start.IsZero():
		return errors.New("the parts of a run need a shared start time")
	case cfg.Pairs.HasOutage() && cfg.Part.Of > 1:
		return errors.New("a replica can go down only in a run of one part")
	case cfg.Resume != nil && feed.Pairs(cfg.Resume.Setup.Pairs).HasOutage():
		return errors.New("a run in which a replica went down cannot be resumed")
	case cfg.Resume != nil && (cfg.Resume.Setup.Pairs == "") != (cfg.Pairs == feed.NoPairs):
		return errors.New("only one of this run and the one to resume has pairs")
	case cfg.Resume != nil && cfg.Resume.Setup.Config != cfg.World:
		return fmt.Errorf("the run to resume had other data: %+v", cfg.Resume.Setup.Config)
	case cfg.Resume != nil && (cfg.Resume.Setup.Workload != cfg.Workload || cfg.Resume.Setup.Slice != cfg.Slice):
		return fmt.Errorf("the run to resume had the workload %q and the slice %q", cfg.Resume.Setup.Workload, cfg.Resume.Setup.Slice)
	case cfg.Resume != nil && cfg.Resume.Setup.Rollout != 0 && cfg.Rollout:
		return errors.New("the run to resume had a rollout, and a store can have only one")
	case cfg.Resume != nil && len(cfg.Resume.Parts) != cfg.Resume.Setup.Of && !cfg.resumesOwnPart():
		return errors.New("the report to resume is neither a whole run's nor this part's: merge the parts first")
	}
	return nil
}

func (cfg *Config) resumesOwnPart() bool {
	return cfg.Resume != nil && cfg.Resume.Setup.Of == cfg.Part.Of && slices.Equal(cfg.Resume.Parts, []int{cfg.Part.Index + 1})
}

// Run conducts a run. Wrong answers and failed queries are in the report, and are not errors.
func Run(ctx context.Context, cfg Config) (*report.Report, error) {
	s, err := newSession(cfg)
	if err != nil {
		return nil, err
	}
	defer s.Client.Close()
	if err := s.load(ctx); err != nil {
		return nil, err
	}
	if cfg.Duration > 0 {
		if err := s.live(ctx); err != nil {
			return nil, err
		}
	}
	s.report.Writes.Stored += s.Feed.Written()
	s.report.Writes.Loaded = s.Feed.Loaded()
	return s.report, s.verify(ctx)
}

// live keeps writing while it measures.
func (s *Session) live(ctx context.Context) error {
	group, running := errgroup.WithContext(ctx)
	writing, stopWriting := context.WithCancel(running)
	group.Go(func() error { return s.Feed.Live(writing) })
	group.Go(func() error {
		if hidden := s.Feed.Confer(writing, s.Client); hidden != nil {
			s.recordVerdict(record{}, check.Verdict{Mismatch: hidden.Error()})
		}
		return nil
	})
	group.Go(func() error {
		defer stopWriting()
		return s.measure(running)
	})
	return errors.Join(group.Wait(), ctx.Err())
}

func newSession(cfg Config) (*Session, error) {
	if err := cfg.validate(); err != nil {
		return nil, err
	}
	w, err := newWorkload(&cfg)
	if err != nil {
		return nil, err
	}
	c, err := client.New(cfg.Target)
	if err != nil {
		return nil, err
	}
	if cfg.PerMinute == 0 {
		cfg.PerMinute = w.perMinute
	}
	if cfg.Progress == nil {
		cfg.Progress = io.Discard
	}
	start := cfg.Start
	if start.IsZero() {
		start = time.Now()
	}
	s := &Session{World: w.world, Client: c, workload: w, cfg: cfg, latest: map[string]traffic.Request{}}
	setup := report.Setup{
		Config: cfg.World, Workload: cfg.Workload, Slice: cfg.Slice, Series: w.series, PerMinute: cfg.PerMinute, Pairs: string(cfg.Pairs),
		Origin: start.Add(-cfg.History - cfg.Past).UnixMilli(), Of: max(1, cfg.Part.Of),
	}
	if cfg.Past > 0 {
		if setup.Past, err = w.world.NewPast(start.Add(-cfg.History), cfg.PastEvery, cfg.PastMetric); err != nil {
			return nil, err
		}
	}
	var earlier report.Writes
	if cfg.Resume != nil {
		setup.Origin, setup.Past, earlier = cfg.Resume.Setup.Origin, cfg.Resume.Setup.Past, cfg.Resume.Writes
		setup.Rollout = cfg.Resume.Setup.Rollout
	}
	if setup.Rollout != 0 {
		w.estate.RollOut(time.UnixMilli(setup.Rollout))
	}
	s.report = report.New(setup, cfg.Part.Index+1)
	if cfg.Part.Index == 0 || cfg.resumesOwnPart() {
		s.report.Writes.Stored = earlier.Stored
	}
	s.Checker = check.Checker{World: w.world, Estate: w.estate, Origin: setup.Origin, Past: setup.Past, Retention: cfg.Retention}
	s.Feed = feed.New(feed.Config{
		World: w.world, Estate: w.estate, Receiver: c, V2: cfg.V2, Pairs: cfg.Pairs, Part: cfg.Part, SenderSources: cfg.SenderSources,
		Origin: setup.Origin, Past: setup.Past, Loaded: earlier.Loaded, OnAck: s.recordAck,
	})
	return s, nil
}

// load makes sure that the store holds nothing older than the origin, and writes the history.
func (s *Session) load(ctx context.Context) error {
	origin := s.Checker.Origin
	older := client.Query{Expr: "count(count_over_time(" + s.witness + "[26h]))", End: origin - 1}
	if s.estate != nil {
		older.End -= estate.MaxDelay
	}
	answer, err := s.Client.Query(ctx, older, true)
	if err != nil {
		return fmt.Errorf("first query: %w", err)
	}
	if s.cfg.Checks > 0 && bytes.Contains(answer.Body, []byte(`"value"`)) {
		return errors.New("the store holds samples of an earlier run, which the check would not expect: empty it, or resume that run")
	}
	s.logf("%s", s.description)
	began := time.Now()
	err = s.Feed.Load(ctx, func(reached int64) {
		s.logf("history: %v loaded, %d samples, %.2f million a second",
			(time.Duration(reached-origin) * time.Millisecond).Round(time.Second), s.Feed.Written(), float64(s.Feed.Written())/1e6/time.Since(began).Seconds())
	})
	s.report.Writes.History, s.report.Writes.HistorySeconds = s.Feed.Written(), time.Since(began).Seconds()
	return err
}

// measure runs the warm-up, the timed part and the closing probes, while the feed is live.
func (s *Session) measure(ctx context.Context) error {
	if s.cfg.Settle != nil {
		s.logf("waiting for the system to settle")
		if err := s.cfg.Settle(ctx); err != nil {
			return err
		}
	}
	evaluators, err := s.loadRules(ctx)
	if err != nil {
		return err
	}
	start := s.cfg.Start
	if start.IsZero() {
		start = time.Now().Truncate(time.Millisecond)
	} else if late := time.Since(start); late > 0 {
		return fmt.Errorf("the history was loaded %v after the start time: choose a later one", late.Round(time.Second))
	}
	from := start.Add(s.cfg.Warmup)
	s.setTimed(from, from.Add(s.cfg.Duration))
	s.Feed.ScheduleOutage(from)
	s.Feed.ScheduleStall(from.Add(-s.cfg.Backlog), from)
	if s.cfg.Rollout {
		s.rollOut(from)
	}
	s.logf("queries start at %s; warm-up %v, then %v timed", start.Format(time.TimeOnly), s.cfg.Warmup, s.cfg.Duration)

	timed, stop := context.WithDeadline(ctx, from.Add(s.cfg.Duration))
	defer stop()
	var group errgroup.Group
	group.Go(func() error { s.play(ctx, timed, start); return nil })
	group.Go(func() error { s.probe(ctx, timed, start); return nil })
	if client.SleepUntil(timed, from) {
		if s.cfg.Beside != nil {
			group.Go(func() error {
				defer stop()
				return s.cfg.Beside(timed, s)
			})
		}
		err = s.countRules(ctx, evaluators, func() { s.watch(timed) })
		if now := time.Now(); now.Before(from.Add(s.cfg.Duration)) {
			s.setTimed(from, now)
		}
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return err
	}
	s.awaitWrites(ctx)
	if s.cfg.DataDir != "" {
		s.report.DiskBytes = usage.Disk(s.cfg.DataDir)
	}
	s.probeWide(ctx)
	s.ramp(ctx)
	return nil
}

// watch measures processes until ctx ends. The first part also measures the members on other machines.
func (s *Session) watch(ctx context.Context) {
	var here, elsewhere []client.Member
	var remote []report.Process
	var err error
	var watching sync.WaitGroup
	watching.Go(func() {
		here, elsewhere = usage.Members(ctx, s.Client)
		if s.cfg.Part.Index == 0 {
			remote, err = usage.WatchRemote(ctx, s.cfg.Target, elsewhere)
		}
	})
	local := usage.Watch(ctx, func() usage.Roles { return s.Processes(ctx) })
	watching.Wait()
	for _, m := range here {
		if i := slices.IndexFunc(local, func(p report.Process) bool { return p.PID == m.PID }); i >= 0 {
			local[i].Member = m.ID
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Processes = append(local, remote...)
	if err != nil {
		s.report.AddError(err.Error(), 1)
	}
}

// Processes returns the processes on this machine to measure.
func (s *Session) Processes(ctx context.Context) usage.Roles {
	roles := usage.Roles{os.Getpid(): report.SelfRole}
	maps.Copy(roles, s.cfg.Processes)
	maps.Copy(roles, usage.LocalMembers(ctx, s.Client))
	return roles
}

func (s *Session) logf(format string, args ...any) {
	fmt.Fprintf(s.cfg.Progress, time.Now().Format(time.TimeOnly)+" "+format+"\n", args...)
}
