// Package storetest gives other packages' tests a temporary shard to write to. Every helper fails the test on an error.
package storetest

import (
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
)

// Shard writes to the embedded shard as a primary would. Each write is one log entry. It is for one goroutine.
type Shard struct {
	*store.Shard
	Store *store.Store
	ID    cluster.ShardID
	Epoch uint32 // of the entries to come
	tb    testing.TB
	pins  map[string]cluster.Pin // that Write adds, for the metrics that a Mover has brought here
}

// NewStore opens a store that lasts as long as the test.
func NewStore(tb testing.TB) *store.Store {
	tb.Helper()
	s, err := store.Open(tb.TempDir(), store.Options{})
	check(tb, err)
	tb.Cleanup(func() { check(tb, s.Close()) })
	return s
}

// New opens an empty shard in a store of its own.
func New(tb testing.TB) *Shard { return Open(tb, NewStore(tb), 0) }

// Open opens one shard of s.
func Open(tb testing.TB, s *store.Store, id cluster.ShardID) *Shard {
	tb.Helper()
	sh, err := s.Open(id)
	check(tb, err)
	return &Shard{Shard: sh, Store: s, ID: id, Epoch: max(1, sh.Position().Epoch), tb: tb}
}

// Entry applies an encoded entry at the next position.
func (s *Shard) Entry(entry []byte) batch.Result {
	s.tb.Helper()
	var res batch.Result
	entry = WithEvidence(s.tb, s.Shard, entry)
	check(s.tb, s.Apply(cluster.Position{Epoch: s.Epoch, Index: s.Position().Index + 1}, entry, &res))
	return res
}

// Write applies the entry that fill builds.
func (s *Shard) Write(fill func(*batch.Builder)) batch.Result {
	s.tb.Helper()
	var b batch.Builder
	fill(&b)
	for _, pin := range s.pins {
		b.Pin(pin)
	}
	return s.Entry(b.Append(nil))
}

// Append writes one float sample.
func (s *Shard) Append(lset labels.Labels, t int64, v float64) batch.Result {
	s.tb.Helper()
	return s.AppendAll(lset, []int64{t}, []float64{v})
}

// AppendAll writes vs[i] at ts[i].
func (s *Shard) AppendAll(lset labels.Labels, ts []int64, vs []float64) batch.Result {
	s.tb.Helper()
	return s.Write(func(b *batch.Builder) {
		ref := b.Define(lset)
		for i, t := range ts {
			b.Float(ref, t, vs[i])
		}
	})
}

// AppendHistogram writes h or fh, whichever is not nil.
func (s *Shard) AppendHistogram(lset labels.Labels, t int64, h *histogram.Histogram, fh *histogram.FloatHistogram) batch.Result {
	s.tb.Helper()
	return s.Write(func(b *batch.Builder) { b.Histogram(b.Define(lset), t, h, fh) })
}

// Sweep applies one sweep. The third in a row that finds a series unwritten retires it.
func (s *Shard) Sweep(floor int64) {
	s.tb.Helper()
	s.Entry(batch.Sweep(floor))
}

// RetireAll sweeps until no series is live, and leaves the floor where it is.
func (s *Shard) RetireAll() {
	s.tb.Helper()
	for s.Usage().Series > 0 {
		s.Sweep(s.Floor())
	}
}

// Flush takes a checkpoint and publishes it.
func (s *Shard) Flush() {
	s.tb.Helper()
	cp, err := s.Checkpoint()
	check(s.tb, err)
	check(s.tb, cp.Publish())
}

// Reopen flushes, then replaces the embedded shard with one loaded from disk.
func (s *Shard) Reopen() {
	s.tb.Helper()
	s.Flush()
	s.Shard = Open(s.tb, s.Store, s.ID).Shard
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
