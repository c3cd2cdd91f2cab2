package store

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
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

// ErrNotYet means that a shard cannot be copied until its primary has logged another entry.
var ErrNotYet = errors.New("the shard still holds samples by the rule of an earlier release")

// A Slice is the next step of one metric's copy from a source: all that its end covers and its start does not, and perhaps more.
type Slice struct {
	widen.Snapshot
	// Before is where the slice of history should end.
	Before int64

	sh      *Shard
	metric  string
	from    widen.Cursor
	written []*period // since the cursor, if tapped
	tapped  bool
	oldest  int64 // otherwise, no later than what has been written since
}

// NextSlice begins a step of a copy at a target's cursor. Its Snapshot is from before anything that Copy reads.
func (sh *Shard) NextSlice(metric string, from widen.Cursor) (*Slice, error) {
	s := &Slice{sh: sh, metric: metric, from: from}
	start := from.Before
	if from.Index > 0 && start == math.MinInt64 {
		start = sh.Earliest()
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil {
		return nil, sh.wrap(sh.err)
	}
	if sh.legacy.MayHold() {
		return nil, ErrNotYet
	}
	last := sh.history.Last
	s.Snapshot = widen.Snapshot{State: sh.moves.State, Index: last.Index, Epoch: last.Epoch}
	var t *tap
	t, s.written, s.tapped = sh.cutTap(metric, from.Index)
	s.Deleted = t.deleted
	if !s.tapped {
		s.Deleted = max(sh.fence, sh.deletions.lastSeen())
		s.oldest = sh.live.writes.All().Oldest(from.Index)
	}
	isLost := from.Index <= last.Index && !sh.history.Holds(cluster.Position{Epoch: from.Epoch, Index: from.Index})
	if from.Index > 0 && isLost {
		s.Deleted = math.MaxUint64
	}
	// The first step brings nothing. It gives the target a cursor, behind which any deletion cancels the move.
	s.Before = math.MinInt64
	if last.Index == 0 {
		s.Before = widen.EndOfTime
	} else if from.Index > 0 {
		s.Before = sh.sliceEnd(metric, max(start, sh.floor))
	}
	return s, nil
}

// sliceEnd needs mu.
func (sh *Shard) sliceEnd(metric string, start int64) int64 {
	length := int64(longestSlice)
	if i, ok := sh.live.byName[metric]; ok {
		length = min(max(sliceSamples/int64(len(sh.live.metrics[i].Slots))*usualInterval, shortestSlice), longestSlice)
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
	c := &copier{sh: s.sh, shape: shape, byCell: map[int]*loadBuilder{}, part: part, withState: to.Before == widen.EndOfTime}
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
	for _, touched := range inKeyOrder(s.written) {
		if touched.MinT > passed {
			continue
		}
		in := segment.Range{MinT: touched.MinT, MaxT: min(touched.MaxT, passed)}
		if err := c.copySeries(ID{key: touched.key}.With(touched.lset), in, false); err != nil {
			return err
		}
	}
	return nil
}

func (s *Slice) copyExemplars(c *copier) error {
	if !s.tapped || s.from.Before != widen.EndOfTime {
		for series := range s.sh.Exemplars([][]*labels.Matcher{cluster.Whole(s.metric)}, math.MinInt64, math.MaxInt64) {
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
	sh        *Shard
	shape     placement.Shape
	builders  []*loadBuilder
	byCell    map[int]*loadBuilder
	part      func([][]byte) error
	withState bool // the slice reaches the present, so live series bring their state
	size      int  // of the builders, about
	isFull    bool // the part should end
	samples   Samples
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
	sel := c.sh.Selection(cluster.Whole(metric), in.MinT, in.MaxT).ForOneRead(nil)
	if c.withState {
		sel.AllLive()
	}
	var some []Series
	for {
		var err error
		if some, err = sel.Next(some[:0], viewLen); err != nil || len(some) == 0 {
			return err
		}
		for _, s := range some {
			_, last := s.Bounds()
			ended := s.Ref() == 0 && (last <= in.MaxT || c.withState)
			if err := c.copySeries(s, in, ended); err != nil {
				return err
			}
		}
	}
}

// copySeries copies every stream of a series under its replica's name. The target chooses among them again.
func (c *copier) copySeries(s Series, in segment.Range, ended bool) error {
	b := c.byCell[c.shape.CellOf(s.lset)]
	if b == nil {
		return nil
	}
	replicas, err := c.sh.namedReplicas(s.key, in)
	if err != nil {
		return err
	}
	for _, r := range replicas {
		var name string
		c.sh.reading(func() { name = c.sh.replicas.Name(r) })
		if name == "" { // All its samples have just expired.
			continue
		}
		if err := c.copyStream(b, s.stream(r), pairs.WithReplica(s.lset, batch.StreamLabel, name), in, movedSeries{}); err != nil {
			return err
		}
	}
	moved := movedSeries{ended: ended}
	moved.sources, err = c.recordIn(legacy.SourcesOf(s.key), in)
	if err == nil {
		moved.withdrawals, err = c.recordIn(legacy.WithdrawalsOf(s.key), in)
	}
	if err != nil {
		return err
	}
	return c.copyStream(b, s.stream(turn.Unnamed), s.lset, in, moved)
}

// copyStream adds a stream's samples, and then what else moves with it.
func (c *copier) copyStream(b *loadBuilder, stream Series, lset labels.Labels, in segment.Range, moved movedSeries) error {
	ref := batch.NoRef
	define := func() {
		if ref == batch.NoRef {
			ref = b.Define(lset)
			c.grow(b, int(lset.ByteSize()))
		}
	}
	load := Loader(func(mint, maxt int64, dst *Samples) error { return c.sh.Load(stream, mint, maxt, dst) })
	err := load.InSlices(in.MinT, in.MaxT, &c.samples, func(samples *Samples) error {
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
		c.sh.reading(func() { c.sh.readLiveState(stream.key, &moved) })
	}
	if !moved.isEmpty() {
		define()
		moved.define = int(ref.Slot())
		before := len(b.fields)
		b.fields = loadSeries.Append(b.fields, moved.append)
		c.grow(b, len(b.fields)-before)
	}
	return c.flushIfFull()
}

// readLiveState adds what only a live series or stream has. The caller holds mu.
func (sh *Shard) readLiveState(key segment.Key, moved *movedSeries) {
	slot, live := sh.live.find(key)
	if !live {
		return
	}
	at, loaded := sh.loaded[slot]
	moved.loaded = loaded && at == sh.live.at(slot).newest
	moved.writers = sh.writers.Export(slot)
	moved.owner = sh.legacy.ExportOwner(slot)
}

func (c *copier) recordIn(key segment.Key, in segment.Range) (moved movedRecord, err error) {
	err = c.sh.loadRecord(key, in, &c.samples)
	return movedRecord{slices.Clone(c.samples.T), slices.Clone(c.samples.V)}, err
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
	var encoded []byte
	c.sh.reading(func() {
		records := c.sh.suspects.Of(metric)
		encoded = records.Append(nil)
	})
	for _, b := range c.builders {
		b.fields = loadSuspects.AppendBytes(b.fields, encoded)
	}
}

// BytesOf estimates the disk that a copy of a metric needs. A copy brings the samples that only the bucket has, too.
func (sh *Shard) BytesOf(metric string) (bytes int64, _ error) {
	files, _, err := sh.view()
	if err != nil {
		return 0, sh.wrap(err)
	}
	for _, f := range files {
		if f.inMemory() {
			continue
		}
		stored, err := f.bytesOf(metric)
		if err != nil {
			return 0, sh.wrap(err)
		}
		bytes += stored
	}
	usage := sh.Usage()
	share := float64(sh.LiveOf(metric)) / float64(max(usage.Series, 1))
	return bytes + int64(min(share, 1)*float64(usage.Unflushed)), nil
}
