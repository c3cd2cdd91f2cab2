package batch

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
)

// operatorShard matches the name of a pod that scrapes a share of the targets other than the first.
var operatorShard = regexp.MustCompile(`-shard-(\d+)-\d+$`)

// OperatorShardLabel tells apart the Prometheus Operator's shards.
const OperatorShardLabel = "prometheus_shard"

// ReplicaLabels tell apart the replicas of a pair in every cluster. All but the first are the Prometheus Operator's.
var ReplicaLabels = [...]string{"__replica__", "prometheus_replica", "thanos_ruler_replica"}

// ExtraReplicaLabels are those that a cluster's gateways add to ReplicaLabels, such as Thanos' usual "replica". They are sorted.
type ExtraReplicaLabels []string

// NamesReplica reports whether a label is one of ReplicaLabels or of the extra ones.
func (extra ExtraReplicaLabels) NamesReplica(label string) bool { return extra.position(label) >= 0 }

// position orders the labels that name a replica. It is -1 for any other.
func (extra ExtraReplicaLabels) position(label string) int {
	if i := slices.Index(ReplicaLabels[:], label); i >= 0 {
		return i
	}
	if i := slices.Index(extra, label); i >= 0 {
		return len(ReplicaLabels) + i
	}
	return -1
}

// CutReplica empties the labels that name a replica, and returns their values. Where such a label alone tells the
// Operator's shards apart, whose rules give the same series different values, prometheus_shard takes its place.
func (extra ExtraReplicaLabels) CutReplica(list []labels.Label) (replica string) {
	names := make([]string, 0, 8) // on the stack, unless there are many extra labels
	names = append(names, make([]string, len(ReplicaLabels)+len(extra))...)
	shardIsNamed := false
	for _, l := range list {
		shardIsNamed = shardIsNamed || l.Name == OperatorShardLabel
	}
	for i, l := range list {
		position := extra.position(l.Name)
		if l.Value == "" || position < 0 {
			continue
		}
		names[position] = l.Value
		list[i].Value = ""
		if m := operatorShard.FindStringSubmatch(l.Value); m != nil && !shardIsNamed {
			list[i], shardIsNamed = labels.Label{Name: OperatorShardLabel, Value: m[1]}, true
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

// StreamLabel holds the name of a replica. A series' labels plus this one define that replica's stream of the series.
const StreamLabel = placement.StreamLabel

// StreamsMatcher is the name in a matcher that asks for streams. Its value is the label that is to name their replicas.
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

// These values of StreamLabel are kept for guessed stale markers. Package store/dedup says what each means.
const (
	EndedStream   = "~ended"
	RenamedStream = "~renamed"
	RefutedStream = "~refuted"
)

// FilledStream is the value of StreamLabel under which a backfill of rules writes near the samples that replicas have recorded.
// It sorts last, since 0.4.0 takes it for a replica's name.
const FilledStream = "~~backfill"

// SparePrefix begins the values of StreamLabel under which a load keeps one source's unnamed samples apart from another's.
// It sorts after the usual names of replicas, which queries thus prefer.
const SparePrefix = "~unnamed-"

// RevisionPrefix begins the values of StreamLabel under which a repair of rules replaces recorded samples. They need level.Grown.
const RevisionPrefix = "~~revision-"

// RevisionStream names the stream of each time's n-th revision, from 1. A later revision's name sorts later.
func RevisionStream(n int) string { return fmt.Sprintf("%s%06d", RevisionPrefix, n) }

// RevisionOf reverses RevisionStream. It returns 0 for any other name.
func RevisionOf(name string) int {
	number, ok := strings.CutPrefix(name, RevisionPrefix)
	if !ok {
		return 0
	}
	n, err := strconv.ParseUint(number, 10, 31)
	if err != nil {
		return 0
	}
	return int(n)
}
