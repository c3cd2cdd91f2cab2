package sim

// Here disks are slow, and single tasks outlast their Work.

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidemark/internal/write/replica"
)

// slowestWrite writes one value at a time for a while, and returns the longest that one took in the second half.
func (s scene) slowestWrite(d time.Duration) (slowest time.Duration) {
	for start := s.now; s.now < start+d; s.run(100 * ms) {
		began, c := s.now, s.offer(0)
		s.await("the write ends", func() bool { return c.status != 0 })
		if began > start+d/2 {
			slowest = max(slowest, s.now-began)
		}
	}
	return slowest
}

func TestANodeThatIsAlwaysSlowIsLeftOut(t *testing.T) {
	for name, index := range map[string]int{"the primary": 0, "a backup": 2} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				slow := s.nodes[index]
				slow.perWork = s.between(600*ms, 2500*ms)
				s.must(s.slowestWrite(2*time.Minute) < 100*ms, "writes are quick")
				s.must(!s.view(0).Has(slow.id) && slow.proc.core.Census().Outpaced == 1, "it is out, and says so")
				s.b.kill(true)
				s.commit() // it is needed again
				slow.perWork = 0
			})
		})
	}
}

func TestADiskIsJudgedAgainstItsPeers(t *testing.T) {
	for name, tc := range map[string]struct {
		peers, own time.Duration
		isLeftOut  bool
	}{
		"far slower":                {5 * ms, 400 * ms, true},
		"slower by a tick":          {5 * ms, 150 * ms, true},
		"far slower, but harmless":  {2 * ms, 60 * ms, false},
		"among disks that are slow": {150 * ms, 400 * ms, false},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				s.a.perWork, s.b.perWork, s.c.perWork = tc.peers, tc.peers, tc.own
				s.slowestWrite(40 * time.Second)
				s.must(s.view(0).Has(s.c.id) != tc.isLeftOut, "it is out only if writes gain much by that")
				s.a.perWork, s.b.perWork, s.c.perWork = 0, 0, 0
			})
		})
	}
}

func TestADiskThatIsJustShortOfStallingHoldsUpWritesBriefly(t *testing.T) {
	for _, index := range []int{0, 2} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			play(t, func(s scene) {
				s.nodes[index].perWork = s.between(2100*ms, 2700*ms)
				s.longestBacklog(13 * time.Second)
				s.must(s.longestBacklog(time.Minute) < time.Second, "writes are quick")
				s.nodes[index].perWork = 0
			})
		})
	}
}

func TestANodeThatIsSlowOverEachEntryIsLeftOut(t *testing.T) {
	play(t, func(s scene) {
		s.c.perEntry = 2 * time.Second
		s.must(s.slowestWrite(2*time.Minute) < time.Second, "writes are quick")
		s.c.perEntry = 0
		s.run(longestReplay)
	})
}

// longestReplay lets c finish the Work that it has taken at two seconds an entry.
const longestReplay = 20 * time.Minute

func TestNoNodeIsLeftOutIfItsPeersAreNoQuicker(t *testing.T) {
	for name, paces := range map[string][3]time.Duration{"all": {time.Second, time.Second, 2 * time.Second}, "two": {0, time.Second, time.Second}} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				epoch := s.view(0).Epoch
				s.a.perWork, s.b.perWork, s.c.perWork = paces[0], paces[1], paces[2]
				s.slowestWrite(2 * time.Minute)
				s.must(s.view(0).Epoch == epoch, "the view stays")
				s.a.perWork, s.b.perWork, s.c.perWork = 0, 0, 0
			})
		})
	}
}

// hangDisk has no sync end for a while.
func (w *world) hangDisk(n *node, d time.Duration) {
	w.note("hung disk", n.id)
	n.hungUntil = w.now + d
}

func TestAPrimaryWhoseDiskHangsMakesWayForACopyThatReturns(t *testing.T) {
	for name, dropped := range map[string]bool{"it was dropped": true, "it is still a member": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				old := s.c.disk.snapshot()
				s.commit()
				s.c.kill(true)
				if dropped {
					s.commit()
					s.run(5 * time.Second)
				}
				s.hangDisk(s.a, 40*time.Second)
				s.offer(0)
				s.run(100 * ms)
				s.c.disk, s.wounded = old, s.c
				s.c.start()
				s.commit()
			})
		})
	}
}

// sluggishDisk slows a node from now until the faults end, less its time to count as quick again.
func (w *world) sluggishDisk(n *node) {
	w.note("sluggish disk", n.id)
	n.perWork = w.between(0, 2*time.Second)
	w.after(max(0, 50*time.Second-w.now), func() { n.perWork = 0 })
}

// holdUp has tasks outlast their Works for a while, as deletions do.
func (w *world) holdUp(n *node) { n.lateUntil = w.now + w.lasting() }

// startLate marks some tasks Late, and returns what goes on with them once their Work is finished.
func (p *process) startLate(tasks []replica.Task) (finished func()) {
	var late []replica.Task
	for i := range tasks {
		if p.w.now < p.lateUntil && p.w.chance(0.3) {
			p.w.note("late task", p.id, tasks[i].Shard)
			late, tasks[i].Late = append(late, tasks[i]), true
		}
	}
	return func() {
		for i := range late {
			p.after(p.w.lasting()/2, func() {
				p.applyTasks(late[i : i+1])
				p.after(p.w.between(0, 10*ms), func() { p.core.FinishLate(&late[i]) })
			})
		}
	}
}

func TestRandomFaultsWithSlowDisksAndLateTasks(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		return append(w.faults(), w.sluggishDisk, w.sluggishDisk, w.holdUp, w.holdUp, w.holdUp, w.holdUp)
	}, "sluggish disk", "late task")
}

func TestRandomFaultsWithHungDisks(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		hang := func(n *node) { w.hangDisk(n, 2*w.lasting()) }
		return append(w.faults(), hang, hang, hang, hang)
	}, "hung disk")
}
