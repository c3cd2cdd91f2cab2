package controller

import (
	"context"
	"errors"
	"runtime"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/role/controller/consensus"
	"harborline.example/tidemark/internal/role/process"
)

// LeastProcs is the lowest GOMAXPROCS for a controller's process, also on one core. Go has no priorities, so with one thread each step
// of a Raft heartbeat queues behind planning, collection and a thousand members. The kernel prefers a thread that has just woken.
const LeastProcs = 4

// Run serves as a controller with the real planner until ctx ends. It fills in the fields of cfg that come from the process.
func Run(ctx context.Context, shell process.Config, cfg Config) error {
	if runtime.GOMAXPROCS(0) < LeastProcs {
		runtime.GOMAXPROCS(LeastProcs)
	}
	for {
		err := run(ctx, shell, cfg)
		if !errors.Is(err, consensus.ErrStartAgain) {
			return err
		}
		shell.Logger.Warn("starting again with an empty log", "reason", err)
	}
}

func run(ctx context.Context, shell process.Config, cfg Config) error {
	p, err := process.Open(cluster.Controller, shell)
	if err != nil {
		return err
	}
	defer p.Close()
	cfg.ID = p.Self.ID
	cfg.Dir = p.Dir
	cfg.Address = p.Self.Address
	cfg.HTTP = p.Self.HTTP
	cfg.Release = p.Self.Release
	cfg.Level = p.Level
	cfg.Server = p.Server
	cfg.Pool = p.Pool
	cfg.Logger = p.Logger
	cfg.Registerer = p.Registry
	cfg.Archive = new(planner.Archive)
	cfg.NewPlanner = func(clock func() time.Duration, notes []byte) Planner {
		return planner.New(planner.Config{Now: time.Now, Clock: clock, Notes: notes, Archive: cfg.Archive, Memory: shell.Memory, Logger: p.Logger})
	}
	c, err := Start(cfg)
	if err != nil {
		return err
	}
	p.Defer(c.Close)
	handler := p.API(api.Config{
		Ready:         func(context.Context) error { return c.Fit() },
		DefaultTenant: func(context.Context) (string, error) { return c.Map().Tenant(), nil },
	})
	return p.Serve(ctx, handler, c)
}
