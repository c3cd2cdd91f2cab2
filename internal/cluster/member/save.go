package member

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/adopt"
)

// A new map or plan is saved before it is used, unless the disk fails or hangs. The member must then still follow the map, or its
// shards could not go on without it. So the Agent has three states: head is the newest received, tried is the newest whose save
// has ended or been given up, and saved is what the disk has. The process uses tried.

// quietFor is how long after a save the log may be folded. Writing a large plan whole takes far longer than saving a version,
// and would hold up this member and those that it is a witness of.
const quietFor = 2 * time.Second

// A write that has taken hungAfter holds up no map. After troubleAfter it is more than a busy disk.
const hungAfter, troubleAfter = time.Second, 5 * time.Second

// keepSaving writes the newest state whenever it changes. Changes that arrive during one write share the next.
func (a *Agent) keepSaving(d *disk) {
	defer d.close()
	var (
		failing bool
		savedAt time.Time
	)
	for wait := time.Duration(0); a.toSave.wait(a.ctx, wait); {
		a.mu.Lock()
		a.head.anchor = a.rule.Anchor(a.head.anchor)
		next, last := a.head, a.saved
		a.mu.Unlock()
		if next.state != last.state || !maps.Equal(next.facts, last.facts) || !slices.Equal(next.anchor, last.anchor) {
			err := a.write(next, func() error {
				if err := next.state.Map.ShowLevels(a.cfg.Level); err != nil {
					return err
				}
				return d.save(last, next)
			})
			if err != nil && !failing {
				a.cfg.Logger.Error("cannot save the map and the plan; going on with them in memory", "err", err)
			} else if err == nil && failing {
				a.cfg.Logger.Info("the map and the plan are saved again")
			}
			failing, savedAt = err != nil, time.Now()
		} else if d.wantsFolding(last) && time.Since(savedAt) >= quietFor {
			_ = a.write(last, func() error {
				_ = d.rebase(last) // All of it is on disk already, and if this fails the next save starts afresh.
				return nil
			})
		}
		switch {
		case failing:
			wait = time.Second
		case d.wantsFolding(next):
			wait = quietFor
		default:
			wait = 0
		}
	}
}

// write puts r on disk with save, and notes the outcome. If that hangs, the member goes on meanwhile with whatever arrives, as it
// does after a failure.
func (a *Agent) write(r record, save func() error) error {
	done, shown := make(chan error, 1), r.state
	go func() { done <- save() }()
	var kicks kick // nil while the write may yet be quick
	timeout := hungAfter
	if hooks := a.hooks.Load(); hooks != nil && hooks.DiskHangs != nil && hooks.DiskHangs() {
		timeout = 0 // Its peers' writes wait until it has taken the view that drops it.
	}
	for began, late := time.Now(), time.After(timeout); ; {
		select {
		case err := <-done:
			if shown == r.state {
				a.noteTried(r, err)
			} else if err == nil {
				a.update(func() { a.saved = r })
			}
			if kicks != nil {
				a.toSave.send() // for what has arrived
			}
			return err
		case <-late:
			kicks = a.toSave
		case <-kicks:
		}
		a.mu.Lock()
		next := a.head
		a.mu.Unlock()
		a.noteTried(next, hungError(began))
		shown = next.state
	}
}

// hungError is when a write began that has not returned.
type hungError time.Time

func (hungError) Error() string { return "a write to the disk hangs" }

// noteTried is called by one goroutine at a time. A member goes on with what it has failed to save: its witnesses keep it
// from going back, as they do if its disk is lost. But it answers as a witness only for what is on its disk.
func (a *Agent) noteTried(r record, failure error) {
	m := r.state.Map
	if m != nil && (a.tried == nil || a.tried.Map == nil || !sameMembers(m, a.tried.Map)) {
		a.witnesses, a.circle = adopt.Witnesses(m, a.cfg.Self.ID), adopt.Circle(m, a.cfg.Self.ID)
	}
	a.update(func() {
		a.tried = r.state
		a.unsaved = failure
		if failure == nil {
			a.saved = r
		}
		if m != nil {
			if len(r.anchor) == 0 { // it is the first map, or one that 0.1.0 saved
				r.anchor, a.head.anchor = a.circle, a.circle
			}
			a.rule.Surround(a.circle)
			a.rule.Succeed(r.anchor, m)
			a.rule.Saved(r.state.Plan(), a.witnesses)
		}
	})
	a.toClaim.send()
}

func (a *Agent) troubles() []string {
	a.mu.Lock()
	defer a.mu.Unlock()
	if since, hung := errors.AsType[hungError](a.unsaved); a.unsaved == nil || (hung && time.Since(time.Time(since)) < troubleAfter) {
		return nil
	}
	return []string{fmt.Sprintf("it cannot save the map and the plan, and goes on with them in memory: %v", a.unsaved)}
}

func sameMembers(a, b *cluster.Map) bool { return a == b || maps.Equal(a.Members, b.Members) }
