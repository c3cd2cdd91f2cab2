package node

import (
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/sched"
)

// The controller moves hot shards and gives them more readers, so it must know what each node's CPU goes to. This file keeps
// exponentially fading sums of the process's CPU time, and of the time spent on the reads of each shard and metric. Reports are
// in millionths of a core.

// effortSpan is the time over which effort is averaged: two refreshes of the slowest usual dashboard.
const effortSpan = 2 * time.Minute

// effortMeter averages the node's CPU, and that of each shard's reads. It is safe for concurrent use.
type effortMeter struct {
	lastCPU atomic.Int64 // as measure returned it

	mu     sync.Mutex
	at     time.Time
	cpuAt  time.Duration
	passed float64 // these three are in seconds, and fade
	cpu    float64
	reads  map[part]float64

	hot []policy.Part // as of the last measure

	behindUntil time.Time
}

// A part is one metric on one shard. Reads of no one metric have the empty name.
type part struct {
	shard  cluster.ShardID
	metric string
}

// A part is hot from a twentieth of the node's reads. One with under a ten-thousandth is forgotten.
const hotShare, leastShare = 20, 10_000

func newEffortMeter(now time.Time, cpu time.Duration) *effortMeter {
	return &effortMeter{at: now, cpuAt: cpu, reads: map[part]float64{}}
}

func (m *effortMeter) read(id cluster.ShardID, metric string, worked time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reads[part{id, metric}] += worked.Seconds()
}

// keep counts work on a shard's summaries, which is done for the sake of its reads.
func (m *effortMeter) keep(id cluster.ShardID, worked time.Duration) { m.read(id, "", worked) }

// measure returns the averages, given the process' CPU time so far.
func (m *effortMeter) measure(now time.Time, cpu time.Duration) cluster.Effort {
	m.mu.Lock()
	defer m.mu.Unlock()
	passed := now.Sub(m.at).Seconds()
	m.passed, m.cpu, m.at, m.cpuAt = m.passed+passed, m.cpu+(cpu-m.cpuAt).Seconds(), now, cpu
	// A node that has just started counts as idle before then, so that its first seconds do not pass for its usual load.
	millionths := 1e6 / max(m.passed, effortSpan.Seconds()/2)
	e := cluster.Effort{CPU: int64(m.cpu * millionths), Reads: map[cluster.ShardID]int64{}}

	m.lastCPU.Store(e.CPU)

	var all float64
	for _, worked := range m.reads {
		all += worked
	}
	onCore := min(1, m.cpu/all) // a read's time includes its waits in the kernel's queue
	fade := math.Exp(-passed / effortSpan.Seconds())
	byShard := map[cluster.ShardID]float64{}
	m.hot = nil
	for p, worked := range m.reads {
		byShard[p.shard] += worked
		if p.metric != "" && worked > all/hotShare {
			m.hot = append(m.hot, policy.Part{Metric: p.metric, Shard: p.shard, CPU: int64(worked * onCore * millionths)})
		}
		m.reads[p] = worked * fade
	}
	for p, worked := range m.reads {
		if p.metric != "" && worked < all/leastShare { // so that queries of endless names take no memory
			delete(m.reads, p)
			m.reads[part{shard: p.shard}] += worked
		}
	}
	for id, worked := range byShard {
		if worked > all/float64(max(100, 3*len(byShard))) { // The rest add up to little, however many shards the node has.
			e.Reads[id] = int64(worked * onCore * millionths)
		}
	}
	m.passed = m.passed * fade
	m.cpu = m.cpu * fade
	return e
}

// hottest returns the parts that took most of the reads, without their series.
func (m *effortMeter) hottest() []policy.Part {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.hot
}

// behindFor is how long one sight of a backlog counts. Under overload it comes and goes.
const behindFor = 20 * time.Second

// behind reports whether the cores have lately been seen with a backlog of queries.
func (m *effortMeter) behind(now time.Time, cores *sched.Cores) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for class := range sched.Queries {
		if cores.PressureOf(class).Backlog > sched.Calm {
			m.behindUntil = now.Add(behindFor)
		}
	}
	return now.Before(m.behindUntil)
}

// report returns the node's effort now.
func (m *effortMeter) report() cluster.Effort {
	e := m.measure(time.Now(), processCPU())
	e.Behind = m.behind(time.Now(), sched.Process())
	return e
}

func processCPU() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only for a bad argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
