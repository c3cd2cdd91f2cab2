package controller_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

// One node misses version 2. The gateway and the two nodes that recorded it go back, and no controller runs.
func TestAMemberWhoseWitnessesGoBackWithItKeepsItsPlanVersion(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	g := f.add("g0", cluster.Gateway)
	f.awaitPlan(1)
	f.kill(f.members...)
	var restores []func()
	for _, p := range f.members[1:] {
		restores = append(restores, f.backUp(p))
	}
	f.start(f.members[1:]...)
	f.awaitPlan(2)
	f.kill(slices.Concat(f.controllers, f.members)...)
	for _, restore := range restores {
		restore()
	}
	f.start(f.members...)
	f.until("the gateway to use a plan", func() bool { return g.Plan() != nil })
	var broken error
	if version := g.Plan().Version; version < 2 {
		broken = fmt.Errorf("the gateway went from version 2 to %d", version)
	}
	knownbug.Limit(t, "k24-older-plan-version", broken)
}

func TestKnownARestartWithNoControllerWaitsForWitnessesThatAreDown(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 6)
	f.awaitPlan(1)
	restarted, away := f.members[0], f.members[4:]
	f.kill(f.controllers[0])
	f.kill(away...)
	f.kill(restarted)
	f.start(restarted)
	time.Sleep(4 * time.Second)
	var broken error
	if restarted.Plan() == nil {
		broken = errors.New("a node with a sound disk has no plan")
	}
	f.start(away...)
	f.start(f.controllers[0])
	f.awaitPlan(1)
	knownbug.Open(t, "k24-older-plan-version", broken)
}
