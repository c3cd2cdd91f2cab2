package summary

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/wire"
)

const (
	// The wait between two saves doubles from at most firstSaveAfter to saveEvery, since most warm-up follows a start.
	firstSaveAfter = 10 * time.Second
	saveEvery      = 5 * time.Minute
	// bodiesAtOnce bytes of savings' bodies share an extent.
	bodiesAtOnce = 256 << 10
)

var errNoRoom = errors.New("the file of steps is full, or cannot be written")

// saver writes the spill file's index.
type saver struct {
	stop context.CancelFunc // ends the saves in the background; nil if there are none

	mu sync.Mutex // held for a whole save
	// indexed is held for the index that the root names, so that a crash finds all of that in place.
	indexed []extent
}

// Save lets the next start take all stored steps, and is the last save.
func (k *Keeper) Save() error {
	if k.saver.stop != nil {
		k.saver.stop()
	}
	return k.save(context.Background(), true)
}

func (k *Keeper) saveNowAndThen(ctx context.Context) {
	const saveWait = 5 * time.Second
	for wait := firstWait(k.cfg.Self); pulse.Sleep(ctx, wait); wait = min(2*wait, saveEvery) {
		bytes := k.Bytes() / 2 // The index has the labels of all groups.
		k.saving.Insist(ctx, bytes, saveWait)
		err := k.save(ctx, false)
		k.saving.Release(bytes)
		if err != nil && ctx.Err() == nil {
			k.cfg.Logger.Warn("cannot save the summaries, so more would be computed after a crash", "err", err)
		}
	}
}

// firstWait differs between nodes. Nodes that started together would otherwise all pack and sync their steps in the same second,
// and a write waits for the slowest of them.
func firstWait(self cluster.ID) time.Duration {
	const half = firstSaveAfter / 2
	return half + time.Duration(cluster.NodeHash(self)%uint64(half))
}

// save replaces the index. Unless it is the last, it gives way to other work, and syncs.
func (k *Keeper) save(ctx context.Context, isLast bool) error {
	if k.spillFile == nil {
		return nil
	}
	k.saver.mu.Lock()
	defer k.saver.mu.Unlock()
	w := &indexWriter{file: k.spillFile}
	defer func() { k.spillFile.release(w.held...) }()
	k.listParts(ctx, w, isLast)
	if err := ctx.Err(); err != nil { // Parts may be missing.
		return err
	}
	index := w.finish()
	if len(w.held)+len(k.saver.indexed) == 0 {
		return w.err
	}
	if !isLast {
		if err := k.spillFile.file.Sync(); err != nil {
			return err
		}
	}
	if err := k.spillFile.writeRoot(meaning(), index); err != nil {
		return err
	}
	k.saver.indexed, w.held = w.held, k.saver.indexed
	k.metrics.saved.Set(float64(w.count))
	if isLast {
		return w.err
	}
	return errors.Join(w.err, k.spillFile.file.Sync()) // The old index's space is used again only after this.
}

// listParts adds a saving for each part. What the last process saved stays listed until its part has taken or outgrown it, so a
// crash during warm-up loses nothing.
func (k *Keeper) listParts(ctx context.Context, w *indexWriter, isLast bool) {
	worker := k.cfg.Cores.Begin(sched.Repair)
	defer worker.End()
	inherited := k.savings.share()
	var body []byte
	for _, f := range k.state.Load().feeds {
		sc := newScratch(f)
		if !isLast {
			sc.ctx = ctx
			sc.worker = worker
		}
		k.workOn(f, sc, func(sc *scratch) {
			for _, p := range f.snapshot(nil) {
				old := inherited[p.savingKey()]
				if ctx.Err() != nil || (old != nil && p.cold.Load()) {
					continue
				}
				var sv *saving
				sv, body = p.save(body[:0], sc)
				if sv == nil {
					continue
				}
				sv.identity = k.identityOf(p)
				w.add(sv, body)
				if old != nil {
					k.spillFile.release(old.extents()...)
					delete(inherited, old.savingKey)
				}
				sc.pause()
			}
		})
	}
	w.flush()
	for _, sv := range inherited {
		w.list(sv)
	}
}

// save appends the body of a saving, and holds the extents of its slabs. It returns nil if no step is complete.
func (p *part) save(b []byte, sc *scratch) (*saving, []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sv := p.describeLocked(sc)
	if sv == nil {
		return nil, b
	}
	s := p.summary
	b = binary.AppendUvarint(b, uint64(len(p.groups)))
	for i := range p.groups {
		b = wire.AppendLabels(b, p.groups[i].labels)
	}
	for _, sl := range overlapping(s, p.slabs, sv.from, sv.to) {
		b = appendSlab(b, sl)
		if sl.data == nil {
			sv.slabs = append(sv.slabs, sl.extent)
		}
	}
	s.spillFile.hold(sv.slabs...)

	// In the background, reads may go first from here on. If the panes change meanwhile, the saving ends before those that are left.
	edits := p.edits
	goOn := func() bool { return sc.worker == nil || (p.makeWayLocked(sc) && p.edits == edits) }
	for _, pn := range slices.Clone(overlapping(s, p.panes, sv.from, sv.to)) {
		packed, _ := p.mergeLocked(pn.start, pn.table, nil, goOn) // It fails only on a slab.
		if packed == nil {
			sv.to = pn.start - 1
			break
		}
		if sl := packed.finish(nil); len(sl.records) > 0 {
			b = appendSlab(b, sl)
		}
	}
	if sv.from > sv.to || p.feed.spoiled.Load() {
		s.spillFile.release(sv.slabs...)
		return nil, b
	}
	return sv, b
}

// describeLocked takes in the news, and returns a saving with no steps yet.
func (p *part) describeLocked(sc *scratch) *saving {
	since := p.store().Position()
	if !p.usableLocked() || p.summary.window.Step == 0 || p.awaitsPurge() {
		return nil
	}
	if !p.feed.follow() {
		return nil
	}
	p.absorbLocked(sc)
	if !p.usableLocked() { // Following and absorbing can both drop news.
		return nil
	}
	sv := &saving{
		savingKey: p.savingKey(),
		span:      span{p.from, p.completeLocked()},
		since:     since,
		last:      p.store().Position(),
		floor:     p.floor,
		kind:      p.summary.kind.Load(),
	}
	for _, d := range p.dirty {
		sv.to = min(sv.to, d.from-1)
	}
	if sv.from > sv.to {
		return nil
	}
	return sv
}

// awaitsPurge reports whether the steps may hold samples of a metric that has moved away. No log entry tells when those go.
// Once they have, the feed is lost at its next look.
func (p *part) awaitsPurge() bool {
	sh := p.store()
	return slices.ContainsFunc(sh.Moves().Metrics(), func(metric string) bool {
		return cluster.AllowsMetric(p.summary.leaf.Matchers, metric) && !sh.Purged(metric)
	})
}

// indexWriter builds an index. It takes over the extents that are held for each saving.
type indexWriter struct {
	file    *spillFile
	index   []byte
	count   int
	held    []extent
	bodies  []byte
	pending []*saving // whose bodies those are
	err     error     // set if savings were left out
}

// add takes a saving whose body is not in the file yet.
func (w *indexWriter) add(sv *saving, body []byte) {
	sv.body = pointer{offset: int64(len(w.bodies)), size: int64(len(body)), hash: xxhash.Sum64(body)}
	w.bodies = append(w.bodies, body...)
	w.pending = append(w.pending, sv)
	if len(w.bodies) >= bodiesAtOnce {
		w.flush()
	}
}

// flush writes the bodies. If there is no room, their savings are left out.
func (w *indexWriter) flush() {
	if len(w.pending) == 0 {
		return
	}
	e, written := w.file.write(w.bodies)
	for _, sv := range w.pending {
		if !written {
			w.file.release(sv.slabs...)
			w.err = errNoRoom
			continue
		}
		sv.body.extent = e
		w.file.hold(e)
		w.list(sv)
	}
	w.file.release(e)
	w.bodies = w.bodies[:0]
	w.pending = w.pending[:0]
}

func (w *indexWriter) list(sv *saving) {
	w.index = sv.append(w.index)
	w.held = append(w.held, sv.extents()...)
	w.count++
}

// finish writes the index. If there is no room, the index is empty, so that the old one's space is freed all the same.
func (w *indexWriter) finish() pointer {
	if w.count == 0 {
		return pointer{}
	}
	e, written := w.file.write(w.index)
	if !written {
		w.file.release(w.held...)
		*w = indexWriter{err: errNoRoom}
		return pointer{}
	}
	w.held = append(w.held, e)
	return pointer{extent: e, size: int64(len(w.index)), hash: xxhash.Sum64(w.index)}
}
