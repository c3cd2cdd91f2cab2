package otlp

import (
	"encoding/binary"

	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"harborline.example/tidemark/internal/write/route"
)

// A sample's key stands for its labels, so it must cover whatever labels.go reads. It is a hash of what was sent, chained from
// the resource down to the point. One series may have several keys, as when its attributes come in another order. That costs the
// gateway one more entry in its table.

func (a *appender) keyResource(r *resource) {
	a.scratch = appendText(appendText(a.scratch[:0], r.Job), r.Instance)
	r.key = a.hasher.Sum(a.scratch).With(keySpace)
}

func (a *appender) keyPromoted(p *promoted) {
	p.key, p.labelBytes = a.keyOfLabels(p.labels)
}

func (a *appender) keyScope(s *scope) {
	key, size := a.keyOfLabels(s.labels)
	s.key = s.resource.key.Then(key)
	s.labelBytes = len(s.Job) + len(s.Instance) + size
}

func (a *appender) keyOfLabels(list []labels.Label) (_ route.Key, size int) {
	a.scratch = a.scratch[:0]
	for _, l := range list {
		a.scratch = appendText(appendText(a.scratch, l.Name), l.Value)
	}
	return a.hasher.Sum(a.scratch), len(a.scratch)
}

func (a *appender) keyMetric(m *metric) {
	a.scratch = appendText(a.scratch[:0], m.names.byPart[wholePart])
	m.key = m.scope.key.Then(a.hasher.Sum(a.scratch))
	m.labelBytes = m.scope.labelBytes + len(a.scratch)
}

func (a *appender) keyPoint(p *point) {
	p.key, p.labelBytes = a.keyOf(p.metric.key.Then(p.promoted.key), p.attributes)
	p.labelBytes += p.metric.labelBytes + p.promoted.labelBytes
}

// keyOf returns the key of some attributes that follow another key, and their size.
func (a *appender) keyOf(before route.Key, attributes pcommon.Map) (route.Key, int) {
	b := a.scratch[:0]
	for name, value := range attributes.All() {
		b = append(appendText(b, name), byte(value.Type()))
		if value.Type() == pcommon.ValueTypeInt { // AsString would allocate.
			b = binary.AppendVarint(b, value.Int())
		} else {
			b = appendText(b, value.AsString())
		}
	}
	a.scratch = b
	return before.Then(a.hasher.Sum(b)), len(b)
}

func appendText(dst []byte, text string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(text))), text...)
}
