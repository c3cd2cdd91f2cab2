package summary

import (
	"errors"

	"harborline.example/tidemark/internal/store/objects"
)

// checkRun is check for a backfill or a repair. An error from the bucket or a lack of memory says nothing against the steps
// that the part has, so it keeps those and tries again later. The caller holds p.warming.
func (k *Keeper) checkRun(p *part, err error) {
	if errors.Is(err, objects.ErrBucket) {
		k.cfg.Logger.Warn("a summary's older steps wait for the bucket", "summary", p.summary.id, "shard", p.feed.shard.id, "err", err)
	}
	if errors.Is(err, objects.ErrBucket) || errors.Is(err, errProcessFull) {
		p.retryAt.Store(p.summary.clock.Load() + lazyEvery)
		err = p.undoRun()
	}
	k.check(p, err)
}

func (p *part) awaitsRetry() bool {
	at := p.retryAt.Load()
	return at != 0 && p.summary.clock.Load() < at
}

// undoRun empties the steps of a backfill that has failed. Upkeep may have added late series to them, which the next run takes too.
func (p *part) undoRun() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	begun := p.summary.steps(p.lo, p.from-1)
	p.lo = p.from
	if begun.N == 0 {
		return nil
	}
	dirty := p.dirty
	p.dirty = nil
	for g, d := range dirty {
		p.soilLocked(g, d.from, d.to)
	}
	groups := make([]int32, len(p.groups))
	for g := range groups {
		groups[g] = int32(g)
	}
	err := p.clearLocked(groups, span{begun.Start, begun.End()})
	if err != nil {
		p.failLocked()
	}
	return err
}
