package batch

import (
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// operatorShard matches the name of a pod that scrapes a share of the targets other than the first.
var operatorShard = regexp.MustCompile(`-shard-(\d+)-\d+$`)

// NamesReplica reports whether a label tells apart the replicas of a pair. All but the first are the Prometheus Operator's.
func NamesReplica(label string) bool {
	return slices.Contains(ReplicaLabels[:], label)
}

// ReplicaLabels are those for which NamesReplica holds.
var ReplicaLabels = [...]string{"__replica__", "prometheus_replica", "thanos_ruler_replica"}

// CutReplica empties the labels that name a replica, and returns their values. Where such a label alone tells the
// Operator's shards apart, whose rules give the same series different values, prometheus_shard takes its place.
func CutReplica(list []labels.Label) (replica string) {
	shardIsNamed := false
	for _, l := range list {
		shardIsNamed = shardIsNamed || l.Name == "prometheus_shard"
	}
	for i, l := range list {
		if l.Value == "" || !NamesReplica(l.Name) {
			continue
		}
		replica = replica + "\xff" + l.Value
		list[i].Value = ""
		if m := operatorShard.FindStringSubmatch(l.Value); m != nil && !shardIsNamed {
			list[i], shardIsNamed = labels.Label{Name: "prometheus_shard", Value: m[1]}, true
		}
	}
	return replica
}
