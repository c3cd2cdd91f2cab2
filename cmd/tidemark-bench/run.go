package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/usage"
	"harborline.example/tidemark/internal/bench/world"
)

// workloadFlags choose the data and the queries.
type workloadFlags struct {
	Scale            float64        `default:"0.01" help:"Share of full load: 1 is 12 million series and 40,000 queries a minute."`
	Seed             uint64         `default:"1" help:"Chooses the fleet, its samples and the queries."`
	QuerySeed        uint64         `help:"Chooses other dashboards and queries over the same samples."`
	Queries          float64        `placeholder:"N" help:"Queries a minute, in place of those that follow from the scale."`
	Rules            int            `placeholder:"N" help:"Load this many rules into the system, at 30 s, in place of sending alerts as queries. Full load has 2,600."`
	History          *time.Duration `placeholder:"1h" help:"How much history to load first: an hour, or 31 days for the workload slo."`
	Past             time.Duration  `placeholder:"336h" help:"Load this much thinner history before that: all its series, and few of their samples."`
	PastEvery        time.Duration  `default:"2m" help:"The time between the scrapes of --past, a multiple of 4 s."`
	PastMetric       string         `placeholder:"NAME" help:"Give only this metric a past."`
	Warmup           time.Duration  `default:"3m" help:"How long queries run before the timed part."`
	NativeHistograms bool           `help:"Give every pod two native histograms."`
	Shape            string         `enum:",huge,bare,onejob,federated" default:"" placeholder:"NAME" help:"An unusual fleet: huge has one very large source, bare no job or instance labels, onejob a single job, and federated a third of its series under one instance."`
	RemoteWrite      string         `default:"1.0" enum:"1.0,2.0" help:"Version of remote write: 1.0 or 2.0."`
	Pairs            string         `enum:",both,a-down,b-down" default:"" placeholder:"STATE" help:"Send everything from two replicas, a and b. With both they stay up. With a-down or b-down, that one stops when the timed part begins."`
	SenderSources    int            `default:"16" placeholder:"N" help:"Sources for each sender, which has one request in flight. With 68, a sender has about 7,500 samples a second."`
	Checks           int            `default:"300" help:"About how many answers to compare with Prometheus' engine."`
}

func (f workloadFlags) config(duration time.Duration) run.Config {
	history := time.Hour
	if f.History != nil {
		history = *f.History
	}
	return run.Config{
		World: world.Config{Seed: f.Seed, Scale: f.Scale, Native: f.NativeHistograms, Shape: f.Shape},
		V2:    f.RemoteWrite == "2.0", Pairs: feed.Pairs(f.Pairs), PerMinute: f.Queries, TrafficSeed: f.QuerySeed,
		History: history, Warmup: f.Warmup, Duration: duration, Checks: f.Checks, Progress: os.Stderr,
		Past: f.Past, PastEvery: f.PastEvery, PastMetric: f.PastMetric, Rules: f.Rules, SenderSources: f.SenderSources,
	}
}

// estateFlags choose another workload than Harborline's.
type estateFlags struct {
	Workload string        `enum:"harborline,estate,slo" default:"harborline" help:"With estate, --scale 1 is a Kubernetes company with 100 million series and 120,000 queries a minute. With slo, it is that company's 12,000 queries a minute that read weeks."`
	Slice    string        `placeholder:"NAMES" help:"Keep all the estate's pods, but only these metrics and their queries: pods, services, mesh or names of metrics, with commas."`
	Rollout  bool          `help:"Replace a third of the estate's pods in the first five minutes of the timed part."`
	Backlog  time.Duration `placeholder:"2m" help:"A third of the estate's senders send nothing for this long, and catch up when the timed part begins."`
}

func (f estateFlags) config(common workloadFlags, duration time.Duration) run.Config {
	cfg := common.config(duration)
	if f.Workload != "harborline" {
		cfg.Workload = f.Workload
	}
	if f.Workload == run.SLO && common.History == nil {
		cfg.History = 31 * 24 * time.Hour
	}
	cfg.Slice = f.Slice
	cfg.Rollout = f.Rollout
	cfg.Backlog = f.Backlog
	return cfg
}

// rampFlags ask for the highest rate of queries.
type rampFlags struct {
	Ramp       int           `placeholder:"STEPS" help:"After the timed part, try so many other rates, to find the highest with p99 under 1 s. Six take five minutes."`
	RampSettle time.Duration `default:"30s" help:"How long each of those rates runs before it is timed."`
	RampTimed  time.Duration `default:"20s" help:"How long each is timed."`
}

func (f rampFlags) config() run.Ramp {
	return run.Ramp{Steps: f.Ramp, Settle: f.RampSettle, Timed: f.RampTimed}
}

// targetFlags describe a system that is already running.
type targetFlags struct {
	URL      []string  `name:"url" default:"http://127.0.0.1:9290" help:"Base URLs of the query API. Requests take turns."`
	WriteURL []string  `name:"write-url" placeholder:"URL" help:"Remote-write URLs. The default is /api/v1/write under each --url."`
	Token    string    `env:"TIDEMARK_TOKEN" help:"Bearer token."`
	PID      []int     `name:"pid" help:"Processes to measure. Members of a Tidemark cluster on this machine are found without it."`
	Data     string    `type:"existingdir" placeholder:"DIR" help:"The system's data folder, whose size is reported."`
	Resume   string    `type:"existingfile" placeholder:"FILE" help:"JSON report of the last run on this store. Its samples serve as the history."`
	Part     part      `default:"1/1" placeholder:"I/N" help:"Be one of N processes that share the load."`
	Start    time.Time `placeholder:"TIME" help:"When queries begin, in RFC 3339. Parts need the same one, late enough to load the history."`
}

func (f targetFlags) apply(cfg *run.Config) (err error) {
	cfg.Target = client.Config{QueryURLs: f.URL, WriteURLs: f.WriteURL, Token: f.Token}
	cfg.Part, cfg.Start = feed.Part(f.Part), f.Start
	cfg.DataDir = f.Data
	cfg.Processes = usage.Roles{}
	for _, pid := range f.PID {
		cfg.Processes[pid] = "given"
	}
	if f.Resume != "" {
		cfg.Resume, err = report.Read(f.Resume)
	}
	return err
}

// part is a feed.Part, written I/N with I from 1.
type part feed.Part

func (p *part) UnmarshalText(text []byte) error {
	var i, n int
	if _, err := fmt.Sscanf(string(text)+"\n", "%d/%d\n", &i, &n); err != nil || i < 1 || i > n {
		return fmt.Errorf("%q is not I/N with I from 1 to N", text)
	}
	*p = part{Index: i - 1, Of: n}
	return nil
}

type runCommand struct {
	Target   targetFlags   `embed:""`
	Workload workloadFlags `embed:""`
	Estate   estateFlags   `embed:""`
	Ramp     rampFlags     `embed:""`
	Output   outputFlags   `embed:""`

	Duration time.Duration `default:"5m" help:"Length of the timed part. With 0, only the history is loaded, for a later --resume."`
	Lenient  bool          `help:"Report answers that differ without failing, for a system whose functions differ by design."`
}

func (c *runCommand) Run(ctx context.Context) error {
	cfg := c.Estate.config(c.Workload, c.Duration)
	cfg.Ramp = c.Ramp.config()
	if err := c.Target.apply(&cfg); err != nil {
		return err
	}
	r, err := run.Run(ctx, cfg)
	if err != nil {
		return err
	}
	return finish(r, c.Output, c.Lenient)
}

// finish prints and saves a report, and fails if it has wrong answers or its senders fell behind.
func finish(r *report.Report, output outputFlags, lenient bool) error {
	r.Print(os.Stdout)
	if lenient {
		return errors.Join(output.save(r), r.Pace())
	}
	return errors.Join(output.save(r), r.Verdict(), r.Pace())
}

type mergeCommand struct {
	Output  outputFlags   `embed:""`
	Lenient bool          `help:"Report answers that differ without failing."`
	Every   time.Duration `placeholder:"1m" help:"Also print the waits for each stretch of this length, a multiple of 10 s."`
	Reports []string      `arg:"" type:"existingfile" help:"The JSON report of each part."`
}

func (c *mergeCommand) Run() error {
	whole, err := report.Read(c.Reports[0])
	if err != nil {
		return err
	}
	for _, path := range c.Reports[1:] {
		r, err := report.Read(path)
		if err != nil {
			return err
		}
		if err := whole.Merge(r); err != nil {
			return fmt.Errorf("merge %s: %w", path, err)
		}
	}
	if c.Every > 0 {
		whole.PrintTimeline(os.Stdout, c.Every)
	}
	return finish(whole, c.Output, c.Lenient)
}
