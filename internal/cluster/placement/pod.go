package placement

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

const (
	// PodLabel is what panels filter by most, besides the labels that place a series.
	PodLabel = "pod"
	// NewsShard is the shard whose log tells of each Pod that has been given a series.
	NewsShard = 0
)

// A Pod says where a series with a PodLabel lies, whatever its metric. The fields are hashes of labels' values, and 0 for none.
type Pod struct{ Name, Job, Instance uint64 }

// HashOf returns a label's value as it is in a Pod. A value whose hash is 0 passes for none, which allows more shards.
func HashOf(value string) uint64 {
	if value == "" {
		return 0
	}
	return xxhash.Sum64String(value)
}

// PodOf returns false for a series without a PodLabel.
func PodOf(ls labels.Labels) (Pod, bool) {
	name := ls.Get(PodLabel)
	if name == "" {
		return Pod{}, false
	}
	return Pod{HashOf(name), HashOf(ls.Get(model.JobLabel)), HashOf(ls.Get(model.InstanceLabel))}, true
}

// PodsIn returns the pods of which one is in every series that the matchers select, or nil if they do not list them.
func PodsIn(ms []*labels.Matcher) []string {
	if names := possibleValues(ms, PodLabel); !slices.Contains(names, "") {
		return names
	}
	return nil
}

// AppendShardsOf appends every shard that can hold a metric's series of p.
func AppendShardsOf[S ~uint32](dst []S, l Layout, name string, p Pod) []S {
	metric, g := xxhash.Sum64String(name), l.gridOf(name)
	for band := range g.bands {
		for row := range g.rows {
			if p.Job != 0 && band != chooseBy(metric, p.Job, g.bands) || p.Instance != 0 && row != chooseBy(metric, p.Instance, g.rows) {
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
