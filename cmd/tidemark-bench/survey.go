package main

import (
	"context"
	"errors"
	"os"
	"regexp"
	"time"

	"harborline.example/tidemark/internal/bench/launch"
	"harborline.example/tidemark/internal/bench/survey"
)

type surveyCommand struct {
	systemFlags
	Output outputFlags `embed:""`

	Seed    uint64         `default:"1" help:"Chooses the fleet and its samples."`
	Scale   float64        `default:"0.02" help:"The larger size, as a share of full load. The smaller is a tenth of it."`
	Only    *regexp.Regexp `default:"." placeholder:"REGEX" help:"Run only the cases that match, such as ^write/ or native."`
	Earlier []string       `type:"existingfile" placeholder:"FILE" help:"Results of an earlier survey, to show wherever this one has none."`
}

func (c *surveyCommand) Run(ctx context.Context) error {
	var all survey.Results
	for _, path := range c.Earlier {
		if err := all.Read(path); err != nil {
			return err
		}
	}
	var failures []error
	for _, one := range c.contenders(ctx) {
		results, err := survey.Run(ctx, survey.Config{
			Seed: c.Seed, Scale: c.Scale, History: time.Hour, Settle: 15 * time.Second, Viewing: 30 * time.Second,
			Only: c.Only, Dir: c.Dir, Lenient: one.lenient, Log: os.Stderr,
			Start: func(dir string) (*launch.System, error) {
				return one.start(launch.Options{Dir: dir, CPUs: c.CPUs, Nodes: c.Nodes})
			},
		})
		all = append(all, results...)
		failures = append(failures, err, results.Verdict())
	}
	all.Print(os.Stdout)
	return errors.Join(append(failures, c.Output.save(all))...)
}
