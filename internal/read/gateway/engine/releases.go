package engine

import (
	"fmt"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
)

// releases tells cached results apart by what may have computed them. Two releases can make different steps of the same samples,
// as when they choose between a pair's replicas, and no shard reports that as a change. It is safe for concurrent use.
type releases struct{ last atomic.Pointer[stampedMap] }

type stampedMap struct {
	m     *cluster.Map
	stamp cluster.RouteStamp
}

// stamp returns a hash of the feature level, and of the set of releases that the live nodes run.
func (rs *releases) stamp(m *cluster.Map) cluster.RouteStamp {
	if last := rs.last.Load(); last != nil && last.m == m {
		return last.stamp
	}
	stamp := cluster.RouteStamp(m.Level())
	seen := map[cluster.Build]bool{}
	for id, mb := range m.Members {
		if b := (cluster.Build{Release: mb.Release, NewestLevel: mb.NewestLevel}); mb.Role == cluster.Node && m.Live(id) && !seen[b] {
			seen[b] = true
			stamp += cluster.RouteStamp(xxhash.Sum64String(fmt.Sprint(b)))
		}
	}
	rs.last.Store(&stampedMap{m, stamp})
	return stamp
}
