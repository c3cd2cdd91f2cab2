package member

import (
	"maps"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/adopt"
)

// keepSaving writes the newest state whenever it changes. Changes that arrive during one write share the next.
func (a *Agent) keepSaving(d *disk) {
	defer d.close()
	var retry time.Duration
	for a.toSave.wait(a.ctx, retry) {
		a.mu.Lock()
		next, last := a.head, a.saved
		a.mu.Unlock()
		if next.state == last.state && maps.Equal(next.facts, last.facts) {
			continue
		}
		if err := d.save(last, next); err != nil {
			if retry == 0 {
				a.cfg.Logger.Error("cannot save the map and the plan; staying on the last saved plan", "err", err)
			}
			// The controllers have the map, and going on with an old one would stop writes that a full disk need not.
			a.update(func() { a.tried = next.state })
			retry = time.Second
			continue
		}
		retry = 0
		a.noteSaved(next)
	}
}

// noteSaved is called by one goroutine at a time.
func (a *Agent) noteSaved(r record) {
	m := r.state.Map
	if m != nil && (a.saved.state == nil || a.saved.state.Map == nil || !sameMembers(m, a.saved.state.Map)) {
		a.witnesses, a.circle = adopt.Witnesses(m, a.cfg.Self.ID), adopt.Circle(m, a.cfg.Self.ID)
	}
	a.update(func() {
		a.saved, a.tried = r, r.state
		if m != nil {
			a.rule.Surround(a.circle)
			a.rule.Saved(r.state.Plan(), a.witnesses)
		}
	})
	a.toClaim.send()
}

func sameMembers(a, b *cluster.Map) bool { return a == b || maps.Equal(a.Members, b.Members) }
