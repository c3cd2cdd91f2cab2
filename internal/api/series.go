package api

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/read/shared/fan"
)

const (
	// A long result is encoded in parts of about partPoints, and roundParts of those at a time on as many cores. One core is
	// slower than a client's inflating, and than most links.
	partPoints, roundParts = 8000, 6
	// Each such reply holds 6 MB until its client has read it. With more than mostInParts there are no cores to spare anyway.
	mostInParts = 8
	// partNanos is at most what a part takes.
	partNanos = 1_000_000
)

// A seriesList is a promql.Matrix, or stands for one.
type seriesList interface {
	Len() int
	// Steps returns the most points that a series has.
	Steps() int
	HasHistograms() bool
	// Some yields those of the series in [lo, hi) that have any points. Each is valid only until the next.
	Some(lo, hi int, yield func(*promql.Series) bool)
}

type matrixList struct{ promql.Matrix }

func (m matrixList) Steps() (most int) {
	for i := range m.Matrix {
		most = max(most, len(m.Matrix[i].Floats))
	}
	return most
}

func (m matrixList) HasHistograms() bool {
	return slices.ContainsFunc(m.Matrix, func(s promql.Series) bool { return len(s.Histograms) > 0 })
}

func (m matrixList) Some(lo, hi int, yield func(*promql.Series) bool) {
	for i := lo; i < hi && yield(&m.Matrix[i]); i++ {
	}
}

// result appends the value of a query.
func (p *reply) result(value parser.Value) {
	list, ok := value.(seriesList)
	if m, isMatrix := value.(promql.Matrix); isMatrix {
		list, ok = matrixList{m}, true
	}
	// A series of histograms can be megabytes, so it is sent as it is written. A part must be held whole.
	if !ok || list.Len()*list.Steps() < 4*partPoints || list.HasHistograms() {
		p.Value(value)
		return
	}
	if p.server.inParts.Add(1) > mostInParts {
		p.server.inParts.Add(-1)
		p.Value(value)
		return
	}
	defer p.server.inParts.Add(-1)
	// The first series goes with what came before, so that all others follow a comma.
	done, begun := 0, false
	for p.Raw("["); done < list.Len() && !begun; done++ {
		list.Some(done, done+1, func(s *promql.Series) bool {
			p.Series(s)
			begun = true
			return true
		})
	}
	p.inParts(list, done, max(partPoints/list.Steps(), 1))
	p.Raw("]")
}

// inParts sends p's text, and then the series from one on, each after a comma and so many to a part.
func (p *reply) inParts(list seriesList, from, each int) {
	var parts [roundParts]*reply
	for i := range parts {
		parts[i] = p.server.replies.Get().(*reply)
		defer p.server.replies.Put(parts[i])
		parts[i].zipper.Reset()
	}
	for ; from < list.Len() && !p.failed; from += each * roundParts {
		some := parts[:min((list.Len()-from+each-1)/each, roundParts)]
		p.work.Rest()
		fan.Each(len(some), partNanos, func(lo, hi int) {
			for i := lo; i < hi; i++ {
				some[i].encodePart(list, from+i*each, min(from+(i+1)*each, list.Len()), p.zip)
			}
		})
		if len(p.Buf) > 0 {
			p.send(p.Buf, false)
			p.Buf = p.Buf[:0]
		}
		for _, part := range some {
			if !p.zip {
				p.write(part.Buf, false)
				continue
			}
			p.stream.Add(part.Buf)
			p.write(part.part, false)
		}
	}
}

func (p *reply) encodePart(list seriesList, lo, hi int, zip bool) {
	p.Buf = p.Buf[:0]
	list.Some(lo, hi, func(s *promql.Series) bool {
		p.Raw(",")
		p.Series(s)
		return true
	})
	p.zipped.Reset()
	if zip {
		p.zipped.Grow(2*len(p.Buf) + 512)
		p.part = p.zipper.Append(p.zipped.AvailableBuffer(), p.Buf)
	}
}
