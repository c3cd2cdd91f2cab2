package route

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// placer finds the shard and the news of one new series after another. Neighbours mostly share their job, instance and pod,
// so those are hashed once for all of them.
type placer struct {
	job, instance, pod string
	source             placement.Source
	news               *[2]placement.Pod // as by placement.NewsOf; nil before the first series
}

// place returns a series' shard, and sets news. list has the labels of lset, but for a tenant's prefix to the metric's name.
func (p *placer) place(m *cluster.Map, lset labels.Labels, list []labels.Label) cluster.ShardID {
	var job, instance, pod string
	for _, l := range list {
		switch l.Name {
		case model.JobLabel:
			job = l.Value
		case model.InstanceLabel:
			instance = l.Value
		case placement.PodLabel:
			pod = l.Value
		}
	}
	if p.news == nil || job != p.job || instance != p.instance || pod != p.pod {
		// A body may reuse the memory of the strings in list.
		p.job = lset.Get(model.JobLabel)
		p.instance = lset.Get(model.InstanceLabel)
		p.pod = lset.Get(placement.PodLabel)
		p.source.Pod = placement.PodOf(lset.Get)
		p.news = new(placement.NewsOf(lset))
	}
	p.source.Metric = lset.Get(model.MetricNameLabel)
	if shard, ok := m.Directory().MaybeShardOf(&p.source); ok {
		return shard
	}
	return m.ShardOf(lset)
}
