package shardapi

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// LookupKind says what a look-up lists.
type LookupKind uint8

const (
	// LookupSeries lists the label sets of series that have a sample in the range.
	LookupSeries LookupKind = iota
	// LookupLabelNames lists label names.
	LookupLabelNames
	// LookupLabelValues lists the values of the label Name.
	LookupLabelValues
	// LookupMetadata lists the metadata of the metric Name, or of all if it is empty.
	LookupMetadata
	// LookupCardinality counts the live series as of End.
	LookupCardinality
	// LookupPods tells, shard by shard, the pods and the outlines of the instances of the series that are live or have a sample in the range.
	LookupPods
)

// LookupRequest asks about series, not their samples.
type LookupRequest struct {
	Kind       LookupKind
	Name       string
	Matchers   [][]*labels.Matcher // a union of selectors; none means every series
	Start, End int64
	Limit      int // if positive, only this many results, the first in order
	Shards     []cluster.ShardID
}

// LookupResponse holds the results from the shards whose status is OK, sorted
// and without repeats. Only the field for the request's Kind is set.
type LookupResponse struct {
	PlanVersion uint64
	Shards      []Attest // in the request's order
	Series      []labels.Labels
	Strings     []string // label names or values
	Metadata    []Metadata
	Tally       []byte     // of package cardinality
	Pods        []Sighting // in no order
}

// Metadata is one description of a metric. A metric may have several.
type Metadata struct {
	Metric string
	metadata.Metadata
}

// Append encodes the request onto b.
func (r *LookupRequest) Append(b []byte) []byte {
	b = wire.AppendString(append(b, version, byte(r.Kind)), r.Name)
	b = binary.AppendUvarint(b, uint64(len(r.Matchers)))
	for _, ms := range r.Matchers {
		b = wire.AppendMatchers(b, ms)
	}
	b = binary.AppendVarint(binary.AppendVarint(b, r.Start), r.End)
	b = binary.AppendVarint(b, int64(r.Limit))
	return appendShards(b, r.Shards)
}

// Decode replaces r with the request in b.
func (r *LookupRequest) Decode(b []byte) error {
	d := newDecoder(b)
	*r = LookupRequest{
		Kind:     enum(d, LookupPods),
		Name:     d.String(),
		Matchers: list(d, d.Matchers),
		Start:    d.Varint(),
		End:      d.Varint(),
		Limit:    int(d.Varint()),
		Shards:   list(d, d.shard),
	}
	return d.finish("look-up request")
}

// Append encodes the response onto b.
func (r *LookupResponse) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, version), r.PlanVersion)
	b = appendAttests(b, r.Shards)
	b = binary.AppendUvarint(b, uint64(len(r.Series)))
	for _, s := range r.Series {
		b = wire.AppendLabels(b, s)
	}
	b = wire.AppendStrings(b, r.Strings)
	b = binary.AppendUvarint(b, uint64(len(r.Metadata)))
	for _, m := range r.Metadata {
		for _, s := range []string{m.Metric, string(m.Type), m.Unit, m.Help} {
			b = wire.AppendString(b, s)
		}
	}
	b = binary.AppendUvarint(b, uint64(len(r.Pods)))
	for _, s := range r.Pods {
		b = binary.LittleEndian.AppendUint64(b, uint64(s))
	}
	return wire.AppendBytes(b, r.Tally)
}

// Decode replaces r with the response in b.
func (r *LookupResponse) Decode(b []byte) error {
	d := newDecoder(b)
	*r = LookupResponse{
		PlanVersion: d.Uvarint(),
		Shards:      d.attests(),
		Series:      list(d, d.Labels),
		Strings:     d.borrowStrings(),
		Metadata:    list(d, d.metadata),
		Pods:        list(d, func() Sighting { return Sighting(d.Uint64()) }),
	}
	if tally := d.Bytes(); len(tally) > 0 {
		r.Tally = tally
	}
	return d.finish("look-up response")
}

// borrowStrings is Strings without a copy of each.
func (d decoder) borrowStrings() (ss []string) {
	n := d.Count()
	for ss = slices.Grow(ss, n); len(ss) < n; {
		b := d.Bytes()
		ss = append(ss, unsafe.String(unsafe.SliceData(b), len(b)))
	}
	return ss
}

func (d decoder) metadata() Metadata {
	return Metadata{
		Metric:   d.String(),
		Metadata: metadata.Metadata{Type: model.MetricType(d.String()), Unit: d.String(), Help: d.String()},
	}
}
