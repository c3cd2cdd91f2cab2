package store

import (
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/change"
	"harborline.example/tidemark/internal/store/labelpool"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// Rewrite says that a series got samples in [MinT, MaxT] other than by an append.
type Rewrite struct {
	Series     Series
	MinT, MaxT int64
	// Any takes the place of Series. The rewrite may then be of all that have been live at any time since the position.
	Any bool
}

// noteRewrite tells readers that a live series has changed within a range that they may have read.
func (sh *Shard) noteRewrite(slot uint32, changed segment.Range) {
	if sh.live.at(slot).returned() {
		sh.returned = append(sh.returned, slot)
	}
	sh.addNote(change.Note{Key: sh.live.keyAt(slot), Range: changed})
}

func (sh *Shard) addNote(n change.Note) {
	n.Index = sh.history.Last.Index
	sh.rewrites.Add(n, int(sh.live.series.Len()))
}

// Rewrites appends ranges that hold every sample of a metric, written after since, that was not its series' newest or
// came in the first write after retirement. Metric "" means any. It returns false if this log does not have since, or
// if a rewrite after it has been forgotten. Those from before the shard was opened are, and those of over three sweeps ago.
func (sh *Shard) Rewrites(dst []Rewrite, metric string, since cluster.Position) ([]Rewrite, bool) {
	var (
		found notedSeries
		ok    bool
	)
	sh.reading(func() { found, ok = sh.findNotedSeries(metric, since) })
	if !ok {
		return dst, false
	}
	for _, s := range found.inMemory { // Writes would wait for this under the lock.
		dst = append(dst, Rewrite{Series: s.handle(), MinT: s.MinT, MaxT: s.MaxT})
	}
	for _, n := range found.filed {
		lset, err := listedLabels(found.files, n.Key)
		if err != nil {
			return dst, false
		}
		if !lset.IsEmpty() { // Or the series has expired.
			dst = append(dst, Rewrite{Series: ID{key: n.Key}.With(lset), MinT: n.MinT, MaxT: n.MaxT})
		}
	}
	if r := found.any; r.MinT <= r.MaxT {
		dst = append(dst, Rewrite{MinT: r.MinT, MaxT: r.MaxT, Any: true})
	}
	return dst, true
}

// notedSeries is what Rewrites takes from the shard under its lock.
type notedSeries struct {
	inMemory []notedInMemory
	filed    []change.Note // of series that only files have
	files    []*shardfile.File
	any      segment.Range // as in Rewrite; may be empty
}

type notedInMemory struct {
	unlabelled
	segment.Range
}

// unlabelled is a handle whose labels have yet to be built.
type unlabelled struct {
	id     ID
	text   *labelpool.Text
	labels labelpool.Ref
}

func (s *unlabelled) handle() Series { return s.id.With(s.text.Labels(s.labels)) }

func (sh *Shard) findNotedSeries(metric string, since cluster.Position) (found notedSeries, ok bool) {
	notes, dropped, ok := sh.rewrites.Since(metric, since.Index)
	if !ok || !sh.follows(metric, since) {
		return found, false
	}
	found.any = dropped
	found.files = sh.files
	if dropped.MinT <= dropped.MaxT { // It also spans the notes from before since.
		found.any.MinT = max(dropped.MinT, sh.oldestLocked(metric, since))
	}
	if len(notes) == 0 {
		return found, true
	}
	text := new(sh.live.pool.Text)
	for _, n := range notes {
		slot, isLive := sh.live.find(n.Key)
		r := sh.limbo[n.Key.Metric()][n.Key]
		switch {
		case isLive:
			found.inMemory = append(found.inMemory, notedInMemory{unlabelled{sh.live.id(slot), text, sh.live.labelsAt(slot)}, n.Range})
		case r != nil:
			found.inMemory = append(found.inMemory, notedInMemory{unlabelled{ID{key: n.Key}, r.text, r.labels}, n.Range})
		case n.Retired:
			found.filed = append(found.filed, n)
		default:
			found.any = found.any.Hull(n.Range)
		}
	}
	return found, true
}

// listedLabels returns the labels that the newest catalog with a series has for it, or none.
func listedLabels(files []*shardfile.File, key segment.Key) (lset labels.Labels, err error) {
	for i := len(files) - 1; i >= 0 && lset.IsEmpty() && err == nil; i-- {
		lookup := files[i].Lookup()
		err = lookup.Find(key, func(p *segment.Page, row byte) { lset = p.Labels(row) })
		lookup.Release()
	}
	return lset, err
}
