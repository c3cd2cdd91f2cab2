package store

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Newest appends the time of each series' newest sample in any life. It gives Retired for a handle whose life has
// ended, and Retired+1 for a live series without samples.
func (sh *Shard) Newest(dst []int64, ss []Series) []int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for i := range ss {
		t := int64(Retired)
		if s := sh.live.byHandle(&ss[i].ID); s != nil {
			t = sh.shownNewest(s, ss[i].ref.Slot())
		}
		dst = append(dst, t)
	}
	return dst
}

// Load replaces dst with the samples of s in [mint, maxt] that are not below the floor. Stale markers are included, and
// a stale histogram comes as the float marker. dst.Newest is what Newest would have given at that instant.
func (sh *Shard) Load(s Series, mint, maxt int64, dst *Samples) error {
	mint, maxt = s.life.clip(mint, maxt)
	var rd reading
	err := sh.beginRead(&rd, &s, mint, maxt, dst)
	for err == nil && rd.turns != nil {
		if err := sh.loadShown(&s, &rd, dst); err != nil || sh.turnsHeld(&s, &rd) {
			return err
		}
		err = sh.beginRead(&rd, &s, mint, maxt, dst)
	}
	if err != nil || len(rd.files) == 0 {
		return sh.wrap(err)
	}
	// Files hold the older samples, so setting the recent ones aside lets everything be appended in order.
	recent := sh.store.samples.Get().(*Samples)
	defer sh.store.samples.Put(recent)
	recent.Reset()
	recent.Take(dst)
	dst.Reset()
	err = shardfile.Load(rd.files, rd.key, rd.MinT, maxt, dst)
	dst.Take(recent)
	clear(recent.H)
	return sh.wrap(err)
}

// reading is a read of one series that has begun. Its range is raised to the floor.
type reading struct {
	location
	segment.Range
	files       []*shardfile.File // hold the samples that are not in memory, and may be read without a lock
	turnChanges uint32            // at the start
}

// beginRead fills rd, and replaces dst with the samples that are in memory. If rd then has turns, loadShown must do the rest.
func (sh *Shard) beginRead(rd *reading, h *Series, mint, maxt int64, dst *Samples) error {
	err := sh.beginInMemory(rd, h, mint, maxt, dst)
	if rd.unsure && err == nil {
		rd.turns, err = sh.chooser.FiledTurns(rd.files, h.key, rd.Range)
	}
	return err
}

func (sh *Shard) beginInMemory(rd *reading, h *Series, mint, maxt int64, dst *Samples) (err error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	rd.Range = segment.Range{MinT: max(mint, sh.floor), MaxT: maxt}
	if s := sh.live.byHandle(&h.ID); s != nil && !s.is(replicated) {
		rd.location = location{newest: s.newest, key: h.key, series: s}
	} else {
		rd.location = sh.locate(h, rd.MinT, maxt)
		rd.turnChanges = sh.chooser.TurnChanges(h.key)
	}
	dst.Reset()
	dst.Newest = rd.newest
	if sh.err != nil || rd.series == nil || rd.turns != nil {
		rd.files = sh.files
		return sh.err
	}
	rd.files, err = sh.readMemory(rd.series, rd.key, rd.MinT, maxt, dst)
	if rd.series.hasExtra() && sh.legacy.MayHold() && err == nil {
		if slot, live := sh.live.find(rd.key); live {
			sh.legacy.ReadTentative(slot, rd.MinT, maxt, dst)
		}
	}
	return err
}

// inMemory returns a series that is live or in limbo, if there is one. The caller holds mu.
func (sh *Shard) inMemory(key segment.Key) held {
	if slot, ok := sh.live.find(key); ok {
		return sh.live.heldAt(slot)
	}
	if r := sh.limbo[key.Metric()][key]; r != nil {
		return r.held()
	}
	return held{}
}

// readMemory is beginRead for a series whose state is at hand, without tentative samples. The caller holds mu.
func (sh *Shard) readMemory(s *series, key segment.Key, mint, maxt int64, dst *Samples) (files []*shardfile.File, err error) {
	dst.Reset()
	if mint > min(s.newest, maxt) {
		return nil, nil
	}
	if !sh.arena.Load(&s.buffer, mint, maxt, dst) {
		files = sh.files
		for len(files) > 0 && !files[len(files)-1].Overlaps(mint, maxt) {
			files = files[:len(files)-1]
		}
	}
	if s.hasExtra() {
		if err = sh.frozen[key].Load(mint, maxt, dst); err == nil {
			err = sh.extras[key].Load(mint, maxt, dst)
		}
	}
	return files, err
}

// Stats describes the samples that Load would give, from block headers where it can. It returns false if they include a
// histogram, a NaN other than the stale marker, or an infinity, or if their sum overflows. It may if many are late or not yet in a file.
func (sh *Shard) Stats(s Series, mint, maxt int64) (Stats, bool, error) {
	return sh.StatsWith(0, s, mint, maxt)
}

// StatsWith is Stats with the sum or the drops.
func (sh *Shard) StatsWith(want Want, s Series, mint, maxt int64) (Stats, bool, error) {
	buf := sh.store.samples.Get().(*Samples)
	buf.Reduce = block.Ignore
	tooMany := limitToSlice(buf)
	defer func() {
		buf.Reduce, buf.AdmitLen = nil, nil
		sh.store.samples.Put(buf)
	}()
	mint, maxt = s.life.clip(mint, maxt)
	var rd reading
	err := sh.beginRead(&rd, &s, mint, maxt, buf)
	if err == nil && rd.turns != nil {
		return sh.shownStats(want, &s, &rd, buf)
	}
	mint = rd.MinT
	recent, ok := buf.Stats(want)
	if err != nil || !ok || *tooMany {
		return Stats{}, false, sh.wrap(err)
	}
	var st Stats
	for _, f := range rd.files {
		if ok && f.Overlaps(mint, maxt) {
			if ok, err = f.Stats(rd.key, want, mint, maxt, &st, buf); err != nil {
				return Stats{}, false, sh.wrap(f.Wrap(err))
			}
		}
	}
	if ok && st.Extend(recent, want) {
		return st, true, nil
	}
	// Late samples lie between those of another source, until compaction merges them.
	return sh.loadStats(want, s, mint, maxt, buf)
}

// limitToSlice is for samples that nobody is charged for. Its result says whether any have been left out since.
func limitToSlice(buf *Samples) (tooMany *bool) {
	tooMany = new(bool)
	buf.AdmitLen = func(samples int) bool { *tooMany = *tooMany || samples > block.SliceLen; return !*tooMany }
	return tooMany
}

// loadStats is StatsWith by way of every sample.
func (sh *Shard) loadStats(want Want, s Series, mint, maxt int64, buf *Samples) (Stats, bool, error) {
	tooMany := limitToSlice(buf)
	if err := sh.Load(s, mint, maxt, buf); err != nil || *tooMany {
		return Stats{}, false, err
	}
	st, ok := buf.Stats(want)
	return st, ok, nil
}

// Oldest returns a time no later than the oldest sample of a metric that was written after since, or math.MaxInt64 if
// none was. Metric "" means any. since may come from another replica; ok is false unless this log has it.
func (sh *Shard) Oldest(metric string, since cluster.Position) (t int64, ok bool) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.oldestLocked(metric, since), sh.follows(metric, since)
}

func (sh *Shard) oldestLocked(metric string, since cluster.Position) int64 {
	if metric == "" {
		return sh.live.writes.All().Oldest(since.Index)
	}
	i, known := sh.live.byName[metric]
	return sh.live.writes.Oldest(i, known, since.Index)
}
