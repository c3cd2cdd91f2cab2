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
		{"absent-briefly", node, timeOnly, absent(3, (*scene).pause)},
		{"absent-node", node, timeOnly, absent(6, (*scene).pause)},
		{"absent-and-restart", node, timeOnly, absent(6, (*scene).kill)},
		{"interrupted-copy", node, timeOnly, (*scene).interruptedCopy},
		{"crash-loop", node, timeOnly, (*scene).crashLoop},
		{"stutter-node", node, timeOnly, (*scene).stutter},
		{"full-follower", follower, timeOnly, (*scene).fullDisk},
		{"full-gateway", gateway, timeOnly, (*scene).fullDisk},
		{"stop-gateway", gateway, timeOnly, (*scene).stopGateway},
		{"long-reads", gateway, overload, flood(8, longRead, queryOverLimit)},
		{"long-summaries", node, outage, (*scene).longSummaries},
		{"large-plan", leader, timeOnly, (*scene).largePlan},
	}
}

// follower, as a role, is a controller that does not lead.
const follower = "follower"

// absent keeps a node away for some checkpoint periods, of which its peers' logs hold four. It notes what the node receives
// on its return, and what the others did meanwhile, which in a cluster of three nodes is what it missed.
func absent(periods time.Duration, away func(*scene, context.Context) error) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		process := s.victim.current.Load()
		before, err := s.intake(ctx)
		if err != nil {
			return err
		}
		s.holdFor = max(s.holdFor, periods*s.cfg.CheckpointEvery)
		s.whenWhole = func(ctx context.Context) error {
			if s.victim.current.Load() != process {
				before.received = 0
				before.copied = 0
			}
			after, err := s.intake(ctx)
			s.episode.Note = fmt.Sprintf("received %.1f MiB, %.1f of them in copies; the others %.1f each",
				after.received-before.received, after.copied-before.copied, after.others-before.others)
			return err
		}
		return away(s, ctx)
	}
}

// intake is the MiB that the victim has received, those of them that were copies, and the mean of the other nodes.
type intake struct{ received, copied, others float64 }

func (s *scene) intake(ctx context.Context) (in intake, err error) {
	read := func(m *member, name string) float64 {
		bytes, failed := m.metric(ctx, name)
		err = errors.Join(err, failed)
		return bytes / (1 << 20)
	}
	nodes := s.all(node)
	for _, m := range nodes {
		received := read(m, "tidemark_rpc_received_bytes_total")
		if m == s.victim {
			in.received, in.copied = received, read(m, "tidemark_replication_copied_bytes_total")
		} else {
			in.others += received / float64(len(nodes)-1)
		}
	}
	return in, err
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
