package moves

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
)

const (
	// A part has a Load for each target, and each Load costs messages and fsyncs. So a part goes on until one Load takes its
	// shard some milliseconds to apply, or all together would hold up the nodes of a small cluster. Both are in plain bytes.
	loadBytes, partBytes = 256 << 10, 4 << 20
	// plainFloatBytes is what a packed float counts as.
	plainFloatBytes = 4

	// History is copied in slices of time, so that a target's files each cover a short span, as the source's do. Every slice
	// repeats the series' labels, and a failure repeats the slice. So one has about sliceSamples, within these lengths.
	shortestSlice, longestSlice = 10 * 60_000, 2 * 3600_000
	sliceSamples                = 64 << 20
	usualInterval               = 15_000
)

// Source is the shard that a Slice copies. Its methods take the shard's lock themselves.
type Source interface {
	// EachSeries visits those of a metric that may have samples in a range, and with allLive every live one. A series that has
	// retired comes with a time after which it has no sample, and a live one with ended false.
	EachSeries(metric string, in segment.Range, allLive bool, visit func(key segment.Key, lset labels.Labels, ended bool, last int64) error) error
	// LiveLabels returns those of a series, unless it has retired.
	LiveLabels(series segment.Key) (_ labels.Labels, live bool)
	// Replicas names those that may have samples of a series in a range.
	Replicas(series segment.Key, in segment.Range) ([]string, error)
	// Load replaces dst with the samples of a stream, whether its series shows them or not.
	Load(stream segment.Key, mint, maxt int64, dst *block.Samples) error
	// LoadRecord is Load for a key of package legacy.
	LoadRecord(key segment.Key, in segment.Range, dst *block.Samples) error
	// LiveState returns those fields of a Series, which are zero unless the series or stream is live.
	LiveState(key segment.Key) (loaded bool, writers, owner []byte)
	Exemplars(metric string) iter.Seq[exemplar.Series]
	// Suspects returns the encoded suspect.Table of a metric.
	Suspects(metric string) []byte
}

// A Slice is the next step of one metric's copy from a source: all that its end covers and its start does not, and perhaps more.
type Slice struct {
	widen.Snapshot
	// Before is where the slice of history should end.
	Before int64

	source  Source
	metric  string
	from    widen.Cursor
	written []*period // since the cursor, if tapped
	tapped  bool
	oldest  int64 // otherwise, no later than what has been written since
}

// NextSlice begins a step of a copy at a target's cursor. Its Snapshot is from before anything that Copy reads.
// The slice of history begins at start.
func (mv *Mover) NextSlice(source Source, metric string, from widen.Cursor, start int64) *Slice {
	s := &Slice{source: source, metric: metric, from: from}
	last := mv.shard.Last()
	s.Snapshot = widen.Snapshot{State: mv.state.State, Index: last.Index, Epoch: last.Epoch}
	var t *tap
	t, s.written, s.tapped = mv.cutTap(metric, from.Index)
	s.Deleted = t.deleted
	if !s.tapped {
		s.Deleted = mv.shard.LastDeletion()
		s.oldest = mv.shard.OldestSince(from.Index)
	}
	isLost := from.Index <= last.Index && !mv.shard.Holds(cluster.Position{Epoch: from.Epoch, Index: from.Index})
	if from.Index > 0 && isLost {
		s.Deleted = math.MaxUint64
	}
	// The first step brings nothing. It gives the target a cursor, behind which any deletion cancels the move.
	s.Before = math.MinInt64
	if last.Index == 0 {
		s.Before = widen.EndOfTime
	} else if from.Index > 0 {
		s.Before = sliceEnd(mv.shard.LiveOf(metric), max(start, mv.shard.Floor()))
	}
	return s
}

// sliceEnd returns where a slice of a metric with so many live series ends.
func sliceEnd(series int, start int64) int64 {
	length := int64(longestSlice)
	if series > 0 {
		length = min(max(sliceSamples/int64(series)*usualInterval, shortestSlice), longestSlice)
	}
	now := time.Now().UnixMilli()
	if start >= now-length {
		return widen.EndOfTime
	}
	// Distant slices are longer, or one stray sample from 1970 would take a commit for each two hours since.
	const distantShare = 256
	return start + max(length, int64(uint64(now-start)/distantShare))
}

// Copy reads the slice up to the cursor that Snapshot.NextLoad has given, for some cells of a shape. It returns the Samples of
// their last Loads. If there is too much for those, it first calls part, with Samples that are nil for a cell that gets none.
func (s *Slice) Copy(to widen.Cursor, shape placement.Shape, cells []int, part func(samples [][]byte) error) ([][]byte, error) {
	c := &copier{source: s.source, shape: shape, byCell: map[int]*loadBuilder{}, part: part, withState: to.Before == widen.EndOfTime}
	for _, cell := range cells {
		c.byCell[cell] = new(loadBuilder)
		c.builders = append(c.builders, c.byCell[cell])
	}
	if s.from.Index == 0 || to == s.from {
		return c.take(), nil
	}
	err := s.copyWritten(c)
	if err == nil && s.from.Before < to.Before {
		err = c.copySelected(s.metric, segment.Range{MinT: s.from.Before, MaxT: to.Before - 1})
	}
	if err == nil && c.withState {
		err = s.copyExemplars(c)
		c.copySuspects(s.metric)
	}
	return c.take(), err
}

// copyWritten copies what has come since the cursor, at times that the cursor has passed.
func (s *Slice) copyWritten(c *copier) error {
	if s.from.Before == math.MinInt64 {
		return nil
	}
	passed := s.from.Before - 1
	if !s.tapped {
		return c.copySelected(s.metric, segment.Range{MinT: min(s.oldest, passed), MaxT: passed})
	}
	retired := map[segment.Key]segment.Range{}
	for _, touched := range inKeyOrder(s.written) {
		if touched.MinT > passed {
			continue
		}
		in := segment.Range{MinT: touched.MinT, MaxT: min(touched.MaxT, passed)}
		lset, live := c.source.LiveLabels(touched.key)
		if !live {
			if earlier, isKnown := retired[touched.key]; isKnown {
				in = in.Hull(earlier)
			}
			retired[touched.key] = in
			continue
		}
		if err := c.copySeries(touched.key, lset, in, false); err != nil {
			return err
		}
	}
	return c.copyRetired(s.metric, retired)
}

// copyRetired copies series that have retired since they were written. Only a walk through the metric finds their labels.
func (c *copier) copyRetired(metric string, retired map[segment.Key]segment.Range) error {
	// The walk goes by the samples that a series shows, and a pair may show a neighbour in place of the one that was written.
	const margin = 3600_000
	if len(retired) == 0 {
		return nil
	}
	all := segment.Range{MinT: math.MaxInt64, MaxT: math.MinInt64}
	for _, in := range retired {
		all.MinT = min(all.MinT, max(in.MinT, math.MinInt64+margin)-margin)
		all.MaxT = max(all.MaxT, min(in.MaxT, math.MaxInt64-margin)+margin)
	}
	return c.source.EachSeries(metric, all, false, func(key segment.Key, lset labels.Labels, _ bool, _ int64) error {
		if in, isWanted := retired[key]; isWanted {
			return c.copySeries(key, lset, in, false)
		}
		return nil
	})
}

func (s *Slice) copyExemplars(c *copier) error {
	if !s.tapped || s.from.Before != widen.EndOfTime {
		for series := range s.source.Exemplars(s.metric) {
			if err := c.copyExemplars(series); err != nil {
				return err
			}
		}
		return nil
	}
	for _, p := range s.written {
		for _, series := range p.exemplars {
			if err := c.copyExemplars(series); err != nil {
				return err
			}
		}
	}
	return nil
}

// A copier divides one slice among the targets.
type copier struct {
	source    Source
	shape     placement.Shape
	builders  []*loadBuilder
	byCell    map[int]*loadBuilder
	part      func([][]byte) error
	withState bool // the slice reaches the present, so live series bring their state
	size      int  // of the builders, about
	isFull    bool // the part should end
	samples   block.Samples
}

// loadBuilder builds the Samples of one Load.
type loadBuilder struct {
	batch.Builder
	packer floatPacker
	fields []byte // that follow the entry
	size   int
}

// grow counts what has been added to a builder.
func (c *copier) grow(b *loadBuilder, bytes int) {
	b.size += bytes
	c.size += bytes
	c.isFull = c.isFull || b.size >= loadBytes || c.size >= partBytes
}

// take returns what the builders have, and empties them.
func (c *copier) take() [][]byte {
	all := make([][]byte, len(c.builders))
	for i, b := range c.builders {
		if b.Size() > 0 {
			all[i] = loadEntry.AppendLarge(nil, b.Size(), b.Append)
		}
		all[i] = loadRecords.AppendBytes(all[i], b.packer.records)
		all[i] = loadIndex.AppendBytes(all[i], b.packer.index)
		all[i] = append(all[i], b.fields...)
		b.Reset()
		b.packer.reset()
		b.fields = b.fields[:0]
		b.size = 0
	}
	c.size = 0
	c.isFull = false
	return all
}

// flushIfFull ends a part, after which no provisional ref holds.
func (c *copier) flushIfFull() error {
	if !c.isFull {
		return nil
	}
	return c.part(c.take())
}

// copySelected copies a range of every series of a metric.
func (c *copier) copySelected(metric string, in segment.Range) error {
	return c.source.EachSeries(metric, in, c.withState, func(key segment.Key, lset labels.Labels, ended bool, last int64) error {
		return c.copySeries(key, lset, in, ended && (last <= in.MaxT || c.withState))
	})
}

// copySeries copies every stream of a series under its replica's name. The target chooses among them again.
func (c *copier) copySeries(key segment.Key, lset labels.Labels, in segment.Range, ended bool) error {
	b := c.byCell[c.shape.CellOf(lset)]
	if b == nil {
		return nil
	}
	replicas, err := c.source.Replicas(key, in)
	if err != nil {
		return err
	}
	for _, name := range replicas {
		stream := pairs.StreamKey(key, pairs.ReplicaOf(name))
		if err := c.copyStream(b, stream, pairs.WithReplica(lset, batch.StreamLabel, name), in, Series{}); err != nil {
			return err
		}
	}
	moved := Series{Ended: ended}
	moved.Sources, err = c.recordIn(legacy.SourcesOf(key), in)
	if err == nil {
		moved.Withdrawals, err = c.recordIn(legacy.WithdrawalsOf(key), in)
	}
	if err != nil {
		return err
	}
	return c.copyStream(b, key, lset, in, moved)
}

// copyStream adds a stream's samples, and then what else moves with it.
func (c *copier) copyStream(b *loadBuilder, stream segment.Key, lset labels.Labels, in segment.Range, moved Series) error {
	ref := batch.NoRef
	define := func() {
		if ref == batch.NoRef {
			ref = b.Define(lset)
			c.grow(b, int(lset.ByteSize()))
		}
	}
	load := block.Loader(func(mint, maxt int64, dst *block.Samples) error { return c.source.Load(stream, mint, maxt, dst) })
	err := load.InSlices(in.MinT, in.MaxT, &c.samples, func(samples *block.Samples) error {
		fitsOneLoad := len(samples.T)*plainFloatBytes <= loadBytes
		if len(samples.H) == 0 && len(samples.T) >= leastPacked && fitsOneLoad {
			define()
			b.packer.add(ref, samples)
			c.grow(b, len(samples.T)*plainFloatBytes)
			return nil
		}
		for i, t := range samples.T {
			if c.isFull {
				ref = batch.NoRef
				if err := c.flushIfFull(); err != nil {
					return err
				}
			}
			define()
			before := b.Size()
			if h := samples.Histogram(i); h != nil {
				b.Histogram(ref, t, nil, h)
			} else {
				b.Float(ref, t, samples.V[i])
			}
			c.grow(b, b.Size()-before)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if c.withState {
		moved.Loaded, moved.Writers, moved.Owner = c.source.LiveState(stream)
	}
	if !moved.isEmpty() {
		define()
		moved.Define = int(ref.Slot())
		before := len(b.fields)
		b.fields = loadSeries.Append(b.fields, moved.append)
		c.grow(b, len(b.fields)-before)
	}
	return c.flushIfFull()
}

func (c *copier) recordIn(key segment.Key, in segment.Range) (moved Record, err error) {
	err = c.source.LoadRecord(key, in, &c.samples)
	return Record{slices.Clone(c.samples.T), slices.Clone(c.samples.V)}, err
}

func (c *copier) copyExemplars(s exemplar.Series) error {
	b := c.byCell[c.shape.CellOf(s.Labels)]
	if b == nil {
		return nil
	}
	before := b.Size()
	b.Exemplars(s)
	c.grow(b, b.Size()-before)
	return c.flushIfFull()
}

// copySuspects gives every target all of the metric's records, since one may stand for series of several cells.
func (c *copier) copySuspects(metric string) {
	encoded := c.source.Suspects(metric)
	for _, b := range c.builders {
		b.fields = loadSuspects.AppendBytes(b.fields, encoded)
	}
}
