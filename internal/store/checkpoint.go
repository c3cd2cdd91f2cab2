package store

import (
	"errors"
	"io"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/yield"
)

// Checkpoint is a shard's state at Position, with its samples on disk.
type Checkpoint struct {
	Position cluster.Position
	sh       *Shard
	next     *published // nil once aborted
}

// capture is what a checkpoint takes from the shard in one instant.
type capture struct {
	*snapshot
	frozen     *head.Frozen
	written    []written
	extras     map[segment.Key]*head.Extra
	limbo      limboLog
	retirees   []*retiree
	unflushed  int64
	extraBytes int64
	hasPairs   bool
	demand     tailDemand
	earlier    earlierLabels
	saved      *seriesWriter
}

// written is a series that may have samples in a capture.
type written struct {
	key   segment.Key
	place head.Place // or zero
}

// Checkpoint captures the shard's state and writes the samples that are in no file yet. Entries may be applied
// meanwhile. After a failed write the samples stay in memory, packed, for the next try.
func (sh *Shard) Checkpoint() (*Checkpoint, error) {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	_, p, err := sh.view()
	if err == nil && p.position != sh.Position() {
		p, err = sh.flush()
	}
	if err != nil {
		return nil, sh.wrap(err)
	}
	return &Checkpoint{p.position, sh, &p}, nil
}

func (sh *Shard) flush() (published, error) {
	c, err := sh.capture()
	if err != nil {
		return published{}, err
	}
	return sh.save(c)
}

// save writes a capture's samples, and returns its state.
func (sh *Shard) save(c *capture) (published, error) {
	if !c.empty() {
		f, err := sh.fileOf(c)
		if err != nil {
			sh.fail(err)
			return published{}, err
		}
		sh.release(c, f)
	}
	if err := sh.writeFiles(); err != nil {
		return published{}, err
	}
	packed, labels := sh.store.compress(c.snapshot, c.saved, c.earlier)
	p := newPublished(&c.state, packed)
	p.labels = labels
	return p, nil
}

// fileOf packs a capture straight to disk. If that fails, or an older file is not there yet, it packs into memory, and
// writeFiles tries again. The caller holds disk.
func (sh *Shard) fileOf(c *capture) (*shardfile.File, error) {
	files, _, _ := sh.view()
	if !slices.ContainsFunc(files, (*shardfile.File).InMemory) && sh.store.mayMap() == nil {
		path, seg, err := sh.store.spool(c.pack)
		f := &shardfile.File{Segment: seg, Index: c.history.Last.Index}
		if err == nil && sh.adopt(path, f) == nil {
			return f, nil
		}
	}
	seg, err := c.packInMemory()
	return &shardfile.File{Segment: seg, Index: c.history.Last.Index}, err
}

func (sh *Shard) capture() (*capture, error) {
	c, err := sh.freeze(sh.roomForSeries())
	if err == nil {
		var clock yield.Clock
		sh.copySeries(c, clock.Tick)
	}
	return c, err
}

// roomForSeries returns nil unless the first write after a capture would have to set all series aside.
func (sh *Shard) roomForSeries() *liveSet {
	var slots, series, cohorts uint32
	sh.reading(func() {
		if sh.writesReachFar() {
			slots, series, cohorts = sh.live.slots(), sh.live.series.Len(), sh.live.cohorts.Len()
		}
	})
	if slots == 0 {
		return nil
	}
	return touchedRoom(slots, series, cohorts)
}

// copySeries completes a capture. It calls pause, with no lock, before each few thousand slots.
func (sh *Shard) copySeries(c *capture, pause func()) {
	c.retirees = c.limbo.staying()
	c.earlier = sh.earlierLabels(c.snapshot)
	c.saved = newSeriesWriter(c.snapshot, c.earlier.Saved)
	c.written = slices.Grow(c.written, c.seriesCount+len(c.retirees))
	capacity := make([]copiedSeries, min(slotsAtOnce, c.series.end+pageSlots))
	for c.series.next < c.series.end {
		pause()
		var some []copiedSeries
		sh.reading(func() { some = c.series.take(capacity) })
		for i := range some {
			s := &some[i]
			c.saved.add(s)
			if s.gen != 0 {
				c.written = append(c.written, written{s.key, s.buffer.Place()})
				c.demand.add(&s.life)
			}
		}
	}
	for _, r := range c.retirees {
		c.written = append(c.written, written{r.key, r.buffer.Place()})
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.live.copying = nil
	c.series = nil
}

// freeze is the part of a capture that keeps writes out. With room, it copies the series there.
func (sh *Shard) freeze(room *liveSet) (*capture, error) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil {
		return nil, sh.err
	}
	c := &capture{frozen: sh.arena.Freeze(), extras: sh.extras, limbo: sh.limboLog, unflushed: sh.unflushed, hasPairs: sh.replicas.HasNames()}
	c.extraBytes = sh.counts.extraBytes
	sh.counts.frozenRetirees += len(c.limbo.came) - len(c.limbo.left)
	sh.limboLog = limboLog{}
	sh.generation++
	for _, key := range sh.sourceKeys {
		c.written = append(c.written, written{key: key})
	}
	c.snapshot = sh.snapshot()
	sh.live.copying = c.series
	if room != nil {
		sh.live.keepAllSlotsIn(room)
	}
	c.demand = sh.takeTailDemand()
	if c.empty() {
		sh.arena.Thaw()
	}
	sh.frozen = sh.extras
	sh.extras = nil
	sh.sourceKeys = nil
	return c, nil
}

func (c *capture) empty() bool { return c.unflushed == 0 && len(c.limbo.came) == len(c.limbo.left) }

// release swaps what c captured for the file that now holds it.
func (sh *Shard) release(c *capture, f *shardfile.File) {
	tails := c.demand.tails(c.frozen)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	f.After = sh.published.position.Index
	if len(sh.files) > 0 {
		f.After = max(f.After, sh.files[len(sh.files)-1].Index)
	}
	sh.files = append(slices.Clip(sh.files), f)
	sh.frozen = nil
	sh.unflushed -= c.unflushed
	sh.counts.extraBytes -= c.extraBytes
	sh.arena.Thaw()
	sh.keepTails(tails)
	for key := range c.extras {
		if slot, ok := sh.live.find(key); ok {
			sh.reviewExtra(slot)
		}
	}
	sh.counts.frozenRetirees = 0
	sh.flushLimbo()
}

// writeFiles moves the segments that are in memory to disk. The caller holds disk.
func (sh *Shard) writeFiles() error {
	for {
		files, p, _ := sh.view()
		i := slices.IndexFunc(files, (*shardfile.File).InMemory)
		if i < 0 {
			return nil
		}
		if err := sh.store.mayMap(); err != nil {
			return err
		}
		path, seg, err := sh.store.spool(func(out io.Writer) error {
			_, err := io.Copy(out, io.NewSectionReader(files[i], 0, files[i].Size()))
			return err
		})
		if err != nil {
			return err
		}
		f := &shardfile.File{Segment: seg, After: files[i].After, Index: files[i].Index}
		if err := sh.adopt(path, f); err != nil {
			return err
		}
		sh.install(slices.Concat(files[:i], []*shardfile.File{f}, files[i+1:]), p)
	}
}

// Publish makes the checkpoint the state that Open returns to, unless a later one is that already. Call it only once
// Position is committed. When it returns nil, the log up to Position is no longer needed.
func (cp *Checkpoint) Publish() error {
	sh := cp.sh
	if cp.next == nil {
		return sh.wrap(errors.New("the checkpoint was aborted"))
	}
	sh.disk.Lock()
	defer sh.disk.Unlock()
	files, p, err := sh.view()
	if err != nil || cp.Position.Index <= p.position.Index {
		return sh.wrap(err)
	}
	if cp.Position.Index < sh.deletions.Last() {
		return sh.wrap(ErrOutdated)
	}
	if err := sh.makeDir(); err != nil {
		return sh.wrap(err)
	}
	if err := sh.publish(cp.next, files); err != nil {
		return sh.wrap(err)
	}
	sh.install(files, *cp.next)
	sh.store.compactions.request(&sh.wantsCompaction)
	if err := sh.removeFiles(sh.superseded, files); err != nil {
		sh.store.log.Warn("cannot remove files that a deletion has replaced; the next start will", "shard", sh.id, "err", err)
	}
	sh.superseded = nil
	return nil
}

// Abort gives the checkpoint up. Its file stays in use, and becomes part of the next checkpoint.
func (cp *Checkpoint) Abort() { cp.next = nil }
