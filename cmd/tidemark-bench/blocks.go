package main

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/history"
)

type blocksCommand struct {
	Dir    string        `arg:"" type:"path" help:"The folder for the blocks."`
	Seed   uint64        `default:"1" help:"Chooses the estate."`
	Scale  float64       `default:"0.001" help:"1 is 100 million live series."`
	Count  int           `default:"4" help:"How many blocks follow each other."`
	Length time.Duration `default:"2h" help:"The time that each covers."`
	Ago    time.Duration `default:"1h" help:"How long ago the last one ends."`
}

func (c *blocksCommand) Run(ctx context.Context) error {
	if c.Count < 1 || c.Length < time.Minute {
		return errors.New("--count must be at least 1, and --length at least 1m")
	}
	e, err := estate.New(estate.Config{Seed: c.Seed, Scale: c.Scale})
	if err != nil {
		return err
	}
	end := time.Now().Add(-c.Ago).Truncate(time.Minute)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := range c.Count {
		to := end.Add(-time.Duration(i) * c.Length)
		group.Go(func() error {
			meta, err := history.WriteBlock(ctx, c.Dir, e, to.Add(-c.Length), to)
			if err == nil {
				fmt.Printf("%s has %d samples of %d series\n", meta.ULID, meta.Stats.NumSamples, meta.Stats.NumSeries)
			}
			return err
		})
	}
	return group.Wait()
}
