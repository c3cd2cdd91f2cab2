package remotewrite

import (
	"encoding/binary"
	"errors"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// The tags of io.prometheus.write.v2.Request, TimeSeries and Metadata.
const (
	v2Symbol = 4<<3 | delimited
	v2Series = 5<<3 | delimited

	v2Refs      = 1<<3 | delimited
	v2Ref       = 1<<3 | varint // the unpacked form of the same field
	v2Sample    = 2<<3 | delimited
	v2Histogram = 3<<3 | delimited
	v2Exemplar  = 4<<3 | delimited
	v2Metadata  = 5<<3 | delimited

	v2Type = 1<<3 | varint
	v2Help = 3<<3 | varint
	v2Unit = 4<<3 | varint
)

const (
	maxSymbols = 4 << 20
	// maxRefs is enough refs to show that a series has too many labels.
	maxRefs = 2 * (route.MaxLabels + 2)
)

type symbol struct {
	key      route.Key
	from, to uint32
}

func (m *message) text(ref uint32) string {
	s := m.symbols[ref]
	return view(m.data[s.from:s.to])
}

func (m *message) readSymbols() error {
	m.symbols = m.symbols[:0]
	f := fields{data: m.data}
	for f.next() {
		switch {
		case f.tag == v2Series:
		case f.tag == v1Series:
			return fault.Invalid("the body is remote write 1.0, but its content type says 2.0")
		case f.tag != v2Symbol:
			f.unknown(4, 5)
		case len(m.symbols) == maxSymbols:
			return fault.Limit("the request has more than %d symbols: send smaller batches", maxSymbols)
		default:
			m.symbols = append(m.symbols, symbol{m.hasher.Sum(f.bytes()), uint32(f.from), uint32(f.at)})
		}
	}
	return f.err()
}

func (m *message) decodeV2(req *route.Request, mode Mode) error {
	m.mode = mode
	if m.labelKeys == nil {
		m.labelKeys = new(labelKeys)
	}
	clear(m.labelKeys[:])
	for f := (fields{data: m.data}); !req.Full() && f.next(); {
		if f.tag == v2Series {
			if err := m.seriesV2(req, f.bytes(), uint32(f.start)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *message) seriesV2(req *route.Request, data []byte, token uint32) error {
	req.Series(route.Key{}, token)
	md, err := m.walkV2(req, data)
	if errors.Is(err, route.ErrBadRefs) {
		return nil // no valid series has the zero key, so Resolve asks for the labels and rejects the samples
	} else if err != nil {
		return err
	}
	m.keyV2(req)
	if m.mode != 0 {
		if broken := m.mode.check(data, md); broken != nil {
			m.noteViolation(broken)
		}
	}
	if md == (description{}) {
		return nil
	}
	if name, ok := m.metricName(); ok {
		key := m.symbols[name].key.With(md.kind).Then(m.symbols[md.help].key).Then(m.symbols[md.unit].key)
		req.Describe(key, token)
	}
	return nil
}

// labelKeys has the keys of a message's recent labels, by their values' refs.
type labelKeys [512]struct {
	refs uint64 // the name's and the value's, plus 1
	key  route.Key
}

// keyV2 gives the current series the key of m.refs.
func (m *message) keyV2(req *route.Request) {
	if m.keyer == nil {
		var key route.Key
		for _, ref := range m.refs {
			key = key.Then(m.symbols[ref].key)
		}
		req.Rekey(key)
		return
	}
	if len(m.refs) > 2*route.MaxKeyedLabels {
		return
	}
	for i := 0; i < len(m.refs); i += 2 {
		name, value := m.refs[i], m.refs[i+1]
		if i < len(m.keyedRefs) && name == m.keyedRefs[i] && value == m.keyedRefs[i+1] {
			continue
		}
		known := &m.labelKeys[int(value)%len(m.labelKeys)]
		if refs := uint64(name)<<32 + uint64(value) + 1; known.refs != refs {
			known.refs = refs
			known.key = m.keyer.Hasher().Label(m.text(name), m.text(value))
		}
		m.keyer.Set(i/2, m.text(name), m.text(value), known.key)
	}
	m.keyedRefs = append(m.keyedRefs[:0], m.refs...)
	m.keyer.End(len(m.refs) / 2)
}

// description is a series' metadata. Its refs are within the symbol table, if it
// is not the zero value.
type description struct{ kind, help, unit uint64 }

// walkV2 leaves a series' label refs in m.refs and returns its metadata. It adds
// the samples to req, unless that is nil, even if it then returns route.ErrBadRefs.
func (m *message) walkV2(req *route.Request, data []byte) (md description, err error) {
	m.refs = m.refs[:0]
	f, valid := fields{data: data}, true
	isEmpty := true
	for err == nil && f.next() {
		switch tag := f.tag; {
		case tag == v2Refs || tag == v2Ref:
			valid = valid && m.readRefs(f.bytes())
		case tag == v2Metadata:
			err = m.readDescription(&md, f.bytes())
		case req == nil:
		case req.Full():
			return description{}, nil
		case tag == v2Sample:
			isEmpty = false
			if !addSample(req, f.bytes()) {
				f.fail()
			}
		case tag == v2SeriesFloats && req.IsHistory():
			isEmpty = false
			if !m.addSeriesFloats(req, f.bytes()) {
				f.fail()
			}
		case tag == v2Histogram:
			isEmpty = false
			err = addHistogram(req, f.bytes())
		case tag == v2Exemplar:
			isEmpty = false
			req.HasExemplars()
		default:
			f.unknown(1, 5)
		}
	}
	if err == nil {
		err = f.err()
	}
	if err == nil && (!valid || len(m.refs)%2 != 0) {
		m.refs = m.refs[:0]
		err = route.ErrBadRefs
	}
	if max(md.help, md.unit) >= uint64(len(m.symbols)) {
		md = description{} // Bad metadata must not cost a sender its samples.
		m.noteViolation(errBadMetadata)
	}
	if isEmpty && req != nil {
		m.noteViolation(errEmptySeries)
	}
	return md, err
}

func (m *message) readRefs(p []byte) bool {
	refs, symbols := m.refs, uint64(len(m.symbols))
	for at := 0; at < len(p) && len(refs) < maxRefs; {
		ref, n := uint64(p[at]), 1
		switch {
		case ref < 0x80:
		case at+1 < len(p) && p[at+1] < 0x80:
			ref, n = ref&0x7f|uint64(p[at+1])<<7, 2
		default:
			ref, n = binary.Uvarint(p[at:])
		}
		if n <= 0 || ref >= symbols {
			return false
		}
		refs, at = append(refs, uint32(ref)), at+n
		if s, last := &m.symbols[ref], len(refs)-1; s.from == s.to && last%2 == 1 && m.text(refs[last-1]) != model.MetricNameLabel {
			refs = refs[:last-1] // a label with no value is none
		}
	}
	m.refs = refs
	return true
}

func (m *message) readDescription(md *description, p []byte) error {
	// Three small varints: walked by hand, as every series carries them.
	for len(p) > 1 && (p[0] == v2Type || p[0] == v2Help || p[0] == v2Unit) {
		v, n := binary.Uvarint(p[1:])
		if n <= 0 {
			return errMalformed
		}
		md.set(uint64(p[0]), v)
		p = p[1+n:]
	}
	f := fields{data: p}
	for f.next() {
		md.set(f.tag, f.uint())
	}
	return f.err()
}

func (md *description) set(tag, v uint64) {
	switch tag {
	case v2Type:
		md.kind = v
	case v2Help:
		md.help = v
	case v2Unit:
		md.unit = v
	}
}

func (m *message) metricName() (ref uint32, ok bool) {
	for i := 0; i+1 < len(m.refs); i += 2 {
		if m.text(m.refs[i]) == model.MetricNameLabel {
			return m.refs[i+1], true
		}
	}
	return 0, false
}

func (m *message) labelsV2(dst []labels.Label, series []byte) ([]labels.Label, error) {
	_, err := m.walkV2(nil, series)
	return m.appendLabels(dst), err
}

func (m *message) metadataV2(series []byte) (batch.Metadata, error) {
	md, err := m.walkV2(nil, series)
	name, _ := m.metricName()
	kind := metricType(md.kind)
	listed := m.text(name)
	if m.mayBePart(series) {
		listed = family(listed, kind)
	}
	return batch.Metadata{
		Name:     strings.Clone(listed),
		Metadata: metadata.Metadata{Type: kind, Unit: strings.Clone(m.text(uint32(md.unit))), Help: strings.Clone(m.text(uint32(md.help)))},
	}, err
}

// mayBePart reports whether the series of m.refs can be the _bucket, _count or _sum of a family. A quantile or a native
// histogram has the family's own name, whatever that ends in.
func (m *message) mayBePart(series []byte) bool {
	for i := 0; i < len(m.refs); i += 2 {
		switch m.text(m.refs[i]) {
		case model.QuantileLabel:
			return false
		case model.BucketLabel:
			return true
		}
	}
	hasFloats := false
	for f := (fields{data: series}); f.next(); {
		if f.tag == v2Histogram {
			return false
		}
		hasFloats = hasFloats || f.tag == v2Sample || f.tag == v2SeriesFloats
	}
	return hasFloats
}

// family returns the name under which a scrape lists a series' metadata, which
// is the name that 1.0 sends and that Grafana looks up.
func family(name string, kind model.MetricType) string {
	if kind != model.MetricTypeHistogram && kind != model.MetricTypeGaugeHistogram && kind != model.MetricTypeSummary {
		return name
	}
	for _, suffix := range [...]string{"_bucket", "_count", "_sum", "_gcount", "_gsum"} {
		if base, ok := strings.CutSuffix(name, suffix); ok {
			return base
		}
	}
	return name
}
