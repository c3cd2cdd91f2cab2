package api

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestADeletionThatSeemsToSpareAReplicaIsRefusedByAnyOfItsLabels(t *testing.T) {
	for _, name := range []string{"__replica__", "prometheus_replica", "thanos_ruler_replica"} {
		spares := labels.MustNewMatcher(labels.MatchNotEqual, name, "prom-0")
		isKept := labels.MustNewMatcher(labels.MatchNotEqual, name, "")
		require.True(t, seemsToSpareAReplica([]*labels.Matcher{spares}), name)
		require.False(t, seemsToSpareAReplica([]*labels.Matcher{spares, isKept}), name)
	}
}
