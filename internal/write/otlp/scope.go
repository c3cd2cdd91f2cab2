package otlp

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/write/route"
)

const scopePrefix = "otel_scope_"

// collectorScopes begin the names of a collector's own parts. Those only observe the data, and their version is the
// collector's, so a label of either would rename every series when the collector is upgraded.
var collectorScopes = [...]string{"github.com/open-telemetry/opentelemetry-collector-contrib/", "go.opentelemetry.io/collector/", "otelcol/"}

// scope is what the points of one instrumentation scope share.
type scope struct {
	*resource
	// labels are added to each series. One with no value is removed.
	labels     []labels.Label
	key        route.Key // of those, and of job and instance
	labelBytes int       // about the size of the same
	hasVersion bool      // or a schema, among its labels
	hash       uint64    // of its name and attributes
	former     formerScope
	// bareClaim is that of a point's series other than its lead.
	bareClaim batch.Claim
}

// describeScope gives a collector's own scope only the labels of its attributes.
func describeScope(metrics pmetric.ScopeMetrics, r *resource) (*scope, error) {
	from := metrics.Scope()
	attributes := from.Attributes()
	if attributes.Len() > maxAttributes {
		return nil, fmt.Errorf("scope %.200q has %d attributes, more than the %d labels that a series may have", from.Name(), attributes.Len(), route.MaxLabels)
	}
	attributesDigest := digest(attributes)
	s := &scope{resource: r, hash: xxhash.Sum64String(from.Name() + "\xff" + attributesDigest), former: formerScopeOf(from, attributesDigest)}
	for name, value := range attributes.All() {
		s.labels = append(s.labels, labels.Label{Name: labelName(scopePrefix + name), Value: value.AsString()})
	}
	if slices.ContainsFunc(collectorScopes[:], func(prefix string) bool { return strings.HasPrefix(from.Name(), prefix) }) {
		return s, nil
	}
	s.hasVersion = from.Version() != "" || metrics.SchemaUrl() != ""
	if from.Name() != "" || s.hasVersion {
		s.labels = append(s.labels,
			labels.Label{Name: batch.ScopeNameLabel, Value: from.Name()},
			labels.Label{Name: batch.ScopeVersionLabel, Value: from.Version()},
			labels.Label{Name: batch.ScopeSchemaLabel, Value: metrics.SchemaUrl()},
		)
	}
	return s, nil
}

// overwrites reports whether one of the scope's labels would replace a point's own.
func (s *scope) overwrites(own labels.Label) bool {
	return slices.ContainsFunc(s.labels, func(l labels.Label) bool { return l.Name == own.Name && l.Value != own.Value })
}
