package node

import (
	"context"
	"sync/atomic"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/serve"
	"harborline.example/tidemark/internal/write/host"
)

// lateWatcher lets the host start before the reads that watch it.
type lateWatcher struct{ atomic.Pointer[serve.Watcher] }

func (l *lateWatcher) hook(on bool) host.Watcher {
	if !on {
		return nil
	}
	return func(ctx context.Context, epochs map[cluster.ShardID]uint32) error {
		if w := l.Load(); w != nil {
			return w.Committed(ctx, epochs)
		}
		return fault.Refused("the node is starting")
	}
}
