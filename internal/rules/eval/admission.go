package eval

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/alert"
)

// alwaysAdmitted is how many alerts a rule may have without any memory to spare. So no storm keeps another rule from firing.
const alwaysAdmitted = 10

// candidate is a series of a result, with the labels of its alert.
type candidate struct {
	labels labels.Labels
	hash   uint64
	sample promql.Sample
}

// admission charges a task for its new alerts before they take memory. An alert that is already active always goes on.
type admission struct {
	*expander
	reserve func(bytes int64) bool
	paid    map[uint64]bool

	isMeasured      bool
	annotationBytes int64 // of one new alert, which stands for all
	credit          int64 // the bytes of annotations that are paid for, and not expanded yet
}

func newAdmission(x *expander, task Task, before []alert.Alert) admission {
	a := admission{expander: x, reserve: task.Reserve, paid: make(map[uint64]bool, len(before))}
	for _, active := range before {
		a.paid[active.Labels.Hash()] = true
		a.credit += int64(active.Annotations.ByteSize())
	}
	a.credit = max(a.credit, alwaysAdmitted*baseTextBytes)
	return a
}

func (a *admission) admits(c candidate) bool {
	if a.reserve == nil || a.paid[c.hash] {
		return true
	}
	if !a.isMeasured && len(a.paid) >= alwaysAdmitted { // A few alerts are not worth a second expansion.
		a.isMeasured = true
		a.rule.Annotations.Range(func(l labels.Label) {
			text, _ := a.expandWithin(l.Value, c.sample, ownTextBytes(l.Value, c.sample))
			a.annotationBytes += int64(len(l.Name) + len(text))
		})
	}
	if !a.reserve(alert.Alert{Labels: c.labels}.Bytes() + a.annotationBytes) {
		return false
	}
	a.paid[c.hash] = true
	a.credit += a.annotationBytes
	return true
}

// afford charges for an annotation as far as its alert has not paid for it, and cuts it if that is refused.
func (a *admission) afford(name, text string) string {
	const kept = 100
	size := int64(len(name) + len(text))
	switch {
	case a.reserve == nil:
	case size <= a.credit:
		a.credit -= size
	case a.reserve(size - a.credit):
		a.credit = 0
	case len(text) > 2*kept:
		return validText(fmt.Sprintf("%s<cut, since alerts have taken their share of --memory>", text[:kept]))
	}
	return text
}
