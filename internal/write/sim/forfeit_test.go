package sim

import (
	"testing"
)

// forfeit has a node delete all the copies that it may for a while, as if its disk were full, whatever it is doing with them.
func (w *world) forfeit(n *node) {
	for range 20 {
		w.after(w.between(0, longestFault), func() {
			if p := n.proc; p != nil {
				p.enter(p.forfeitAll)
			}
		})
	}
	n.hungUntil = w.now + w.between(0, longestFault)
}

func (p *process) forfeitAll() {
	for _, c := range p.core.Outsiders() {
		p.ifWhole(c, func(epoch uint32) {
			if id := c.Shard; p.core.Forfeit(id, epoch) {
				p.w.note("forfeit", p.id, id)
				p.logs[id], p.stores[id], p.open[id], p.disk.checkpoints[id], p.forfeited[id] = nil, nil, false, nil, true
			}
		})
	}
}

func TestRandomFaultsWithForfeits(t *testing.T) {
	runSeeds(t, func(w *world) []func(*node) {
		return []func(*node){w.crash, w.powerCut, w.pause, w.isolate, w.split, w.stopController, w.disturbNetwork, w.move, w.forfeit, w.forfeit}
	}, "forfeit")
}
