package sim

// Here links carry less than is written.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/replica"
)

// longestQueue bounds a link's backlog, so that a run heals in time.
const longestQueue = 20 * time.Second

// queue holds a route up for the time that a frame's entries take on it.
func (w *world) queue(route [2]int, f *replica.Frame) {
	for _, m := range f.Messages {
		if perEntry := w.narrow[route]; m.Kind == replica.KindEntry && perEntry > 0 {
			w.arrival[route] = max(w.arrival[route], min(max(w.arrival[route], w.now)+perEntry, w.now+longestQueue))
		}
	}
}

// throttle slows the links to a node, or from it.
func (w *world) throttle(n *node, inward bool, perEntry time.Duration) {
	w.note("slow link", n.id, inward, perEntry)
	if w.narrow == nil {
		w.narrow = map[[2]int]time.Duration{}
	}
	for i := range w.nodes {
		if inward {
			w.narrow[[2]int{i, n.index}] = perEntry
		} else {
			w.narrow[[2]int{n.index, i}] = perEntry
		}
	}
}

func (w *world) slowLink(n *node) {
	inward := w.chance(0.5)
	w.throttle(n, inward, w.between(0, 500*ms))
	w.after(w.lasting(), func() { w.throttle(n, inward, 0) })
}

func TestRandomFaultsWithSlowLinks(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		return append(w.faults(), w.slowLink, w.slowLink, w.slowLink, w.slowLink)
	}, "slow link")
}

// longestBacklog writes ten times a second for a while, and returns the longest that a sender which retries had to wait.
func (s scene) longestBacklog(d time.Duration) (longest time.Duration) {
	var sent []*client
	done, began := 0, s.now
	for s.now < began+d && s.err == nil {
		sent = append(sent, s.offer(0))
		s.run(100 * ms)
		for i := done; i < len(sent); i++ {
			if sent[i].status == batch.Committed {
				done = i + 1
			}
		}
		longest = max(longest, time.Duration(len(sent)-done)*100*ms)
	}
	return longest
}

func TestANodeBehindALinkThatCannotKeepUpIsLeftOut(t *testing.T) {
	for name, slow := range map[string]func(s scene, perEntry time.Duration){
		"to a backup":      func(s scene, perEntry time.Duration) { s.throttle(s.c, true, perEntry) },
		"from the primary": func(s scene, perEntry time.Duration) { s.throttle(s.a, false, perEntry) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				s.run(3 * time.Second)
				slow(s, s.between(150*ms, 700*ms))
				require.Less(t, s.longestBacklog(90*time.Second), 12*time.Second)
				s.must(s.view(0).Has("b"), "the healthy one stays")
				clear(s.narrow)
			})
		})
	}
}

// recede adds to the time that frames take to a node and from it, so gradually that it never passes for silent.
func (w *world) recede(n *node, to, from, over time.Duration) {
	w.note("long link", n.id, to, from)
	if w.latency == nil {
		w.latency = map[[2]int]time.Duration{}
	}
	const steps = 50
	for step := range time.Duration(steps) {
		w.after(over*step/steps, func() {
			for i := range w.nodes {
				w.latency[[2]int{i, n.index}], w.latency[[2]int{n.index, i}] = to*(step+1)/steps, from*(step+1)/steps
			}
		})
	}
}

func TestRandomFaultsWithLongLinks(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		longLink := func(n *node) {
			w.recede(n, w.between(0, 2500*ms), w.between(0, 2500*ms), w.lasting())
			w.after(longestFault+w.lasting()/2, func() { clear(w.latency) })
		}
		return append(w.faults(), longLink, longLink, longLink, longLink)
	}, "long link")
}

func TestANodeWhoseRoundTripsAreLongIsLeftOut(t *testing.T) {
	suite.Large(t)
	for _, delay := range [][2]time.Duration{{2200 * ms, 2200 * ms}, {0, 4400 * ms}, {2900 * ms, 1500 * ms}, {800 * ms, 800 * ms}} {
		for _, index := range []int{0, 2} {
			t.Run(fmt.Sprint(delay, index), func(t *testing.T) {
				play(t, func(s scene) {
					far := s.nodes[index]
					s.recede(far, delay[0], delay[1], 20*time.Second)
					require.Less(t, s.longestBacklog(50*time.Second), 12*time.Second)
					require.Less(t, s.longestBacklog(time.Minute), time.Second)
					s.must(!s.view(0).Has(far.id), "it stays out")
					clear(s.latency)
				})
			})
		}
	}
}

func TestANodeThatJoinsBehindASlowLinkHoldsUpNoWrite(t *testing.T) {
	for name, slow := range map[string]func(s scene){
		"narrow": func(s scene) { s.throttle(s.d, true, s.between(150*ms, 700*ms)) },
		"long":   func(s scene) { s.recede(s.d, 2200*ms, 2200*ms, s.between(0, 20*time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s scene) {
				slow(s)
				s.want("a", "b", "c", "d")
				require.Less(t, s.longestBacklog(50*time.Second), 12*time.Second)
				require.Less(t, s.longestBacklog(time.Minute), time.Second)
				clear(s.narrow)
				clear(s.latency)
			})
		})
	}
}

// losePackets stalls each route to and from a node now and then until some time, as TCP does while it repeats a packet.
func (w *world) losePackets(n *node, until time.Duration) {
	w.note("lossy link", n.id)
	var stall func(route [2]int)
	stall = func(route [2]int) {
		w.after(w.between(time.Second, 10*time.Second), func() {
			if w.now < until {
				w.arrival[route] = max(w.arrival[route], w.now+[]time.Duration{600 * ms, 1400 * ms, 1400 * ms, 3 * time.Second}[w.rng.IntN(4)])
				stall(route)
			}
		})
	}
	for i := range w.nodes {
		stall([2]int{i, n.index})
		stall([2]int{n.index, i})
	}
}

func TestANodeThatLosesPacketsIsLeftOutRatherThanItsPeers(t *testing.T) {
	s := healthyScene(t, 4)
	s.losePackets(s.a, time.Hour)
	s.keepsHealthyMembers(s.a)
	require.NoError(t, s.err)
}

// keepsHealthyMembers writes for three minutes, in which no member but one may leave the view.
func (s scene) keepsHealthyMembers(but *node) {
	for end := s.now + 3*time.Minute; s.now < end && s.err == nil; s.longestBacklog(time.Second) {
		for _, n := range s.nodes[:3] {
			v := s.view(0)
			s.must(n == but || v.Has(n.id), fmt.Sprintf("%s is in the view at %v", n.id, s.now))
		}
	}
}

// Losses that are just beginning show nothing yet, so the first ones are short.
func TestNoHealthyMemberIsDroppedForOneThatLosesPackets(t *testing.T) {
	eachVictim(t, "loses packets", func(s scene, victim *node) {
		s.holdUp(victim)
		s.losePackets(victim, s.now+3*time.Minute)
		s.keepsHealthyMembers(victim)
	})
}

// holdUp delays a frame or two on each route to a node.
func (s scene) holdUp(n *node) {
	for i := range s.nodes {
		s.arrival[[2]int{i, n.index}] = s.now + 800*ms
	}
	s.run(time.Second)
}

func TestRoughLinksDoNotDelayTheDropOfADeadMember(t *testing.T) {
	eachVictim(t, "dies", func(s scene, victim *node) {
		for _, n := range s.nodes {
			s.holdUp(n)
		}
		victim.kill(false)
		longest, _ := s.longestWait(10 * time.Second)
		s.must(longest < 3500*ms, fmt.Sprint("writes waited ", longest))
	})
}

func TestABrokenLinkBetweenTwoRoughNodesStillDropsOne(t *testing.T) {
	play(t, func(s scene) {
		for _, n := range s.nodes {
			s.holdUp(n)
		}
		s.blocked[[2]int{s.a.index, s.b.index}], s.blocked[[2]int{s.b.index, s.a.index}] = true, true
		longest, _ := s.longestWait(15 * time.Second)
		s.must(longest < 7*time.Second, fmt.Sprint("writes waited ", longest))
	})
}

func TestRandomFaultsWithLossyLinks(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		lossy := func(n *node) {
			if w.count["lossy link"] == 0 {
				w.losePackets(n, 55*time.Second)
			}
		}
		return append(w.faults(), lossy, lossy, lossy, lossy)
	}, "lossy link")
}
