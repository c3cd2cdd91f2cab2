package placement

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// A series is placed by its job and instance, so a selector such as x{pod="a"} could match on any shard of x. To ask fewer shards,
// a gateway keeps hints: lists of which shards have which pods. The lists must not miss a new series. So every write that creates
// a series first announces it in the log of a news shard, and gateways follow that log, "the news".
//
// This file defines the items of the news. docs/internals/hints.md describes the protocol.

const (
	// PodLabel is what panels filter by most, besides the labels that place a series.
	PodLabel = "pod"
	// NamespaceLabel gets hints too. A namespace has few jobs, so its series are on few of a widened metric's shards.
	NamespaceLabel = "namespace"
	// HintNodes is the number of nodes from which hints save more messages than following the news costs.
	HintNodes = 12
)

// NewsShards returns the two shards that log the news. Each item is in at least one of the two logs. The shards are of different
// bundles, so they can be kept on different nodes. A layout of one shard gives that shard twice.
func NewsShards[S ~uint32](l Layout) [2]S { return [2]S{0, S(min(l.Bundle(), l.Shards-1))} }

// A Pod is one item of the news. The usual item says that a pod has series under a job and an instance, from which AppendShardsOf
// finds the shards for any metric. The fields are hashes of the labels' values, and 0 means any value.
//
// Other kinds of item reuse the three fields:
//
//	kind        Name          Job            Instance
//	pod         NameOf        job            instance
//	outline     OutlineOf     0              0
//	namespace   NamespaceOf   job            0
//	metric      aboutMetrics  128 bits of the name's hash
//	deletion    aboutMetrics  0              0
//	epoch       aboutEpoch    shard          epoch
//	move        aboutMove     metric's hash  generation
type Pod struct{ Name, Job, Instance uint64 }

// NameOf hashes a pod's name for Pod.Name. The hash is odd, and so never 0.
func NameOf(pod string) uint64 { return xxhash.Sum64String(pod) | 1 }

// NamespaceOf is NameOf for a namespace.
func NamespaceOf(namespace string) uint64 { return NameOf(namespace) * golden }

// hashOf returns 0 for an empty value. A value that happens to hash to 0 only makes a query ask more shards.
func hashOf(value string) uint64 {
	if value == "" {
		return 0
	}
	return xxhash.Sum64String(value)
}

// NewsOf returns the items that announce a new series: for its pod, its instance's outline and its namespace. An item is zero if
// the series lacks that label. Outlines serve patterns such as instance=~"10.0.0.1:80", whose dots match any character.
func NewsOf(ls labels.Labels) (news [3]Pod) {
	job := hashOf(ls.Get(model.JobLabel))
	instance := ls.Get(model.InstanceLabel)
	if name := ls.Get(PodLabel); name != "" {
		news[0] = Pod{NameOf(name), job, hashOf(instance)}
	}
	if instance != "" {
		news[1].Name = OutlineOf(instance)
	}
	if namespace := ls.Get(NamespaceLabel); namespace != "" {
		news[2] = Pod{Name: NamespaceOf(namespace), Job: job}
	}
	return news
}

// These even values of Pod.Name mark the items that are not about a series. The hashes of pods, outlines and namespaces are odd.
const (
	aboutMetrics = 2
	aboutEpoch   = 4
	aboutMove    = 6
)

// IsAboutPod reports whether p is from NewsOf.
func (p Pod) IsAboutPod() bool { return p.Name&1 == 1 }

// NewsOfEpoch tells that a write has committed in an epoch of a shard.
func NewsOfEpoch[S ~uint32](shard S, epoch uint32) Pod {
	return Pod{aboutEpoch, uint64(shard), uint64(epoch)}
}

// MaybeEpoch returns what NewsOfEpoch was given, if p is from there.
func (p Pod) MaybeEpoch() (shard, epoch uint32, ok bool) {
	return uint32(p.Job), uint32(p.Instance), p.Name == aboutEpoch
}

// NewsOfMove tells that a write has committed on the shards to which a metric has moved. generation counts the metric's moves.
func NewsOfMove(metric string, generation uint64) Pod {
	return Pod{aboutMove, NewsOfMetric(metric).Job, generation}
}

// IsAboutMove reports whether p is from NewsOfMove.
func (p Pod) IsAboutMove() bool { return p.Name == aboutMove }

// NewsOfMetric returns the item that announces a new series' metric: 128 bits of the SHA-256 of the name.
func NewsOfMetric(name string) Pod {
	sum := sha256.Sum256([]byte(name))
	return Pod{aboutMetrics, binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// NewsOfDeletion returns the item that announces a deletion. It looks like an unknown metric, so gateways drop their lists of metric names.
func NewsOfDeletion() Pod { return Pod{Name: aboutMetrics} }

// IsAboutMetrics reports whether p is from NewsOfMetric or NewsOfDeletion.
func (p Pod) IsAboutMetrics() bool { return p.Name == aboutMetrics }

// PodsIn returns the hashed names to which matchers confine the pod label, such as a and b for pod=~"a|b", or nil if there is no such list.
func PodsIn(ms []*labels.Matcher) []uint64 { return namesIn(ms, PodLabel, NameOf) }

// NamespacesIn is PodsIn for namespaces.
func NamespacesIn(ms []*labels.Matcher) []uint64 { return namesIn(ms, NamespaceLabel, NamespaceOf) }

func namesIn(ms []*labels.Matcher, label string, nameOf func(string) uint64) (names []uint64) {
	for _, value := range possibleValues(ms, label) {
		if value == "" {
			return nil
		}
		names = append(names, nameOf(value))
	}
	return names
}

// AppendShardsOf appends every shard on which the metric called name can have a series with p's job and instance.
func AppendShardsOf[S ~uint32](dst []S, l Layout, name string, p Pod) []S {
	if l.BySource {
		return appendCells(dst, l, name, l.shapeOf(name).CellsOfPod(name, p))
	}
	metric := xxhash.Sum64String(name)
	g := l.gridOf(name)
	for band := range g.bands {
		for row := range g.rows {
			otherJob := p.Job != 0 && band != chooseBy(metric, p.Job, g.bands)
			otherInstance := p.Instance != 0 && row != chooseBy(metric, p.Instance, g.rows)
			if otherJob || otherInstance {
				continue
			}
			for column := range g.columns {
				dst = append(dst, S(l.at(metric, g, band, row, column)))
			}
		}
	}
	return dst
}

// AppendPods encodes a list of pods.
func AppendPods(b []byte, pods []Pod) []byte {
	b = binary.AppendUvarint(b, uint64(len(pods)))
	for _, p := range pods {
		for _, hash := range [...]uint64{p.Name, p.Job, p.Instance} {
			b = binary.LittleEndian.AppendUint64(b, hash)
		}
	}
	return b
}

// ReadPods decodes what AppendPods wrote.
func ReadPods(r *wire.Reader) (pods []Pod) {
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		pods = append(pods, Pod{r.Uint64(), r.Uint64(), r.Uint64()})
	}
	return pods
}
