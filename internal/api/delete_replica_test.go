package api

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestADeletionThatSeemsToSpareAReplicaIsRefusedByAnyOfItsLabels(t *testing.T) {
	extra := []string{"replica"}
	for _, name := range []string{"__replica__", "prometheus_replica", "thanos_ruler_replica", "replica"} {
		spares := labels.MustNewMatcher(labels.MatchNotEqual, name, "prom-0")
		isKept := labels.MustNewMatcher(labels.MatchNotEqual, name, "")
		require.True(t, seemsToSpareAReplica([]*labels.Matcher{spares}, extra), name)
		require.False(t, seemsToSpareAReplica([]*labels.Matcher{spares, isKept}, extra), name)
	}
}
