package assign

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	heatSampleEvery = 30 * time.Second
	// Heat lasts from leastHeatSamples on. The median of mostHeatSamples follows a change that has lasted half an hour.
	leastHeatSamples, mostHeatSamples = 3, 120
	// A sample counts only if a mean node has quietHeat, in millionths of a core. So a quiet night forgets nothing.
	quietHeat = 3000
)

// LastingHeat follows the CPU that each shard's queries usually take. A move copies a shard's whole history, which a burst does
// not repay. The zero value is ready.
type LastingHeat struct {
	at      time.Time
	samples [][]int64 // the oldest first, each by shard
	medians []int64
}

// Follow takes the nodes' reports, and returns Reports.Heat. The caller must not change that.
func (h *LastingHeat) Follow(m *cluster.Map, efforts map[cluster.ID]cluster.Effort, now time.Time) []int64 {
	if now.Sub(h.at) < heatSampleEvery {
		return h.medians
	}
	h.at = now
	sample := make([]int64, len(m.Shards))
	var total int64
	for _, e := range efforts {
		for s, cpu := range e.Reads {
			if int(s) < len(sample) {
				sample[s] += cpu
				total += cpu
			}
		}
	}
	if total <= quietHeat*int64(len(efforts)) {
		return h.medians
	}
	h.samples = append(h.samples, sample)
	if len(h.samples) > mostHeatSamples {
		h.samples = slices.Delete(h.samples, 0, 1)
	}
	h.medians = mediansOf(h.samples)
	return h.medians
}

// Lasts returns Reports.HeatLasts.
func (h *LastingHeat) Lasts() bool { return len(h.samples) >= leastHeatSamples }

func mediansOf(samples [][]int64) []int64 {
	medians := make([]int64, len(samples[0]))
	ofShard := make([]int64, len(samples))
	for s := range medians {
		for i, sample := range samples {
			ofShard[i] = sample[s]
		}
		slices.Sort(ofShard)
		medians[s] = ofShard[(len(ofShard)-1)/2]
	}
	return medians
}
