package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// burstVictims is how many members a burst strikes at once, each with up to as many faults in a row.
const burstVictims = 3

func overlapFault() fault { return fault{"overlap", node, outage, (*scene).overlap} }

// burstFaults names the faults that touch no process but their victim's: those that keep its data, and those that do not.
func burstFaults(role string) (keeping, losing []string) {
	switch role {
	case controller:
		return []string{"kill-controller", "pause-controller", "cut-controller", "deaf-controller"}, []string{"empty-controller", "old-controller"}
	case gateway:
		return []string{"kill-gateway", "pause-gateway", "cut-gateway"}, []string{"old-gateway"}
	}
	keeping = []string{
		"kill-node", "restart-node", "stop-node", "move-node", "pause-node", "stutter-node", "crash-loop",
		"cut-node", "deaf-node", "mute-node", "slow-node", "reset-node", "cut-gateway-link", "cut-node-link",
	}
	return keeping, []string{"empty-node", "old-node", "torn-log", "flip-log"}
}

// overlap strikes several members at once, and waits for no recovery. Within the fault model, only one fault loses data.
func (s *scene) overlap(ctx context.Context) error {
	others := slices.DeleteFunc(s.all(), func(m *member) bool { return m == s.victim })
	s.rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	victims := append(others[:burstVictims-1], s.victim)
	loser := s.rng.IntN(len(victims) + 1) // or none

	s.episode.Victims = nil
	failures := make([]error, len(victims))
	var striking sync.WaitGroup
	for i, victim := range victims {
		names := dealSequence(s.rng, victim.role, i == loser)
		s.episode.Victims = append(s.episode.Victims, victim.id)
		s.episode.Note += strings.Join(names, ",") + " "
		own := &scene{fleet: s.fleet, victim: victim, episode: new(Episode), rng: rand.New(rand.NewPCG(s.rng.Uint64(), 6))}
		striking.Go(func() { failures[i] = own.inSequence(ctx, names) })
	}
	striking.Wait()
	return errors.Join(failures...)
}

func dealSequence(rng *rand.Rand, role string, losesData bool) (names []string) {
	keeping, losing := burstFaults(role)
	for range 1 + rng.IntN(burstVictims) {
		names = append(names, keeping[rng.IntN(len(keeping))])
	}
	if losesData {
		names[rng.IntN(len(names))] = losing[rng.IntN(len(losing))]
	}
	return names
}

// inSequence strikes the victim with one fault after another, each for up to the run's hold.
func (s *scene) inSequence(ctx context.Context, names []string) error {
	sequence, err := named(names...)
	if err != nil {
		return err
	}
	upTo := func(most time.Duration) time.Duration { return time.Duration(s.rng.Int64N(1 + int64(most))) }
	for _, f := range sequence {
		client.SleepUntil(ctx, time.Now().Add(upTo(s.cfg.Hold/3)))
		s.holdFor = upTo(s.cfg.Hold)
		if err := f.inject(s, ctx); err != nil {
			return err
		}
		if !s.victim.running() {
			if err := s.start(s.victim); err != nil {
				return err
			}
		}
	}
	return nil
}
