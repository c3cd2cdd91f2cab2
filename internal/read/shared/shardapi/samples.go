package shardapi

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/suspect"
	"harborline.example/tidemark/internal/wire"
)

// SamplesRequest asks for the raw samples in [Start, End] of the series that match.
type SamplesRequest struct {
	Class      sched.Class
	Matchers   []*labels.Matcher
	Start, End int64
	Shards     []cluster.ShardID
	Pins       Pins
	MaxBytes   int64 // if positive, a reply that takes more memory fails with fault.KindLimit
	Share      Share
	Notes      bool // asks for Doubts and Sources
}

// Shares is how many parts a Share can tell apart.
const Shares = 1 << 32

// Share is the series whose hash is at least First and below First+Count. The zero value is all series.
type Share struct {
	First, Count uint64
	BySeries     bool // a stream has the hash of its series; it needs level.Repaired
}

// Has reports whether a series is in the share.
func (s Share) Has(lset labels.Labels) bool {
	if s.BySeries && lset.Has(batch.StreamLabel) {
		lset = labels.NewBuilder(lset).Del(batch.StreamLabel).Labels()
	}
	return s.Count == 0 || labels.StableHash(lset)%Shares-s.First < s.Count
}

// SamplesResponse holds the series of the shards whose status is OK, in no
// particular order. Series with no sample in the range are left out.
type SamplesResponse struct {
	PlanVersion uint64
	Shards      []Attest // in the request's order
	Series      []Series
	// Doubts and Sources are the floats of the claims that restore those records: batch.Doubt and batch.NoteSource.
	Doubts, Sources []Series
	Suspects        suspect.List    // as in Answer
	Grids           []*cluster.Grid // as in Answer
}

// Series is one series' samples in time order, stale markers included.
type Series struct {
	Labels labels.Labels
	T      []int64
	V      []float64
	H      []*histogram.FloatHistogram // empty, or parallel to T with nil for floats
}

// The fields of a SamplesRequest.
const (
	samplesClass      wire.Field = 1
	samplesMatchers   wire.Field = 2
	samplesStart      wire.Field = 3
	samplesEnd        wire.Field = 4
	samplesShards     wire.Field = 5
	samplesMaxBytes   wire.Field = 6
	samplesShareFirst wire.Field = 7
	samplesShareCount wire.Field = 8
	samplesPin        wire.Field = 9 // repeated
	samplesNotes      wire.Field = 120
	samplesBySeries   wire.Field = 420
)

// Append encodes the request onto b.
func (r *SamplesRequest) Append(b []byte) []byte {
	b = samplesClass.AppendUint(b, uint64(r.Class))
	b = samplesMatchers.Append(b, func(b []byte) []byte { return wire.AppendMatchers(b, r.Matchers) })
	b = samplesStart.AppendInt(b, r.Start)
	b = samplesEnd.AppendInt(b, r.End)
	b = samplesShards.Append(b, func(b []byte) []byte { return cluster.AppendShards(b, r.Shards) })
	b = samplesMaxBytes.AppendInt(b, r.MaxBytes)
	b = samplesShareFirst.AppendUint(b, r.Share.First)
	b = r.Pins.append(b, samplesPin)
	b = samplesNotes.AppendBool(b, r.Notes)
	b = samplesBySeries.AppendBool(b, r.Share.BySeries)
	return samplesShareCount.AppendUint(b, r.Share.Count)
}

// Decode replaces r with the request in b.
func (r *SamplesRequest) Decode(b []byte) error {
	*r = SamplesRequest{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case samplesClass:
			r.Class = d.class()
		case samplesMatchers:
			r.Matchers = d.Matchers()
		case samplesStart:
			r.Start = d.Varint()
		case samplesEnd:
			r.End = d.Varint()
		case samplesShards:
			r.Shards = list(d, d.shard)
		case samplesPin:
			r.Pins = append(r.Pins, d.pin())
		case samplesNotes:
			r.Notes = d.Bool()
		case samplesBySeries:
			r.Share.BySeries = d.Bool()
		case samplesMaxBytes:
			r.MaxBytes = d.Varint()
		case samplesShareFirst:
			r.Share.First = d.Uvarint()
		case samplesShareCount:
			r.Share.Count = d.Uvarint()
		default:
			d.Skip(f)
		}
	}
	return d.finish("samples request")
}

// The fields of a SamplesResponse.
const (
	sampledPlanVersion wire.Field = 1
	sampledShards      wire.Field = 2
	sampledSeries      wire.Field = 3
	sampledSuspects    wire.Field = 4
	sampledGrid        wire.Field = 5   // repeated
	sampledDoubts      wire.Field = 120 // repeated
	sampledSources     wire.Field = 121 // repeated
)

// Append encodes the response onto b.
func (r *SamplesResponse) Append(b []byte) []byte {
	b = sampledPlanVersion.AppendUint(b, r.PlanVersion)
	b = sampledSuspects.AppendBytes(b, r.Suspects.Append(nil))
	b = sampledShards.Append(b, func(b []byte) []byte { return appendAttests(b, r.Shards) })
	b = appendSeries(b, sampledSeries, r.Series)
	b = appendSeries(b, sampledDoubts, r.Doubts)
	b = appendSeries(b, sampledSources, r.Sources)
	return appendGrids(b, sampledGrid, r.Grids)
}

func appendSeries(b []byte, f wire.Field, all []Series) []byte {
	const usualSample = 11 // bytes
	for i := range all {
		b = f.AppendLarge(b, usualSample*len(all[i].T), all[i].append)
	}
	return b
}

// Decode replaces r with the response in b.
func (r *SamplesResponse) Decode(b []byte) error {
	*r = SamplesResponse{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case sampledPlanVersion:
			r.PlanVersion = d.Uvarint()
		case sampledShards:
			r.Shards = d.attests()
		case sampledSuspects:
			r.Suspects = suspect.ReadList(d.Reader)
		case sampledGrid:
			r.Grids = append(r.Grids, cluster.ReadGrid(d.Reader))
		case sampledDoubts:
			r.Doubts = append(r.Doubts, d.series())
		case sampledSources:
			r.Sources = append(r.Sources, d.series())
		case sampledSeries:
			r.Series = append(r.Series, d.series())
		default:
			d.Skip(f)
		}
	}
	return d.finish("samples response")
}

func (s *Series) append(b []byte) []byte {
	b = wire.AppendLabels(b, s.Labels)
	b = binary.AppendUvarint(b, uint64(len(s.T)))
	b = wire.AppendBool(b, len(s.H) > 0)
	var prev int64
	for i, t := range s.T {
		b = binary.AppendVarint(b, t-prev)
		prev = t
		if len(s.H) > 0 {
			b = wire.AppendBool(b, s.H[i] != nil)
			if s.H[i] != nil {
				b = appendHistogram(b, s.H[i])
				continue
			}
		}
		b = wire.AppendFloat(b, s.V[i])
	}
	return b
}

func appendHistogram(b []byte, h *histogram.FloatHistogram) []byte {
	p := prompb.FromFloatHistogram(0, h)
	enc, err := p.Marshal()
	if err != nil {
		panic(err) // the message has no field that can fail to encode
	}
	return wire.AppendBytes(b, native.KeepSum(enc, h))
}

func (d decoder) series() Series {
	s := Series{Labels: d.Labels()}
	n := d.Count()
	s.T = make([]int64, n)
	s.V = make([]float64, n)
	if d.Bool() {
		s.H = make([]*histogram.FloatHistogram, n)
	}
	var t int64
	for i := 0; i < n && d.Err() == nil; i++ {
		t += d.Varint()
		s.T[i] = t
		if s.H != nil && d.Bool() {
			s.H[i] = d.histogram()
		} else {
			s.V[i] = d.Float()
		}
	}
	return s
}

func (d decoder) histogram() *histogram.FloatHistogram {
	var p prompb.Histogram
	if err := p.Unmarshal(d.Bytes()); err != nil {
		d.Failf("histogram: %v", err)
		return nil
	}
	return p.ToFloatHistogram()
}
