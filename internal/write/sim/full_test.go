package sim

import (
	"testing"
)

// fillDisk makes a node's every write fail for a while: of its log, its map, a checkpoint or a copy. It outlasts restarts.
func (w *world) fillDisk(n *node) {
	w.note("full disk", n.id)
	n.fullUntil = max(n.fullUntil, w.now+w.lasting())
}

// fillAllDisks is as when the nodes share a disk.
func (w *world) fillAllDisks(*node) {
	for _, n := range w.nodes {
		w.fillDisk(n)
	}
}

func (n *node) isFull() bool { return n.w.now < n.fullUntil }

// storageFaults are disks that are missing, full, slow and damaged, and the restarts and moves that make them matter.
func (w *world) storageFaults() []func(*node) {
	return []func(*node){
		w.backUp, w.swapDisk, w.fillDisk, w.fillDisk, w.fillAllDisks, w.slowDisk, w.damage,
		w.crash, w.powerCut, w.move, w.stopController,
	}
}

func TestRandomFaultsOfStorage(t *testing.T) {
	runSeeds(t, (*world).storageFaults, "full disk", "empty disk", "old disk", "slow disk", "damage", "no room for a copy", "no room for a checkpoint")
}

func TestMetricsWidenUnderFaultsOfStorage(t *testing.T) {
	run := func(seed uint64, tell func(string, ...any)) *world {
		x := newWidening(seed, tell)
		x.kinds = (*world).storageFaults
		return x.simulate()
	}
	runWorlds(t, run, "finished move", "cancel by a source", "full disk", "empty disk", "slow disk", "damage")
}
