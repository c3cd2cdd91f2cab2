package shardapi

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/wire"
)

// SamplesRequest asks for the raw samples in [Start, End] of the series that match.
type SamplesRequest struct {
	Class      sched.Class
	Matchers   []*labels.Matcher
	Start, End int64
	Shards     []cluster.ShardID
	MaxBytes   int64 // if positive, a reply that takes more memory fails with fault.KindLimit
	Share      Share
	Sources    bool // in place of each value, its sample's batch.Sender.Source; samples that have none on record are left out
}

// Shares is how many parts a Share can tell apart.
const Shares = 1 << 32

// Share is the series whose hash is at least First and below First+Count. The zero value is all series.
type Share struct{ First, Count uint64 }

// Has reports whether a series is in the share.
func (s Share) Has(lset labels.Labels) bool {
	return s.Count == 0 || labels.StableHash(lset)%Shares-s.First < s.Count
}

// SamplesResponse holds the series of the shards whose status is OK, in no
// particular order. Series with no sample in the range are left out.
type SamplesResponse struct {
	PlanVersion uint64
	Shards      []Attest // in the request's order
	Series      []Series
}

// Series is one series' samples in time order, stale markers included.
type Series struct {
	Labels labels.Labels
	T      []int64
	V      []float64
	H      []*histogram.FloatHistogram // empty, or parallel to T with nil for floats
}

// Append encodes the request onto b.
func (r *SamplesRequest) Append(b []byte) []byte {
	b = append(b, version, byte(r.Class))
	b = wire.AppendMatchers(b, r.Matchers)
	b = binary.AppendVarint(binary.AppendVarint(b, r.Start), r.End)
	b = binary.AppendVarint(appendShards(b, r.Shards), r.MaxBytes)
	return wire.AppendBool(binary.AppendUvarint(binary.AppendUvarint(b, r.Share.First), r.Share.Count), r.Sources)
}

// Decode replaces r with the request in b.
func (r *SamplesRequest) Decode(b []byte) error {
	d := newDecoder(b)
	*r = SamplesRequest{
		Class:    enum(d, sched.Queries-1),
		Matchers: d.Matchers(),
		Start:    d.Varint(),
		End:      d.Varint(),
		Shards:   list(d, d.shard),
		MaxBytes: d.Varint(),
		Share:    Share{d.Uvarint(), d.Uvarint()},
		Sources:  d.Bool(),
	}
	return d.finish("samples request")
}

// Append encodes the response onto b.
func (r *SamplesResponse) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, version), r.PlanVersion)
	b = appendAttests(b, r.Shards)
	b = binary.AppendUvarint(b, uint64(len(r.Series)))
	for i := range r.Series {
		b = r.Series[i].append(b)
	}
	return b
}

// Decode replaces r with the response in b.
func (r *SamplesResponse) Decode(b []byte) error {
	d := newDecoder(b)
	*r = SamplesResponse{PlanVersion: d.Uvarint(), Shards: d.attests(), Series: list(d, d.series)}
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
