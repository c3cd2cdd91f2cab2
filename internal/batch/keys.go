package batch

import (
	"encoding/binary"
	"slices"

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
	// Time is to be added to that of each float in the frame, so that an entry need not spell out its first.
	Time    int64
	Checks  []uint64 // by group
	Lessons []Lesson
	Lookup  *Lookup // or nil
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
	frameTime   wire.Field = 644
)

// Append extends an encoded Frame.
func (k *Keys) Append(dst []byte) []byte {
	dst = frameChecks.Append(dst, func(dst []byte) []byte { return appendList(dst, k.Checks, binary.AppendUvarint) })
	dst = frameTime.AppendInt(dst, k.Time)
	for i := range k.Lessons {
		dst = frameLesson.Append(dst, k.Lessons[i].append)
	}
	if k.Lookup != nil {
		dst = frameLookup.Append(dst, k.Lookup.append)
	}
	return dst
}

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

// replyPlain has consecutive outcomes that are plain. It answers only a keyed frame.
const replyPlain wire.Field = 643 // repeated

// Beside a plain outcome's epoch.
const plainUnlisted, plainFence, plainFlagBits = 1, 2, 2

// isPlain reports whether an outcome says no more than where the entry has committed, and under which fence.
func (o *Outcome) isPlain() bool {
	r := &o.Result
	hasLists := len(r.Refs)+len(r.Rejects)+len(r.Grids) > 0
	hasResult := hasLists || r.Limit != 0 || r.Fenced || r.Verdict != 0 || r.Step.OK || r.Step.Pending
	hasMore := o.Sent != 0 || o.Barred || o.Recall != 0 || o.Epoch > o.Position.Epoch
	return o.Status == Committed && !hasResult && !hasMore
}

// AppendPacked is Append in half the room, for the reply to a keyed frame.
func (r Reply) AppendPacked(dst []byte) []byte {
	const usualOutcome = 6 // bytes
	dst = slices.Grow(dst, 64+usualOutcome*len(r))
	for i := 0; i < len(r); {
		if !r[i].isPlain() {
			dst = replyOutcome.Append(dst, r[i].append)
			i++
			continue
		}
		dst = replyPlain.Append(dst, func(dst []byte) []byte {
			for ; i < len(r) && r[i].isPlain(); i++ {
				dst = r[i].appendPlain(dst)
			}
			return dst
		})
	}
	return dst
}

func (o *Outcome) appendPlain(dst []byte) []byte {
	head := uint64(o.Position.Epoch) << plainFlagBits
	if o.Result.Unlisted {
		head |= plainUnlisted
	}
	if o.Fence != 0 {
		head |= plainFence
	}
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, head), o.Position.Index)
	if o.Fence != 0 {
		dst = binary.AppendUvarint(dst, o.Fence)
	}
	return dst
}

func (o *Outcome) readPlain(in *wire.Reader) {
	head := in.Uvarint()
	o.Status = Committed
	o.Epoch = uint32(head >> plainFlagBits)
	o.Position = cluster.Position{Epoch: o.Epoch, Index: in.Uvarint()}
	o.Result.Unlisted = head&plainUnlisted != 0
	if head&plainFence != 0 {
		o.Fence = in.Uvarint()
	}
}

// StoredNothing reports whether a Committed entry of a keyed frame was not logged, since all of its samples are to be sent again.
func (o *Outcome) StoredNothing() bool { return o.Position.Index == 0 && len(o.Result.Rejects) > 0 }
