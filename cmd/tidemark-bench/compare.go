package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"harborline.example/tidemark/internal/bench/launch"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/run"
)

// systemFlags name the systems to start, and say how.
type systemFlags struct {
	Tidemark   []string `type:"existingfile" placeholder:"PROGRAM" help:"Tidemark. Give several to compare builds."`
	VMStorage  string   `name:"vmstorage" type:"existingfile" and:"vm" placeholder:"PROGRAM" help:"VictoriaMetrics' vmstorage."`
	VMInsert   string   `name:"vminsert" type:"existingfile" and:"vm" placeholder:"PROGRAM" help:"VictoriaMetrics' vminsert."`
	VMSelect   string   `name:"vmselect" type:"existingfile" and:"vm" placeholder:"PROGRAM" help:"VictoriaMetrics' vmselect."`
	Prometheus string   `type:"existingfile" placeholder:"PROGRAM" help:"Prometheus."`

	Nodes int      `default:"3" help:"Storage processes in each cluster."`
	CPUs  string   `name:"cpus" placeholder:"LIST" help:"Pin each system to these CPUs with taskset, such as 0-15."`
	Dir   string   `type:"existingdir" help:"Where each system gets a folder. It is removed after a run without errors."`
	UpArg []string `name:"up-arg" sep:"none" placeholder:"ARG" help:"A further argument for tidemark up."`
}

type compareCommand struct {
	systemFlags

	Workload workloadFlags `embed:""`
	Estate   estateFlags   `embed:""`
	Ramp     rampFlags     `embed:""`
	Output   outputFlags   `embed:""`

	VMAlert  string        `name:"vmalert" type:"existingfile" placeholder:"PROGRAM" help:"VictoriaMetrics' vmalert, for --rules."`
	Duration time.Duration `default:"5m" help:"Length of the timed part."`
	Rounds   int           `default:"1" help:"How many times to run each system, in alternation."`
}

// contender is a system to compare.
type contender struct {
	start func(launch.Options) (*launch.System, error)
	// lenient is set if its answers differ from Prometheus' by design.
	lenient bool
}

func (c *systemFlags) contenders(ctx context.Context) []contender {
	var all []contender
	for i, program := range c.Tidemark {
		all = append(all, contender{start: func(o launch.Options) (*launch.System, error) {
			s, err := launch.Tidemark(ctx, o, program, c.UpArg...)
			if err == nil && len(c.Tidemark) > 1 {
				s.Name += fmt.Sprint(" ", i+1)
			}
			return s, err
		}})
	}
	if c.VMStorage != "" {
		all = append(all, contender{lenient: true, start: func(o launch.Options) (*launch.System, error) {
			return launch.VictoriaMetrics(ctx, o, c.VMStorage, c.VMInsert, c.VMSelect)
		}})
	}
	if c.Prometheus != "" {
		all = append(all, contender{start: func(o launch.Options) (*launch.System, error) {
			return launch.Prometheus(ctx, o, c.Prometheus)
		}})
	}
	return all
}

func (c *compareCommand) Run(ctx context.Context) error {
	contenders := c.contenders(ctx)
	if len(contenders) == 0 || c.Nodes < 1 || c.Rounds < 1 {
		return errors.New("give at least one system, one node and one round")
	}
	lacksVMAlert := c.VMStorage != "" && c.VMAlert == ""
	if c.Workload.Rules > 0 && (lacksVMAlert || c.Prometheus != "") {
		return errors.New("--rules works with Tidemark, and with VictoriaMetrics if --vmalert is given")
	}
	var reports []*report.Report
	var failures []error
	for i := 0; i < c.Rounds*len(contenders) && ctx.Err() == nil; i++ {
		r, err := c.runOne(ctx, contenders[i%len(contenders)])
		failures = append(failures, err)
		if r != nil {
			reports = append(reports, r)
		}
	}
	if len(reports) > 0 {
		report.PrintSideBySide(os.Stdout, reports)
	}
	return errors.Join(append(failures, c.Output.save(reports))...)
}

func (c *compareCommand) runOne(ctx context.Context, one contender) (r *report.Report, err error) {
	dir, err := os.MkdirTemp(c.Dir, "tidemark-bench-")
	if err != nil {
		return nil, err
	}
	system, err := one.start(launch.Options{Dir: dir, CPUs: c.CPUs, Nodes: c.Nodes})
	if err != nil {
		return nil, err
	}
	fmt.Printf("\n== %s ==\n", system.Name)
	cfg := c.Estate.config(c.Workload, c.Duration)
	cfg.Target, cfg.Processes, cfg.DataDir = system.Target, system.Processes, system.DataDir
	cfg.Ramp, cfg.Settle = c.Ramp.config(), system.Settle
	if system.Name == "victoriametrics" {
		system.UseVMAlert(c.VMAlert)
	}
	cfg.LoadRules = system.LoadRules
	r, err = run.Run(ctx, cfg)
	system.Stop()
	if err == nil {
		r.System = system.Name
		r.Print(os.Stdout)
		if !one.lenient {
			err = r.Verdict()
		}
	}
	if err != nil {
		return r, fmt.Errorf("%s, whose data and logs stay in %s: %w", system.Name, dir, err)
	}
	return r, errors.Join(r.Pace(), os.RemoveAll(dir))
}
