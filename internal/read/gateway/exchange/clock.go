package exchange

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"harborline.example/tidemark/internal/wire"
)

// An entry's positions must never pass for younger than they are (see shardapi.Uptime), however long it travels. A fetched entry's
// age counts from when it was asked for. A copy is not asked for, so its age counts from an earlier reading of the home's clock.

// readingLife is how long one reading of a home's clock is used.
const readingLife = time.Minute

// A clock is the monotonic clock of one process.
type clock struct {
	id   uint64
	zero time.Time
}

func newClock() clock { return clock{id: rand.Uint64(), zero: time.Now()} }

func (c clock) appendNow(b []byte) []byte {
	b = binary.AppendUvarint(b, c.id)
	return binary.AppendVarint(b, int64(time.Since(c.zero)))
}

// read decodes what appendNow wrote.
func (c clock) read(r *wire.Reader) time.Time {
	if r.Uvarint() != c.id {
		r.Failf("a reading of another process' clock")
	}
	return c.zero.Add(time.Duration(r.Varint()))
}

// A reading is what a home's clock showed before the time received.
type reading struct {
	encoded  []byte
	received time.Time
}

// readClock returns a recent reading of a home's clock.
func (x *Exchange) readClock(ctx context.Context, home *peer) (*reading, error) {
	if last := home.reading.Load(); last != nil && time.Since(last.received) < readingLife {
		return last, nil
	}
	reply, err := x.cfg.Pool.Call(ctx, home.addr, leaveMethod, x.header())
	if err != nil {
		return nil, err
	}
	fresh := &reading{encoded: reply, received: time.Now()}
	home.reading.Store(fresh)
	return fresh, nil
}
