package batch

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/wire"
)

// Claim is what a gateway tells a shard about the OTLP samples of one run. Package store/writers has the rules that use it.
type Claim struct {
	Act    Act
	Traits Traits
	// Mended asks for the results of level.Mended: an end is a guess that a point can refute, and the answer may be Apart.
	Mended bool
	// ReachesOld is for a Mended EndFormer, from level.Repaired on. The series is ended even if its samples are only in the bucket.
	ReachesOld bool
	// Variant is a hash of what tells two OTLP streams apart and reaches no label, such as the spelling of a name. 0 is unknown.
	// For a Mended EndFormer it is the Fingerprint of the point that has the new name.
	Variant uint32
	// Start is the point's start time in Unix nanoseconds, or 0.
	Start int64
	// Since is set only if Mended, in milliseconds, and 0 is unknown. For Offer it is when the point's process began. For EndFormer
	// it is cluster.Levels.Upgraded.
	Since int64
	// Labels is set only for EndOtherVersions.
	Labels labels.Labels
}

// Act says what a shard does with the samples of a Claim. Only Offer stores them.
type Act uint8

const (
	// Offer stores a sample, unless the shard answers Beside.
	Offer Act = iota
	// Doubt records that the sample's series may have had a second writer at the sample's time.
	Doubt
	// EndFormer puts a stale marker in a series that an earlier release named. See EndOfFormer.
	EndFormer
	// EndOtherVersions puts a stale marker in each series that differs from Labels only in its scope's version or
	// schema, and has had no sample since Start or, if the claim is Mended, has missed an export. The sample's ref is 0.
	EndOtherVersions

	acts // is added to that of a Mended claim, when it is encoded

	// NoteSource records the float as the source that 0.3.0 gave the stored sample at its time. It is from level.Mended on, and is never Mended.
	NoteSource Act = 120
	// endOld is how an EndFormer with ReachesOld is encoded.
	endOld Act = 80
)

// Traits is a set of facts about a point and its sender.
type Traits uint8

const (
	// Anonymous means that other processes may have an equal resource, so start times must tell them apart.
	Anonymous Traits = 1 << iota
	// TrueStart means that Start is when the process began to count, and is no collector's estimate.
	TrueStart
	// Located means that the resource names a host, pod or container.
	Located
	// Scraped means that a collector's Prometheus receiver made the point.
	Scraped
	// Report marks a series that such a receiver adds to each scrape, such as up.
	Report
	// Monotonic marks a count that falls only when its process restarts.
	Monotonic
	// NameInUse is for EndFormer. It means that other senders may still get the former name.
	NameInUse
	// Ownerless is for a Mended EndFormer. Only 0.1.0 gave the point that name, so a series with a recorded owner is another's.
	Ownerless
)

// Has reports whether c has all the traits.
func (c *Claim) Has(traits Traits) bool { return c.Traits&traits == traits }

// MaySetApart reports whether the shard may answer Beside.
func (c *Claim) MaySetApart() bool { return c.Has(Anonymous) && c.Start != 0 }

// IsBare reports whether c says nothing of its writer.
func (c *Claim) IsBare() bool { return c.Start == 0 && c.Variant == 0 }

// ScopeNameLabel names a point's scope.
const ScopeNameLabel = "otel_scope_name"

// The labels that a scope's upgrade changes.
const (
	ScopeVersionLabel = "otel_scope_version"
	ScopeSchemaLabel  = "otel_scope_schema_url"
)

// ProcessLabel is added to the series of a process that got Beside, as in otel_stream="2026-03-01T09:30:00.000015Z".
// The series stays on its shard.
func ProcessLabel(start int64) labels.Label {
	return labels.Label{Name: placement.ProcessLabel, Value: time.Unix(0, start).UTC().Format(time.RFC3339Nano)}
}

// EndOfFormer returns the claim and the value of a float that ends a series at the float's time, if a query would find
// the series then. Start and the value hold the series' key, and the float's ref is 0. A live series answers Found.
func EndOfFormer(former labels.Labels, traits Traits) (*Claim, float64) {
	hi, lo := wire.SeriesKey(former)
	return &Claim{Act: EndFormer, Traits: traits, Start: int64(hi)}, math.Float64frombits(lo)
}

// Fingerprint is a hash of a float, or of a native histogram's count. It is never 0.
func Fingerprint(level float64) uint32 {
	const golden = 0x9e3779b97f4a7c15
	return max(uint32(math.Float64bits(level)*golden>>32), 1)
}

// FormerKey is the inverse of EndOfFormer.
func (c *Claim) FormerKey(v float64) (hi, lo uint64) { return uint64(c.Start), math.Float64bits(v) }

// HasClaims reports whether any of b's runs has a Claim.
func (b *Batch) HasClaims() bool { return len(b.claims) > 0 }

// claimFlag, among a run's flags, says that a Claim follows.
const claimFlag = 128

func (c *Claim) append(dst []byte) []byte {
	act := c.Act
	if c.Mended {
		act += acts
	}
	if c.ReachesOld {
		act = endOld
	}
	dst = append(dst, byte(act), byte(c.Traits))
	dst = binary.AppendUvarint(dst, uint64(c.Variant))
	dst = binary.AppendVarint(dst, c.Start)
	if c.Mended {
		dst = binary.AppendVarint(dst, c.Since-c.Start/int64(time.Millisecond))
	}
	if c.Act == EndOtherVersions {
		dst = wire.AppendLabels(dst, c.Labels)
	}
	return dst
}

// readClaim returns a claim that lasts until b is decoded again. If b is nil, it only checks the bytes.
func readClaim(r *wire.Reader, b *Batch) *Claim {
	act := Act(r.Byte())
	reachesOld := act == endOld
	if reachesOld {
		act = EndFormer + acts
	}
	if act >= 2*acts && act != NoteSource {
		r.Fail(wire.Unsupported("a claim's act (%d)", act))
	}
	c := Claim{Act: act, ReachesOld: reachesOld, Traits: Traits(r.Byte()), Variant: uint32(r.Uvarint()), Start: r.Varint()}
	if act >= acts && act != NoteSource {
		c.Act -= acts
		c.Mended = true
		c.Since = r.Varint() + c.Start/int64(time.Millisecond)
	}
	hasLabels := c.Act == EndOtherVersions
	if b == nil {
		if hasLabels {
			r.SkipLabels()
		}
		return nil
	}
	if hasLabels {
		c.Labels = r.Labels()
	}
	b.claims = append(b.claims, c)
	return &b.claims[len(b.claims)-1]
}
