package shardapi

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/page"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// PageMethod takes a PageRequest and returns a PageResponse. It needs level.Grown.
var PageMethod = rpc.Method{Name: "read.page", Lane: rpc.Read}

// PageRequest asks for the series of one span, as package page describes.
type PageRequest struct {
	Class    sched.Class
	Form     page.Form
	Matchers [][]*labels.Matcher // a union of one or more stored selectors
	Starts   []int64             // for each selector; equal for those of one tenant
	End      int64
	Scope    tenant.Scope // shows the labels, before they are compared with the span
	Span     page.Span
	MaxBytes int64 // of the reply's series
	Pivots   int   // the most to return if the series take more; at least page.LeastPivots
	Shards   []cluster.ShardID
	Pins     Pins
}

// PageResponse has, for the shards whose status is OK, either all their series or some pivots, in no order.
// A single pivot means that those shards have no other series in the span.
type PageResponse struct {
	Shards []Attest // in the request's order
	Series []page.Series
	Pivots []page.Pivot
	Grids  []*cluster.Grid // as in Answer
}

// The fields of a PageRequest.
const (
	pageClass    wire.Field = 530
	pageForm     wire.Field = 531
	pageSelector wire.Field = 532 // repeated
	pageEnd      wire.Field = 533
	pageScope    wire.Field = 534
	pageSpan     wire.Field = 535
	pageMaxBytes wire.Field = 536
	pagePivots   wire.Field = 537
	pageShards   wire.Field = 538
	pagePin      wire.Field = 539 // repeated
)

// Append encodes the request onto b.
func (r *PageRequest) Append(b []byte) []byte {
	b = pageClass.AppendUint(b, uint64(r.Class))
	b = pageForm.AppendUint(b, uint64(r.Form))
	for i, ms := range r.Matchers {
		b = pageSelector.Append(b, func(b []byte) []byte { return wire.AppendMatchers(binary.AppendVarint(b, r.Starts[i]), ms) })
	}
	b = pageEnd.AppendInt(b, r.End)
	b = pageScope.AppendText(b, string(r.Scope))
	b = pageSpan.Append(b, func(b []byte) []byte { return wire.AppendLabels(wire.AppendLabels(b, r.Span.After), r.Span.Through) })
	b = pageMaxBytes.AppendInt(b, r.MaxBytes)
	b = pagePivots.AppendInt(b, int64(r.Pivots))
	b = r.Pins.append(b, pagePin)
	return pageShards.Append(b, func(b []byte) []byte { return cluster.AppendShards(b, r.Shards) })
}

// Decode replaces r with the request in b.
func (r *PageRequest) Decode(b []byte) error {
	*r = PageRequest{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case pageClass:
			r.Class = d.class()
		case pageForm:
			r.Form = wire.Enum(d.Reader, page.Latest)
		case pageSelector:
			r.Starts = append(r.Starts, d.Varint())
			r.Matchers = append(r.Matchers, d.Matchers())
		case pageEnd:
			r.End = d.Varint()
		case pageScope:
			r.Scope = tenant.Scope(d.Text())
		case pageSpan:
			r.Span = page.Span{After: d.Labels(), Through: d.Labels()}
		case pageMaxBytes:
			r.MaxBytes = d.Varint()
		case pagePivots:
			r.Pivots = int(d.Varint())
		case pageShards:
			r.Shards = list(d, d.shard)
		case pagePin:
			r.Pins = append(r.Pins, d.pin())
		default:
			d.Skip(f)
		}
	}
	if len(r.Matchers) == 0 || r.Pivots < page.LeastPivots {
		d.Failf("a page needs a selector and room for pivots")
	}
	return d.finish("page request")
}

// The fields of a PageResponse.
const (
	pagedShards wire.Field = 540
	pagedSeries wire.Field = 541
	pagedPivot  wire.Field = 542 // repeated
	pagedGrid   wire.Field = 543 // repeated
)

// Append encodes the response onto b.
func (r *PageResponse) Append(b []byte) []byte {
	b = pagedShards.Append(b, func(b []byte) []byte { return appendAttests(b, r.Shards) })
	b = appendGrids(b, pagedGrid, r.Grids)
	for _, p := range r.Pivots {
		b = pagedPivot.Append(b, func(b []byte) []byte { return binary.AppendVarint(wire.AppendLabels(b, p.Labels), p.Bytes) })
	}
	const lengths = 8 // bytes, for each series
	size := lengths
	for _, s := range r.Series {
		size += int(s.Labels.ByteSize()) + len(s.Data) + lengths
	}
	return pagedSeries.AppendLarge(slices.Grow(b, size+lengths), size, func(b []byte) []byte {
		b = binary.AppendUvarint(b, uint64(len(r.Series)))
		for _, s := range r.Series {
			b = wire.AppendBytes(wire.AppendLabels(b, s.Labels), s.Data)
		}
		return b
	})
}

// Decode replaces r with the response in b. The series' Data points into b.
func (r *PageResponse) Decode(b []byte) error {
	*r = PageResponse{}
	d := newDecoder(b)
	for f := range d.Fields() {
		switch f {
		case pagedShards:
			r.Shards = d.attests()
		case pagedSeries:
			r.Series = list(d, func() page.Series { return page.Series{Labels: d.Labels(), Data: d.Bytes()} })
		case pagedPivot:
			r.Pivots = append(r.Pivots, page.Pivot{Labels: d.Labels(), Bytes: d.Varint()})
		case pagedGrid:
			r.Grids = append(r.Grids, cluster.ReadGrid(d.Reader))
		default:
			d.Skip(f)
		}
	}
	return d.finish("page response")
}
