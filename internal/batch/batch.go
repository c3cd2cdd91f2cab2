// Package batch defines the bytes of the write path: the entry that a gateway
// builds for one shard, the frame that carries entries to a node, and the reply.
//
// An entry is appended to the shard's log unchanged, and every replica decodes
// it to the same Batch. Decoders accept any input without panicking and allocate
// in proportion to its size. They check structure only: the gateway validates
// labels and histograms before it builds an entry. docs/internals/formats/batch.md gives
// the layout.
package batch

import (
	"errors"
	"fmt"
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/wire"
)

// version is written. Entries of 0.3.0 have version 3. Those of oldestVersion, which lacks the last two kinds, are read too.
const version, oldestVersion = 4, 2

// The second byte of an entry.
const (
	kindSamples = iota
	kindSweep
	kindPaired
	kindDeletion
	kindNews
	kindUpkeep
	kindStamped
)

// ProvisionalGen is the generation of the refs that Builder.Define returns. A
// store must never give it to a series.
const ProvisionalGen = math.MaxUint32

// Ref names a series within one shard. The store chooses it and must never give
// a committed ref to another series. That holds even if the shard goes back to an
// earlier state, since a generation includes the epoch and the salt of the defining entry.
type Ref uint64

// MakeRef joins a slot and its generation.
func MakeRef(slot, gen uint32) Ref { return Ref(gen)<<32 | Ref(slot) }

// Slot is the store's index of the series or, if the ref is provisional, an
// index into Batch.Defines.
func (r Ref) Slot() uint32 { return uint32(r) }

// Gen tells apart the series that have used one slot.
func (r Ref) Gen() uint32 { return uint32(r >> 32) }

// Provisional reports whether r stands for Defines[r.Slot()] of its own batch.
func (r Ref) Provisional() bool { return r.Gen() == ProvisionalGen }

// Float is one float sample, or a stale marker.
type Float struct {
	Ref Ref
	T   int64
	V   float64
}

// Histogram is one native histogram sample. Exactly one of H and FH is set.
type Histogram struct {
	Ref Ref
	T   int64
	H   *histogram.Histogram
	FH  *histogram.FloatHistogram
}

// Metadata describes the metric family Name.
type Metadata struct {
	Name string
	metadata.Metadata
}

// Batch is a decoded entry. It shares no memory with the entry, and the labels,
// histograms and strings in it may be kept after the next Decode.
type Batch struct {
	// Defines may repeat a label set, or hold one that the shard already knows.
	Defines []labels.Labels
	// encoded stands in for Defines after DecodeLazily.
	encoded  encodedDefines
	unpacker unpacker
	// A provisional ref in Floats or Histograms is always within Defines.
	Floats     []Float
	Histograms []Histogram
	Metadata   []Metadata
	Exemplars  []exemplar.Series
	// ExemplarRoom is added by the primary.
	ExemplarRoom ExemplarRoom
	// Horizon, unless its Index is 0, comes with an Upkeep. Evidence is what the primary's store has found of the samples before the horizon.
	Horizon  Horizon
	Evidence []byte
	// Runs is empty unless some sample is from a replica of a pair. Then it covers all the samples.
	Runs   []Run
	claims []Claim     // those of Runs point here
	reader wire.Reader // of Decode, which would otherwise allocate one
	// Pins are for the widened metrics that the entry names. A deletion has them in Deletion.Pins as well.
	Pins []widen.Pin

	// Released says that 0.2.0 wrote the entry, and has applied it by its own rules on some copies.
	Released bool
	// Legacy says that a release up to 0.3.0 did. Those chose among the replicas of a pair as they wrote.
	Legacy bool
	// Stamped is false for a primary's own entries, and in the logs of 0.2.0.
	Stamped bool
	Stamp   Stamp

	// Sweep marks an entry that holds only Floor, the new retention floor.
	Sweep bool
	Floor int64
	// Upkeep, if set, is all that the entry holds.
	Upkeep *Upkeep
	// Deletion, if set, is all that the entry holds.
	Deletion *Deletion
	// News, if set, is all that the entry holds.
	News []placement.Pod
	// Registers, if set, is all that the entry holds.
	Registers []register.Put
	// Step, if set, is all that the entry holds.
	Step *widen.Entry
}

// News returns the entry that tells one of placement.NewsShards of pods that have been given series.
func News(pods []placement.Pod) []byte { return placement.AppendPods([]byte{version, kindNews}, pods) }

// Decode replaces b with the contents of entry, reusing b's slices.
func (b *Batch) Decode(entry []byte) error { return b.decode(entry, false) }

// DecodeLazily is Decode that leaves Defines empty, for a caller that needs only EncodedDefines. Building the label sets would be a
// sixth of a new series' cost.
func (b *Batch) DecodeLazily(entry []byte) error { return b.decode(entry, true) }

func (b *Batch) decode(entry []byte, lazily bool) error {
	encoded := encodedDefines{lazily: lazily, list: b.encoded.list[:0], text: b.encoded.text[:0]}
	*b = Batch{Defines: b.Defines[:0], encoded: encoded, unpacker: b.unpacker, Floats: b.Floats[:0], Histograms: b.Histograms[:0], Metadata: b.Metadata[:0], Exemplars: b.Exemplars[:0], Runs: b.Runs[:0], claims: b.claims[:0]}
	b.reader = *wire.NewReader(entry)
	_, err := walk(&b.reader, entry, b)
	b.reader = wire.Reader{}
	return err
}

// Check returns the number of series that entry defines, and an error exactly
// when Decode would. It allocates nothing for known series' floats.
func Check(entry []byte) (defines int, err error) {
	outline, err := Inspect(entry)
	return outline.Defines, err
}

// Outline is what a primary must know of an entry before it logs it.
type Outline struct {
	Defines      int
	LabelBytes   int // of those, once decoded
	HasExemplars bool
	HasMetadata  bool
}

// Inspect is Check with a fuller result.
func Inspect(entry []byte) (Outline, error) { return walk(wire.NewReader(entry), entry, nil) }

// IsNews reports whether an entry is from News.
func IsNews(entry []byte) bool { return len(entry) > 1 && entry[1] == kindNews }

// MayDefine reports whether entry, which need not be checked, may define a series.
func MayDefine(entry []byte) bool {
	return len(entry) > 2 && entry[1] != kindNews && entry[1] != kindFloats && entry[2] != 0
}

// IsPlainFloats reports whether entry, which has been checked, has packed floats of known series and nothing else.
func IsPlainFloats(entry []byte) bool {
	r := wire.NewReader(entry)
	if kind, _, _ := readKind(r); kind != kindFloats {
		return false
	}
	r.Bytes()
	return r.Len() == 0
}

// PrimaryOnly reports whether entry is of a kind that no gateway may send.
func PrimaryOnly(entry []byte) bool {
	return len(entry) >= 2 && (entry[1] == kindSweep || entry[1] == kindUpkeep || entry[1] == kindStamped)
}

// readKind reads an entry's header, and the stamp if there is one.
func readKind(r *wire.Reader) (kind byte, s Stamp, stamped bool) {
	header := func() byte {
		if v := r.Byte(); v < oldestVersion || v > version {
			r.Failf("format version %d, expected %d", v, version)
		}
		return r.Byte()
	}
	kind = header()
	if kind != kindStamped {
		return kind, s, false
	}
	s = readStamp(r)
	return header(), s, true
}

// walk validates entry, which r reads, and, unless b is nil, appends its contents to b.
func walk(r *wire.Reader, entry []byte, b *Batch) (_ Outline, err error) {
	var hasMetadata bool
	var defines, labelBytes int
	kind, stamp, stamped := readKind(r)
	if b != nil {
		b.Stamp = stamp
		b.Stamped = stamped
		b.Released = len(entry) > 0 && entry[0] == oldestVersion
		b.Legacy = len(entry) > 0 && entry[0] < version
	}
	switch kind {
	case kindUpkeep:
		u := readUpkeep(r)
		if b != nil {
			b.Upkeep = u
		}
	case kindSweep:
		floor := r.Varint()
		if b != nil {
			b.Sweep = true
			b.Floor = floor
		}
	case kindDeletion:
		d := readDeletion(r)
		if b != nil {
			b.Deletion = d
		}
	case kindNews:
		pods := placement.ReadPods(r)
		if b != nil {
			b.News = pods
		}
	case kindRegisters:
		puts := register.ReadPuts(r)
		if b != nil {
			b.Registers = puts
		}
	case kindStep:
		step := readStep(r)
		if b != nil {
			b.Step = step
		}
	case kindFloats:
		into := b
		if b == nil {
			into = new(Batch)
		}
		into.Floats, err = into.unpacker.appendFloats(into.Floats, r.Bytes())
	case kindSamples, kindPaired:
		var floats, histograms int
		defines, labelBytes = readDefines(r, b)
		floats, histograms, err = readSamples(r, defines, b)
		hasMetadata = readMetadata(r, b)
		if kind == kindPaired {
			readRuns(r, floats, histograms, b)
		}
	default:
		r.Fail(wire.Unsupported("an entry kind (%d)", kind))
	}
	hasExemplars := readSections(r, b)
	if err = errors.Join(err, r.Done()); err != nil {
		return Outline{}, fmt.Errorf("batch entry: %w", err)
	}
	return Outline{defines, labelBytes, hasExemplars, hasMetadata}, nil
}

func readSamples(r *wire.Reader, defines int, b *Batch) (floats, histograms int, err error) {
	if floats, err = readFloats(r.Bytes(), defines, b); err != nil {
		return 0, 0, fmt.Errorf("floats: %w", err)
	}
	histograms = r.Count()
	for n := histograms; n > 0 && r.Err() == nil; n-- {
		h, ok := ReadHistogram(r)
		if !ok || (h.Ref.Provisional() && int(h.Ref.Slot()) >= defines) {
			return 0, 0, fmt.Errorf("histograms: %w", wire.ErrMalformed)
		}
		if b != nil {
			b.Histograms = append(b.Histograms, h)
		}
	}
	return floats, histograms, nil
}

func readMetadata(r *wire.Reader, b *Batch) (hasAny bool) {
	count := r.Count()
	for n := count; n > 0 && r.Err() == nil; n-- {
		name := r.Bytes()
		kind := r.Bytes()
		unit := r.Bytes()
		help := r.Bytes()
		if b != nil {
			md := metadata.Metadata{Type: model.MetricType(kind), Unit: string(unit), Help: string(help)}
			b.Metadata = append(b.Metadata, Metadata{Name: string(name), Metadata: md})
		}
	}
	return count > 0
}
