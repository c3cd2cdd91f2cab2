// Package exemplar encodes exemplars, and keeps those of one shard in bounded memory.
//
// Exemplars travel and are stored with the labels of their series, and never by its ref. So they need no live series, take
// nothing from the series limit, and no shard ever asks for them again. Log entries, checkpoints and replies share one
// encoding, which docs/internals/formats/batch.md describes.
package exemplar

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// MaxLabelBytes bounds the names and values of an exemplar's labels together. OpenMetrics allows 128 characters.
const MaxLabelBytes = 1 << 10

// LabelBytes returns what MaxLabelBytes bounds.
func LabelBytes(list []labels.Label) (n int) {
	for _, l := range list {
		n += len(l.Name) + len(l.Value)
	}
	return n
}

// Exemplar is one observation, with labels that usually name a trace.
type Exemplar struct {
	T      int64
	V      float64
	Labels labels.Labels
}

// Replica stands for the replica of a pair that sent an exemplar. It is 0 for any other sender.
type Replica uint32

// ReplicaOf returns the Replica that has a name, which may be empty.
func ReplicaOf(name string) Replica {
	if name == "" {
		return 0
	}
	return max(Replica(xxhash.Sum64String(name)), 1)
}

// Records is encoded exemplars, one after another. It is always well formed.
type Records []byte

// The offsets of a record's fields.
const (
	valueAt   = 8
	replicaAt = 16
	lengthAt  = 20
	labelsAt  = 22
)

// Append adds an exemplar whose labels are within MaxLabelBytes.
func (rs Records) Append(e Exemplar, from Replica) Records {
	start := len(rs)
	rs = binary.LittleEndian.AppendUint64(rs, uint64(e.T))
	rs = wire.AppendFloat(rs, e.V)
	rs = binary.LittleEndian.AppendUint32(rs, uint32(from))
	rs = wire.AppendLabels(append(rs, 0, 0), e.Labels)
	binary.LittleEndian.PutUint16(rs[start+lengthAt:], uint16(len(rs)-start-labelsAt))
	return rs
}

// All decodes the records.
func (rs Records) All() iter.Seq[Exemplar] {
	return func(yield func(Exemplar) bool) {
		for rest := rs; len(rest) > 0; rest = rest.tail() {
			r := rest.head()
			if !yield(Exemplar{T: r.time(), V: r.value(), Labels: wire.NewReader(r.labels()).Labels()}) {
				return
			}
		}
	}
}

func (rs Records) headSize() int { return labelsAt + int(binary.LittleEndian.Uint16(rs[lengthAt:])) }
func (rs Records) head() record  { return record(rs[:rs.headSize()]) }
func (rs Records) tail() Records { return rs[rs.headSize():] }

func wellFormed(rs Records) bool {
	for ; len(rs) > 0; rs = rs.tail() {
		if len(rs) < labelsAt || len(rs) < rs.headSize() {
			return false
		}
		r := wire.NewReader(rs.head().labels())
		r.SkipLabels()
		if r.Done() != nil {
			return false
		}
	}
	return true
}

// record is one encoded exemplar.
type record []byte

func (r record) time() int64      { return int64(binary.LittleEndian.Uint64(r)) }
func (r record) value() float64   { return math.Float64frombits(binary.LittleEndian.Uint64(r[valueAt:])) }
func (r record) replica() Replica { return Replica(binary.LittleEndian.Uint32(r[replicaAt:])) }
func (r record) labels() []byte   { return r[labelsAt:] }

// compare orders records by time, value and labels. The sender does not count.
func (r record) compare(o record) int {
	if order := cmp.Compare(r.time(), o.time()); order != 0 {
		return order
	}
	return r.compareContent(o)
}

// compareFully is compare with no ties between different records, so that every replica of a shard sorts alike.
func (r record) compareFully(o record) int {
	if order := r.compare(o); order != 0 {
		return order
	}
	return bytes.Compare(r, o)
}

func (r record) compareContent(o record) int {
	return cmp.Or(cmp.Compare(r.value(), o.value()), bytes.Compare(r.labels(), o.labels()))
}

// twinReach is how far apart two replicas' scrapes of one exemplar can be, in milliseconds: the longest interval in common use.
// Beyond that, equal labels and values are two events, such as two increments of a counter in one long trace.
const twinReach = 300_000

// earliestTwin returns the least time that a twin of a record at t can have.
func earliestTwin(t int64) int64 { return max(t, math.MinInt64+twinReach) - twinReach }

// isTwinOf reports whether two replicas have scraped one exemplar. If its target gives no time, each replica adds its own.
func (r record) isTwinOf(o record) bool {
	if r.replica() == 0 || o.replica() == 0 || r.replica() == o.replica() {
		return false
	}
	hasLabels := len(r.labels()) > 1
	isNear := max(r.time()-o.time(), o.time()-r.time()) <= twinReach
	return hasLabels && isNear && r.compareContent(o) == 0
}

// repeats reports whether r equals the record before its place in a list, or is the twin of a neighbour. Either may be nil.
func (r record) repeats(before, after record) bool {
	if before != nil && (before.compare(r) == 0 || before.isTwinOf(r)) {
		return true
	}
	return after != nil && after.isTwinOf(r)
}

// Series is some exemplars of one series.
type Series struct {
	Labels  labels.Labels
	Records Records
}

// Compare orders series by their labels.
func (s Series) Compare(o Series) int { return labels.Compare(s.Labels, o.Labels) }

// Size is about the memory that s takes.
func (s Series) Size() int { return int(s.Labels.ByteSize()) + cap(s.Records) }

// Append encodes s.
func (s Series) Append(dst []byte) []byte {
	return append(wire.AppendLabels(dst, s.Labels), s.Records...)
}

// ReadSeries reads all that is left of r. The records share its memory.
func ReadSeries(r *wire.Reader) Series {
	lset := r.Labels()
	return Series{Labels: lset, Records: readRecords(r)}
}

// SkipSeries checks what ReadSeries would read, and allocates nothing.
func SkipSeries(r *wire.Reader) {
	r.SkipLabels()
	readRecords(r)
}

func readRecords(r *wire.Reader) Records {
	rs := Records(r.Rest())
	if !wellFormed(rs) {
		r.Failf("a malformed exemplar")
		return nil
	}
	return rs
}
