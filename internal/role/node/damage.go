package node

import (
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// damages takes the store's findings to the host. The scrub begins with the first shard that recovery opens, so it keeps
// those that come before the host has started.
type damages struct {
	mu    sync.Mutex
	to    func(cluster.ShardID, error)
	early map[cluster.ShardID]error
}

func (d *damages) report(id cluster.ShardID, err error) {
	d.mu.Lock()
	to := d.to
	if to == nil {
		d.early[id] = err
	}
	d.mu.Unlock()
	if to != nil {
		to(id, err)
	}
}

func (d *damages) connect(to func(cluster.ShardID, error)) {
	d.mu.Lock()
	d.to = to
	d.mu.Unlock()
	for id, err := range d.early {
		to(id, err)
	}
}

func newDamages() *damages { return &damages{early: map[cluster.ShardID]error{}} }

// objectNotices tells `status` of an object in the bucket that reads have found missing or damaged.
func objectNotices(st *store.Store) []string {
	if err := st.DamagedObject(); err != nil {
		return []string{err.Error() + "; queries that need it are refused until it is put back"}
	}
	return nil
}
