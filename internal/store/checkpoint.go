package store

import (
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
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
	frozen    *head.Frozen
	written   []written
	extras    map[segment.Key]*head.Extra
	retirees  []*retiree
	unflushed int64
	lists     *captureLists
	demand    tailDemand
}

// captureLists is the memory of a capture's lists of series, which the next can use again.
type captureLists struct {
	records liveSet
	written []written
}

// reserve makes room for the records of a live set of some size, and touches that: getting new memory takes longer than filling it.
func (lists *captureLists) reserve(slots, series, cohorts int) {
	l := &lists.records
	l.places = touched(l.places, slots)
	l.series = touched(l.series, series)
	l.identities = touched(l.identities, series)
	l.cohorts = touched(l.cohorts, cohorts)
}

func touched[T any](list []T, n int) []T {
	if len(list) < n+n/64 {
		list = make([]T, n+n/16)
		clear(list)
	}
	return list
}

// written is a series that may have samples in a capture.
type written struct {
	key   segment.Key
	place head.Place // or zero
}

// Checkpoint captures the shard's state and writes the samples that are in no file yet. Apply waits only for the
// capture, which copies 60 bytes a series. After a failed write the samples stay in memory, packed, for the next try.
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
	defer sh.store.captureLists.Put(c.lists)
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
	return newPublished(&c.state, sh.store.compress(c.snapshot)), nil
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

// compress encodes a state into memory of just its size.
func (s *Store) compress(st *snapshot) []byte {
	x := s.buffers.Get().(*[2][]byte)
	defer s.buffers.Put(x)
	x[0] = st.append(x[0][:0])
	x[1] = s.encoder.EncodeAll(x[0], x[1][:0])
	return slices.Clone(x[1])
}

func (sh *Shard) capture() (*capture, error) {
	var slots, series, cohorts int
	sh.reading(func() { slots, series, cohorts = len(sh.live.places), len(sh.live.series), len(sh.live.cohorts) })
	lists := sh.store.captureLists.Get().(*captureLists)
	lists.reserve(slots, series, cohorts)
	c, err := sh.freeze(lists)
	if err != nil {
		return nil, err
	}
	l := &c.live
	c.written = slices.Grow(c.written, len(l.series)+len(c.retirees))
	for i := range l.series {
		c.written = append(c.written, written{l.keyOf(&l.identities[i]), l.series[i].buffer.Place()})
	}
	for _, r := range c.retirees {
		c.written = append(c.written, written{r.key, r.buffer.Place()})
	}
	lists.written = c.written
	return c, nil
}

// freeze is the part of a capture that keeps writes out.
func (sh *Shard) freeze(lists *captureLists) (*capture, error) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil {
		return nil, sh.err
	}
	c := &capture{frozen: sh.arena.Freeze(), lists: lists, written: lists.written[:0], extras: sh.extras, unflushed: sh.unflushed}
	for _, peers := range sh.limbo {
		c.retirees = slices.AppendSeq(c.retirees, maps.Values(peers))
	}
	sh.generation++
	for _, key := range sh.sourceKeys {
		c.written = append(c.written, written{key: key})
	}
	c.snapshot = sh.snapshot(&lists.records)
	c.demand = sh.takeTailDemand()
	if c.empty() {
		sh.arena.Thaw()
	}
	sh.frozen = sh.extras
	sh.extras = nil
	sh.sourceKeys = nil
	sh.scattered = 0
	return c, nil
}

func (c *capture) empty() bool { return c.unflushed == 0 && len(c.retirees) == 0 }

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
	sh.arena.Thaw()
	sh.keepTails(tails)
	for key := range c.extras {
		if slot, ok := sh.live.find(key); ok {
			sh.reviewExtra(slot)
		}
	}
	for _, r := range c.retirees {
		// One that came back and retired again meanwhile is another retiree, with samples that f lacks.
		if peers := sh.limbo[r.key.Metric()]; peers[r.key] == r {
			delete(peers, r.key)
		}
	}
	sh.limboIndexes.drop()
	sh.limboEarliest = math.MaxInt64
	for metric, peers := range sh.limbo {
		if len(peers) == 0 {
			delete(sh.limbo, metric)
		}
		for _, r := range peers {
			sh.limboEarliest = min(sh.limboEarliest, r.oldest)
		}
	}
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
