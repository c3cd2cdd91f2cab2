package chaos

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// ailments are the faults of machines that fail badly. Like floods they come only when named, so each seed deals what it
// always has.
func ailments() []fault {
	return []fault{
		{"absent-node", node, timeOnly, absent((*scene).pause)},
		{"absent-and-restart", node, timeOnly, absent((*scene).kill)},
		{"interrupted-copy", node, timeOnly, (*scene).interruptedCopy},
		{"crash-loop", node, timeOnly, (*scene).crashLoop},
		{"stutter-node", node, timeOnly, (*scene).stutter},
		{"full-follower", follower, timeOnly, (*scene).fullDisk},
		{"full-gateway", gateway, timeOnly, (*scene).fullDisk},
		{"stop-gateway", gateway, timeOnly, (*scene).stopGateway},
	}
}

// follower, as a role, is a controller that does not lead.
const follower = "follower"

// absent keeps a node away until its peers' logs have moved on, and notes what it receives on its return.
func absent(away func(*scene, context.Context) error) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		const copied, stored = "tidemark_replication_copied_bytes_total", "tidemark_store_file_bytes"
		process := s.victim.current.Load()
		before, err := s.victim.metric(ctx, copied)
		if err != nil {
			return err
		}
		had, err := s.victim.metric(ctx, stored)
		s.holdFor = max(s.holdFor, 3*s.cfg.CheckpointEvery)
		s.whenWhole = func(ctx context.Context) error {
			if s.victim.current.Load() != process {
				before = 0
			}
			received, err1 := s.victim.metric(ctx, copied)
			has, err2 := s.victim.metric(ctx, stored)
			s.episode.Note = fmt.Sprintf("copied %.1f MiB; its files went from %.1f to %.1f MiB", (received-before)/(1<<20), had/(1<<20), has/(1<<20))
			return errors.Join(err1, err2)
		}
		return errors.Join(err, away(s, ctx))
	}
}

// interruptedCopy empties a node's disk, and then kills it at random moments of its rebuilding.
func (s *scene) interruptedCopy(ctx context.Context) error {
	stop(syscall.SIGKILL, s.victim)
	return errors.Join(s.wipe(), s.cycle(ctx, func() error {
		err := s.start(s.victim)
		client.SleepUntil(ctx, time.Now().Add(time.Duration(s.rng.Int64N(int64(2*time.Second)))))
		stop(syscall.SIGKILL, s.victim)
		return err
	}))
}

// cycle repeats a step for as long as the fault lasts.
func (s *scene) cycle(ctx context.Context, step func() error) (err error) {
	for end := time.Now().Add(s.holdFor); err == nil && time.Now().Before(end); {
		err = errors.Join(step(), ctx.Err())
	}
	return err
}

const (
	// restartDelay is that of the shipped systemd unit.
	restartDelay = 2 * time.Second
	crashAfter   = 20 * time.Millisecond
	stutterRuns  = 5 * time.Millisecond
)

// crashLoop kills a node just after each start. It counts from when the node listens, so that its peers do hear it.
func (s *scene) crashLoop(ctx context.Context) error {
	stop(syscall.SIGKILL, s.victim)
	return s.cycle(ctx, func() error {
		client.SleepUntil(ctx, time.Now().Add(restartDelay))
		err := s.start(s.victim)
		for s.victim.running() && s.victim.cluster.target.Load() == nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(crashAfter)
		stop(syscall.SIGKILL, s.victim)
		return err
	})
}

func (s *scene) stutter(ctx context.Context) error {
	return s.cycle(ctx, func() error {
		s.victim.signal(syscall.SIGSTOP)
		client.SleepUntil(ctx, time.Now().Add(2*time.Second-stutterRuns))
		s.victim.signal(syscall.SIGCONT)
		time.Sleep(stutterRuns)
		return nil
	})
}

// stopGateway stops a gateway cleanly. For as long as it says that it is ready, and a probe's interval more, a load
// balancer sends it queries, so only those that are sent later may fail.
func (s *scene) stopGateway(ctx context.Context) error {
	const probeEvery = time.Second
	s.victim.current.Load().expected.Store(true)
	s.victim.signal(syscall.SIGTERM)
	for ready := true; ready && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		_, err := s.victim.client.Get(ctx, "/-/ready")
		ready = err == nil
	}
	unready := time.Now()
	<-s.victim.current.Load().ended
	err := errors.Join(s.start(s.victim), await(ctx, s.ready))
	s.episode.unrouted = absence{s.victim.id, span{unready.Add(probeEvery), time.Now()}}
	return err
}
