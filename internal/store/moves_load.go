package store

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy"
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

// movedSeries is what moves with a series or a stream besides its samples.
type movedSeries struct {
	define      int         // the index of its labels in the entry
	ended       bool        // it has retired, and no later slice has samples of it
	loaded      bool        // its newest sample came from a restore or an import
	writers     []byte      // its writers.Series, or empty
	owner       []byte      // its former owner, or empty
	sources     movedRecord // of legacy.SourcesOf
	withdrawals movedRecord // of legacy.WithdrawalsOf
}

// movedRecord is part of a record that an earlier release kept beside a series. It ascends in time.
type movedRecord struct {
	times  []int64
	values []float64
}

func (r *movedRecord) read(from *wire.Reader) {
	r.times = append(r.times, from.Varint())
	r.values = append(r.values, from.Float())
}

func (r movedRecord) append(dst []byte, field wire.Field) []byte {
	for i, t := range r.times {
		dst = field.Append(dst, func(dst []byte) []byte {
			return binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, t), math.Float64bits(r.values[i]))
		})
	}
	return dst
}

// The fields of a movedSeries.
const (
	movedDefine  wire.Field = 1
	movedEnded   wire.Field = 2
	movedLoaded  wire.Field = 3
	movedWriters wire.Field = 4
	movedSource  wire.Field = 5 // repeated
	movedOwner   wire.Field = 6

	movedWithdrawal wire.Field = 85 // repeated
)

func (m *movedSeries) isEmpty() bool {
	return !m.ended && !m.loaded && len(m.writers)+len(m.owner)+len(m.sources.times)+len(m.withdrawals.times) == 0
}

func (m *movedSeries) append(dst []byte) []byte {
	dst = movedDefine.AppendUint(dst, uint64(m.define))
	dst = movedEnded.AppendBool(dst, m.ended)
	dst = movedLoaded.AppendBool(dst, m.loaded)
	dst = movedWriters.AppendBytes(dst, m.writers)
	dst = movedOwner.AppendBytes(dst, m.owner)
	dst = m.sources.append(dst, movedSource)
	return m.withdrawals.append(dst, movedWithdrawal)
}

func readMovedSeries(r *wire.Reader) (m movedSeries) {
	for f := range r.Fields() {
		switch f {
		case movedDefine:
			m.define = int(r.Uvarint() & math.MaxInt32)
		case movedEnded:
			m.ended = r.Bool()
		case movedLoaded:
			m.loaded = r.Bool()
		case movedWriters:
			m.writers = r.Rest()
		case movedOwner:
			m.owner = r.Rest()
		case movedSource:
			m.sources.read(r)
		case movedWithdrawal:
			m.withdrawals.read(r)
		default:
			r.Skip(f)
		}
	}
	return m
}

// load is the decoded Samples of a widen.Load.
type load struct {
	entry    []byte
	series   []movedSeries
	suspects suspect.Table
	packed   packedFloats
}

func decodeLoad(data []byte) (l load, _ error) {
	r := wire.NewReader(data)
	for f := range r.Fields() {
		switch f {
		case loadEntry:
			l.entry = r.Rest()
		case loadSeries:
			l.series = append(l.series, readMovedSeries(r))
		case loadRecords:
			l.packed.records = r.Rest()
		case loadIndex:
			l.packed.index = r.Rest()
		case loadSuspects:
			l.suspects = suspect.ReadTable(r)
		default:
			r.Skip(f)
		}
	}
	return l, r.Done()
}

// decodeEntry gives the entry with all of its samples, packed or not.
func (l load) decodeEntry(b *batch.Batch) error {
	if err := b.Decode(l.entry); err != nil {
		return err
	}
	return l.packed.unpack(b)
}

// NewInLoad returns the weight of the series that the Samples of a widen.Load would add to the live ones.
func (sh *Shard) NewInLoad(samples []byte) (weight int64) {
	var b batch.Batch
	if l, err := decodeLoad(samples); err != nil || b.Decode(l.entry) != nil {
		return 0
	}
	for _, lset := range b.Defines {
		if sh.NeedsRoom(lset) {
			weight += Weight(lset)
		}
	}
	return weight
}

// storeLoad carries out widen.StoreSamples for the step in outer. It returns false if anything could not be stored as the source
// has it. With merges it carries out widen.MergeSamples. The caller holds mu.
func (sh *Shard) storeLoad(samples []byte, outer *batch.Batch, merges bool) bool {
	l, err := decodeLoad(samples)
	if err != nil {
		return false
	}
	sh.suspects.Absorb(l.suspects)
	if len(l.entry) == 0 {
		return true
	}
	x := sh.store.scratch.Get().(*scratch)
	defer sh.store.scratch.Put(x)
	b, res := &x.batch, &x.result
	if l.decodeEntry(b) != nil || !holdsOnly(b, outer.Step.Metric) {
		return false
	}
	b.Stamped = outer.Stamped
	b.Stamp = outer.Stamp
	b.Evidence = outer.Evidence
	b.ExemplarRoom = outer.ExemplarRoom
	res.Reset()
	sh.write(x, res)
	sh.applyExemplars(b)
	isLost := func(x batch.Reject) bool { return x.Cause != batch.TooOld && (!merges || x.Cause != batch.Conflict) }
	if slices.ContainsFunc(res.Rejects, isLost) {
		return false
	}
	if merges { // What the source knew of a series' senders is out of date.
		for i, m := range l.series {
			l.series[i] = movedSeries{define: m.define, ended: m.ended, sources: m.sources, withdrawals: m.withdrawals}
		}
	}
	return sh.adoptSeries(l.series, res.Refs)
}

// holdsOnly reports whether an entry can change no metric but the given one.
func holdsOnly(b *batch.Batch, metric string) bool {
	foreign := func(lset labels.Labels) bool { return lset.Get(segment.NameLabel) != metric }
	byRef := slices.ContainsFunc(b.Floats, func(f batch.Float) bool { return !f.Ref.Provisional() }) ||
		slices.ContainsFunc(b.Histograms, func(h batch.Histogram) bool { return !h.Ref.Provisional() })
	return !byRef && len(b.Runs) == 0 && !slices.ContainsFunc(b.Defines, foreign)
}

// adoptSeries follows the samples of a Load, whose defines have got refs.
func (sh *Shard) adoptSeries(list []movedSeries, refs []batch.Ref) bool {
	for _, ref := range refs {
		if sh.live.byRef(ref) != nil {
			sh.legacy.DropOwner(ref.Slot()) // The source may have, since the last Load.
			sh.arrivals.forget(ref.Slot())  // A copy is no sign of a sender that is behind.
		}
	}
	old := new(entryView).begin(sh, nil, 0)
	var ended []uint32
	for _, m := range list {
		if m.define >= len(refs) || sh.live.byRef(refs[m.define]) == nil {
			return false
		}
		slot := refs[m.define].Slot()
		s := sh.live.at(slot)
		if len(m.writers) > 0 && !sh.writers.Import(slot, m.writers) {
			return false
		}
		if len(m.owner) > 0 && !sh.legacy.ImportOwner(slot, m.owner) {
			return false
		}
		if m.loaded {
			sh.markLoaded(slot, s.newest)
		}
		old.AdoptRecord(legacy.SourcesOf(s.key), m.sources.times, m.sources.values)
		old.AdoptRecord(legacy.WithdrawalsOf(s.key), m.withdrawals.times, m.withdrawals.values)
		if m.ended && !s.is(aStream) {
			ended = append(ended, slot)
		}
	}
	if len(ended) > 0 {
		slices.Sort(ended)
		sh.cull(slices.Compact(ended))
	}
	return true
}
