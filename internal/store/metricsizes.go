package store

import (
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store/pairs"
)

// EachLargeMetric visits the metrics that have at least so many live series. A pair's streams count as series.
func (sh *Shard) EachLargeMetric(least int, visit func(name string, series int)) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if int(sh.live.series.Len()) < least {
		return
	}
	for _, m := range sh.live.metrics {
		if m != nil && len(m.Slots) >= least {
			visit(m.name, len(m.Slots))
		}
	}
}

// LiveOf returns how many live series a metric has.
func (sh *Shard) LiveOf(metric string) int {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return len(sh.live.slotsOf(metric))
}

// AllTextBytes returns about what SeriesMemory.TextBytes would be on a node that has no other shard.
func (sh *Shard) AllTextBytes() (bytes int64) {
	sh.reading(func() { bytes = int64(sh.live.pool.AllPairBytes()) })
	return bytes
}

// ShareOf returns about what part of SeriesMemory is a metric's. It goes by some of its series: their labels' weight, and their streams.
func (sh *Shard) ShareOf(metric string) float64 {
	const tried = 1024
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	l := &sh.live
	slots := l.slotsOf(metric)
	var weight, n float64
	for i := 0; i < len(slots); i += len(slots)/tried + 1 {
		weight += float64(l.tallyAt(slots[i]).weight)
		if l.at(slots[i]).is(replicated) {
			weight += pairs.FreeStreams
		}
		n++
	}
	if n == 0 {
		return 0
	}
	return min(weight/n*float64(len(slots))/float64(l.weight+int64(l.streams)), 1)
}

func (l *liveSet) slotsOf(metric string) []uint32 {
	if i, ok := l.byName[metric]; ok {
		return l.metrics[i].Slots
	}
	return nil
}

// EachPodOf visits the pod of each live series of a metric. It lets writes in every so often, so it may miss a few.
func (sh *Shard) EachPodOf(metric string, visit func(placement.Pod)) {
	const run = 1024
	pods := make([]placement.Pod, 0, run)
	for from := 0; from == 0 || len(pods) == run; from += run {
		pods = pods[:0]
		sh.mu.RLock()
		slots := sh.live.slotsOf(metric)
		for _, slot := range slots[min(from, len(slots)):min(from+run, len(slots))] {
			pods = append(pods, placement.PodOf(func(name string) string { return sh.live.Value(slot, name) }))
		}
		sh.mu.RUnlock()
		for _, p := range pods {
			visit(p)
		}
	}
}
