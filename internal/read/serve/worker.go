package serve

import (
	"context"
	"math/bits"
	"runtime"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/spare"
)

const (
	// An exact read is long once it has worked for longAfter. From then on it has only the cores that are spare.
	longAfter = 5 * time.Millisecond
	// A long read that has had no turn within patience is refused. Begun any later it would time out half done, and
	// so would each one behind it.
	patience = 25 * time.Second
)

var errLongQueue = fault.Refused("the node is overloaded with large queries; retry in a few seconds")

// A worker is one goroutine of a job.
type worker struct {
	*job
	slot   bool          // it holds one of the gate's
	inside bool          // the door of summary reads
	long   *spare.Turn   // nil until the job is long
	worked time.Duration // before its last slice
}

// work returns how much of its time was not work.
func (j *job) work(do work) (waited time.Duration) {
	w, began := worker{job: j}, time.Now()
	spent, err := w.run(do)
	if w.leaveDoor(spent); w.slot {
		j.turn.release(spent)
	}
	if w.long != nil {
		w.long.Leave()
	}
	if err != nil && j.wanted.Err() != nil {
		err = j.ctx.Err() // nil if it was sent away for lack of work
	}
	j.fail(nil, err)
	return max(time.Since(began)-w.worked-spent, 0)
}

// run works until nothing is left, and returns the length of its last slice.
func (w *worker) run(do work) (time.Duration, error) {
	if err := w.begin(); err != nil {
		return 0, err
	}
	began, pieces := time.Now(), 0
	for p, ok := w.take(); ok; p, ok = w.take() {
		pieces++
		if err := w.step(p, do); err != nil {
			w.fail(p.src, err)
		}
		spent := time.Since(began)
		if spent < slice {
			continue
		}
		rpc.Busy()
		piecesLeft := w.recruit(spent)
		if piecesLeft == 0 {
			break
		}
		w.worked += spent
		if err := w.pause(spent, time.Duration(piecesLeft)*spent/time.Duration(pieces)); err != nil {
			return 0, err
		}
		began, pieces = time.Now(), 0
	}
	return time.Since(began), nil
}

func (w *worker) begin() error {
	if w.turn == nil {
		return w.enterDoor()
	}
	if w.joinIfLong(); w.long != nil {
		return w.awaitTurn()
	}
	return w.acquire()
}

func (w *worker) joinIfLong() {
	if rank := w.rank.Load(); rank != nil {
		w.long = w.query.cfg.Spare.Join(*rank)
	}
}

// enterDoor has no patience to run out, since a summary read that is refused comes back as an exact one.
func (w *worker) enterDoor() error {
	if !w.query.cfg.Brake.On() {
		return nil
	}
	err := w.query.door.Enter(w.wanted, false, 0)
	if w.inside = err == nil; !w.inside {
		return err
	}
	return w.query.cfg.Brake.Wait(w.wanted, spare.SummaryReads)
}

func (w *worker) leaveDoor(spent time.Duration) {
	if w.inside {
		w.query.cfg.Brake.Charge(spare.SummaryReads, spent)
		w.query.door.Leave()
		w.inside = false
	}
}

func (w *worker) acquire() error { return w.seated(w.turn.acquire(w.wanted)) }

// seated takes the outcome of a wait for a slot. It waits for the brake in the slot, so that the gate's order holds.
func (w *worker) seated(err error) error {
	if w.slot = err == nil; !w.slot {
		return err
	}
	return w.query.cfg.Brake.Wait(w.wanted, spare.ExactReads)
}

// pause ends a slice, and returns when the next may begin.
func (w *worker) pause(spent, left time.Duration) error {
	if left > shortJob {
		runtime.Gosched() // ingest and summary reads do not queue, but they do need a core
	}
	if w.turn == nil {
		w.leaveDoor(spent)
		return w.enterDoor()
	}
	if w.long != nil {
		w.long.Again(spent)
	} else {
		w.joinIfLong()
	}
	if w.long != nil && !w.long.Ready() {
		w.turn.release(spent)
		w.slot = false
		return w.awaitTurn()
	}
	if w.long != nil {
		if err := w.wait(); err != nil {
			return err
		}
	}
	return w.seated(w.turn.yield(w.wanted, spent, min(1+left/shortJob, maxHeft)))
}

// awaitTurn waits for a spare core, and then for a slot.
func (w *worker) awaitTurn() error {
	if err := w.wait(); err != nil {
		return err
	}
	w.turn.rejoin()
	return w.acquire()
}

func (w *worker) wait() error {
	q := w.query
	if !q.hadTurn.Load() && q.class != shardapi.Displaced && !w.long.Ready() {
		ctx, cancel := context.WithTimeout(w.wanted, patience)
		defer cancel()
		switch err := w.long.Wait(ctx); {
		case err == nil:
			q.hadTurn.Store(true)
			return nil
		case w.wanted.Err() == nil && !q.hadTurn.Load():
			return errLongQueue
		}
	}
	err := w.long.Wait(w.wanted)
	q.hadTurn.Store(true)
	return err
}

// rankOf puts reads within a factor of four in one size, so that nodes with a little more or less of each agree.
// One that keeps missing counts as a size larger, since a summary is on its way.
func (q *query) rankOf(pieces int) *spare.Rank {
	if q.class == shardapi.Repeat {
		pieces *= repeatWeight
	}
	return &spare.Rank{Size: bits.Len(uint(pieces)) / 2, Arrived: q.arrived}
}
