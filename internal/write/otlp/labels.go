package otlp

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
)

// labeller builds the labels of samples. The zero value is ready.
type labeller struct {
	// shared are the labels of the last point, without its name and bound. A histogram's buckets are asked for one after another.
	last   *point
	shared labelList

	names      map[string]string // labelName's results
	attributes labelList
	list       labelList
	builder    labels.ScratchBuilder
}

// labelList is labels in any order.
type labelList []labels.Label

func (l labelList) index(name string) int {
	return slices.IndexFunc(l, func(x labels.Label) bool { return x.Name == name })
}

// set removes the label if the value is empty.
func (l labelList) set(name, value string) labelList {
	if i := l.index(name); i >= 0 {
		l = slices.Delete(l, i, i+1)
	}
	if value == "" {
		return l
	}
	return append(l, labels.Label{Name: name, Value: value})
}

// withSender leaves an attribute named job or instance alone only if the resource gives no such label.
func (l labelList) withSender(r *resource) labelList {
	if r.Job != "" {
		l = l.set(model.JobLabel, r.Job)
	}
	if r.Instance != "" {
		l = l.set(model.InstanceLabel, r.Instance)
	}
	return l
}

// of returns a sample's labels.
func (b *labeller) of(it *item) labels.Labels {
	b.list = b.appendLabels(b.list[:0], it)
	b.builder.Reset()
	for _, l := range b.list {
		b.builder.Add(l.Name, l.Value)
	}
	b.builder.Sort()
	return b.builder.Labels()
}

// with returns the labels that a point's sample has with other promoted attributes.
func (b *labeller) with(it *item, other *promoted) labels.Labels {
	p, renamed := *it.point, *it
	p.promoted = other
	renamed.point = &p
	return b.of(&renamed)
}

// appendLabels fills an empty list with a sample's labels.
func (b *labeller) appendLabels(dst labelList, it *item) labelList {
	switch {
	case !it.lset.IsEmpty():
		it.lset.Range(func(l labels.Label) { dst = append(dst, l) })
		return dst
	case it.point == nil:
		dst = b.appendAttributes(dst, it.resource.attributes, namesService)
		return dst.withSender(it.resource).set(model.MetricNameLabel, infoMetadata().Name)
	}
	p := it.point
	if p != b.last {
		b.last = p
		b.shared = b.appendShared(b.shared[:0], p)
	}
	dst = append(dst, b.shared...)
	if it.part == bucketPart || it.part == quantilePart {
		dst = dst.set(p.ownLabel, strconv.FormatFloat(it.bound, 'f', -1, 64))
	}
	return dst.set(model.MetricNameLabel, p.names.byPart[it.part])
}

func (b *labeller) appendShared(dst labelList, p *point) labelList {
	dst = b.appendAttributes(dst, p.attributes, func(name string) bool { return name == model.MetricNameLabel })
	for _, l := range p.promoted.labels {
		if dst.index(l.Name) < 0 {
			dst = append(dst, l)
		}
	}
	dst = dst.withSender(p.resource)
	for _, l := range p.labels {
		dst = dst.set(l.Name, l.Value)
	}
	return dst
}

// appendAttributes fills an empty list. Attributes that become one label are joined in the order of their names: a.b=1 and a_b=2
// give a_b="1;2".
func (b *labeller) appendAttributes(dst labelList, attributes pcommon.Map, isLeftOut func(name string) bool) labelList {
	b.attributes = b.attributes[:0]
	for name, value := range attributes.All() {
		if !isLeftOut(name) {
			b.attributes = append(b.attributes, labels.Label{Name: name, Value: value.AsString()})
		}
	}
	slices.SortFunc(b.attributes, func(x, y labels.Label) int { return strings.Compare(x.Name, y.Name) })
	for _, a := range b.attributes {
		name := b.nameOf(a.Name)
		if i := dst.index(name); i >= 0 {
			dst[i].Value += ";" + a.Value
		} else if a.Value != "" {
			dst = append(dst, labels.Label{Name: name, Value: a.Value})
		}
	}
	return dst
}

func (b *labeller) nameOf(attribute string) string {
	const maxNames = 1024
	name, known := b.names[attribute]
	if known {
		return name
	}
	name = labelName(attribute)
	if b.names == nil {
		b.names = map[string]string{}
	}
	if len(b.names) < maxNames {
		b.names[attribute] = name
	}
	return name
}
