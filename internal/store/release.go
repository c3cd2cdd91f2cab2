package store

import (
	"time"

	"harborline.example/tidemark/internal/write/batch"
)

// Overdue lets some time pass, and returns the series in which a pair's standby holds samples for a writer that should
// have been heard by now. The primary calls it, and logs them as batch.Upkeep.Releases.
func (sh *Shard) Overdue(passed time.Duration) (due []batch.Ending) {
	const run = 1024 // slots between which writes are let in
	now := sh.waited.Add(passed.Milliseconds())
	for slot, more := 0, true; more && len(due) < maxEnded; {
		sh.mu.RLock()
		for end := min(slot+run, len(sh.pairs)); slot < end; slot++ {
			if p := sh.pairs[slot]; p != nil {
				if through, ok := p.Due(now); ok {
					due = append(due, batch.Ending{Ref: batch.MakeRef(uint32(slot), sh.live.at(uint32(slot)).gen), Newest: through})
				}
			}
		}
		more = slot < len(sh.pairs)
		sh.mu.RUnlock()
	}
	return due
}

func (sh *Shard) releaseHeld(due []batch.Ending) {
	if len(due) == 0 {
		return
	}
	to, done := sh.storeHeld()
	defer done()
	for _, d := range due {
		to.ref = d.Ref
		if sh.live.byRef(d.Ref) == nil {
			continue
		}
		if p := to.choice(); p != nil {
			p.Release(d.Newest, to)
		}
	}
}

// storeHeld lets an entry without samples store some, until done is called.
func (sh *Shard) storeHeld() (to *pairTarget, done func()) {
	sh.live.writes.Begin(sh.history.Last.Index)
	return &pairTarget{sh: sh, stored: new(windows)}, func() {
		for _, slot := range sh.returned {
			sh.live.at(slot).returned = false
		}
		sh.returned = nil
		sh.live.writes.End()
	}
}
