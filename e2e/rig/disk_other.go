//go:build !linux

package rig

import "harborline.example/tidemark/internal/bench/fleet"

// FillDisks skips the test, since only Linux can limit the files of another process.
func (c *Cluster) FillDisks(...*fleet.Process) (free func()) {
	c.T.Skip("filling a process' disk needs Linux")
	return nil
}
