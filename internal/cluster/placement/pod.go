package placement

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

const (
	// PodLabel is what panels filter by most, besides the labels that place a series.
	PodLabel = "pod"
	// HintNodes is the size of cluster from which hints save more frames than those that confirm them.
	HintNodes = 12
)

// NewsShards returns the two shards whose logs tell, between them, of each Pod that has been given a series. They are of
// different bundles, so they can be kept on different nodes. A layout of one shard gives it twice.
func NewsShards[S ~uint32](l Layout) [2]S { return [2]S{0, S(min(l.Bundle(), l.Shards-1))} }

// A Pod says where a series with a PodLabel lies, whatever its metric. The fields are hashes of labels' values, and 0 for none.
// The Name may also be an instance's outline.
type Pod struct{ Name, Job, Instance uint64 }

// NameOf returns a pod's name as it is in a Pod, which is never 0.
func NameOf(pod string) uint64 { return xxhash.Sum64String(pod) | 1 }

// hashOf returns 0 for no value. One whose hash is 0 passes for none, which allows more shards.
func hashOf(value string) uint64 {
	if value == "" {
		return 0
	}
	return xxhash.Sum64String(value)
}

// NewsOf returns what the news must tell of a series: its pod, and its instance's outline, which may be anywhere. Either is zero if it has none.
func NewsOf(ls labels.Labels) (news [2]Pod) {
	instance := ls.Get(model.InstanceLabel)
	if name := ls.Get(PodLabel); name != "" {
		news[0] = Pod{NameOf(name), hashOf(ls.Get(model.JobLabel)), hashOf(instance)}
	}
	if instance != "" {
		news[1].Name = OutlineOf(instance)
	}
	return news
}

// The Names of news that is about no pod. Those of pods and outlines are odd.
const (
	aboutMetrics = 2
	aboutEpoch   = 4
	aboutMove    = 6
	aboutRecall  = 8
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

// NewsOfRecall tells that a shard may have series of which there has been no news. It needs level.Grown.
func NewsOfRecall[S ~uint32](shard S) Pod { return Pod{Name: aboutRecall, Job: uint64(shard)} }

// MaybeRecall returns what NewsOfRecall was given, if p is from there.
func (p Pod) MaybeRecall() (shard uint32, ok bool) { return uint32(p.Job), p.Name == aboutRecall }

// NewsOfMove tells that a write has committed on the shards of a generation of a metric's grid.
func NewsOfMove(metric string, generation uint64) Pod {
	return Pod{aboutMove, NewsOfMetric(metric).Job, generation}
}

// IsAboutMove reports whether p is from NewsOfMove.
func (p Pod) IsAboutMove() bool { return p.Name == aboutMove }

// NewsOfMetric returns what the news must tell of a series besides NewsOf: 128 bits of the SHA-256 of its metric's name.
func NewsOfMetric(name string) Pod {
	sum := sha256.Sum256([]byte(name))
	return Pod{aboutMetrics, binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])}
}

// NewsOfDeletion returns what the news must tell of a deletion. It passes for the news of a metric that nobody knows.
func NewsOfDeletion() Pod { return Pod{Name: aboutMetrics} }

// IsAboutMetrics reports whether p is from NewsOfMetric or NewsOfDeletion.
func (p Pod) IsAboutMetrics() bool { return p.Name == aboutMetrics }

// PodsIn returns the names of the pods of which one is in every series that the matchers select, or nil if they do not list them.
func PodsIn(ms []*labels.Matcher) (names []uint64) {
	for _, pod := range possibleValues(ms, PodLabel) {
		if pod == "" {
			return nil
		}
		names = append(names, NameOf(pod))
	}
	return names
}

// AppendShardsOf appends every shard that can hold a metric's series of p.
func AppendShardsOf[S ~uint32](dst []S, l Layout, name string, p Pod) []S {
	if l.BySource {
		return appendCells(dst, l, name, l.shapeOf(name).CellsOfPod(name, p))
	}
	metric := xxhash.Sum64String(name)
	g := l.gridOf(name)
	for band := range g.bands {
		for row := range g.rows {
			if (p.Job != 0 && band != chooseBy(metric, p.Job, g.bands)) || (p.Instance != 0 && row != chooseBy(metric, p.Instance, g.rows)) {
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
