package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/bench/halfpush"
)

type halfPushCommand struct {
	Tidemark    string        `required:"" type:"existingfile" placeholder:"PROGRAM" help:"The tidemark program."`
	Nodes       int           `default:"400" help:"Node processes to start on this machine."`
	Reach       int           `default:"230" help:"How many of them get a version before the controller dies."`
	Controllers int           `default:"1" help:"With 3, another takes over by election."`
	Spread      int           `default:"24" help:"Shards per metric. 1024 puts a metric on every shard."`
	Hold        time.Duration `default:"20s" help:"How long the controller stays dead."`
	Output      outputFlags   `embed:""`
}

func (c *halfPushCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tidemark-half-push-")
	if err != nil {
		return err
	}
	result, err := halfpush.Run(ctx, halfpush.Config{
		Program: c.Tidemark, Dir: dir, Ports: &fleet.Ports{}, Nodes: c.Nodes, Reach: c.Reach, Controllers: c.Controllers,
		Shards: 1024, Spread: c.Spread, Hold: c.Hold, Progress: os.Stdout,
	})
	if err != nil {
		return fmt.Errorf("%w (the logs are in %s)", err, dir)
	}
	defer os.RemoveAll(dir)
	fmt.Printf("All %d answers were whole, and all %d writes were acknowledged.\n", result.Answers, result.Writes)
	return c.Output.save(result)
}
