package leader

import (
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
)

// forecastEvery is as often as nodes report their capacity.
const forecastEvery = 5 * time.Second

// capacities returns the latest report of each node's present process.
func (l *Leader) capacities() map[cluster.ID]cluster.Capacity {
	all := map[cluster.ID]cluster.Capacity{}
	for id, s := range l.sessions {
		if s.capacity != nil {
			all[id] = *s.capacity
		}
	}
	return all
}

// forecast keeps the cluster's headroom. Draft.Finish updates it, beside the calls that read it.
type forecast struct {
	at     time.Time
	latest atomic.Pointer[cluster.Headroom]
}

func (f *forecast) update(now time.Time, m *cluster.Map, r assign.Reports) {
	if now.Sub(f.at) >= forecastEvery {
		f.at = now
		f.latest.Store(new(assign.Headroom(m, r)))
	}
}

// Headroom returns what the nodes lack, as of a few seconds ago.
func (l *Leader) Headroom() cluster.Headroom {
	if h := l.forecast.latest.Load(); h != nil {
		return *h
	}
	return cluster.Headroom{}
}
