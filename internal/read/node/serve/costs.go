package serve

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// A summary is read under a lock, so its read cannot wait for a turn half way. If long ones began at once, any number would run
// together, and the node would report no pressure. So a read that was long the last time queues first, with that as its expected work.

// longTurns is how many turns of its class make a read long.
const longTurns = 4

// readCosts remembers the work of long summary reads. A slot holds part of a read's hash, and microseconds.
type readCosts [1 << 12]atomic.Uint64

const microsMask = 1<<24 - 1

// costKey tells a refresh from a first load of the same leaf.
func costKey(rd *shardapi.Read) uint64 {
	key := xxhash.Sum64String(rd.Leaf.Key())
	if rd.Kept != nil || rd.Grid.N < rd.Cover.N {
		return ^key
	}
	return key
}

func (c *readCosts) of(key uint64) time.Duration {
	if slot := c[key%uint64(len(c))].Load(); slot&^microsMask == key&^microsMask {
		return time.Duration(slot&microsMask) * time.Microsecond
	}
	return 0
}

func (c *readCosts) note(key uint64, worked time.Duration) {
	c[key%uint64(len(c))].Store(key&^microsMask | uint64(min(worked.Microseconds(), microsMask)))
}

// summaryInTurn is summary, after a turn in the queue if the read is likely to be long.
func (q *query) summaryInTurn(rd *shardapi.Read, sources []source) ([]*builder, error) {
	key, long := costKey(rd), longTurns*q.class.Turn()
	last := q.costs.of(key)
	if last >= long {
		q.worker.Expect(last)
		if err := q.worker.Wait(q.ctx); err != nil {
			return nil, err
		}
	}
	before := q.worker.Worked()
	builders, err := q.summary(rd, sources)
	if worked := q.worker.Worked() - before; max(last, worked) >= long && err == nil {
		q.costs.note(key, worked)
	}
	return builders, err
}
