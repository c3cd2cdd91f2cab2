package sched

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/yield"
)

// paceSpan is the busy time over which a class' pace is averaged.
const paceSpan = time.Second

// The kernel shares a machine evenly among threads, so giving way once a turn is not enough where there are many. A core on which
// patient work has waited to get back therefore rests for restTimes as long, for such work only. Rests add up until they are worth a timer.
const restTimes, shortestRest, longestRest = 3, time.Millisecond, 10 * time.Millisecond

// A worker that has been in one turn for overrun may be waiting for a disk, or for a lock whose holder waits for a turn. So another
// may begin, but only on a core that is idle. On a starved machine every turn overruns, and each further worker would slow the rest,
// until nothing queued by class and writes waited behind them all. A worker that is stuck keeps no other from its core.
const overrun, stuck = 10 * time.Millisecond, 250 * time.Millisecond

// pressedUpkeepWeight is upkeep's while rules or established queries have a backlog. Those read summaries, and cost more the later
// upkeep is. Once it is 45 s late they take the exact path, and the backlog would never clear.
const pressedUpkeepWeight = 64

// Cores gives turns to Workers, to as many at a time as there are cores. It is safe for concurrent use.
type Cores struct {
	count func() int
	yield func(toOtherProcesses bool) // nil if they are not the process' cores
	idle  func() int                  // how many of the process' cores have nothing to run

	epoch   time.Time
	yielded atomic.Int64 // when a worker last began to give way, since epoch

	queryWaits Latency

	mu       sync.Mutex
	running  []*Worker
	resting  int
	lent     int           // see Lend
	kept     int           // see KeepForWrites
	watching bool          // for overruns, by a timer
	owed     time.Duration // rest
	clock    time.Duration // the share of the class that was served last
	queues   [classes]queue
}

// Process returns the Cores of this process. Their number follows GOMAXPROCS, and so a container's limit.
var Process = sync.OnceValue(func() *Cores {
	return &Cores{count: func() int { return runtime.GOMAXPROCS(0) }, yield: yield.To, idle: yield.IdleCores, epoch: time.Now()}
})

// New returns Cores that stand for so many places of another kind, such as in memory. A turn there may be of any length.
func New(count int) *Cores { return &Cores{count: func() int { return count }} }

// Count returns the number of cores.
func (c *Cores) Count() int { return c.count() }

// QueryWaits follows how long queries wait for each of their turns.
func (c *Cores) QueryWaits() *Latency { return &c.queryWaits }

// A queue is one class. Its jobs run in the order in which they would end if they all shared the cores equally. So none ends
// later than it would then, and few are under way at a time, each with its memory.
type queue struct {
	waiting []*Worker     // in that order
	share   time.Duration // work done over weight; the class with the least goes next
	served  time.Duration // the work that each job would have had by equal shares, since the start
	jobs    int
	left    time.Duration // of all the jobs' work
	worked  time.Duration
	turns   int

	ofDefault   tenantQueue
	ofOthers    map[tenant.Scope]*tenantQueue
	tenantClock time.Duration // the highest served at which a tenant has begun a turn
	lastPart    *tenantQueue  // of the job that joined last
	mixed       time.Time     // when a job last followed another tenant's

	// The pace is done over busy. Both are in seconds, and fade.
	done, busy  float64
	noted, idle time.Time // the last note, and the last that found no jobs
}

// pop takes the worker whose turn it is. A flood keeps hundreds of small jobs waiting, and an equal share beside those would take a
// large one minutes. So the oldest job gets every third turn, once it is older than settle. A turn may last far longer than
// it should, so that is only once the others have worked for as long as its last one took.
func (q *queue) pop() *Worker {
	w := q.first()
	q.tenantClock = max(q.tenantClock, w.job.part.served)
	q.turns++
	if q.turns%3 == 0 {
		if oldest := oldestLike(w); q.noted.Sub(oldest.job.began) > settle && q.worked >= oldest.evenAt {
			w = oldest
		}
	}
	q.remove(w)
	w.evenAt = q.worked
	return w
}

func (q *queue) remove(w *Worker) {
	i := slices.Index(q.waiting, w)
	q.waiting = slices.Delete(q.waiting, i, i+1)
	w.job.part.remove(w)
}

// note brings the pace up to date. A class that has been idle is expected to get all the cores.
func (q *queue) note(now time.Time, cores int) {
	passed := now.Sub(q.noted).Seconds()
	fade := math.Exp(-passed / paceSpan.Seconds())
	gained := (1 - fade) * paceSpan.Seconds()
	q.done = q.done * fade
	q.busy = q.busy*fade + gained
	q.noted = now
	if q.jobs == 0 {
		q.done = q.done + gained*float64(cores)
		q.idle = now
	}
}

func (c *Cores) pressureLocked(class Class) Pressure {
	q := &c.queues[class]
	if len(q.waiting) == 0 {
		return Pressure{}
	}
	if c.yield == nil { // Long turns would make the pace leap.
		return q.pressure(1 / float64(c.count()))
	}
	return q.pressure(q.slowness())
}

func (q *queue) slowness() float64 { return q.busy / max(q.done, 1e-3) }

func (q *queue) pressure(slowness float64) Pressure {
	return Pressure{Backlog: time.Duration(float64(q.left) * slowness), Stretch: float64(q.jobs) * slowness}
}

// PressureOf returns what waits in a class.
func (c *Cores) PressureOf(class Class) Pressure {
	c.mu.Lock()
	defer c.mu.Unlock()
	q := &c.queues[class]
	if len(q.waiting) > 0 {
		q.note(time.Now(), c.count())
	}
	return c.pressureLocked(class)
}

// Free returns how many cores the long work of rules and established queries leaves.
func (c *Cores) Free() int {
	return c.Count() - c.countRunning(func(w *Worker) bool { return w.job.class < Fresh && !w.leased })
}

// Running returns how many workers have a core.
func (c *Cores) Running() int { return c.countRunning(func(*Worker) bool { return true }) }

func (c *Cores) countRunning(counts func(*Worker) bool) (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.running {
		if counts(w) {
			n++
		}
	}
	return n
}

// patientLocked reports whether a worker's job is one that nobody expects soon. Repair is, and so is warm-up unless queries are behind for the lack
// of it. Fresh work is once a backlog has outlasted a dashboard's first load or is in other tenants' way, and until its client's time runs short.
func (c *Cores) patientLocked(w *Worker) bool {
	switch q := &c.queues[w.job.class]; {
	case c.yield == nil:
	case w.job.class == Repair:
		return true
	case w.job.class == WarmUp:
		return !c.behindLocked()
	case 2*w.job.part.jobs < q.jobs: // The backlog is other tenants'.
	case w.job.class == Fresh:
		lasts := q.noted.Sub(q.idle) > paceSpan || q.isShared()
		return lasts && q.pressure(q.slowness()).Backlog > Calm && q.noted.Sub(w.job.began) < hopeless
	}
	return false
}

// behindLocked reports whether any class of queries has a backlog.
func (c *Cores) behindLocked() bool {
	return c.yield != nil && max(c.pressureLocked(Established).Backlog, c.pressureLocked(Rule).Backlog, c.pressureLocked(Fresh).Backlog) > Calm
}

// restLocked counts the time for which a worker was giving way, as its core comes free. Some repair cannot pause, such as writing
// a large summary. It then rests for all the turns that it took in one.
func (c *Cores) restLocked(w *Worker, worked time.Duration) {
	turns, longest := time.Duration(1), longestRest
	if w.job.class == Repair {
		turns = max(worked/Repair.Turn(), 1)
		longest = min(max(restTimes*worked, longestRest), stuck)
	}
	c.owed += restTimes * turns * w.gaveWay
	if c.owed < shortestRest {
		return
	}
	time.AfterFunc(min(c.owed, longest), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.resting--
		c.dispatchLocked(c.count())
	})
	c.resting = c.resting + 1
	c.owed = 0
}

// chargeLocked counts one turn of a class.
func (c *Cores) chargeLocked(w *Worker, worked time.Duration) {
	class := w.job.class
	q, weight := &c.queues[class], traits[class].weight
	if class == WarmUp && c.behindLocked() { // It is the cure, so it gets a third.
		weight = 0
		for other := range WarmUp {
			if c.queues[other].jobs > 0 {
				weight += traits[other].weight / 2
			}
		}
	}
	if class == Upkeep && max(c.pressureLocked(Established).Backlog, c.pressureLocked(Rule).Backlog) > Calm {
		weight = pressedUpkeepWeight
	}
	q.share = q.share + worked/weight
	q.served = q.served + worked/time.Duration(max(q.jobs, 1))
	q.worked += worked
	w.evenAt += 2 * worked
	w.job.part.served += worked
	if q.noted.Sub(q.idle) > settle && 2*(w.end-w.job.start)*time.Duration(q.jobs) < q.left {
		worked /= 2 // A small job passes the backlog and does not clear it, and by now more of its kind are likely to come.
	}
	q.done += worked.Seconds()
}

func (c *Cores) enqueueLocked(w *Worker) {
	q := &c.queues[w.job.class]
	if len(q.waiting) == 0 {
		q.share = max(q.share, c.clock) // Time without work earns no claim.
	}
	at, _ := slices.BinarySearchFunc(q.waiting, w, func(a, b *Worker) int {
		return cmp.Or(cmp.Compare(a.job.rank, b.job.rank), cmp.Compare(a.end, b.end), a.job.began.Compare(b.job.began), -1)
	})
	q.waiting = slices.Insert(q.waiting, at, w)
	w.job.part.add(w)
}

// watchLocked makes sure of another dispatch while workers wait.
func (c *Cores) watchLocked() {
	if !c.watching {
		c.watching = true
		time.AfterFunc(overrun/2, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.watching = false
			c.dispatchLocked(c.count())
		})
	}
}

// placesLocked returns how many workers may run: one for each core, and those that stand in for writers and for the ones that have overrun.
func (c *Cores) placesLocked(cores int) int {
	places, overran := cores, c.kept
	now := time.Now()
	for _, w := range c.running {
		switch turn := w.turnAt(now); {
		case turn >= stuck, w.leased && turn >= w.job.class.Turn():
			places++
		case turn >= overrun:
			overran++
		}
	}
	if overran == 0 {
		return places
	}
	return max(places, min(places+overran, len(c.running)+c.idle()))
}

func (c *Cores) dispatchLocked(cores int) {
	cores += c.lent - c.kept
	c.grantLocked(cores)
	if c.yield != nil && slices.ContainsFunc(c.queues[:], func(q queue) bool { return len(q.waiting) > 0 }) {
		c.watchLocked()
		c.grantLocked(c.placesLocked(cores))
	}
}

func (c *Cores) grantLocked(cores int) {
	for len(c.running) < cores {
		var next *queue
		for i := range c.queues {
			q := &c.queues[i]
			if len(q.waiting) > 0 && (next == nil || q.share < next.share) && (len(c.running)+c.resting < cores || !c.patientLocked(q.first())) {
				next = q
			}
		}
		if next == nil {
			return
		}
		w := next.pop()
		c.clock, c.running, w.running = max(c.clock, next.share), append(c.running, w), true
		w.granted <- struct{}{}
	}
}
