package store

import (
	"testing"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// BenchmarkNews adds the news of one pod: its six sources, and the 300 metrics that it shares with others among 90,000.
func BenchmarkNews(b *testing.B) {
	var n news
	pods := make([]placement.Pod, 306)
	for i := uint64(0); b.Loop(); i++ {
		for k := range pods {
			pods[k] = placement.Pod{Name: 2, Job: uint64(k)}
			if k < 6 {
				pods[k].Name = 2*i + 1
			} else if k >= 290 {
				pods[k].Instance = i % 6000
			}
		}
		n.add(i, cluster.Position{Epoch: 1, Index: i + 1}, pods)
	}
}
