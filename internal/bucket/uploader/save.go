package uploader

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/remote"
)

// This file decides when a primary saves its shard, and does the save, so that a restore finds a recent checkpoint with all of
// its objects. A save reads the head, collects garbage, takes a snapshot of the last checkpoint, and appends a manifest.
//
//   - The head is the shard's newest manifest in the bucket. A manifest names the objects of one checkpoint.
//   - A spare is a second copy of a manifest, so that one damaged object does not lose the shard.
//   - A mark says that the log up to a position has every write that was acknowledged before a time. The primary notes marks
//     as it goes, and they give a checkpoint its Through: the time up to which it is complete.
//   - A sync is `tidemark bucket sync`. It sets progress.wanted to a mark, and is owed a save and a check of the head's
//     objects until progress.checked equals that mark.
//   - A head awaits (Manifest.Awaits) other shards while a widened metric may not be saved on all of its new shards.
//     A further manifest settles it.
//   - An object is unusable if the bucket has lost or damaged it. The next save uploads it again if it can.
//   - To offload is to drop old files from the node's disk once the bucket has them. Every replica does that, by the
//     inventory, which is the head's list of the shard's files.

const (
	defaultKeepFor = 24 * time.Hour
	// Garbage is collected, and the head's objects are counted, this many times in Config.KeepFor.
	collectionsPerKeep = 24
	longestRetry       = 30 * time.Second
)

// A job is one turn of work on a shard. It holds shard.working.
type job struct {
	u     *Uploader
	place *place
	shard *shard
	copy  *store.Shard
	m     *cluster.Map
}

func (j job) progress() (p progress) {
	j.u.locked(func() { p = j.shard.progress })
	return p
}

// dueWork returns what should be done now, or nil.
func (j job) dueWork(leads bool) func(context.Context) {
	switch {
	case leads && (j.shard.retry.due() || j.progress().remounted) && (j.saveDue() || j.offloadDue()):
		return j.runSave
	case !leads && j.offloadDue():
		return j.followPrimary
	}
	return nil
}

// saveDue reports whether to save now. Saves follow the checkpoints that the shard takes anyway, unless a sync waits, the goal
// is urgent, or the last save failed or is not settled.
func (j job) saveDue() bool {
	p := j.progress()
	if len(p.marks) == 0 {
		return false
	}
	if p.checked != p.wanted {
		return true
	}
	if _, urgent := j.goal(&p); urgent || p.err != nil || len(p.head.Awaits) > 0 {
		return true
	}
	if j.writesSpares() && !p.hasSpare && j.copy.Durable() == p.head.Position { // An idle shard would never get one.
		return true
	}
	return j.copy.Durable().Compare(p.head.Position) > 0 && time.Since(j.shard.savedAt) >= j.u.host.CheckpointEvery()/8
}

func (j job) writesSpares() bool { return j.m.Level() >= level.Grown }

// goal returns the latest mark. It is urgent if it must be saved without waiting for the next checkpoint: the bucket has no
// head, the head is overdue or lacks a widening, or needsCheckpoint says so.
func (j job) goal(p *progress) (_ controlapi.Mark, urgent bool) {
	now := p.lastMark()
	if !p.hasHead() {
		return now, true
	}
	overdueAfter := j.u.host.CheckpointEvery() * 6 / 5
	overdue := (time.Duration(now.Time-p.head.Through) * time.Millisecond).Abs() >= overdueAfter
	hasMoved := hasMovedSince(p.head, j.copy.Moves(), j.m)
	return now, overdue || hasMoved || p.needsCheckpoint(j.copy.Durable())
}

// runSave saves once, and backs off if that failed or left work that an immediate retry could not finish.
func (j job) runSave(ctx context.Context) {
	err := j.saveAndCheck(ctx)
	j.u.locked(func() { j.shard.err, j.shard.remounted = err, false })
	p := j.progress()
	isSettled := p.hasHead() && len(p.head.Awaits) == 0
	isStuck := p.checked != p.wanted && len(p.unusable()) > 0
	if err == nil && isSettled && !isStuck {
		j.shard.retry = backoff{}
		return
	}
	j.shard.retry.delay(j.u.tickPeriod()/20, min(longestRetry, j.u.host.CheckpointEvery()))
	if err != nil && ctx.Err() == nil && !errors.Is(err, chain.ErrUnclaimed) {
		j.u.warn.Do(func() {
			j.u.cfg.Logger.Warn("cannot save a shard in the bucket; will try again", "shard", j.shard.id, "err", err)
		})
	}
}

// saveAndCheck saves the shard. If a sync waits, it also lists the head's objects and, after a change of bucket, reads them back.
// Only then does the sync count as checked.
func (j job) saveAndCheck(ctx context.Context) error {
	p := j.progress()
	isAsked := p.checked != p.wanted
	var listed bool
	var unlisted error
	err := j.save(ctx, isAsked, func(head chain.Head) { listed, unlisted = j.collect(ctx, head, isAsked) })
	if err != nil || !isAsked {
		return err
	}
	if !listed {
		return unlisted
	}
	sound, err := j.readBackCopy(ctx)
	if sound {
		j.u.locked(func() { j.shard.checked = p.wanted })
	}
	return err
}

// save appends a manifest for the shard's last checkpoint, unless that would repeat the head. It first calls review with the head.
// For a sync it reads the head's spare too, so that a damaged copy is replaced.
func (j job) save(ctx context.Context, forSync bool, review func(chain.Head)) error {
	downloads, endDownloads := context.WithCancel(ctx)
	defer endDownloads()
	var head chain.Head
	var overwrite bool
	err := j.u.saves.do(ctx, func() (err error) {
		head, overwrite, err = j.readHead(ctx)
		if err != nil || !forSync || !head.HasSpare {
			return err
		}
		flaws, err := j.shard.chain.Flaws(ctx, head.Highest)
		head.HasSpare = len(flaws) == 0
		return err
	})
	if overwrite || errors.Is(err, errForgotten) {
		j.recoverDropped(ctx, head.Manifest)
	}
	if err != nil {
		return err
	}
	previous, err := j.inventoryOf(head.Manifest)
	if err != nil {
		return err
	}
	review(head)
	j.noteDamage()
	j.prepareOffload(ctx, previous)
	snapshot, err := j.snapshot(previous)
	if err != nil || snapshot == nil {
		return err
	}
	draft := j.draft(downloads, snapshot)
	draft.Overwrite = overwrite
	if draft.Repeats(head) {
		return nil
	}
	turns := j.u.saves
	if draft.NewBytes(head.Manifest) > largeSave {
		turns = j.u.largeSaves
	}
	err = turns.do(ctx, func() error {
		m, err := j.shard.chain.Append(ctx, head, draft)
		if err != nil {
			return err
		}
		j.place.learn(m.Shard, m.Objects)
		j.noteHead(m, draft.Spare)
		return nil
	})
	if err != nil {
		return err
	}
	j.shard.savedAt = time.Now()
	j.followInventory(ctx, &snapshot.Inventory, true)
	return nil
}

// noteHead takes a manifest that has just been read or written, or nil.
func (j job) noteHead(m *chain.Manifest, hasSpare bool) {
	j.u.locked(func() {
		j.shard.setHead(m, j.shard.chainFolder)
		j.shard.hasSpare = hasSpare
	})
}

// snapshot returns nil if the bucket has a later checkpoint than this copy, and none is needed yet.
func (j job) snapshot(previous *remote.Inventory) (*remote.Snapshot, error) {
	p := j.progress()
	goal, urgent := j.goal(&p)
	if urgent || len(p.unusable()) > 0 {
		if err := j.u.host.CheckpointThrough(j.shard.id, goal.Position); err != nil {
			return nil, err
		}
	}
	if p.through(j.copy.Durable()) == 0 {
		return nil, nil
	}
	snapshot, err := j.copy.Remote().Snapshot(previous)
	if errors.Is(err, store.ErrOutdated) {
		return nil, nil
	}
	if err == nil && len(p.unusable()) > 0 { // What was lost may be a former primary's file.
		previous = nil
		snapshot, err = j.copy.Remote().Snapshot(nil)
	}
	if err == nil {
		err = snapshot.AddDuplicates(previous)
	}
	return snapshot, err
}

// draft describes the manifest for a snapshot. An object's bytes come from the node's disk or, for a file that has been
// offloaded, from a bucket that the cluster used before.
func (j job) draft(ctx context.Context, s *remote.Snapshot) chain.Draft {
	p := j.progress()
	d := chain.Draft{Checkpoint: movesOf(s.Moves()).Checkpoint, Cluster: j.m.Cluster, Lost: p.unusable(), Spare: j.writesSpares()}
	d.Grids = latestGrids(d.Grids, j.shard.id, j.m)
	d.Position = s.Position
	d.Ballot = j.u.cfg.Control.Map().Ballot
	d.Through = p.through(s.Position)
	d.Samples = s.Samples()
	d.Inventory = s.Append(nil)
	d.Settings = j.m.Settings()
	d.Lineage = lineageOf(j.m)
	if p.isReadBack(j.place.url) {
		d.ReadBackFrom = j.place.url
	}
	d.Duplicates = len(s.Duplicates())
	byName := map[string]objects.Object{}
	for _, o := range s.Objects() {
		byName[o.Name()] = o
		d.Objects = append(d.Objects, chain.Ref{Name: o.Name(), Size: o.Size})
	}
	former := sync.OnceValue(func() map[string]*place { return j.u.listOthers(ctx, j.shard.id, j.place) })
	// The former copy of a lost object may be damaged too, which would fail every save. So it is read through first.
	isSound := map[string]func() bool{}
	for _, ref := range d.Lost {
		isSound[ref.Name] = sync.OnceValue(func() bool {
			n, err := io.Copy(io.Discard, former()[ref.Name].content(ctx, j.shard.id, byName[ref.Name]))
			return err == nil && n == ref.Size
		})
	}
	d.Content = func(ref chain.Ref) io.Reader {
		o := byName[ref.Name]
		if r, ok := s.Reader(o); ok {
			return newCheckedReader(io.NewSectionReader(r, 0, o.Size), o, "the local")
		}
		if check, isLost := isSound[ref.Name]; former()[ref.Name] == nil || (isLost && !check()) {
			return nil
		}
		return former()[ref.Name].content(ctx, j.shard.id, o)
	}
	return d
}

// collect deletes garbage if that is due, and notes which objects the bucket has lost. A failure must not hold up the save.
// It returns an error only if the bucket could not be listed.
func (j job) collect(ctx context.Context, head chain.Head, isAsked bool) (listed bool, _ error) {
	isDue := isAsked || time.Now().After(j.shard.collectAt)
	if !isDue || !isOwn(head.Manifest, j.m) {
		return false, nil
	}
	keepFor := j.u.cfg.KeepFor
	j.shard.collectAt = time.Now().Add(keepFor / collectionsPerKeep)
	err := j.u.saves.do(ctx, func() error {
		lost, err := j.shard.chain.Collect(ctx, head.Manifest, keepFor)
		if err == nil || len(lost) > 0 {
			j.u.locked(func() { j.shard.lost = lost })
		}
		for _, ref := range lost {
			j.copy.Remote().NoteMissing(ref.Name)
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		j.u.warn.Do(func() {
			j.u.cfg.Logger.Warn("cannot delete the bucket's unused objects", "shard", j.shard.id, "err", err)
		})
	}
	if errors.Is(err, chain.ErrUnlisted) {
		return false, err
	}
	return true, nil
}
