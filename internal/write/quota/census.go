package quota

import (
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
)

// A census walks all the series in a node's memory, and adds up their weights (store.Weight) for each group. Every size in this
// package is such a weight. Series whose sender is behind are put aside, and counted by countLate in behind.go.

// The two ways in which series are counted.
const (
	active   = iota // those that have not ended
	resident        // all that take memory
	measures
)

// group is the series of one metric from one job, by hashes. With a zero it stands for all jobs or all metrics.
type group struct{ job, metric uint64 }

func groupOf(lset labels.Labels) group {
	metric := lset.Get(model.MetricNameLabel)
	g := group{xxhash.Sum64String(lset.Get(model.JobLabel)) | 1, xxhash.Sum64String(metric) | 1}
	if id := tenant.OfMetric(metric); id != tenant.Default { // Such a job is even, and its high half is the tenant's.
		g.job = (xxhash.Sum64String(string(id))|1)<<32 | g.job&(1<<32-2)
	}
	return g
}

// tenant returns a hash, which is 0 for the default tenant.
func (g group) tenant() uint32 {
	if g.job%2 == 1 {
		return 0
	}
	return uint32(g.job >> 32)
}

// families returns the groups that stand for g's job, and for its metric.
func (g group) families() [2]group { return [...]group{{job: g.job}, {metric: g.metric}} }

// tally is what a census has counted of one group.
type tally struct {
	size     [measures]int64
	newborns int64 // active, and without a second sample
	gained   int64 // lately: what was born, less what has ended
}

// lately is how far back a census judges growth by the times of samples.
const lately = time.Minute

// growing guesses whether a group is growing, when there is no earlier census to compare with. It ignores a gain of up to 1/32,
// because new and ended series never balance exactly.
func (t tally) growing() bool {
	return t.newborns > t.size[resident]-t.size[active] || t.gained > t.size[active]/32
}

// SeriesCounts counts a node's series.
type SeriesCounts struct {
	now    time.Time
	shards int
	groups map[group]tally
	total  [measures]int64

	late map[group]*lateGroup
	// These have the series that count only because they came late, by when they would have gone.
	retiring timeline           // those that have ended
	backlogs map[group]bool     // their jobs and metrics
	ending   map[group]timeline // the others, by job and by metric
}

// span is what counts of a series.
type span struct{ weight, oldest, newest, endsAt int64 }

// NewCensus returns a census with no series in it.
func NewCensus(now time.Time) *SeriesCounts {
	return &SeriesCounts{now: now, groups: map[group]tally{}, late: map[group]*lateGroup{}, backlogs: map[group]bool{}, ending: map[group]timeline{}}
}

// AddShard counts a shard and its series.
func (c *SeriesCounts) AddShard(sh *store.Shard) {
	c.shards++
	sh.EachLive(c.Add)
}

// Add counts a series.
func (c *SeriesCounts) Add(v store.Vitals) {
	g := groupOf(v.Labels)
	s := span{weight: store.Weight(v.Labels), oldest: v.Oldest, newest: v.Newest, endsAt: v.EndsAt()}
	ended := v.Ended(c.now)
	if ended {
		c.noteEnded(g, v)
	}
	if !ended || !v.Behind(c.now) {
		c.count(g, s, c.now.UnixMilli(), ended)
		return
	}
	if c.late[g] == nil {
		c.late[g] = new(lateGroup)
	}
	c.late[g].spans = append(c.late[g].spans, s)
}

func (c *SeriesCounts) count(g group, s span, now int64, ended bool) {
	t := c.groups[g]
	t.size[resident] += s.weight
	c.total[resident] += s.weight
	since := now - lately.Milliseconds()
	if s.oldest >= since {
		t.gained += s.weight
	}
	if ended && s.newest >= since {
		t.gained -= s.weight
	}
	if !ended {
		t.size[active] += s.weight
		c.total[active] += s.weight
		if s.oldest == s.newest {
			t.newborns += s.weight
		}
	}
	c.groups[g] = t
}
