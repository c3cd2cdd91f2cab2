package traffic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"harborline.example/tidemark/internal/bench/world"
)

// Every group of a RuleFile has these.
const (
	RuleInterval  = 30 * time.Second
	RulesPerGroup = 10
)

// RuleFile returns n rules in Prometheus' format, each group about one scope. One in five records an aggregate, as a
// dashboard would show it. The others are the alerts that a Schedule sends as queries.
func RuleFile(w *world.World, seed uint64, n int) []byte {
	const perRecording = 5
	rng, alerts, recordings := rand.New(rand.NewPCG(seed, 8)), forms(), recordingForms()
	file := []byte("groups:\n")
	var s scope
	for i := range n {
		if i%RulesPerGroup == 0 {
			s = ruleScope(rng, w)
			file = fmt.Appendf(file, "- name: group-%d\n  interval: %s\n  rules:\n", i/RulesPerGroup, RuleInterval)
		}
		draw := func(grammar []form) string {
			return w.Reword(withWindow(compose(rng, grammar, s, true).text, 5*time.Minute))
		}
		if i%perRecording == 0 {
			file = fmt.Appendf(file, "  - {record: 'harborline:rule_%d', expr: %q}\n", i, draw(recordings))
		} else {
			const rest = `for: 1m, labels: {severity: warning}, annotations: {summary: "{{ $labels.job }} is at {{ $value | humanize }}"}`
			file = fmt.Appendf(file, "  - {alert: Alert%d, expr: %q, %s}\n", i, draw(alerts), rest)
		}
	}
	return file
}

func recordingForms() (found []form) {
	for _, f := range forms() {
		switch f.name {
		case "sum of rate", "total rate", "aggregate", "histogram quantile", "ratio":
			f.rule = f.wide / 10
			found = append(found, f)
		}
	}
	return found
}

func ruleScope(rng *rand.Rand, w *world.World) scope {
	l := oneService
	if rng.IntN(100) < 15 {
		l = oneOf(rng, oneNamespace, oneNamespace, oneNamespace, allHosts, allPods)
	}
	return newScope(rng, w, l)
}
