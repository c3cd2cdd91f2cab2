package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"harborline.example/tidemark/internal/bench/chaos"
)

type chaosCommand struct {
	Tidemark  string        `required:"" type:"existingfile" placeholder:"PROGRAM" help:"The tidemark program to test."`
	Faults    []string      `placeholder:"NAME" help:"The faults to inject, in order. docs/internals/fault-tests.md lists them."`
	Count     int           `default:"44" help:"How many faults the seed deals, if none is named. The default is one of each."`
	Overlap   bool          `help:"Deal --count bursts of up to nine overlapping faults, in place of single ones."`
	Mixed     bool          `help:"Add a load with tenants, deletions, pairs, histograms, OTLP, exemplars, look-ups and rules, and check every reply."`
	Widen     bool          `help:"Strike each fault in the middle of a metric's move, and move others while it lasts."`
	Calm      time.Duration `default:"1m" help:"Time measured before the first fault, for comparison."`
	Hold      time.Duration `default:"10s" help:"How long a fault lasts."`
	Gap       time.Duration `default:"2s" help:"Time between a recovery and the next fault."`
	Soak      time.Duration `help:"Deal faults of single members for this long, spare one node and one gateway, and check that use stays flat."`
	Retention time.Duration `help:"The cluster's --retention. A soak needs one of at most a third of its length."`

	Nodes           int           `default:"6" help:"Nodes at the start, in three zones."`
	Shards          int           `default:"1024" help:"Shards of the cluster."`
	Memory          int64         `default:"2048" placeholder:"MIB" help:"Each member's --memory, in MiB."`
	RebuildAfter    time.Duration `default:"20s" help:"The cluster's --rebuild-after. Below --hold, a killed node's shards move away."`
	CheckpointEvery time.Duration `default:"20s" help:"How often nodes checkpoint. Outside tests it is 10m."`
	Bucket          string        `placeholder:"URL" help:"The cluster's --bucket, which must be empty. The run ends with a restore from it, and leaves it filled."`
	LocalRetention  time.Duration `help:"The cluster's --local-retention."`

	Workload workloadFlags `embed:""`
	Output   outputFlags   `embed:""`
}

func (c *chaosCommand) Run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tidemark-chaos-")
	if err != nil {
		return err
	}
	result, err := chaos.Run(ctx, chaos.Config{
		Program: c.Tidemark, Dir: dir, Seed: c.Workload.Seed, Faults: c.Faults, Count: c.Count, Widen: c.Widen, Calm: c.Calm, Hold: c.Hold, Gap: c.Gap,
		Nodes: c.Nodes, Shards: c.Shards, Memory: c.Memory << 20, RebuildAfter: c.RebuildAfter, CheckpointEvery: c.CheckpointEvery,
		Overlap: c.Overlap, Mixed: c.Mixed, Bucket: c.Bucket, LocalRetention: c.LocalRetention,
		Soak: c.Soak, Retention: c.Retention, Harborline: c.Workload.config(0), Progress: os.Stderr,
	})
	if err == nil {
		result.Print(os.Stdout)
		err = errors.Join(c.Output.save(result), result.Verdict())
	}
	if err != nil {
		return fmt.Errorf("%w (the data and logs are kept in %s)", err, dir)
	}
	return os.RemoveAll(dir)
}
