package summary

import (
	"cmp"
	"container/heap"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/sched"
)

// urgency orders the jobs of parts, the lowest first.
type urgency uint8

const (
	repairDirty urgency = iota
	backfillRecent
	backfillOld
	backfillStandby
)

const (
	// recent is how much history every summary gets before any gets more. Most panels show an hour.
	recent = 70 * 60_000
	// startSlice is how long a job starts a feed's summaries before it goes back into the queue.
	startSlice = 5 * time.Millisecond
)

// job is background work on a part, or else on its feed. Repairs go first, and then what reads are missing. Among equally urgent
// jobs, short and then small summaries go first and one summary's shards go together, because a summary helps only once it is whole.
type job struct {
	urgency urgency
	missed  int
	depth   int // for backfillOld, the logarithm of the window's length
	size    int // the logarithm of the part's members, to base 8
	seq     uint64
	feed    *feed
	part    *part
	start   bool // the part has yet to be started
}

// class returns Repair for a shard that is opening while another replica answers for it. No query waits for that work.
func (j job) class() sched.Class {
	if j.feed.shard.rivals.Load().isRelieved {
		return sched.Repair
	}
	return sched.WarmUp
}

type jobs []job

func (js jobs) Len() int      { return len(js) }
func (js jobs) Swap(i, j int) { js[i], js[j] = js[j], js[i] }
func (js *jobs) Push(x any)   { *js = append(*js, x.(job)) }

func (js jobs) Less(i, j int) bool {
	a, b := &js[i], &js[j]
	return cmp.Or(cmp.Compare(min(a.urgency, backfillRecent), min(b.urgency, backfillRecent)), cmp.Compare(b.missed, a.missed),
		cmp.Compare(a.urgency, b.urgency), cmp.Compare(a.depth, b.depth), cmp.Compare(a.size, b.size), cmp.Compare(a.seq, b.seq)) < 0
}

func (js *jobs) Pop() any {
	last := len(*js) - 1
	j := (*js)[last]
	(*js)[last], *js = (job{}), (*js)[:last]
	if last == 0 {
		*js = nil
	}
	return j
}

// warmer is the queue of background jobs. Starts go first, so that one run of backfill can serve many summaries. But a summary
// helps only once it is whole, so while starts keep coming the two kinds of job take turns.
type warmer struct {
	mu           sync.Mutex
	starts, jobs jobs
	startsAhead  time.Duration // how much longer they have worked than the others
	startsWait   bool
	ranked       int64         // the clock when the jobs' misses were last looked at
	wake         chan struct{} // holds a token while a sleeping worker may have something to do
}

// turnLength is about what starting all the summaries of the busiest shard takes.
const turnLength = 2 * time.Second

func (w *warmer) push(j job) {
	w.mu.Lock()
	if j.part == nil {
		heap.Push(&w.starts, j)
	} else {
		heap.Push(&w.jobs, j)
	}
	w.mu.Unlock()
	w.signal()
}

func (w *warmer) pop() (j job, ok bool) {
	w.mu.Lock()
	if len(w.jobs) == 0 || (w.jobs[0].urgency >= backfillOld && w.jobs[0].missed == 0) {
		w.startsAhead = 0
		w.startsWait = false
	}
	from := &w.starts
	if len(w.starts) == 0 || w.startsWait {
		from = &w.jobs
	}
	if ok = len(*from) > 0; ok {
		j = heap.Pop(from).(job)
	}
	w.mu.Unlock()
	w.signal()
	return j, ok
}

// done counts the time that a job took.
func (w *warmer) done(j job, worked time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if j.part != nil {
		worked = -worked
	}
	w.startsAhead = max(w.startsAhead+worked, 0)
	w.startsWait = w.startsAhead > turnLength || (w.startsWait && w.startsAhead > 0)
}

// forgetGone drops the jobs of summaries that are gone. Behind more urgent jobs they would hold memory that the budget
// counts as free.
func (w *warmer) forgetGone() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.jobs = slices.DeleteFunc(w.jobs, func(j job) bool { return j.part.summary.gone.Load() })
	heap.Init(&w.jobs)
}

func (w *warmer) len() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.starts) + len(w.jobs)
}

// signal wakes one worker if there is work.
func (w *warmer) signal() {
	if w.len() > 0 {
		pulse.Wake(w.wake)
	}
}

// startWarmers lets warm-up use every core that the scheduler gives it. Summaries with a slow matcher have one worker of their
// own, since a job of theirs can take minutes.
func (k *Keeper) startWarmers(ctx context.Context) {
	for _, from := range append(slices.Repeat([]*warmer{&k.warmer}, k.cfg.Cores.Count()), &k.slowWarmer) {
		k.running.Go(func() {
			for ctx.Err() == nil {
				if !k.warmFrom(ctx, from) {
					select {
					case <-from.wake:
					case <-ctx.Done():
					}
				}
			}
		})
	}
}

// warmFrom does the most urgent job of a queue, and reports whether there was one.
// While memory is short it does none, until the next tick.
func (k *Keeper) warmFrom(ctx context.Context, queue *warmer) bool {
	if k.mustNotWarm() {
		return false
	}
	queue.rank(k.state.Load().clock.Load())
	j, ok := queue.pop()
	if !ok {
		return false
	}
	w := k.cfg.Cores.Begin(j.class())
	defer w.End()
	_ = w.Wait(ctx) // It fails only once the keeper closes, which ends the job soon.
	k.workOn(j.feed, pacedScratch(ctx, j.feed, w), func(sc *scratch) {
		if j.part == nil {
			k.startSummaries(j.feed, sc)
		} else {
			sc.of = j.part.summary
			if j.start {
				k.check(j.part, j.part.start(sc))
				k.queuePart(j.part)
			} else {
				k.warmPart(j.part, sc)
			}
		}
	})
	queue.done(j, w.Worked())
	k.metrics.warmup.Add(w.Worked().Seconds())
	return true
}

func (k *Keeper) queueFeed(f *feed) {
	if f.unstarted() && f.queued.CompareAndSwap(false, true) {
		k.warmer.push(job{seq: f.started.Load(), feed: f})
	}
}

func (k *Keeper) startSummaries(f *feed, sc *scratch) {
	for sc.worker.Worked() < startSlice && !k.mustNotWarm() {
		p := f.beginNext()
		if p == nil {
			break
		}
		sc.of = p.summary
		k.startPart(p, sc)
		sc.of = nil
		sc.pause()
	}
	f.queued.Store(false)
	k.queueFeed(f)
}

// startPart starts a part, or leaves that to the worker for slow matchers.
func (k *Keeper) startPart(p *part, sc *scratch) {
	if p.summary.leaf.Slow() {
		k.slowWarmer.push(job{urgency: backfillRecent, seq: p.seq, feed: p.feed, part: p, start: true})
		return
	}
	k.check(p, p.start(sc))
	if s, size := p.summary, int64(p.size.Load()); size > 0 && size == s.series.Load() {
		s.lapsed.Store(true) // It had no series to tend while it waited for this start.
	}
	k.queuePart(p)
}

// queuePart queues a part's repair or backfill, if it needs either.
func (k *Keeper) queuePart(p *part) {
	if p.queued.Load() {
		return
	}
	p.soiled.Store(false)
	if j, _, ok := k.nextJob(p); ok && p.queued.CompareAndSwap(false, true) {
		k.warmerOf(p).push(j)
	}
}

func (k *Keeper) warmerOf(p *part) *warmer {
	if p.summary.leaf.Slow() {
		return &k.slowWarmer
	}
	return &k.warmer
}

// nextJob says what a part needs, and for a backfill, down to what time.
func (k *Keeper) nextJob(p *part) (j job, oldest int64, ok bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if !p.usableLocked() || p.awaitsRetry() {
		return j, 0, false
	}
	j = job{urgency: backfillRecent, missed: p.missed(p.summary.clock.Load()), size: bits.Len(uint(p.series)) / 3, seq: p.seq, feed: p.feed, part: p}
	oldest = p.summary.start()
	if p.from > oldest && k.cfg.BackfillLimit != nil {
		oldest = max(oldest, p.began+1-k.cfg.BackfillLimit().Milliseconds())
	}
	if p.putsOff() {
		oldest = p.from
	}
	switch {
	case p.dirty != nil && (p.from <= oldest || !p.repairedLast):
		j.urgency = repairDirty
	case p.spare():
		j.urgency = backfillStandby
	case p.from <= p.began-recent:
		j.urgency, j.depth = backfillOld, bits.Len64(uint64((p.began-oldest)/recent))
	}
	return j, oldest, p.dirty != nil || p.from > oldest
}

func (k *Keeper) warmPart(p *part, sc *scratch) {
	if !p.warming.TryLock() { // it is being backfilled along with another part, which will queue it again
		p.queued.Store(false)
		return
	}
	switch j, oldest, ok := k.nextJob(p); {
	case !ok:
	case j.urgency == repairDirty:
		k.checkRun(p, p.repair(sc))
		p.summary.busy.Add(int64(sc.worker.Worked()))
	case !k.restore(p, oldest, sc):
		k.backfill(p, k.aim(p, oldest), sc)
		if j.urgency == backfillOld {
			p.misses.oldRuns.Add(1)
		}
	}
	p.warming.Unlock()
	p.queued.Store(false)
	k.queuePart(p)
}
