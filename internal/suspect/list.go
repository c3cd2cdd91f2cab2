package suspect

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

// Sender is the job and the instance that several writers may share.
type Sender struct{ Job, Instance string }

func (s Sender) String() string {
	return fmt.Sprintf("{job=%.100q, instance=%.100q}", s.Job, s.Instance)
}

// Compare orders senders by job, and then by instance.
func (s Sender) Compare(other Sender) int {
	return cmp.Or(cmp.Compare(s.Job, other.Job), cmp.Compare(s.Instance, other.Instance))
}

// Advice says how to mend a suspect sender.
const Advice = "give each process its own service.instance.id, or each collector a host.name"

// Finding is the suspect series of one metric and sender. Where several have been merged, those two are the first's.
type Finding struct {
	Metric string
	Sender Sender
	Series Group
}

func findingOf(lset labels.Labels) Finding {
	sender := Sender{lset.Get(model.JobLabel), lset.Get(model.InstanceLabel)}
	return Finding{Metric: lset.Get(model.MetricNameLabel), Sender: sender}
}

func (f Finding) compare(other Finding) int {
	return cmp.Or(cmp.Compare(f.Metric, other.Metric), f.Sender.Compare(other.Sender))
}

func (f Finding) append(dst []byte) []byte {
	dst = wire.AppendString(dst, f.Metric)
	dst = wire.AppendString(dst, f.Sender.Job)
	dst = wire.AppendString(dst, f.Sender.Instance)
	return f.Series.append(dst)
}

func readFinding(r *wire.Reader) Finding {
	return Finding{Metric: r.String(), Sender: Sender{r.String(), r.String()}, Series: readGroup(r)}
}

// maxListed bounds a List. Further findings are merged into the last.
const maxListed = 8

// List is findings in ascending order. It is immutable, and nil if there are none.
type List []Finding

// With returns l and more findings.
func (l List) With(more ...Finding) List {
	if len(more) == 0 {
		return l
	}
	all := slices.Concat(l, more)
	slices.SortStableFunc(all, Finding.compare)
	merged := all[:1]
	for _, f := range all[1:] {
		last := &merged[len(merged)-1]
		if len(merged) == maxListed || last.compare(f) == 0 {
			last.Series = last.Series.union(f.Series)
		} else {
			merged = append(merged, f)
		}
	}
	return merged
}

// Matching returns the findings that a selector may match.
func (l List) Matching(selector []*labels.Matcher) (matching List) {
	for _, f := range l {
		if f.Series.MayMatch(selector) {
			matching = append(matching, f)
		}
	}
	return matching
}

// Warning is for an answer that has read the series of l, which must not be empty.
func (l List) Warning() string {
	first := l[0]
	others := ""
	isMerged := len(first.Series.valuesOf(model.JobLabel)) != 1 || len(first.Series.valuesOf(model.InstanceLabel)) != 1
	if isMerged || slices.ContainsFunc(l, func(f Finding) bool { return f.Sender != first.Sender }) {
		others = " and others"
	}
	return fmt.Sprintf("several OTLP senders seem to write %.200s%s%s, so rates, sums and ratios may be wrong: %s",
		tenant.Metric(first.Metric), first.Sender, others, Advice)
}

// Append encodes l.
func (l List) Append(dst []byte) []byte {
	for _, f := range l {
		dst = f.append(dst)
	}
	return dst
}

// ReadList reads to the end of r.
func ReadList(r *wire.Reader) (l List) {
	for r.Len() > 0 && r.Err() == nil {
		l = append(l, readFinding(r))
	}
	return l
}
