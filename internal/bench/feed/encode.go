package feed

import (
	"encoding/binary"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/bench/remote"
	"harborline.example/tidemark/internal/bench/world"
)

// Protobuf tags, which are a field number and a wire type. Histograms are alike in both versions.
const (
	tagSymbolV2    = 4<<3 | 2
	tagSeriesV2    = 5<<3 | 2
	tagHistogramV1 = 4<<3 | 2
	tagHistogramV2 = 3<<3 | 2
)

// label is a label with its 1.0 encoding.
type label struct {
	labels.Label
	encoded []byte
}

func encodeLabels(lset labels.Labels) []label {
	encoded := make([]label, 0, lset.Len())
	lset.Range(func(l labels.Label) {
		encoded = append(encoded, label{l, remote.AppendLabel(nil, l.Name, []byte(l.Value))})
	})
	return encoded
}

// layout is the sorted labels of a template's series. A place without a label is for the source's next one.
type layout []*label

func newLayouts(svc *world.Service) []layout {
	source := svc.Sources[0].Labels(0)
	shared := map[labels.Label]*label{}
	layouts := make([]layout, len(svc.Templates))
	for i, t := range svc.Templates {
		for _, l := range encodeLabels(world.SeriesLabels(source, t)) {
			if !world.IsSourceLabel(l.Name) && shared[l.Label] == nil {
				shared[l.Label] = &l
			}
			layouts[i] = append(layouts[i], shared[l.Label])
		}
	}
	return layouts
}

// encoder builds one remote-write request at a time, reusing its buffers.
type encoder struct {
	v2      bool
	past    world.Past
	layouts map[*world.Service][]layout

	replica *label // nil unless the sender is one of a pair
	skew    int64

	samples int
	body    []byte
	series  []byte
	refs    []byte
	symbols map[string]uint64
	table   []byte // the symbols, encoded
	scrapes []world.Scrape
	remote.Compressor
}

func (e *encoder) reset() {
	e.replica = nil
	e.skew = 0
	e.samples = 0
	e.body = e.body[:0]
	e.table = e.table[:0]
	if e.v2 {
		clear(e.symbols)
		e.symbol("")
	}
}

// sendAs gives the request the replica label and the timestamps of a sender.
func (e *encoder) sendAs(s *sender) {
	e.skew = s.skew
	if s.replica != "" {
		e.replica = &encodeLabels(labels.FromStrings(replicaLabel, s.replica))[0]
	}
}

// add appends a run's samples for some of its service's templates.
func (e *encoder) add(run world.Run, templates []*world.Template) {
	e.scrapes = e.scrapes[:0]
	old := 0
	for k := e.past.Next(run, run.From); k < run.To; k = e.past.Next(run, k+1) {
		scrape := run.Scrape(k)
		scrape.Time += e.skew
		e.scrapes = append(e.scrapes, scrape)
		if k < e.past.End {
			old++
		}
	}
	source := encodeLabels(run.Source.Labels(run.Generation))
	layouts := e.layouts[run.Source.Service]
	tag := byte(remote.TagSeries)
	if e.v2 {
		tag = tagSeriesV2
	}
	for _, t := range templates {
		scrapes := e.scrapes
		if old > 0 && !e.past.Has(t) {
			scrapes = scrapes[old:]
		}
		if len(scrapes) == 0 {
			continue
		}
		e.samples += len(scrapes)
		e.series = e.appendLabels(e.series[:0], layouts[t.ID], source)
		if t.Family.Kind == world.Native {
			e.series = e.appendHistograms(e.series, t, scrapes)
		} else {
			e.series = appendFloats(e.series, t, scrapes)
		}
		e.body = protowire.AppendBytes(append(e.body, tag), e.series)
	}
}

func (e *encoder) appendLabels(b []byte, places layout, source []label) []byte {
	e.refs = e.refs[:0]
	for _, l := range places {
		if l == nil {
			l, source = &source[0], source[1:]
		}
		b = e.appendLabel(b, l)
		if e.replica != nil && l.Name == model.MetricNameLabel { // replicaLabel sorts next
			b = e.appendLabel(b, e.replica)
		}
	}
	if e.v2 {
		b = protowire.AppendBytes(append(b, remote.TagLabels), e.refs)
	}
	return b
}

// appendLabel adds a label to b in 1.0, and to e.refs in 2.0.
func (e *encoder) appendLabel(b []byte, l *label) []byte {
	if !e.v2 {
		return append(b, l.encoded...)
	}
	e.refs = binary.AppendUvarint(binary.AppendUvarint(e.refs, e.symbol(l.Name)), e.symbol(l.Value))
	return b
}

func (e *encoder) symbol(s string) uint64 {
	ref, ok := e.symbols[s]
	if !ok {
		ref = uint64(len(e.symbols))
		e.symbols[s] = ref
		e.table = protowire.AppendString(append(e.table, tagSymbolV2), s)
	}
	return ref
}

func appendFloats(b []byte, t *world.Template, scrapes []world.Scrape) []byte {
	for i := range scrapes {
		sc := &scrapes[i]
		b = remote.AppendSample(b, sc.Time, t.Value(sc))
	}
	return b
}

func (e *encoder) appendHistograms(b []byte, t *world.Template, scrapes []world.Scrape) []byte {
	tag := byte(tagHistogramV1)
	if e.v2 {
		tag = tagHistogramV2
	}
	for i := range scrapes {
		h := prompb.FromIntHistogram(scrapes[i].Time, t.Histogram(&scrapes[i]))
		encoded, err := h.Marshal()
		if err != nil {
			panic(err) // generated marshalling of plain numbers cannot fail
		}
		b = protowire.AppendBytes(append(b, tag), encoded)
	}
	return b
}

// finish returns the compressed request.
func (e *encoder) finish() []byte {
	plain := e.body
	if e.v2 {
		e.table = append(e.table, e.body...)
		plain = e.table
	}
	return e.Compress(plain)
}
