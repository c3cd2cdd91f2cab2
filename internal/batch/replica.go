package batch

import (
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
)

// The Prometheus Operator can divide targets among several Prometheus "shards". operatorShard finds the shard's number in a pod's
// name, such as 2 in "prometheus-main-shard-2-0". The pods of shard 0 have no such suffix.
var operatorShard = regexp.MustCompile(`-shard-(\d+)-\d+$`)

// NamesReplica reports whether a label tells apart the replicas of a pair.
func NamesReplica(label string) bool {
	return slices.Contains(ReplicaLabels[:], label)
}

// ReplicaLabels are the labels that name a replica. The Prometheus Operator sets the second and the third.
var ReplicaLabels = [...]string{"__replica__", "prometheus_replica", "thanos_ruler_replica"}

// CutReplica empties the values of the ReplicaLabels in list, and returns those values joined into the replica's name.
//
// The rules of two Operator shards can give one series different values, so the shard must stay among the labels. Unless list has
// prometheus_shard already, prometheus_replica="prometheus-main-shard-2-0" therefore becomes prometheus_shard="2".
func CutReplica(list []labels.Label) (replica string) {
	var names [len(ReplicaLabels)]string
	shardIsNamed := false
	for _, l := range list {
		shardIsNamed = shardIsNamed || l.Name == "prometheus_shard"
	}
	for i, l := range list {
		if l.Value == "" || !NamesReplica(l.Name) {
			continue
		}
		names[slices.Index(ReplicaLabels[:], l.Name)] = l.Value
		list[i].Value = ""
		if m := operatorShard.FindStringSubmatch(l.Value); m != nil && !shardIsNamed {
			list[i] = labels.Label{Name: "prometheus_shard", Value: m[1]}
			shardIsNamed = true
		}
	}
	for _, name := range names {
		replica = JoinNames(replica, name)
	}
	return replica
}

// JoinNames names a replica that has two names, such as "prom-0/main/a". Either may be empty.
func JoinNames(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "/" + second
}

// StreamLabel holds the name of a replica. A stream is one replica's samples of a series, and has the series' labels plus this one.
const StreamLabel = placement.StreamLabel

// StreamsMatcher is the label name of a special matcher, which makes a selector return each stream and not the deduplicated series.
// The matcher's value says under which label the result has the replica's name.
const StreamsMatcher = "__tidemark_streams__"

// EveryReplica returns the matcher by which a selector says dedup=false. It matches every series, and makes a shard give
// each of their streams, with the replica's name in __replica__. Summaries and caches must not answer such a selector.
func EveryReplica() *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchNotEqual, StreamsMatcher, ReplicaLabels[0])
}

// EveryStream is EveryReplica with the name in StreamLabel, so that a write of those labels goes to the same stream.
func EveryStream() *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchNotEqual, StreamsMatcher, StreamLabel)
}

// AsksForStreams reports whether m is EveryReplica or EveryStream.
func AsksForStreams(m *labels.Matcher) bool {
	return m.Name == StreamsMatcher && m.Type == labels.MatchNotEqual && (m.Value == ReplicaLabels[0] || m.Value == StreamLabel)
}

// StreamsAs returns the label under which a selector wants the names of replicas, or "" if it selects series.
func StreamsAs(ms []*labels.Matcher) string {
	if i := slices.IndexFunc(ms, AsksForStreams); i >= 0 {
		return ms[i].Value
	}
	return ""
}
