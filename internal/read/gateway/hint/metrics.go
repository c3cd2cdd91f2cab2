package hint

import (
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
)

// A selector that does not name its metrics, such as {__name__=~"api_.*"}, could be on any shard. A list of all metric names
// tells which metrics it means. The news has a hash of the metric of every series that is defined, and tells of every deletion.
// So by the argument for pods, a list lacks no metric as long as the news since has no hash that it lacks.

const (
	// A list is renewed after metricsRenewal, so that it loses the names that have ended, and its Lately stays recent.
	metricsRenewal = 10 * time.Minute
	// maxMatching metrics have most shards between them.
	maxMatching = 512
	// maxNameWork, in steps of package pattern, bounds matching a selector against the list.
	maxNameWork = 1 << 20
)

// Metrics is what all shards have said of their metric names. It does not change, and its lists are sorted.
type Metrics struct {
	// Names has the metrics with a live series, or with a sample at or after From.
	Names []string
	From  int64
	// Recent has those with a series whose life overlaps Lately. Only a deletion or retention can make that untrue.
	Recent []string
	Lately struct{ MinT, MaxT int64 }

	known map[placement.Pod]bool // the news of Names
	bytes int                    // of Names
	asked time.Duration
}

// metricsState is the part of an Index about metric names.
type metricsState struct {
	list    *Metrics // nil once the news has told of something that it lacks
	listing *metricsListing
}

// metricsListing is a list that has been asked for.
type metricsListing struct {
	heard map[placement.Pod]bool // since then
}

func (s *metricsState) hear(p placement.Pod) {
	if s.list != nil && !s.list.known[p] {
		s.list = nil
	}
	if s.listing != nil {
		s.listing.heard[p] = true
	}
}

// ListMetrics is List for the names of all metrics. The function that it returns takes the list, or nil after a failure.
func (x *Index) ListMetrics(now time.Duration) func(*Metrics) {
	x.mu.Lock()
	defer x.mu.Unlock()
	listing := &metricsListing{heard: map[placement.Pod]bool{}}
	x.metrics.listing = listing
	return func(list *Metrics) {
		if list != nil {
			list.asked = now
			list.known = map[placement.Pod]bool{}
			for _, name := range list.Names {
				list.known[placement.NewsOfMetric(name)] = true
				list.bytes += len(name)
			}
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		if list != nil {
			x.noteListedLocked("")
		}
		if x.metrics.listing != listing {
			return
		}
		x.metrics.listing = nil
		if list == nil {
			return
		}
		x.metrics.list = list
		for p := range listing.heard {
			x.metrics.hear(p)
		}
	}
}

// Metrics returns nil if no list covers the samples from a time on. stale says that the names should be listed again.
func (x *Index) Metrics(from int64, now time.Duration) (list *Metrics, stale bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	list = x.metrics.list
	if list == nil || list.From > from {
		return nil, true
	}
	return list, now-list.asked >= metricsRenewal
}

// Guess returns the shards that some selectors need, leaving out the metrics in the sorted list except. It returns nil if the
// metrics are many, or slow to find.
func (list *Metrics) Guess(d cluster.Directory, selectors [][]*labels.Matcher, except []string) *Guess {
	var named [][]*labels.Matcher
	for _, ms := range selectors {
		names, ok := list.matching(ms, except)
		if !ok || len(named)+len(names) > maxMatching {
			return nil
		}
		for _, name := range names {
			named = append(named, append(cluster.Whole(name), ms...))
		}
	}
	g := &Guess{metrics: list}
	for _, ms := range named {
		g.Shards = append(g.Shards, d.Route(ms).Shards...)
	}
	slices.Sort(g.Shards)
	g.Shards = slices.Compact(g.Shards)
	return g
}

// matching returns the names that a selector allows and that are not in except.
func (list *Metrics) matching(ms []*labels.Matcher, except []string) (names []string, ok bool) {
	onName := slices.DeleteFunc(slices.Clone(ms), func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
	candidates, bytes := list.Names, list.bytes
	if id, ok := tenant.Within(ms); ok {
		candidates = id.Among(list.Names)
		except = id.Among(except)
		bytes = bytes * len(candidates) / max(len(list.Names), 1)
	}
	var work int64
	for _, m := range onName {
		if _, isBoundary := tenant.BoundaryOf(m); isBoundary { // It only compares a prefix.
			continue
		}
		cost := pattern.OfMatcher(m)
		work += cost.Work(len(candidates), bytes)
		if cost.Slow() || work > maxNameWork {
			return nil, false
		}
	}
	allows := func(name string) bool {
		return !slices.ContainsFunc(onName, func(m *labels.Matcher) bool { return !m.Matches(name) })
	}
	for _, name := range candidates {
		for len(except) > 0 && except[0] < name {
			except = except[1:]
		}
		isExcepted := len(except) > 0 && except[0] == name
		if !isExcepted && allows(name) {
			names = append(names, name)
		}
		if len(names) > maxMatching {
			return nil, false
		}
	}
	return names, true
}
