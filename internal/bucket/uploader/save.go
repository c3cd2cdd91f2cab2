package uploader

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/store"
)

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
	case leads && j.shard.retry.due() && (j.saveDue() || j.offloadDue()):
		return j.runSave
	case !leads && j.offloadDue():
		return j.followPrimary
	}
	return nil
}

// saveDue lets saves follow the checkpoints that the shard takes anyway.
func (j job) saveDue() bool {
	p := j.progress()
	if len(p.marks) == 0 {
		return false
	}
	if _, urgent := j.goal(&p); urgent || p.err != nil || len(p.head.Awaits) > 0 {
		return true
	}
	return j.copy.Durable().Compare(p.head.Position) > 0 && time.Since(j.shard.savedAt) >= j.u.host.CheckpointEvery()/8
}

// goal returns a mark that must be saved without waiting for the next checkpoint, if there is one.
func (j job) goal(p *progress) (_ controlapi.Mark, urgent bool) {
	now := p.lastMark()
	if !p.hasHead() {
		return now, true
	}
	overdueAfter := j.u.host.CheckpointEvery() * 6 / 5
	overdue := (time.Duration(now.Time-p.head.Through) * time.Millisecond).Abs() >= overdueAfter
	// Other shards' manifests may await a new grid here.
	hasMoved := slices.ContainsFunc(j.copy.Moves().Grids(), cluster.NewDirectory(j.m.Layout).Learn(p.head.Grids).Lacks)
	isAsked := !(controlapi.Mark{Position: p.head.Position, Time: p.head.Through}).Reaches(p.wanted)
	return now, overdue || hasMoved || isAsked
}

func (j job) runSave(ctx context.Context) {
	err := j.save(ctx)
	j.u.locked(func() { j.shard.err = err })
	if p := j.progress(); err == nil && p.hasHead() && len(p.head.Awaits) == 0 {
		j.shard.retry = backoff{}
		return
	}
	j.shard.retry.delay(j.u.tickPeriod()/20, min(longestRetry, j.u.host.CheckpointEvery()))
	if err != nil && ctx.Err() == nil {
		j.u.warn.Do(func() {
			j.u.cfg.Logger.Warn("cannot save a shard in the bucket; will try again", "shard", j.shard.id, "err", err)
		})
	}
}

func (j job) save(ctx context.Context) error {
	var head chain.Head
	err := j.u.saves.do(ctx, func() (err error) {
		head, err = j.readHead(ctx)
		return err
	})
	if err != nil {
		return err
	}
	previous, err := j.inventoryOf(head.Manifest)
	if err != nil {
		return err
	}
	j.collect(ctx, head)
	j.prepareOffload(ctx, previous)
	snapshot, err := j.snapshot(previous)
	if err != nil || snapshot == nil {
		return err
	}
	draft := j.draft(snapshot)
	if !head.Damaged() && draft.Repeats(head.Manifest) {
		return nil
	}
	turns := j.u.saves
	if draft.NewBytes(head.Manifest) > largeSave {
		turns = j.u.largeSaves
	}
	err = turns.do(ctx, func() error {
		m, err := j.shard.chain.Append(ctx, head, draft)
		if err == nil {
			j.u.locked(func() { j.shard.setHead(m) })
			j.place.learn(m.Shard, m.Objects)
		}
		return err
	})
	if err != nil {
		return err
	}
	j.shard.savedAt = time.Now()
	j.followInventory(ctx, &snapshot.Inventory, true)
	return nil
}

// readHead fails if the cluster may not add to the chain.
func (j job) readHead(ctx context.Context) (chain.Head, error) {
	head, err := j.shard.chain.Head(ctx)
	if err != nil {
		return head, err
	}
	if isOwn(head.Manifest, j.m) && j.hasForgotten(head.Position) {
		return head, errForgotten
	}
	var own *chain.Manifest
	if isOwn(head.Manifest, j.m) && !head.Damaged() {
		own = head.Manifest
	}
	j.u.locked(func() { j.shard.setHead(own) })
	_, err = j.shard.chain.Admit(ctx, head, j.m.Cluster, lineageOf(j.m))
	return head, err
}

var errForgotten = errors.New("the bucket has writes that this cluster has lost, as after a start from old disks; restore the bucket into a new cluster, or give this one another --bucket")

// hasForgotten reports whether the shard has gone on without a position that had committed, and no operator has accepted that loss.
func (j job) hasForgotten(saved cluster.Position) bool {
	own := j.copy.Position()
	isShorter := own.Epoch > saved.Epoch && own.Index < saved.Index
	return saved.Epoch > j.m.Shards[j.shard.id].View.LastFresh && (isShorter || j.copy.Refutes(saved))
}

func lineageOf(m *cluster.Map) string { return cmp.Or(m.Restore.Origin.Lineage, m.Cluster) }

// isOwn reports whether a manifest, which may be nil, is of the shard that the cluster has.
func isOwn(manifest *chain.Manifest, m *cluster.Map) bool {
	return manifest != nil && manifest.Owner.Cluster == m.Cluster && manifest.Lineage == lineageOf(m)
}

// inventoryOf returns nil unless the manifest is this cluster's.
func (j job) inventoryOf(manifest *chain.Manifest) (*store.Inventory, error) {
	if !isOwn(manifest, j.m) {
		return nil, nil
	}
	j.place.learn(manifest.Shard, manifest.Objects)
	return store.DecodeInventory(manifest.Inventory)
}

// snapshot returns nil if the bucket has a later checkpoint than this copy, and none is needed yet.
func (j job) snapshot(previous *store.Inventory) (*store.Snapshot, error) {
	p := j.progress()
	goal, urgent := j.goal(&p)
	if urgent || len(p.lost) > 0 {
		if err := j.u.host.CheckpointThrough(j.shard.id, goal.Position); err != nil {
			return nil, err
		}
	}
	if p.through(j.copy.Durable()) == 0 {
		return nil, nil
	}
	snapshot, err := j.copy.Snapshot(previous)
	if errors.Is(err, store.ErrOutdated) {
		return nil, nil
	}
	if err == nil && len(p.lost) > 0 { // What was lost may be a former primary's file.
		return j.copy.Snapshot(nil)
	}
	return snapshot, err
}

func (j job) draft(s *store.Snapshot) chain.Draft {
	p := j.progress()
	d := chain.Draft{Cluster: j.m.Cluster, Lost: p.lost}
	d.Checkpoint = chain.Checkpoint{
		Position: s.Position, Through: p.through(s.Position), Samples: s.Samples(), Inventory: s.Append(nil),
		Grids: s.Moves().Grids(), ReadyFor: s.Moves().ReadyFor(), Settings: j.m.Settings(), Lineage: lineageOf(j.m),
	}
	objects := map[string]store.Object{}
	for _, o := range s.Objects() {
		objects[o.Name()] = o
		d.Objects = append(d.Objects, chain.Ref{Name: o.Name(), Size: o.Size})
	}
	d.Content = func(ref chain.Ref) io.Reader {
		r, ok := s.Reader(objects[ref.Name])
		if !ok {
			return nil
		}
		return newCheckedReader(r, objects[ref.Name])
	}
	return d
}

// collect deletes garbage if that is due, and notes which objects the bucket has lost. A failure must not hold up the save.
func (j job) collect(ctx context.Context, head chain.Head) {
	p := j.progress()
	isAsked := !p.saved().Reaches(p.wanted)
	if !isOwn(head.Manifest, j.m) || (time.Now().Before(j.shard.collectAt) && !isAsked) {
		return
	}
	keepFor := j.u.cfg.KeepFor
	j.shard.collectAt = time.Now().Add(keepFor / collectionsPerKeep)
	err := j.u.saves.do(ctx, func() error {
		lost, err := j.shard.chain.Collect(ctx, head.Manifest, keepFor)
		if err == nil || len(lost) > 0 {
			j.u.locked(func() { j.shard.lost = lost })
		}
		return err
	})
	if err != nil && ctx.Err() == nil {
		j.u.warn.Do(func() {
			j.u.cfg.Logger.Warn("cannot delete the bucket's unused objects", "shard", j.shard.id, "err", err)
		})
	}
}
