package rig

import (
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/bench/fleet"
)

// FillDisks makes every write to a file fail in some processes, and returns the function that ends that.
func (c *Cluster) FillDisks(ps ...*fleet.Process) (free func()) {
	limit := func(bytes uint64) {
		for _, p := range ps {
			require.NoError(c.T, unix.Prlimit(p.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	limit(0)
	return func() { limit(unix.RLIM_INFINITY) }
}
