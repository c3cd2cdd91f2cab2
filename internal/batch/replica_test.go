package batch

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestCutReplica(t *testing.T) {
	seen := map[string]bool{}
	for _, c := range []struct {
		sent   []string
		stored string
	}{
		{[]string{"replica", "a"}, `{replica="a"}`},
		{[]string{"__replica__", "a"}, `{}`},
		{[]string{"prometheus", "m/k8s", "prometheus_replica", "prometheus-k8s-0"}, `{prometheus="m/k8s"}`},
		{[]string{"ha", "b"}, `{}`},
		{[]string{"ha", "b", "prometheus_replica", "prometheus-k8s-0"}, `{}`},
		{[]string{"__replica__", "a", "prometheus_replica", "prometheus-k8s-0"}, `{}`},
		{[]string{"prometheus_replica", "prometheus-k8s-shard-2-1"}, `{prometheus_shard="2"}`},
		{[]string{"prometheus_replica", "prometheus-k8s-shard-2-0", "prometheus_shard", "x"}, `{prometheus_shard="x"}`},
	} {
		var list []labels.Label
		labels.FromStrings(c.sent...).Range(func(l labels.Label) { list = append(list, l) })
		replica := ExtraReplicaLabels{"ha"}.CutReplica(list)
		require.Equal(t, c.stored, labels.New(list...).WithoutEmpty().String())
		require.Equal(t, c.sent[0] == "replica", replica == "")
		require.False(t, seen[replica])
		seen[replica] = true
	}
}
