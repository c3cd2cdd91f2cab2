// Package exemplars keeps the exemplars of a node's shards within one budget. Package exemplar has the table of each.
//
// A Budget divides the node's bytes among the shards. A primary puts its shard's share in the log, and a Keeper trims the table
// only as entries say, so all replicas drop the same exemplars.
package exemplars

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
)

// Keeper changes one shard's table, and tells its size without the shard's lock. The methods that change the table need that lock.
type Keeper struct {
	table *exemplar.Table
	moves *widen.State
	// The table's bytes are those of widen.State.Copies, and the shard's own.
	own, copies atomic.Int64
}

// NewKeeper takes the places of a shard's table and of its moves, which the Keeper only reads.
func NewKeeper(table *exemplar.Table, moves *widen.State) Keeper {
	return Keeper{table: table, moves: moves}
}

// Bytes estimates the memory of the table.
func (k *Keeper) Bytes() int64 { return k.own.Load() + k.copies.Load() }

// Outgrows reports whether the table takes over a quarter more than some room.
func (k *Keeper) Outgrows(room batch.ExemplarRoom) bool {
	return k.Bytes() > (room.Capacity+min(k.copies.Load(), room.Copies))*5/4
}

// Apply adds an entry's exemplars, and keeps to the capacity if the entry states one. It returns how many it has evicted.
func (k *Keeper) Apply(b *batch.Batch) float64 {
	k.table.Add(b.Exemplars...)
	capacity := cmp.Or(b.ExemplarRoom.Capacity, exemplar.MaxTableBytes)
	trim := k.table.Trim
	if b.ExemplarRoom.ByTenant {
		trim = k.table.TrimByTenant
	}
	evicted := trim(capacity + min(k.copiedBytes(), b.ExemplarRoom.Copies))
	k.Weigh()
	return float64(evicted)
}

// Expire drops the exemplars below a floor.
func (k *Keeper) Expire(floor int64) {
	k.table.Expire(floor)
	k.Weigh()
}

// Delete drops those that a deletion selects, of the series that pass a test.
func (k *Keeper) Delete(d *batch.Deletion, passes func(labels.Labels) bool) {
	k.table.Delete(d.Selectors, d.MinT, d.MaxT, passes)
	k.Weigh()
}

// Weigh must follow the reading of a checkpoint, and any change of the moves.
func (k *Keeper) Weigh() {
	copies := k.copiedBytes()
	k.own.Store(k.table.Bytes() - copies)
	k.copies.Store(copies)
}

func (k *Keeper) copiedBytes() (bytes int64) {
	for _, metric := range k.moves.Copies() {
		bytes += k.table.BytesOf(metric)
	}
	return bytes
}

// Budget is a node's bytes for exemplars. A metric counts against them once, also while it moves. Its second copies share another
// budget of the same size.
type Budget struct {
	bytes   int64
	keepers func() []*Keeper

	mu   sync.Mutex
	room batch.ExemplarRoom // as it was at some time
	at   time.Time
}

// NewBudget takes the bytes, of which 0 is no limit, and a function that lists the keepers of the open shards.
func NewBudget(bytes int64, keepers func() []*Keeper) *Budget {
	return &Budget{bytes: cmp.Or(bytes, math.MaxInt64), keepers: keepers}
}

// Room is how many bytes a shard may keep. It takes no shard's lock.
func (b *Budget) Room() batch.ExemplarRoom {
	const maxAge = 10 * time.Millisecond
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.at) < maxAge {
		return b.room
	}
	keepers := b.keepers()
	sizes := make([]int64, len(keepers))
	copies := make([]int64, len(keepers))
	for i, k := range keepers {
		sizes[i] = k.own.Load()
		copies[i] = k.copies.Load()
	}
	b.room = batch.ExemplarRoom{Capacity: exemplar.Share(sizes, b.bytes), Copies: exemplar.Share(copies, b.bytes)}
	b.at = time.Now()
	return b.room
}
