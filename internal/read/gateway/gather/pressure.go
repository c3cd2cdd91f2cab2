package gather

import (
	"iter"
	"math/bits"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

// Each reply to a read or a probe reports the node's pressure: the backlog that waits for its cores, by class of query. This
// file keeps each node's last report. The choice of replicas uses the reports, and admission uses them to predict a query's
// delay.

// reportLife is how long a report counts. Waiting reads and refused queries renew it sooner, by probes.
const reportLife = time.Second

// recoveredAfter is how long a node must tell of no backlog for its next one to count as new.
const recoveredAfter = 5 * time.Second

// A report is a node's pressure, as its last reply told it.
type report struct {
	of [sched.Queries]sched.Pressure
	at time.Duration
}

// hear notes the pressure and the CPU in a reply to shardapi.ReadMethod.
func (g *Gatherer) hear(p *peer, reply []byte) {
	of, cpu := shardapi.LoadIn(reply)
	p.cpu.Store(cpu)
	if of == [sched.Queries]sched.Pressure{} {
		if p.report.Load() != nil {
			p.report.Store(nil)
		}
		return
	}
	r := &report{of, g.now()}
	p.report.Store(r)
	for _, one := range of {
		if one.Backlog > sched.Calm {
			g.pressedUntil.Store(max(g.pressedUntil.Load(), int64(r.at+reportLife)))
			p.noteBacklog(r.at)
		}
	}
}

func (p *peer) noteBacklog(now time.Duration) {
	if last := time.Duration(p.backlogAt.Swap(int64(now))); last == 0 || now-last > recoveredAfter {
		p.backlogSince.Store(int64(now))
	}
}

// delay returns how long so much work would be held up. A backlog clears while a node is not asked.
func (p *peer) delay(class sched.Class, work, now time.Duration) time.Duration {
	r := p.report.Load()
	if r == nil || now-r.at > reportLife {
		return 0
	}
	return max(min(r.of[class].Delay(work), r.of[class].Backlog-(now-r.at)), 0)
}

// byBacklog returns the standing that p has for its backlog alone, in whichever class.
func (p *peer) byBacklog(now time.Duration) standing {
	var backlog time.Duration
	for class := range sched.Queries {
		backlog = max(backlog, p.delay(class, time.Hour, now))
	}
	return byDelay(backlog)
}

func byDelay(delay time.Duration) standing {
	return min(standing(bits.Len64(uint64(delay/sched.Calm))), overdue-1)
}

// Calm reports whether no node has lately told of a backlog.
func (g *Gatherer) Calm() bool { return int64(g.now()) >= g.pressedUntil.Load() }

// Delay returns how long so much work would be held up on the worst of some shards, at the replica that a read would go to.
// So one sick node delays nothing. It asks for the shards, and whether each is read from a summary, only if some node is not calm.
func (g *Gatherer) Delay(shards iter.Seq2[cluster.ShardID, bool], class sched.Class, work time.Duration) time.Duration {
	return g.LastingDelay(shards, class, work, 0)
}

// LastingDelay is Delay by only the backlogs that are at least so old.
func (g *Gatherer) LastingDelay(shards iter.Seq2[cluster.ShardID, bool], class sched.Class, work, age time.Duration) (worst time.Duration) {
	if g.Calm() {
		return 0
	}
	now := g.now()
	routes := g.currentRoutes()
	for id, summary := range shards {
		nodes := routes.shards[id].inSync
		if summary && len(routes.shards[id].warm) > 0 {
			nodes = routes.shards[id].warm
		}
		best, delay := gone, time.Duration(0)
		for _, node := range nodes {
			p := routes.peers[node]
			s := p.byBacklog(now)
			d := p.delay(class, work, now)
			if s > healthy || d > sched.Calm { // If all are refused, nothing else tells of its recovery.
				g.probeIfQuiet(p, now-reportLife/8, now)
			}
			if now-time.Duration(p.backlogSince.Load()) < age {
				d = 0
			}
			if s < best || (s == best && d < delay) {
				best, delay = s, d
			}
		}
		worst = max(worst, delay)
	}
	return worst
}

// LinkDelay returns how long so many bytes of large replies would be held up on their way to this gateway.
func (g *Gatherer) LinkDelay(class sched.Class, bytes int64) time.Duration {
	return g.link.Delay(class, bytes)
}
