package estate

import (
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/bench/remote"
	"harborline.example/tidemark/internal/bench/world"
)

// variant is one series of a source, without its metric's name. Many metrics share a list of variants.
type variant struct {
	behaviour
	// labels has the numbers of count labels, sorted by name. A slice would cost the encoder another cache miss.
	labels [19]uint16
	count  uint8
	// uses has a bit for each variable.
	uses uint64
}

// family is a metric as one service exports it.
type family struct {
	name     string
	encoded  []byte // the name's label
	key      uint64
	variants []variant
}

// export is what each source of a service exports in one job.
type export struct {
	families []*family
	series   int
	interval int64
	// always has a bit for each variable that all series use.
	always uint64
}

func newExport(interval int64, families ...[]*family) *export {
	x := &export{families: slices.Concat(families...), interval: interval, always: ^uint64(0)}
	for _, f := range x.families {
		x.series += len(f.variants)
		for i := range f.variants {
			x.always &= f.variants[i].uses
		}
	}
	return x
}

// builder makes the families of one job. Labels are written "name=value name=value", and a later one replaces an earlier.
type builder struct {
	job *job
	// target has the labels of all series.
	target string
	labels map[string]*label
}

func newBuilder(j *job, target string) *builder {
	const agent = "cluster={cluster} zone={zone} "
	return &builder{job: j, target: agent + target, labels: map[string]*label{}}
}

func (b *builder) label(text string) *label {
	if b.labels[text] == nil {
		name, value, _ := strings.Cut(text, "=")
		b.labels[text] = b.job.addLabel(name, value)
	}
	return b.labels[text]
}

func (b *builder) variant(labels string, how behaviour) variant {
	byName := map[string]*label{}
	for text := range strings.FieldsSeq(b.target + " " + labels) {
		l := b.label(text)
		byName[l.name] = l
	}
	v := variant{behaviour: how}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		l := byName[name]
		v.labels[v.count] = l.number
		v.count++
		if l.variable >= 0 {
			v.uses |= 1 << l.variable
		}
	}
	return v
}

// variants returns a series for each set of labels.
func (b *builder) variants(how behaviour, sets []string) []variant {
	all := make([]variant, len(sets))
	for i, set := range sets {
		how.key = xxhash.Sum64String(set)
		all[i] = b.variant(set, how)
	}
	return all
}

// families returns metrics that differ only in their names, which are prefix and one of the words.
func (b *builder) families(prefix, words string, how behaviour, sets []string) (all []*family) {
	variants := b.variants(how, sets)
	for word := range strings.FieldsSeq(words) {
		all = append(all, newFamily(prefix+word, variants))
	}
	return all
}

func newFamily(name string, variants []variant) *family {
	encoded := remote.AppendLabel(nil, model.MetricNameLabel, []byte(name))
	return &family{name: name, encoded: encoded, key: world.Mix(xxhash.Sum64String(name)), variants: variants}
}

// histogram holds the variants of classic histograms, for any name.
type histogram struct {
	buckets, sums, counts []variant
	bounds                int
}

// histogram takes the behaviour of each set's count. The upper third of its buckets counts everything.
func (b *builder) histogram(bounds string, sets []string, count func(set string) behaviour) histogram {
	les := strings.Fields(bounds + " +Inf")
	h := histogram{bounds: len(les)}
	for _, set := range sets {
		how := count(set)
		how.key = xxhash.Sum64String(set)
		h.counts = append(h.counts, b.variant(set, how))
		how.kind = sum
		h.sums = append(h.sums, b.variant(set, how))
		how.kind = bucket
		for i, le := range les {
			how.below = uint8(max(0, len(les)*2/3-i))
			h.buckets = append(h.buckets, b.variant(set+" le="+le, how))
		}
	}
	return h
}

// families returns the three metrics of a histogram with n of the sets. Those with the same key count the same events.
func (h histogram) families(name string, key uint64, first, n int) []*family {
	all := []*family{
		newFamily(name+"_bucket", h.buckets[first*h.bounds:][:n*h.bounds]),
		newFamily(name+"_sum", h.sums[first:][:n]),
		newFamily(name+"_count", h.counts[first:][:n]),
	}
	for _, f := range all {
		f.key = key
	}
	return all
}

// total returns a counter of the same events as the histograms with that key.
func (h histogram) total(name string, key uint64, first, n int) *family {
	f := newFamily(name, h.counts[first:][:n])
	f.key = key
	return f
}

// each returns a set of labels for each of the values.
func each(name, values string) (sets []string) {
	for value := range strings.FieldsSeq(values) {
		sets = append(sets, name+"="+value)
	}
	return sets
}

// cross returns every combination of one set from each list. The last list varies fastest.
func cross(lists ...[]string) []string {
	sets := []string{""}
	for _, list := range lists {
		var longer []string
		for _, set := range sets {
			for _, more := range list {
				longer = append(longer, set+" "+more)
			}
		}
		sets = longer
	}
	return sets
}

// with returns a list of one set.
func with(labels string) []string { return []string{labels} }
