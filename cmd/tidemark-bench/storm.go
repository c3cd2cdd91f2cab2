package main

import (
	"context"
	"errors"
	"os"
	"time"

	"harborline.example/tidemark/internal/bench/storm"
)

// scenarioFlags are what storm and adapt share.
type scenarioFlags struct {
	Target   targetFlags   `embed:""`
	Workload workloadFlags `embed:""`
	Output   outputFlags   `embed:""`

	Duration time.Duration `default:"2m" help:"How long the scenario lasts."`
	Quiet    int           `default:"5" help:"New one-hour panels to time, each asked once a second."`
}

func (f scenarioFlags) run(ctx context.Context, cfg storm.Config) error {
	base := f.Workload.config(0)
	if err := f.Target.apply(&base); err != nil {
		return err
	}
	cfg.Length = f.Duration
	cfg.Quiet = f.Quiet
	result, err := storm.Run(ctx, base, cfg)
	if err != nil {
		return err
	}
	result.Print(os.Stdout)
	return errors.Join(f.Output.save(result), result.Run.Verdict())
}

type stormCommand struct {
	Scenario scenarioFlags `embed:""`

	Kind        string        `enum:"pods,wide,site" default:"pods" help:"Panels of one pod each, fleet-wide queries that never repeat, or a second site's whole traffic."`
	After       time.Duration `help:"Time measured from 15 s after the storm."`
	Rate        int           `default:"10000" help:"Queries a second in the storm."`
	Texts       int           `default:"5000" help:"Distinct query texts in the storm."`
	NeverRepeat bool          `help:"Make every query of the storm a new shape."`
	Calm        time.Duration `default:"1m" help:"Time measured before the storm, for comparison."`
}

func (c *stormCommand) Run(ctx context.Context) error {
	return c.Scenario.run(ctx, storm.Config{Kind: c.Kind, After: c.After, PerSecond: c.Rate, Texts: c.Texts, NeverRepeat: c.NeverRepeat, Calm: c.Calm})
}

type adaptCommand struct {
	Scenario scenarioFlags `embed:""`
}

func (c *adaptCommand) Run(ctx context.Context) error {
	return c.Scenario.run(ctx, storm.Config{Texts: 1})
}
