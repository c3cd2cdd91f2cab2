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
	"harborline.example/tidemark/internal/store/segment"
)

// Writes wait for a Release, so it only hides the metric. The rest follows in three stages:
//
//  1. Shed entries retire its live series, some at a time. That frees slots, so it must be in the log.
//  2. A checkpoint moves what they had in memory to a file.
//  3. Compaction purges the files. Each replica does that in its own time, since no read or entry looks at those samples.
//
// If the metric comes back, Begin clears whatever this replica still has. It counts as a deletion for copies of the shard, so
// that a replica which has been away cannot bring old files back.

// shedAtOnce series take some tens of milliseconds, for which the shard's reads and writes wait.
const shedAtOnce = 8192

// A purge that leaves at most smallRest of a file may use the disk's reserve.
const smallRest = 1 << 20

// remains is what this copy knows about the files' samples of released metrics. No checkpoint has it.
type remains struct {
	purged    map[string]bool   // the released metrics of which nothing is left
	removals  uint64            // counts the times that hidden samples have left the files
	removedAt map[string]uint64 // by metric: that count after its last
}

func (r *remains) noteRemoval(metric string) {
	if r.removedAt == nil {
		r.removedAt = map[string]uint64{}
	}
	r.removals++
	r.removedAt[metric] = r.removals
}

// Removed returns the metrics whose hidden samples have gone since a mark (0 for all), and the new mark. No list of changes tells
// of that, so whoever follows such a metric must begin again.
func (sh *Shard) Removed(since uint64) (metrics []string, mark uint64) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if since == sh.remains.removals {
		return nil, since
	}
	for metric, at := range sh.remains.removedAt {
		if at > since {
			metrics = append(metrics, metric)
		}
	}
	return metrics, sh.remains.removals
}

// hasLive needs mu.
func (sh *Shard) hasLive(metric string) bool {
	_, ok := sh.live.byName[metric]
	return ok
}

// dropMetric carries out widen.DropMetric. The caller holds mu.
func (sh *Shard) dropMetric(metric string) {
	sh.moves.droppedAt = sh.history.Last.Index
	delete(sh.taps, metric)
	delete(sh.remains.purged, metric)
	sh.deleteExemplars(deletionOf(metric))
	sh.suspects.Delete(cluster.Whole(metric), math.MinInt64, math.MaxInt64)
}

func deletionOf(metric string) *batch.Deletion {
	return &batch.Deletion{Selectors: [][]*labels.Matcher{cluster.Whole(metric)}, MinT: math.MinInt64, MaxT: math.MaxInt64}
}

// Shedding returns the released metrics that still have live series. The primary logs widen.Shed for them.
func (sh *Shard) Shedding() []string {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.sheddingLocked()
}

func (sh *Shard) sheddingLocked() []string {
	return slices.DeleteFunc(sh.moves.Metrics(), func(metric string) bool { return !sh.moves.Released(metric) || !sh.hasLive(metric) })
}

// shed retires the oldest live series of a metric. The caller holds mu.
func (sh *Shard) shed(metric string) {
	if i, ok := sh.live.byName[metric]; ok {
		slots := sh.live.metrics[i].Slots
		sh.moves.droppedAt = sh.history.Last.Index
		sh.cull(slots[:min(len(slots), shedAtOnce)])
	}
}

// cull retires some series with all their streams. The caller holds mu.
func (sh *Shard) cull(series []uint32) {
	slots := slices.Clone(series)
	for _, slot := range series {
		if !sh.live.at(slot).is(replicated) {
			continue
		}
		for stream := range sh.replicas.Of(slot).Streams {
			slots = append(slots, stream)
		}
	}
	sh.culls++
	sh.nameless.indexes = nil
	sh.retireAll(slots)
}

// AwaitsPurge reports whether only a checkpoint is lacking for a released metric's memory and files to be freed.
func (sh *Shard) AwaitsPurge() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.moves.droppedAt > sh.published.position.Index && len(sh.sheddingLocked()) == 0
}

// Purged reports whether this copy has nothing of a metric that it has released, or has never released it.
func (sh *Shard) Purged(metric string) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return !sh.moves.Released(metric) || sh.remains.purged[metric]
}

// allPurged reports whether the published checkpoint's files have nothing of any released metric. The caller holds mu.
func (sh *Shard) allPurged() bool {
	remains := func(metric string) bool { return sh.moves.Released(metric) && !sh.remains.purged[metric] }
	settled := sh.moves.droppedAt == 0 || max(sh.moves.droppedAt, sh.deletions.last()) <= sh.published.position.Index
	return settled && !slices.ContainsFunc(sh.moves.Metrics(), remains)
}

// mayPurge reports whether the published checkpoint has all that is left of a released metric. The caller holds mu.
func (sh *Shard) mayPurge(metric string) bool {
	return sh.moves.Released(metric) && !sh.hasLive(metric) && sh.moves.droppedAt <= sh.published.position.Index
}

// duePurges returns the released metrics for which only a compaction is lacking.
func (sh *Shard) duePurges() []string {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return slices.DeleteFunc(sh.moves.Metrics(), func(metric string) bool { return !sh.mayPurge(metric) || sh.remains.purged[metric] })
}

// purge takes the released metrics out of the published files. The caller holds compacting.
func (sh *Shard) purge() error {
	var droppedAt uint64
	sh.reading(func() { droppedAt = sh.moves.droppedAt })
	for _, metric := range sh.duePurges() {
		done, err := sh.purgeFiles(metric)
		if err != nil {
			return err
		}
		sh.mu.Lock()
		if done && sh.moves.Released(metric) && sh.moves.droppedAt == droppedAt {
			if sh.remains.purged == nil {
				sh.remains.purged = map[string]bool{}
			}
			sh.remains.purged[metric] = true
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
		left, err := f.sizeWithout(metric)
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
		sh.remains.noteRemoval(metric)
		sh.mu.Unlock()
		if err != nil {
			return false, err
		}
	}
	return done, nil
}

// bytesOf estimates what a metric takes in a file, or in its object if it is remote.
func (f *file) bytesOf(metric string) (int64, error) {
	size := f.Size()
	if f.Remote() {
		size = f.samplesObject().Size
	}
	share, err := f.ShareOf(segment.MetricHash(metric), size)
	return int64(share * float64(f.wholeSize())), f.wrap(err)
}

// sizeWithout estimates what a file takes on the disk after a purge.
func (f *file) sizeWithout(metric string) (int64, error) {
	if f.Remote() {
		return f.Size(), nil
	}
	freed, err := f.bytesOf(metric)
	return f.Size() - freed, err
}

func (sh *Shard) purgeFile(f *file, r *segment.Removal) error {
	nothingLeft := func(segment.Entry) (segment.Range, error) { return segment.NoTimes(), nil }
	path, seg, err := sh.store.spool(func(out io.Writer) error { return f.Without(sh.ctx, out, r, nothingLeft) })
	if err != nil && sh.ctx.Err() != nil {
		return ErrClosed
	}
	if err != nil {
		return f.wrap(err)
	}
	rest := &file{Segment: seg, level: f.level, after: f.after, index: f.index}
	if rest.empty() {
		return errors.Join(os.Remove(path), sh.replace([]*file{f}))
	}
	return sh.replace([]*file{f}, spooledFile{path, rest})
}

// remainsOf finds all that a released metric without live series has in the shard, and the files that have any of it.
// It goes by keys, since a copy from a peer may have samples that no catalog lists any more. A key has only a hash of the name,
// so it leaves out the series of other metrics that have the same.
func (sh *Shard) remainsOf(metric string) (r *segment.Removal, touched []*file, err error) {
	hash := segment.MetricHash(metric)
	hashes := []uint32{hash, ^hash} // The records of package legacy have inverted keys.
	foreign := map[segment.Key]bool{}
	r = &segment.Removal{Range: allTimes()}
	classify := func(k segment.Key, name string) {
		if name == metric {
			r.Keys = append(r.Keys, k)
			return
		}
		for _, own := range []segment.Key{k, legacy.SourcesOf(k), legacy.WithdrawalsOf(k)} {
			foreign[withoutVariant(own)] = true
		}
	}
	var files []*file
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
				return nil, nil, f.wrap(err)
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
				visit(sh.live.at(slot).key, m.name)
			}
		}
	}
	for _, h := range hashes {
		for key, r := range sh.limbo[h] {
			visit(key, r.lset.Get(segment.NameLabel))
		}
	}
}

// clears reports whether a step prunes a metric, or brings one back of which no old series is live.
func (sh *Shard) clears(pos cluster.Position, step *widen.Entry) bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	_, _, effect := sh.moves.Apply(pos, *step)
	return effect == widen.PruneMetric || (effect == widen.ClearMetric && !sh.hasLive(step.Metric))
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
		sh.deletions = sh.deletions.with(deletion{index: pos.Index, Range: allTimes(), unseen: true}, sh.floor)
		sh.remains.noteRemoval(step.Metric)
		delete(sh.remains.purged, step.Metric)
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
	d, isKept := deletionOf(step.Metric), sh.keptForOthers(sh.Moves())
	d.OnlyKept = true
	r, err := sh.removalOf(d)
	if err != nil {
		return sh.wrap(err)
	}
	return sh.remove(pos, *d, r, func(int64) {
		sh.moves.State, res.Step, _ = sh.moves.Apply(pos, *step)
		sh.deletions = sh.deletions.with(deletion{index: pos.Index, Range: allTimes()}, sh.floor)
		sh.remains.noteRemoval(step.Metric)
		sh.exemplars.Delete(d.Selectors, d.MinT, d.MaxT, isKept)
		sh.weighExemplars()
	})
}

// keptForOthers returns a test for the series that their grids place on other shards.
func (sh *Shard) keptForOthers(moves widen.State) func(labels.Labels) bool {
	return func(lset labels.Labels) bool {
		grid := moves.GridOf(lset.Get(segment.NameLabel))
		return grid != nil && grid.Shards[grid.Shape.CellOf(lset)] != sh.id
	}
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
