package sched

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

const (
	// These are bytes of request bodies, as they were sent. The first limit is for each of the gateway's cores.
	firstWriteLimit, leastWriteLimit = 64 << 10, 16 << 10
	// A write counts as usualWrite if it does not say its length. mostWrite keeps one slow upload from holding up its tenant's other writes for long.
	leastWrite, usualWrite, mostWrite = 2 << 10, 64 << 10, 256 << 10
	// longestWriteWait is a third of a write's timeout. A write that has waited so long goes in whatever the limit is.
	longestWriteWait = 5 * time.Second

	// The limit is set after each probesPerStep probes.
	probesPerStep = 8
	// A probe that waits for leastTolerance has found the cores taken. Scheduled work gives way sooner.
	leastTolerance = time.Millisecond
	// If the limit has been cut floorCuts times near its least, and has not been well above that since, the writes are not why.
	floorCuts = 5
	// The limit rises by an eighth in a step, and by half once it has risen calmSteps times running.
	calmSteps = 8
)

// A WriteLimit shares the cluster's cores between one tenant's writes and all that other tenants do. Writes take no turns, so
// a flood of them is in front of everything, on gateways and nodes alike. It can only be held back before its bodies are read.
//
// While a gateway serves several tenants, each may have the same number of bytes of writes under way, and its other writes wait.
// That limit falls while most probes of the nodes wait for a core, and rises otherwise. A slow disk or a failover delays no probe, and
// so holds nothing back. It is safe for concurrent use.
type WriteLimit struct {
	first int64

	mu      sync.Mutex
	limit   int64
	writers map[tenant.Scope]*tenantWrites // that have writes under way
	// The last tenant that sent any request, and when the last request of a different one came.
	last             tenant.Scope
	lastAt, beforeAt time.Time

	// These are since the last step.
	peak   int64 // the most that one tenant had under way
	held   bool  // a write has waited
	delays []time.Duration

	tolerance time.Duration // for the median delay
	atFloor   int           // cuts
	quick     int           // steps running in which no probe came near the tolerance
	raised    int           // steps since the last cut
}

type tenantWrites struct {
	bytes   int64
	waiting list.List // of *waitingWrite
}

type waitingWrite struct {
	bytes    int64
	admitted chan struct{}
}

// NewWriteLimit returns that of a gateway with so many cores.
func NewWriteLimit(cores int) *WriteLimit {
	first := int64(cores) * firstWriteLimit
	return &WriteLimit{first: first, limit: first, tolerance: leastTolerance, writers: map[tenant.Scope]*tenantWrites{}}
}

// Meet notes a tenant's read.
func (l *WriteLimit) Meet(owner tenant.Scope) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meetLocked(owner)
}

func (l *WriteLimit) meetLocked(owner tenant.Scope) {
	if owner != l.last {
		l.last, l.beforeAt = owner, l.lastAt
	}
	l.lastAt = time.Now()
}

func (l *WriteLimit) sharedLocked() bool {
	return !l.beforeAt.IsZero() && time.Since(l.beforeAt) < watchedFor
}

// Begin returns when a write may be read, or when ctx has ended. bytes is negative if it is not known. The caller must call end.
func (l *WriteLimit) Begin(ctx context.Context, owner tenant.Scope, bytes int64) (end func()) {
	if bytes < 0 {
		bytes = usualWrite
	}
	write := &waitingWrite{bytes: min(max(bytes, leastWrite), mostWrite)}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.meetLocked(owner)
	own := l.writers[owner]
	if own == nil {
		own = new(tenantWrites)
		l.writers[owner] = own
	}
	if own.waiting.Len() == 0 && l.hasRoomLocked(own) {
		l.takeLocked(own, write)
	} else {
		l.waitLocked(ctx, own, write)
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		own.bytes -= write.bytes
		l.admitLocked(own)
		if own.bytes == 0 {
			delete(l.writers, owner)
		}
	}
}

func (l *WriteLimit) hasRoomLocked(own *tenantWrites) bool {
	return own.bytes < l.limit || !l.sharedLocked()
}

func (l *WriteLimit) takeLocked(own *tenantWrites, write *waitingWrite) {
	own.bytes += write.bytes
	l.peak = max(l.peak, own.bytes)
}

// waitLocked gives up the lock while it waits.
func (l *WriteLimit) waitLocked(ctx context.Context, own *tenantWrites, write *waitingWrite) {
	write.admitted = make(chan struct{})
	place := own.waiting.PushBack(write)
	l.held = true
	l.mu.Unlock()
	timer := time.NewTimer(longestWriteWait)
	defer timer.Stop()
	select {
	case <-write.admitted:
	case <-timer.C:
	case <-ctx.Done():
	}
	l.mu.Lock()
	select {
	case <-write.admitted:
	default:
		own.waiting.Remove(place)
		l.takeLocked(own, write)
	}
}

func (l *WriteLimit) admitLocked(own *tenantWrites) {
	for own.waiting.Len() > 0 && l.hasRoomLocked(own) {
		write := own.waiting.Remove(own.waiting.Front()).(*waitingWrite)
		l.takeLocked(own, write)
		close(write.admitted)
	}
}

// NeedsProbes reports whether the limit may be in some tenant's way, or a past delay is still tolerated. If not, the limit moves a step back towards the first.
func (l *WriteLimit) NeedsProbes() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sharedLocked() && (l.held || 2*l.peak >= l.limit || l.tolerance > 4*leastTolerance) {
		return true
	}
	l.raised = 0
	l.stepLocked(l.limit + (l.first-l.limit)/16)
	return false
}

// NoteProbe takes how much longer than at best a node took to answer a request that needs no work.
func (l *WriteLimit) NoteProbe(delay time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.delays = append(l.delays, delay)
	if len(l.delays) < probesPerStep {
		return
	}
	slices.Sort(l.delays)
	median := l.delays[probesPerStep/2]
	if median <= l.tolerance {
		l.raiseLocked(l.delays[probesPerStep-1])
	} else {
		l.cutLocked(median)
	}
}

func (l *WriteLimit) raiseLocked(worst time.Duration) {
	if l.limit > 8*leastWriteLimit {
		l.atFloor = 0
	}
	l.quick++
	if worst >= l.tolerance/4 {
		l.quick = 0
	}
	if l.quick == calmSteps {
		l.tolerance = max(l.tolerance/2, leastTolerance)
		l.quick = 0
	}
	l.raised++
	switch {
	case !l.held:
		l.stepLocked(l.limit)
	case l.raised <= calmSteps:
		l.stepLocked(l.limit + l.limit/8)
	default:
		l.stepLocked(l.limit + l.limit/2)
	}
}

func (l *WriteLimit) cutLocked(median time.Duration) {
	l.raised, l.quick = 0, 0
	if l.limit < 4*leastWriteLimit {
		l.atFloor++
	}
	if l.atFloor == floorCuts { // The machines' own jitter, or other processes on them, must not hold writes back for good.
		l.tolerance = 2 * median
		l.atFloor = 0
	}
	l.stepLocked(max(min(l.limit, l.peak)*2/3, leastWriteLimit))
}

// stepLocked sets the limit, and starts to observe it.
func (l *WriteLimit) stepLocked(limit int64) {
	l.limit = limit
	l.peak, l.held, l.delays = 0, false, l.delays[:0]
	for _, own := range l.writers {
		l.admitLocked(own)
		l.peak = max(l.peak, own.bytes)
		l.held = l.held || own.waiting.Len() > 0
	}
}

// Waiting returns how many writes wait.
func (l *WriteLimit) Waiting() (writes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, own := range l.writers {
		writes += own.waiting.Len()
	}
	return writes
}
