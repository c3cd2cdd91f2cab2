package batch

import (
	"encoding/binary"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// SeriesKey is a hash of a series' labels. Package write/keys has the rules.
type SeriesKey struct {
	Short uint32 // never 0
	Tail  uint64
}

// KeyedRef stands for a ref in a keyed frame. group indexes Keys.Checks.
func KeyedRef(short, group uint32) Ref { return MakeRef(short, group) }

// KnownSeries is a key, and the ref that a committed define has got.
type KnownSeries struct {
	Key SeriesKey
	Ref Ref
}

// Keys makes a frame keyed: each of its refs that is not provisional is a KeyedRef. It needs level.Grown.
type Keys struct {
	Checks  []uint64 // by group
	Lessons []Lesson
}

// A Lesson lets a shard's primary resolve some series by key. A gateway sends it only once the news has told of them.
type Lesson struct {
	Shard  cluster.ShardID
	Series []KnownSeries
	// Recall, unless it is 0, is an Outcome.Recall that the news has told of.
	Recall uint32
}

// The fields that Keys adds to a Frame.
const (
	frameChecks wire.Field = 640
	frameLesson wire.Field = 641 // repeated
)

// Append extends an encoded Frame.
func (k *Keys) Append(dst []byte) []byte {
	dst = frameChecks.Append(dst, func(dst []byte) []byte { return appendList(dst, k.Checks, appendCheck) })
	for i := range k.Lessons {
		dst = frameLesson.Append(dst, k.Lessons[i].append)
	}
	return dst
}

// appendCheck spends one byte on a group that has no sample in the frame.
func appendCheck(dst []byte, check uint64) []byte { return binary.AppendUvarint(dst, check) }

func (l *Lesson) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(l.Shard))
	dst = binary.AppendUvarint(dst, uint64(l.Recall))
	return appendList(dst, l.Series, func(dst []byte, s KnownSeries) []byte {
		dst = binary.LittleEndian.AppendUint64(dst, s.Key.Tail)
		dst = binary.LittleEndian.AppendUint64(dst, uint64(s.Ref))
		return binary.AppendUvarint(dst, uint64(s.Key.Short))
	})
}

func (l *Lesson) read(in *wire.Reader) {
	l.Shard = cluster.ShardID(in.Uvarint())
	l.Recall = uint32(in.Uvarint())
	l.Series = readList(in, func(in *wire.Reader) (s KnownSeries) {
		s.Key.Tail = in.Uint64()
		s.Ref = Ref(in.Uint64())
		s.Key.Short = uint32(in.Uvarint())
		return s
	})
}

// HasOnlyFloats reports whether b is a gateway's entry with floats, no sender and nothing else.
func (b *Batch) HasOnlyFloats() bool {
	others := len(b.Defines) + len(b.Histograms) + len(b.Metadata) + len(b.Exemplars) + len(b.Runs) + len(b.Pins)
	return len(b.Floats) > 0 && others == 0
}
