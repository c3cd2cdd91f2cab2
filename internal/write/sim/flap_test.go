package sim

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suite"
)

// longestWait offers a write every 100 ms for a while, and returns the longest time without an acknowledgement, and the
// time spent in waits of over a second.
func (s scene) longestWait(d time.Duration) (longest, total time.Duration) {
	var tries []*client
	for last, end := s.now, s.now+d; s.now < end; s.run(100 * ms) {
		wait := s.now - last
		for _, c := range tries {
			if c.status == batch.Committed {
				last, tries = s.now, nil
			}
		}
		longest = max(longest, wait)
		if last == s.now && wait > time.Second {
			total += wait
		}
		tries = append(tries, s.offer(0))
	}
	return longest, total
}

// repeat runs one cycle after another for a while.
func (s scene) repeat(d, period time.Duration, cycle func()) {
	for at := time.Duration(0); at < d; at += period {
		s.after(at, cycle)
	}
}

func eachVictim(t *testing.T, name string, script func(s scene, victim *node)) {
	for i, role := range []string{"primary", "backup"} {
		t.Run(role+" "+name, func(t *testing.T) { play(t, func(s scene) { script(s, s.nodes[i]) }) })
	}
}

func TestACrashLoopHoldsWritesBriefly(t *testing.T) {
	suite.Large(t)
	for _, life := range []time.Duration{20 * ms, 150 * ms, 600 * ms, 3 * time.Second} {
		for _, replay := range []time.Duration{0, 200 * ms} {
			eachVictim(t, fmt.Sprint("lives ", life, " and takes ", replay, " an entry"), func(s scene, victim *node) {
				victim.kill(false)
				victim.perEntry = replay
				s.repeat(time.Minute, 2*time.Second+life, func() {
					s.after(2*time.Second, victim.start)
					s.after(2*time.Second+life, func() { victim.kill(false) })
				})
				longest, total := s.longestWait(70 * time.Second)
				victim.perEntry = 0
				s.must(longest < 4500*ms && total < 12*time.Second, fmt.Sprint("writes waited ", longest, " at most, and ", total, " in all"))
			})
		}
	}
}

func TestAStutteringNodeHoldsWritesOnce(t *testing.T) {
	for _, slice := range []time.Duration{5 * ms, 50 * ms} {
		eachVictim(t, fmt.Sprint("runs ", slice), func(s scene, victim *node) {
			s.repeat(time.Minute, 2*time.Second, func() { victim.pausedUntil = s.now + 2*time.Second - slice })
			longest, total := s.longestWait(time.Minute)
			s.must(total < 3500*ms, fmt.Sprint("writes waited ", longest, " at most, and ", total, " in all"))
		})
	}
}

// The log reaches back three seconds, so the first copies outlast it. Each takes half as long as its entries took to come.
func TestCopiesThatOutlastTheLogConverge(t *testing.T) {
	play(t, func(s scene) {
		s.a.keptRecords = 30
		s.c.pausedUntil, s.c.perCopied = s.now+2*time.Minute, 50*ms
		longest, _ := s.longestWait(2 * time.Minute)
		for end := s.now + 150*time.Second; !s.view(0).Has("c") && s.now < end; {
			wait, _ := s.longestWait(2 * time.Second)
			longest = max(longest, wait)
		}
		s.must(s.view(0).Has("c") && s.count["copy"] >= 3, "c is back, after several copies")
		s.must(longest < 5*time.Second, "writes went on")
	})
}

func TestANodeThatHearsNothingHoldsWritesBriefly(t *testing.T) {
	eachVictim(t, "is deaf", func(s scene, victim *node) {
		for from := range len(s.nodes) + 1 {
			s.blocked[[2]int{from, victim.index}] = true
		}
		longest, _ := s.longestWait(20 * time.Second)
		s.must(longest < 5*time.Second, fmt.Sprint("writes waited ", longest))
	})
}

func (s scene) stopCleanly(n *node) {
	n.proc.enter(n.proc.core.Leave)
	s.await("it has handed over", n.proc.core.HandedOver)
	n.kill(false)
}

func TestANodeThatStoppedCleanlyIsSoonBack(t *testing.T) {
	eachVictim(t, "restarts", func(s scene, victim *node) {
		s.a.keptRecords, s.b.keptRecords, s.c.keptRecords = 100, 100, 100
		for range 4 {
			s.stopCleanly(victim)
			s.commit()
			victim.start()
			s.must(s.runUntil(time.Second, func() bool { return victim.answers(0) && s.view(0).Has(victim.id) }), "it answers within a second")
			s.run(time.Second)
		}
	})
}

func TestACrashLoopAfterACleanStopHoldsWritesBriefly(t *testing.T) {
	eachVictim(t, "lives 600ms", func(s scene, victim *node) {
		s.stopCleanly(victim)
		s.repeat(time.Minute, 2600*ms, func() {
			s.after(0, victim.start)
			s.after(600*ms, func() { victim.kill(false) })
		})
		longest, total := s.longestWait(70 * time.Second)
		s.must(longest < 4500*ms && total < 12*time.Second, fmt.Sprint("writes waited ", longest, " at most, and ", total, " in all"))
	})
}
