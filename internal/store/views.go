package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// The packages of the features see a shard through interfaces of their own, which name a series by slot or key. The types here
// implement what several of those have in common, so only this package knows how a series is laid out. All methods need mu.

// slotView is the live series of a shard.
type slotView struct{ sh *Shard }

func (v slotView) IsLive(ref batch.Ref) bool              { return v.sh.live.byRef(ref) != nil }
func (v slotView) Find(key segment.Key) (uint32, bool)    { return v.sh.live.find(key) }
func (v slotView) Ref(slot uint32) batch.Ref              { return v.sh.live.id(slot).ref }
func (v slotView) Key(slot uint32) segment.Key            { return v.sh.live.keyAt(slot) }
func (v slotView) Newest(slot uint32) int64               { return v.sh.live.at(slot).newest }
func (v slotView) Labels(slot uint32) labels.Labels       { return v.sh.live.labels(slot) }
func (v slotView) Value(slot uint32, label string) string { return v.sh.live.Value(slot, label) }
func (v slotView) IsStream(slot uint32) bool              { return v.sh.live.at(slot).is(aStream) }
func (v slotView) HasStreams(slot uint32) bool            { return v.sh.live.at(slot).is(replicated) }
func (v slotView) SeriesOf(stream uint32) uint32          { return v.sh.replicas.Of(stream).Slot() }

// entryView is a shard while one entry writes to it.
type entryView struct {
	slotView
	stored *windows
	salt   uint32
	legacy legacy.Entry
}

// begin makes v the view of an entry, and returns its legacy part.
func (v *entryView) begin(sh *Shard, stored *windows, salt uint32) *legacy.Entry {
	*v = entryView{slotView{sh}, stored, salt, sh.legacy.Begin(v)}
	return &v.legacy
}

func (v *entryView) Floor() int64         { return v.sh.floor }
func (v *entryView) Horizon() int64       { return v.sh.horizon.Time }
func (v *entryView) Fail(err error)       { v.sh.err = cmp.Or(v.sh.err, err) }
func (v *entryView) Err() error           { return v.sh.err }
func (v *entryView) KeepLive(slot uint32) { v.sh.live.at(slot).setIdle(0) }

func (v *entryView) Put(ref batch.Ref, t int64, f float64, h *histogram.FloatHistogram) batch.Cause {
	return v.sh.put(ref, t, f, h, v.stored)
}

func (v *entryView) Stream(slot uint32, name string, t int64) batch.Ref {
	return v.sh.admitStream(slot, name, v.salt, t)
}

func (v *entryView) Span(key segment.Key) segment.Range { return (&shardForPairs{sh: v.sh}).Span(key) }

func (v *entryView) LoadLocked(key segment.Key, in segment.Range, dst *Samples) error {
	return (&shardForPairs{sh: v.sh}).LoadLocked(key, in, dst)
}

func (v *entryView) ReadLocal(key segment.Key, mint, maxt int64) *Samples {
	return v.sh.readUnderLock(v.sh.inMemory(key).series, key, mint, maxt)
}

func (v *entryView) HasLocal(slot uint32, t int64, f float64, h *histogram.FloatHistogram) bool {
	if v.sh.err != nil || t > v.Newest(slot) {
		return false
	}
	h, ok := normalOrNil(h)
	if !ok {
		return false
	}
	w, err := v.sh.around(v.stored, slot, t)
	if err != nil {
		v.Fail(err)
		return false
	}
	i, found := slices.BinarySearch(w.T, t)
	return found && compare(w.V[i], w.Histogram(i) != nil, f, h) == 0
}

// normalOrNil returns a histogram as it would be stored, and nil for nil. ok is false if it is invalid.
func normalOrNil(h *histogram.FloatHistogram) (_ *histogram.FloatHistogram, ok bool) {
	if h == nil {
		return nil, true
	}
	h, err := native.Normal(h)
	return h, err == nil
}

// readUnderLock returns a series' samples in [mint, maxt], with counts for histograms. s is nil if only files know the series.
func (sh *Shard) readUnderLock(s *series, key segment.Key, mint, maxt int64) *Samples {
	found := &Samples{Reduce: histogramCount}
	mint = max(mint, sh.localFrom())
	files := sh.files
	var err error
	if s != nil {
		files, err = sh.readMemory(s, key, mint, maxt, found)
	}
	if err == nil {
		err = shardfile.Load(files, key, mint, maxt, found)
	}
	if err != nil {
		sh.err = cmp.Or(sh.err, err)
		return new(Samples)
	}
	return found
}
