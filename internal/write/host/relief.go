package host

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
)

// reliefPoll is how often a replay that waits for other shards' checkpoints looks again.
const reliefPoll = 5 * time.Millisecond

// relief is the checkpoints that a node writes to make room for samples.
type relief struct {
	wanted  chan struct{}
	workers atomic.Int32
}

// needsRelief reports whether samples have taken enough of their room for checkpoints to begin.
func (m *memoryMeter) needsRelief() bool {
	return m != nil && m.flushable.Load() > m.sampleRoom.Load().Checkpoint
}

// runRelief acts on the node's memory as soon as that changes. The upkeep loop would be up to a second late, in which a backlog
// can fill a small node.
func (h *Host) runRelief() {
	for h.await(h.relief.wanted) {
		h.tellFullness()
		for range cap(h.capturing) - int(h.relief.workers.Load()) {
			if !h.series.meter.needsRelief() {
				break
			}
			h.relief.workers.Add(1)
			h.running.Go(h.checkpointForRoom)
		}
	}
}

// checkpointForRoom is one of relief.workers. While checkpoints fail, it leaves them to the upkeep loop, which tries seldom.
func (h *Host) checkpointForRoom() {
	defer h.relief.workers.Add(-1)
	for h.series.meter.needsRelief() && !h.checkpointsFail() {
		if h.relieve(checkpointingOf, h.checkpointLocked) != nil {
			return
		}
	}
}

// makeRoom comes before each entry of a replay or a catch-up, which no primary can hold back. It returns once there is room, or
// a flush fails. One that the disk refuses has still packed its samples, which frees most of their memory.
func (h *Host) makeRoom() {
	for h.series.meter.needsRelief() {
		err := h.relieve(flushingOf, h.flush)
		if errors.Is(err, errUnderWay) && pulse.Sleep(h.ctx, reliefPoll) {
			continue
		}
		if err != nil {
			return
		}
	}
}

// flush is a checkpoint that is not published. In the midst of a replay or a task, the protocol cannot say what has committed.
// The file frees the memory all the same, and becomes part of the next checkpoint.
func (h *Host) flush(s *slot) error {
	sh := s.held.Load()
	if sh == nil {
		return errNotNow
	}
	err := h.inCapturingTurn(sh, func() error {
		_, err := sh.Checkpoint()
		return err
	})
	if err != nil && !errors.Is(err, store.ErrClosed) {
		h.strain.failingUntil.Store(int64(h.now() + failingFor))
	}
	return err
}

func checkpointingOf(s *slot) *sync.Mutex { return &s.checkpointing }
func flushingOf(s *slot) *sync.Mutex      { return &s.flushing }

var errUnderWay = errors.New("the fullest shards are being checkpointed already")

func (h *Host) checkpointsFail() bool { return h.now() < time.Duration(h.strain.failingUntil.Load()) }

// relieve frees the memory of the fullest shard whose lock nobody holds. It calls free under that lock.
func (h *Host) relieve(lockOf func(*slot) *sync.Mutex, free func(*slot) error) error {
	defer h.series.measure()
	s, err := h.lockFullest(lockOf)
	if err != nil {
		return err
	}
	defer lockOf(s).Unlock()
	return free(s)
}

// lockFullest returns a slot with its lock held. It passes over those with less than half of the mean, since a
// checkpoint's cost goes by the shard's series and not by what it frees.
func (h *Host) lockFullest(lockOf func(*slot) *sync.Mutex) (fullest *slot, _ error) {
	var total, shards, most int64
	var isUnderWay bool
	for _, s := range h.slots.all() {
		bytes := flushableOf(s.held.Load())
		if bytes == 0 {
			continue
		}
		total += bytes
		shards++
		if bytes <= most {
			continue
		}
		if !lockOf(s).TryLock() {
			isUnderWay = true
			continue
		}
		if fullest != nil {
			lockOf(fullest).Unlock()
		}
		fullest, most = s, bytes
	}
	if fullest != nil && most >= total/shards/2 {
		return fullest, nil
	}
	if fullest != nil {
		lockOf(fullest).Unlock()
	}
	if isUnderWay {
		return nil, errUnderWay
	}
	return nil, errNotNow
}

func flushableOf(sh *store.Shard) int64 {
	if sh == nil {
		return 0
	}
	return sh.Flushable().Total()
}
