package moves

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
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

// remains is what this copy knows about the files' samples of released metrics. No checkpoint has it.
type remains struct {
	purged    map[string]bool   // the released metrics of which nothing is left
	removals  uint64            // counts the times that hidden samples have left the files
	removedAt map[string]uint64 // by metric: that count after its last
}

// NoteRemoval says that hidden samples of a metric have left the files.
func (mv *Mover) NoteRemoval(metric string) {
	r := &mv.remains
	if r.removedAt == nil {
		r.removedAt = map[string]uint64{}
	}
	r.removals++
	r.removedAt[metric] = r.removals
}

// Removed returns the metrics whose hidden samples have gone since a mark (0 for all), and the new mark. No list of changes tells
// of that, so whoever follows such a metric must begin again.
func (mv *Mover) Removed(since uint64) (metrics []string, mark uint64) {
	if since == mv.remains.removals {
		return nil, since
	}
	for metric, at := range mv.remains.removedAt {
		if at > since {
			metrics = append(metrics, metric)
		}
	}
	return metrics, mv.remains.removals
}

// Removals returns the mark that Removed would.
func (mv *Mover) Removals() uint64 { return mv.remains.removals }

// Purged reports whether this copy has nothing of a metric that it has released, or has never released it.
func (mv *Mover) Purged(metric string) bool {
	return !mv.state.Released(metric) || mv.remains.purged[metric]
}

func (mv *Mover) hasLive(metric string) bool { return mv.shard.LiveOf(metric) > 0 }

// dropMetric carries out widen.DropMetric.
func (mv *Mover) dropMetric(metric string) {
	mv.state.DroppedAt = mv.shard.Last().Index
	delete(mv.taps, metric)
	delete(mv.remains.purged, metric)
	mv.shard.DropNotes(metric)
}

// shed retires the oldest live series of a metric.
func (mv *Mover) shed(metric string) {
	if mv.hasLive(metric) {
		mv.state.DroppedAt = mv.shard.Last().Index
		mv.shard.RetireOldest(metric, shedAtOnce)
	}
}

// Shedding returns the released metrics that still have live series.
func (mv *Mover) Shedding() []string {
	return slices.DeleteFunc(mv.state.Metrics(), func(metric string) bool { return !mv.state.Released(metric) || !mv.hasLive(metric) })
}

// DuePurges returns the released metrics of which the checkpoint at an index has all that is left, and that are not purged yet.
func (mv *Mover) DuePurges(published uint64) []string {
	return slices.DeleteFunc(mv.state.Metrics(), func(metric string) bool {
		return mv.Purged(metric) || mv.hasLive(metric) || mv.state.DroppedAt > published
	})
}

// NotePurged says that the files have nothing of a metric. It counts only if DroppedAt is still what it was before the purge.
func (mv *Mover) NotePurged(metric string, droppedAt uint64) {
	if !mv.state.Released(metric) || mv.state.DroppedAt != droppedAt {
		return
	}
	if mv.remains.purged == nil {
		mv.remains.purged = map[string]bool{}
	}
	mv.remains.purged[metric] = true
}

// AllPurged reports whether the files of the checkpoint at an index have nothing of any released metric. deleted is the index
// of the last deletion.
func (mv *Mover) AllPurged(published, deleted uint64) bool {
	settled := mv.state.DroppedAt == 0 || max(mv.state.DroppedAt, deleted) <= published
	return settled && !slices.ContainsFunc(mv.state.Metrics(), func(metric string) bool { return !mv.Purged(metric) })
}

// Clears reports whether a step prunes a metric, or brings one back of which no old series is live. It is then applied like a deletion.
func (mv *Mover) Clears(pos cluster.Position, step *widen.Entry) bool {
	_, _, effect := mv.state.Apply(pos, *step)
	return effect == widen.PruneMetric || (effect == widen.ClearMetric && !mv.hasLive(step.Metric))
}

// NoteCleared says that a metric is coming back, and that nothing of its earlier stay is left.
func (mv *Mover) NoteCleared(metric string) {
	mv.NoteRemoval(metric)
	delete(mv.remains.purged, metric)
}

// KeptForOthers returns a test for the series that their grids place on other shards than own.
func KeptForOthers(state widen.State, own cluster.ShardID) func(labels.Labels) bool {
	return func(lset labels.Labels) bool {
		grid := state.GridOf(lset.Get(segment.NameLabel))
		return grid != nil && grid.Shards[grid.Shape.CellOf(lset)] != own
	}
}
