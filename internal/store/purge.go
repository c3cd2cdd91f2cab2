package store

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// This file takes a metric that has moved away out of the files. moves/remains.go has the stages before that.

// A purge that leaves at most smallRest of a file may use the disk's reserve.
const smallRest = 1 << 20

func deletionOf(metric string) *batch.Deletion {
	return &batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole(metric)}, MinT: math.MinInt64, MaxT: math.MaxInt64}
}

// AwaitsPurge reports whether only a checkpoint is lacking for a released metric's memory and files to be freed.
func (sh *Shard) AwaitsPurge() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.moves.DroppedAt > sh.published.position.Index && len(sh.mover.Shedding()) == 0
}

// duePurges returns the released metrics for which only a compaction is lacking.
func (sh *Shard) duePurges() []string {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.mover.DuePurges(sh.published.position.Index)
}

// purge takes the released metrics out of the published files. The caller holds compacting.
func (sh *Shard) purge() error {
	var droppedAt uint64
	sh.reading(func() { droppedAt = sh.moves.DroppedAt })
	for _, metric := range sh.duePurges() {
		done, err := sh.purgeFiles(metric)
		if err != nil {
			return err
		}
		sh.mu.Lock()
		if done {
			sh.mover.NotePurged(metric, droppedAt)
		}
		sh.mu.Unlock()
	}
	return nil
}

// purgeFiles returns false if the disk has no room now for what is left of some file. Purging the others may make that room.
func (sh *Shard) purgeFiles(metric string) (done bool, _ error) {
	r, touched, err := sh.remainsOf(metric)
	if err != nil {
		return false, err
	}
	// A Begin that found anything would be waiting for compacting, so these are all from before the published checkpoint.
	done = true
	for _, f := range touched {
		left, err := f.SizeWithout(metric)
		if err != nil {
			return false, err
		}
		release, fits := sh.store.reserveBytes(left)
		if !fits && left > smallRest {
			done = false
			continue
		}
		err = sh.purgeFile(f, r)
		release()
		sh.mu.Lock()
		sh.mover.NoteRemoval(metric)
		sh.mu.Unlock()
		if err != nil {
			return false, err
		}
	}
	return done, nil
}

func (sh *Shard) purgeFile(f *shardfile.File, r *segment.Removal) error {
	nothingLeft := func(segment.Entry) (segment.Range, error) { return segment.NoTimes(), nil }
	path, seg, err := sh.store.spool(func(out io.Writer) error { return f.Without(sh.ctx, out, r, nothingLeft) })
	if err != nil && sh.ctx.Err() != nil {
		return ErrClosed
	}
	if err != nil {
		return f.Wrap(err)
	}
	rest := &shardfile.File{Segment: seg, Level: f.Level, After: f.After, Index: f.Index}
	if rest.Empty() {
		return errors.Join(os.Remove(path), sh.replace([]*shardfile.File{f}))
	}
	return sh.replace([]*shardfile.File{f}, shardfile.Spooled{Path: path, File: rest})
}

// remainsOf finds all that a released metric without live series has in the shard, and the files that have any of it.
// It goes by keys, since a copy from a peer may have samples that no catalog lists any more. A key has only a hash of the name,
// so it leaves out the series of other metrics that have the same.
func (sh *Shard) remainsOf(metric string) (r *segment.Removal, touched []*shardfile.File, err error) {
	hash := segment.MetricHash(metric)
	hashes := []uint32{hash, ^hash} // The records of package legacy have inverted keys.
	foreign := map[segment.Key]bool{}
	r = &segment.Removal{Range: segment.AllTimes()}
	classify := func(k segment.Key, name string) {
		if name == metric {
			r.Keys = append(r.Keys, k)
			return
		}
		for _, own := range []segment.Key{k, legacy.SourcesOf(k), legacy.WithdrawalsOf(k)} {
			foreign[withoutVariant(own)] = true
		}
	}
	var files []*shardfile.File
	sh.reading(func() {
		files = sh.files
		sh.eachInMemory(hashes, classify)
	})
	stored := make([][]segment.Key, len(files))
	listed := make([]bool, len(files))
	for i, f := range files {
		had := len(r.Keys)
		for _, h := range hashes {
			if stored[i], err = f.KeysOf(stored[i], h); err == nil {
				err = f.ListedUnder(h, classify)
			}
			if err != nil {
				return nil, nil, f.Wrap(err)
			}
		}
		listed[i] = len(r.Keys) > had
	}
	for i, f := range files {
		own := slices.DeleteFunc(stored[i], func(k segment.Key) bool { return foreign[withoutVariant(k)] })
		if listed[i] || len(own) > 0 {
			touched = append(touched, f)
		}
		r.Keys = append(r.Keys, own...)
	}
	slices.SortFunc(r.Keys, segment.Key.Compare)
	r.Keys = slices.Compact(r.Keys)
	return r, touched, nil
}

// withoutVariant is equal for a series and its streams.
func withoutVariant(k segment.Key) segment.Key { return k.Variant(uint32(k.Lo)) }

// eachInMemory visits the series in limbo whose metrics have any of some hashes, their streams, and such live series. The caller holds mu.
func (sh *Shard) eachInMemory(hashes []uint32, visit func(k segment.Key, name string)) {
	for _, m := range sh.live.metrics {
		if slices.Contains(hashes, segment.MetricHash(m.name)) {
			for _, slot := range m.Slots {
				visit(sh.live.keyAt(slot), m.name)
			}
		}
	}
	for _, h := range hashes {
		for key, r := range sh.limbo[h] {
			visit(key, r.text.Get(r.labels, segment.NameLabel))
		}
	}
}

// clears reports whether a step prunes a metric, or brings one back of which no old series is live.
func (sh *Shard) clears(pos cluster.Position, step *widen.Entry) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.mover.Clears(pos, step)
}

// applyClearing is Apply for such a step.
func (sh *Shard) applyClearing(pos cluster.Position, step *widen.Entry, res *batch.Result) error {
	if last := sh.Position(); pos.Index <= last.Index {
		return sh.wrap(fmt.Errorf("entry %v does not follow %v", pos, last))
	}
	if step.Step == widen.Discard {
		return sh.prune(pos, step, res)
	}
	record := func(int64) {
		sh.moves.State, res.Step, _ = sh.moves.Apply(pos, *step)
		sh.deletions = sh.deletions.With(shardfile.Deletion{Index: pos.Index, Range: segment.AllTimes(), Unseen: true}, sh.floor)
		sh.mover.NoteCleared(step.Metric)
	}
	if sh.Purged(step.Metric) {
		return sh.removeNothing(pos, record)
	}
	if _, err := sh.Checkpoint(); err != nil { // so that the files have all the keys
		return asDiskError(err)
	}
	r, _, err := sh.remainsOf(step.Metric)
	if err != nil {
		return sh.wrap(err)
	}
	return sh.remove(pos, *deletionOf(step.Metric), r, record)
}

// prune carries out widen.PruneMetric.
func (sh *Shard) prune(pos cluster.Position, step *widen.Entry, res *batch.Result) error {
	d, isKept := deletionOf(step.Metric), moves.KeptForOthers(sh.Moves(), sh.id)
	d.OnlyKept = true
	r, err := sh.removalOf(d)
	if err != nil {
		return sh.wrap(err)
	}
	return sh.remove(pos, *d, r, func(int64) {
		sh.moves.State, res.Step, _ = sh.moves.Apply(pos, *step)
		sh.deletions = sh.deletions.With(shardfile.Deletion{Index: pos.Index, Range: segment.AllTimes(), Metrics: segment.MetricSetOf(step.Metric)}, sh.floor)
		sh.mover.NoteRemoval(step.Metric)
		sh.exemplarKeeper.Delete(d, isKept)
	})
}

// removeNothing is remove for no keys. It does not wait for a merge.
func (sh *Shard) removeNothing(pos cluster.Position, record func(int64)) error {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	files, p, err := sh.view()
	if err != nil {
		return sh.wrap(err)
	}
	if !sh.Deleting() {
		sh.superseded = p.covered(files)
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.history.Add(pos)
	record(0)
	return nil
}

// Removed returns the metrics whose hidden samples have gone since a mark (0 for all), and the new mark. No list of changes tells
// of that, so whoever follows such a metric must begin again.
func (sh *Shard) Removed(since uint64) (metrics []string, mark uint64) {
	if since == sh.headline().removals {
		return nil, since
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.mover.Removed(since)
}

// Shedding returns the released metrics that still have live series. The primary logs widen.Shed for them.
func (sh *Shard) Shedding() []string {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.mover.Shedding()
}

// Purged reports whether this copy has nothing of a metric that it has released, or has never released it.
func (sh *Shard) Purged(metric string) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.mover.Purged(metric)
}

// BytesOf estimates the disk that a copy of a metric needs. A copy brings the samples that only the bucket has, too.
func (sh *Shard) BytesOf(metric string) (bytes int64, _ error) {
	files, _, err := sh.view()
	if err != nil {
		return 0, sh.wrap(err)
	}
	for _, f := range files {
		if f.InMemory() {
			continue
		}
		stored, err := f.BytesOf(metric)
		if err != nil {
			return 0, sh.wrap(err)
		}
		bytes += stored
	}
	usage := sh.Usage()
	share := float64(sh.LiveOf(metric)) / float64(max(usage.Series, 1))
	return bytes + int64(min(share, 1)*float64(usage.Unflushed)), nil
}
