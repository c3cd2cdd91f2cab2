package cli

import (
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
)

// pairFlags are a gateway's settings for Prometheus pairs.
type pairFlags struct {
	ReplicaLabel []replicaLabel `placeholder:"NAME" help:"A label that names the replicas of a Prometheus pair, such as Thanos' replica. Answers lack it. __replica__ and the Operator's labels need no flag. Repeat it for more, and give the same to every gateway."`
}

func (f pairFlags) replicaLabels() (names []string) {
	for _, name := range f.ReplicaLabel {
		names = append(names, string(name))
	}
	return names
}

// args passes the flags on to a child.
func (f pairFlags) args() (args []string) {
	for _, name := range f.replicaLabels() {
		args = append(args, "--replica-label="+name)
	}
	return args
}

type replicaLabel string

func (l *replicaLabel) UnmarshalText(text []byte) error {
	name := strings.TrimSpace(string(text))
	if name == "" || !utf8.ValidString(name) || strings.ContainsAny(name, "=, \t\"'") {
		return fmt.Errorf("%q is not a label's name, such as replica", text)
	}
	// Dropping one of these would merge different series, and show only one of them.
	identifying := []string{model.MetricNameLabel, model.JobLabel, model.InstanceLabel, model.BucketLabel, model.QuantileLabel}
	if slices.Contains(identifying, name) || strings.HasPrefix(name, "__tidemark_") {
		return fmt.Errorf("the label %s tells series apart, so it cannot name a replica", name)
	}
	*l = replicaLabel(name)
	return nil
}
