//go:build !race

// When a seat moves, hashicorp/raft 1.7.2 writes the peer's id again, unchanged, while updateLastAppended reads it without the lock.

package controller_test

import (
	"slices"
	"testing"

	"harborline.example/tidemark/internal/cluster"
)

func TestControllersMayComeBackAtEachOthersAddresses(t *testing.T) {
	for name, moved := range map[string]int{"two": 2, "all": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 3, 1)
			f.awaitGroup(3)
			cs := f.controllers[:moved]
			f.kill(cs...)
			for i := range moved - 1 {
				cs[i].addr, cs[i+1].addr = cs[i+1].addr, cs[i].addr
			}
			f.start(cs...)
			f.awaitMap("the new addresses", func(m *cluster.Map) bool {
				return !slices.ContainsFunc(f.controllers, func(c *process) bool { return !m.Live(c.id) || m.Members[c.id].Address != c.addr })
			})
			f.awaitGroup(3)
			f.kill(f.leader())
			f.awaitPlan(1)
		})
	}
}
