package placement

import "github.com/cespare/xxhash/v2"

// A Source has the labels that place most series: the metric's name, and the hashes of the others as in a Pod.
type Source struct {
	Metric string
	Pod
}

// HashOf returns the hash of a job or an instance, as in a Pod.
func HashOf(value string) uint64 { return hashOf(value) }

// MaybeShardOf is ShardOf for a gateway that has not built the labels. It returns false if other labels have a part.
func (l Layout) MaybeShardOf(src *Source) (int, bool) {
	if !l.BySource {
		return 0, false
	}
	metric := xxhash.Sum64String(src.Metric)
	cell, ok := l.shapeOf(src.Metric).cellOf(metric, src, nil)
	return l.shardOfCell(metric, cell), ok
}

// MaybeCellOf is to CellOf as Layout.MaybeShardOf is to ShardOf.
func (s Shape) MaybeCellOf(src *Source) (int, bool) {
	return s.cellOf(xxhash.Sum64String(src.Metric), src, nil)
}

// cellOf returns false if it needs allLabels, which gives the seriesHash, and that is nil.
func (s Shape) cellOf(metric uint64, src *Source, allLabels func() uint64) (cell int, ok bool) {
	finest := func(byPod bool) (uint64, bool) {
		if byPod && src.Name != 0 {
			return src.Name, true
		}
		if allLabels == nil {
			return 0, false
		}
		return allLabels(), true
	}
	job, instance := src.Job, src.Instance
	first := s.Bands * s.Rows
	for _, split := range s.Splits {
		if split.Job == job && split.Instance == instance {
			hash, ok := finest(!split.ByLabels)
			return first + split.pods(metric).pick(hash), ok
		}
		first += split.Cells
	}
	ok = true
	if instance == 0 {
		instance, ok = finest(true)
	}
	if job == 0 {
		job = instance
	}
	return s.bands(metric).pick(job)*s.Rows + s.rows(metric).pick(instance), ok
}
