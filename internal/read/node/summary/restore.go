package summary

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
)

// A saved step is still right if the shard's log is the one that it was computed from, and has had no sample at or before that
// step since, no deletion and no metric that left. The store tells all that. So a part starts as any other, backfills as far as the newest such step, and then takes the
// rest from the file.
const (
	// savedFor is how long after a start a saving waits for its part.
	savedFor = 600_000
	// savedSlack is how much further that backfill goes, since the store's bound can get older meanwhile.
	savedSlack = 30_000
	// replayWait is how long a shard's summaries wait for it to apply its log as far as they were saved. Meanwhile the keeper
	// looks every replayPoll.
	replayWait = 10_000
	replayPoll = 50 * time.Millisecond
)

// awaitsReplay reports whether a shard should not be started yet. It would compute what is saved, for lack of a few entries.
func (k *Keeper) awaitsReplay(id cluster.ShardID, held *store.Shard) bool {
	return held != nil && k.cfg.Now().UnixMilli()-k.opened < replayWait && held.Position().Index < k.savings.reach[id]
}

// goodUntilLocked returns the time up to which saved steps may join the panes. A late series will add its own after its watermark.
// If the shard has yet to reach the saved position, sure is false and the time is a guess.
func (p *part) goodUntilLocked(sv *saving) (until int64, sure bool) {
	sh := p.store()
	metric := p.summary.leaf.Metric()
	until, reached := min(sv.to, p.completeLocked()), sh.Position().Index >= sv.last.Index
	_, holds := sh.Oldest(metric, sv.last)
	switch oldest, follows := sh.Oldest(metric, sv.since); {
	case sh.LastRemoval() > sv.since.Index:
		return never, true
	case holds && follows:
		return min(until, max(oldest, never)-1), true
	case reached:
		return never, true
	}
	return until, false
}

// aim returns how far a part's next run should go, given the oldest time that it needs.
func (k *Keeper) aim(p *part, oldest int64) int64 {
	sv := k.savingOf(p)
	if sv == nil {
		return oldest
	}
	p.mu.RLock()
	defer p.mu.RUnlock()
	if until, _ := p.goodUntilLocked(sv); until >= sv.from && until+1 < p.from {
		return max(oldest, until-savedSlack)
	}
	return oldest
}

// offer is the steps that a part can take from a saving.
type offer struct {
	saving *saving
	wanted span
}

// mayRestore returns nil unless saved steps would extend a part's coverage towards oldest.
func (k *Keeper) mayRestore(p *part, oldest int64, sc *scratch) *offer {
	sv := k.savingOf(p)
	if sv == nil {
		return nil
	}
	p.feed.follow()
	p.absorb(sc)
	p.mu.RLock()
	defer p.mu.RUnlock()
	if wanted := (span{max(sv.from, oldest, p.uncutLocked(sv)), p.from - 1}); p.fitsLocked(sv, wanted) {
		return &offer{sv, wanted}
	}
	return nil
}

// uncutLocked returns the first time at which the floor has not changed a saved step. Before it, series that the steps have
// no group for may have values.
func (p *part) uncutLocked(sv *saving) int64 {
	if p.floor > sv.floor {
		return p.feed.cutUntil(p.floor) + p.summary.leaf.Reach
	}
	return never
}

// restore extends a part's coverage towards oldest by what is saved, and reports whether it did. No run may be under way.
func (k *Keeper) restore(p *part, oldest int64, sc *scratch) bool {
	offer := k.mayRestore(p, oldest, sc)
	return offer != nil && k.accept(p, offer, sc)
}

// accept installs the steps of an offer, if they are still right. If a late sample has come meanwhile, the saving stays for a
// shorter offer.
func (k *Keeper) accept(p *part, offer *offer, sc *scratch) bool {
	sv, wanted := offer.saving, offer.wanted
	if !k.savings.borrow(sv) {
		return false
	}
	defer k.spillFile.release(sv.extents()...)
	slabs, groups, err := p.loadSlabs(sv, wanted, sc)
	defer func() {
		for _, sl := range slabs {
			k.spillFile.release(sl.extent)
		}
	}()
	if err != nil {
		k.cfg.Logger.Warn("computing a summary whose saved steps cannot be read", "summary", sv.id, "shard", sv.shard, "err", err)
		k.savings.drop(sv)
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	// The saved steps may have series that the part has yet to hear of, and which would lag.
	if !p.usableLocked() || !p.feed.follow() {
		return false
	}
	p.absorbLocked(sc)
	if !p.fitsLocked(sv, wanted) || wanted.from < p.uncutLocked(sv) {
		return false
	}
	p.installLocked(slabs, groups, wanted.to)
	slabs = nil
	p.summary.kind.Note(sv.kind)
	p.lo = wanted.from
	p.from = wanted.from
	p.accountLocked()
	k.savings.drop(sv)
	k.metrics.restored.Inc()
	return true
}

func (p *part) fitsLocked(sv *saving, wanted span) bool {
	until, sure := p.goodUntilLocked(sv)
	isRight := sure && wanted.to <= until && p.floor >= sv.floor // The floor falls only if every clock was wrong.
	adjoins := wanted.from <= wanted.to && p.lo == wanted.to+1
	return isRight && adjoins && p.usableLocked()
}

// loadSlabs returns the wanted steps of a saving, whose extents the caller holds. It also returns a table that only lists their
// groups. The slabs hold their own extents, also after an error.
func (p *part) loadSlabs(sv *saving, wanted span, sc *scratch) (slabs []*slab, groups *partial.Table, err error) {
	s := p.summary
	body, err := s.spillFile.readPointed(sv.body, nil)
	if err != nil {
		return nil, nil, err
	}
	r := wire.NewReader(body)
	groups = partial.New(s.leaf, p.paneOf(wanted.to))
	for range r.Count() {
		groups.Group(r.Labels())
	}
	var buf []byte
	for extents := sv.slabs; r.Len() > 0; sc.pause() {
		sl := readSlab(r)
		if r.Err() != nil {
			break
		}
		if len(sl.data) == 0 {
			sl.extent = extents[0]
			extents = extents[1:]
		}
		pane := p.paneOf(sl.start)
		if pane.Within(wanted.from, wanted.to).N == 0 {
			continue
		}
		if len(sl.data) == 0 {
			buf, err = s.spillFile.readPointed(pointer{extent: sl.extent, size: sl.size, hash: sl.hash}, buf)
			if err != nil {
				return slabs, nil, err
			}
			sl.data = buf
		}
		// Steps before the window do no harm, since coverage never reaches them.
		whole := pane.End() <= wanted.to && (pane.Start >= wanted.from || wanted.from <= s.start())
		switch {
		case !whole:
			sl = p.cutSlab(sl, groups, wanted, sc)
		case sl.extent.size == 0:
			sl.data = slices.Clone(sl.data)
		default: // It stays where it is.
			sl.data = nil
			sl.offered = true
			s.spillFile.hold(sl.extent)
		}
		slabs = append(slabs, sl)
	}
	return slabs, groups, r.Err()
}

// cutSlab returns a new slab with the wanted steps of one whose data is at hand.
func (p *part) cutSlab(sl *slab, groups *partial.Table, wanted span, sc *scratch) *slab {
	s, pane := p.summary, p.paneOf(sl.start)
	b := s.newSlab(pane, wanted.to)
	from := partial.Packing{Leaf: s.leaf, Grid: pane, Texts: sl.texts}
	cut := partial.New(s.leaf, pane.Within(wanted.from, wanted.to))
	for _, r := range sl.records {
		lset := groups.Labels(int(r.group))
		row := cut.Group(lset)
		cut.FoldPacked(row, &from, lset, sl.data[r.at:][:r.size])
		b.Add(cut, row)
		b.next(r.group)
		sc.pause()
	}
	return b.finish(s.spillFileFor(b.slab.last))
}
