package main

import (
	"context"
	"errors"
	"os"
	"time"

	"harborline.example/tidemark/internal/bench/epochs"
)

type epochsCommand struct {
	URL       string        `name:"url" default:"http://127.0.0.1:9290" help:"Base URL of a gateway."`
	Token     string        `env:"TIDEMARK_TOKEN" help:"The admin token, which every member must have."`
	Fill      int           `placeholder:"N" help:"First pin this many summaries of metrics that do not exist. They stay pinned."`
	Idle      time.Duration `default:"30s" help:"How long to measure the members' cores and memory, with no version made."`
	Versions  int           `default:"5" help:"Plan versions to time."`
	Summaries int           `default:"100" help:"Summaries that each of them adds."`
	Quiet     time.Duration `default:"2s" help:"How long after a version the members are first asked about it. It does not count in the result."`
	Failover  time.Duration `placeholder:"5m" help:"At the end, wait this long for someone to stop the leading controller, and time the failover."`
	Output    outputFlags   `embed:""`
}

func (c *epochsCommand) Run(ctx context.Context) error {
	if c.Summaries < 1 {
		return errors.New("--summaries must be at least 1")
	}
	result, err := epochs.Run(ctx, epochs.Config{
		URL: c.URL, Token: c.Token, Fill: c.Fill, Idle: c.Idle, Versions: c.Versions, Summaries: c.Summaries, Quiet: c.Quiet,
		Failover: c.Failover, Progress: os.Stdout,
	})
	return errors.Join(err, c.Output.save(result))
}
