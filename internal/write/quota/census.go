package quota

import (
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store"
)

// The two ways in which series are counted.
const (
	active   = iota // those that have not ended
	resident        // all that take memory
	measures
)

// group is the series of one metric from one job, by hashes. With a zero it stands for all jobs or all metrics.
type group struct{ job, metric uint64 }

func groupOf(lset labels.Labels) group {
	return group{xxhash.Sum64String(lset.Get(model.JobLabel)) | 1, xxhash.Sum64String(lset.Get(model.MetricNameLabel)) | 1}
}

// tally weighs a group.
type tally struct {
	size     [measures]int64
	newborns int64 // active, and without a second sample
	gained   int64 // lately: what was born, less what has ended
}

// lately is how far back a census judges growth by the times of samples.
const lately = time.Minute

// growing judges a group that no earlier census has seen. Churn is never quite even.
func (t tally) growing() bool {
	return t.newborns > t.size[resident]-t.size[active] || t.gained > t.size[active]/32
}

// Census counts a node's series.
type Census struct {
	now    time.Time
	shards int
	groups map[group]tally
	total  [measures]int64
}

// NewCensus starts an empty one.
func NewCensus(now time.Time) *Census { return &Census{now: now, groups: map[group]tally{}} }

// AddShard counts a shard and its series.
func (c *Census) AddShard(sh *store.Shard) {
	c.shards++
	sh.EachLive(c.Add)
}

// Add counts a series.
func (c *Census) Add(v store.Vitals) {
	g, weight := groupOf(v.Labels), store.Weight(v.Labels)
	t := c.groups[g]
	t.size[resident] += weight
	c.total[resident] += weight
	since, ended := c.now.Add(-lately).UnixMilli(), v.Ended(c.now)
	if v.Oldest >= since {
		t.gained += weight
	}
	if ended && v.Newest >= since {
		t.gained -= weight
	}
	if !ended {
		t.size[active] += weight
		c.total[active] += weight
		if v.Oldest == v.Newest {
			t.newborns += weight
		}
	}
	c.groups[g] = t
}
