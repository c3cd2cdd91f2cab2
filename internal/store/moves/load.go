package moves

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
)

// The fields of a widen.Load's Samples.
const (
	loadEntry    wire.Field = 1 // of package batch, with defines, samples and exemplars
	loadSeries   wire.Field = 2 // repeated
	loadSuspects wire.Field = 3
	loadRecords  wire.Field = 4 // of packedFloats
	loadIndex    wire.Field = 5
)

// Series is what moves with a series or a stream besides its samples.
type Series struct {
	Define      int    // the index of its labels in the entry
	Ended       bool   // it has retired, and no later slice has samples of it
	Loaded      bool   // its newest sample came from a restore or an import
	Writers     []byte // its writers.Series, or empty
	Owner       []byte // its former owner, or empty
	Sources     Record // of legacy.SourcesOf
	Withdrawals Record // of legacy.WithdrawalsOf
}

// Record is part of a record that an earlier release kept beside a series. It ascends in time.
type Record struct {
	Times  []int64
	Values []float64
}

func (r *Record) read(from *wire.Reader) {
	r.Times = append(r.Times, from.Varint())
	r.Values = append(r.Values, from.Float())
}

func (r Record) append(dst []byte, field wire.Field) []byte {
	for i, t := range r.Times {
		dst = field.Append(dst, func(dst []byte) []byte {
			return binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, t), math.Float64bits(r.Values[i]))
		})
	}
	return dst
}

// The fields of a Series.
const (
	movedDefine  wire.Field = 1
	movedEnded   wire.Field = 2
	movedLoaded  wire.Field = 3
	movedWriters wire.Field = 4
	movedSource  wire.Field = 5 // repeated
	movedOwner   wire.Field = 6

	movedWithdrawal wire.Field = 85 // repeated
)

func (m *Series) isEmpty() bool {
	return !m.Ended && !m.Loaded && len(m.Writers)+len(m.Owner)+len(m.Sources.Times)+len(m.Withdrawals.Times) == 0
}

func (m *Series) append(dst []byte) []byte {
	dst = movedDefine.AppendUint(dst, uint64(m.Define))
	dst = movedEnded.AppendBool(dst, m.Ended)
	dst = movedLoaded.AppendBool(dst, m.Loaded)
	dst = movedWriters.AppendBytes(dst, m.Writers)
	dst = movedOwner.AppendBytes(dst, m.Owner)
	dst = m.Sources.append(dst, movedSource)
	return m.Withdrawals.append(dst, movedWithdrawal)
}

func readMovedSeries(r *wire.Reader) (m Series) {
	for f := range r.Fields() {
		switch f {
		case movedDefine:
			m.Define = int(r.Uvarint() & math.MaxInt32)
		case movedEnded:
			m.Ended = r.Bool()
		case movedLoaded:
			m.Loaded = r.Bool()
		case movedWriters:
			m.Writers = r.Rest()
		case movedOwner:
			m.Owner = r.Rest()
		case movedSource:
			m.Sources.read(r)
		case movedWithdrawal:
			m.Withdrawals.read(r)
		default:
			r.Skip(f)
		}
	}
	return m
}

// Load is the decoded Samples of a widen.Load.
type Load struct {
	entry    []byte
	Series   []Series
	Suspects suspect.Table
	packed   packedFloats
}

// DecodeLoad reads what Slice.Copy has made.
func DecodeLoad(data []byte) (l Load, _ error) {
	r := wire.NewReader(data)
	for f := range r.Fields() {
		switch f {
		case loadEntry:
			l.entry = r.Rest()
		case loadSeries:
			l.Series = append(l.Series, readMovedSeries(r))
		case loadRecords:
			l.packed.records = r.Rest()
		case loadIndex:
			l.packed.index = r.Rest()
		case loadSuspects:
			l.Suspects = suspect.ReadTable(r)
		default:
			r.Skip(f)
		}
	}
	return l, r.Done()
}

// DecodeEntry gives the entry with all of its samples, packed or not.
func (l Load) DecodeEntry(b *batch.Batch) error {
	if err := b.Decode(l.entry); err != nil {
		return err
	}
	return l.packed.unpack(b)
}

// Defines returns the series and streams in the Samples of a widen.Load, or none if those do not decode.
func Defines(samples []byte) []labels.Labels {
	var b batch.Batch
	if l, err := DecodeLoad(samples); err != nil || b.Decode(l.entry) != nil {
		return nil
	}
	return b.Defines
}

// IsEmpty reports whether the Load has no entry.
func (l Load) IsEmpty() bool { return len(l.entry) == 0 }

// Open is DecodeEntry for the Load of the step in outer, whose stamp and evidence b takes. It returns false if the entry does not
// decode, or could change another metric.
func (l Load) Open(b, outer *batch.Batch) bool {
	if l.DecodeEntry(b) != nil || !holdsOnly(b, outer.Step.Metric) {
		return false
	}
	b.Stamped = outer.Stamped
	b.Stamp = outer.Stamp
	b.Evidence = outer.Evidence
	b.ExemplarRoom = outer.ExemplarRoom
	return true
}

// Accept takes the result of writing the entry, and returns false if that has lost a sample. With merges the target has been written
// since the source was, so its own samples win, and Series loses what the source knew of their senders.
func (l Load) Accept(res *batch.Result, merges bool) bool {
	if merges {
		for i, m := range l.Series {
			l.Series[i] = Series{Define: m.Define, Ended: m.Ended, Sources: m.Sources, Withdrawals: m.Withdrawals}
		}
	}
	isLost := func(x batch.Reject) bool { return x.Cause != batch.TooOld && (!merges || x.Cause != batch.Conflict) }
	return !slices.ContainsFunc(res.Rejects, isLost)
}

// holdsOnly reports whether an entry can change no metric but the given one.
func holdsOnly(b *batch.Batch, metric string) bool {
	foreign := func(lset labels.Labels) bool { return lset.Get(segment.NameLabel) != metric }
	byRef := slices.ContainsFunc(b.Floats, func(f batch.Float) bool { return !f.Ref.Provisional() }) ||
		slices.ContainsFunc(b.Histograms, func(h batch.Histogram) bool { return !h.Ref.Provisional() })
	return !byRef && len(b.Runs) == 0 && !slices.ContainsFunc(b.Defines, foreign)
}
