// Package hint knows which shards can hold a pod's series, or those of a pattern on metric names, so that a query need not ask
// the others. By the same news it knows which replies are current: see Epochs. It has no I/O.
//
// It has two sources. A list is what all of a metric's shards have said: the pods of their live series, and of those that
// have a sample after some time. News comes from the logs of placement.NewsShards. A gateway adds the pod of every series
// that it defines to at least one of them: after the series' shard has committed it, and before the gateway acknowledges or reuses it.
// So a write needs either, and a hint both.
//
// A list is asked for only once each log has been read up to some position. So of a series that has an acknowledged sample in a list's range:
//
//   - if its news is at or before that position, it was defined before the list was asked for. It was then still live or had
//     that sample, and is in the list; or it had retired, and was defined again for that sample;
//   - otherwise its news comes later, and had committed before the sample was acknowledged.
//
// A new primary takes samples by key for series that may have had no news. The news then tells of that recall instead, and
// the lists from before it count the shard as having every pod and any metric.
//
// A shard needs no news until its log says so, and gives no list until that has committed (batch.Listing). A series that was
// defined without news was therefore defined before the list was asked for.
//
// So a Guess names every shard that a query needs, if it Holds after both logs' news that was asked for once the query had arrived.
// The same goes for the outlines of instances (see placement.AddressIn), which count as pods here.
// A list holds for one placement of its metric. After a move, the new shards are listed.
// No clock has a part in that, unless data folders are put back. An Index is safe for concurrent use.
package hint

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

const (
	// News is kept for two generations, and lists are renewed in their second. One ends after so long, or so many pods.
	generationSpan = time.Hour
	generationPods = 1 << 17
	// maxSightings take 64 MiB. Beyond them no more lists are made until old ones go.
	maxSightings = 8 << 20
	// A pod with more than maxSources jobs and instances counts as being anywhere.
	maxSources = 16
	// listPause is the least time between two tries to list a metric. After quickTries that fail it doubles, up to mostDoublings times.
	// A metric that is too large to list in time would otherwise keep all its shards busy for good.
	listPause                 = 10 * time.Second
	quickTries, mostDoublings = 6, 8
)

// Index is one gateway's knowledge. The zero value knows nothing.
type Index struct {
	mu   sync.RWMutex
	logs [2]struct {
		position  cluster.Position
		confirmed time.Duration // when the last news was asked for
		gaps      uint64        // so far
	}
	heard      uint64 // counts the replies with news
	generation uint64
	began      time.Duration        // the present generation
	news       [2]map[uint64][]item // by the pod's name, of this generation and the last
	lists      map[string]*list     // by metric
	tried      map[string]try
	sightings  int
	metrics    metricsState
	epochs     atomic.Pointer[Epochs] // replaced under mu
	moves      map[placement.Pod]bool // that the news has told of
	// recalls has, for each shard, when the news last told of its recall. lastRecall is the latest of those.
	recalls    map[cluster.ShardID]uint64
	lastRecall uint64
}

// A try is the last to list a metric.
type try struct {
	at    time.Duration
	count int // since the last list
}

func (t try) pause() time.Duration {
	return listPause << min(max(t.count-quickTries, 0), mostDoublings)
}

func (x *Index) noteListedLocked(metric string) {
	if last, hasTried := x.tried[metric]; hasTried {
		x.tried[metric] = try{at: last.at}
	}
}

type item struct {
	placement.Pod
	heard uint64 // when it was last in the news
}

type list struct {
	generation, heard uint64             // when it was asked for
	route             cluster.RouteStamp // of the metric, when its shards were asked
	from              int64              // it has every series with a sample at or after this time
	sightings         []shardapi.Sighting
}

// Ask is a request for news.
type Ask struct {
	shardapi.NewsRequest
	Confirmed time.Duration // from which its Age counts
	log       int
	gaps      uint64
}

// Ask returns what to ask of each news shard now. Any number may be under way.
func (x *Index) Ask(l placement.Layout) (asks [2]Ask) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	for i, id := range placement.NewsShards[cluster.ShardID](l) {
		asks[i] = Ask{shardapi.NewsRequest{Shard: id, Since: x.logs[i].position}, x.logs[i].confirmed, i, x.logs[i].gaps}
	}
	return asks
}

// Hear takes the reply to an Ask, with the time at which that was sent.
func (x *Index) Hear(a Ask, n shardapi.News, now time.Duration) {
	x.mu.Lock()
	defer x.mu.Unlock()
	log := &x.logs[a.log]
	if a.gaps != log.gaps { // That gap has ended every guess that waits for this.
		return
	}
	log.confirmed = max(log.confirmed, now)
	if n.Gap {
		log.gaps = log.gaps + 1
		log.position = n.Position
		x.age(now)
		x.age(now)
		x.metrics = metricsState{}
		x.moves = nil
		x.epochs.Store(&Epochs{era: x.Epochs().era + 1})
		return
	}
	if x.news[0] == nil || now-x.began >= generationSpan || len(x.news[0]) >= generationPods {
		x.age(now)
	}
	x.heard++
	if n.Position.Index > log.position.Index {
		log.position = n.Position
	}
	x.hearEpochsLocked(n.Pods)
	for _, p := range n.Pods {
		if p.IsAboutMetrics() {
			x.metrics.hear(p)
		}
		if shard, ok := p.MaybeRecall(); ok {
			x.hearRecall(cluster.ShardID(shard))
		}
		if !p.IsAboutPod() {
			continue
		}
		known := x.news[0][p.Name]
		if i := slices.IndexFunc(known, func(it item) bool { return it.Pod == p }); i >= 0 {
			known[i].heard = x.heard
		} else if len(known) < maxSources {
			x.news[0][p.Name] = append(known, item{p, x.heard})
		} else {
			known[0] = item{placement.Pod{Name: p.Name}, x.heard}
		}
	}
}

func (x *Index) hearRecall(id cluster.ShardID) {
	if x.recalls == nil {
		x.recalls = map[cluster.ShardID]uint64{}
	}
	x.recalls[id] = x.heard
	x.lastRecall = x.heard
	x.metrics.hear(placement.NewsOfDeletion()) // which stands for a metric that nobody knows
}

// recalledSince returns the shards of a metric that may have pods which neither its list nor the news has.
func (x *Index) recalledSince(s Selector, l *list) []cluster.ShardID {
	if x.lastRecall <= l.heard {
		return nil
	}
	all := s.Directory.AppendShardsOf(nil, s.Metric, placement.Pod{})
	return slices.DeleteFunc(all, func(id cluster.ShardID) bool { return x.recalls[id] <= l.heard })
}

func (x *Index) age(now time.Duration) {
	x.generation = x.generation + 1
	x.began = now
	x.news = [2]map[uint64][]item{{}, x.news[0]}
	for metric, l := range x.lists {
		if !x.keeps(l) {
			x.sightings -= len(l.sightings)
			delete(x.lists, metric)
		}
	}
	for metric, last := range x.tried {
		if now-last.at >= 2*last.pause() {
			delete(x.tried, metric)
		}
	}
}

// keeps reports whether all the news since l is still known.
func (x *Index) keeps(l *list) bool { return l.generation+1 >= x.generation }

// Claim reports whether the caller should list a metric now.
func (x *Index) Claim(metric string, now time.Duration) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	last, hasTried := x.tried[metric]
	if hasTried && now-last.at < last.pause() {
		return false
	}
	if x.sightings >= maxSightings && x.lists[metric] == nil {
		return false
	}
	if x.tried == nil {
		x.tried, x.lists = map[string]try{}, map[string]*list{}
	}
	x.tried[metric] = try{now, last.count + 1}
	return true
}

// List must be called after a Claim and after news has been heard from both logs, and before the shards are asked for a metric's pods
// from a time on. The function that it returns takes all their sightings.
func (x *Index) List(d cluster.Directory, metric string, from int64) func([]shardapi.Sighting) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	l := &list{generation: x.generation, heard: x.heard, route: d.StampOfMetric(metric), from: from}
	return func(sightings []shardapi.Sighting) {
		slices.Sort(sightings)
		l.sightings = sightings
		x.mu.Lock()
		defer x.mu.Unlock()
		x.noteListedLocked(metric)
		if !x.keeps(l) {
			return
		}
		if old := x.lists[metric]; old != nil {
			x.sightings -= len(old.sightings)
		}
		x.lists[metric], x.sightings = l, x.sightings+len(sightings)
	}
}

// A Selector is some series of one metric, as far as they have samples at or after From. Each is on one of Shards, or has one of Names.
type Selector struct {
	Directory cluster.Directory // of the read
	Metric    string
	Names     []uint64 // as in placement.Pod
	Shards    []cluster.ShardID
	From      int64
}

// A Guess is the shards that a Selector needs, by the news so far.
type Guess struct {
	Shards  []cluster.ShardID // in order
	of      Selector
	list    *list
	metrics *Metrics // in the place of those two
}

// Guess returns nil if no list covers s. stale says that the metric should be listed again.
func (x *Index) Guess(s Selector) (g *Guess, stale bool) {
	x.mu.RLock()
	defer x.mu.RUnlock()
	l := x.lists[s.Metric]
	if l == nil || l.from > s.From || l.route != s.Directory.StampOfMetric(s.Metric) {
		return nil, true
	}
	return &Guess{Shards: x.shardsOf(s, l), of: s, list: l}, l.generation < x.generation || len(x.recalledSince(s, l)) > 0
}

// Holds reports whether the news so far has added no shard to g.
func (x *Index) Holds(g *Guess) bool {
	x.mu.RLock()
	defer x.mu.RUnlock()
	if g.metrics != nil {
		return g.metrics == x.metrics.list
	}
	return x.keeps(g.list) && !slices.ContainsFunc(x.shardsOf(g.of, g.list), func(id cluster.ShardID) bool {
		return !slices.Contains(g.Shards, id)
	})
}

func (x *Index) shardsOf(s Selector, l *list) []cluster.ShardID {
	shards := append(make([]cluster.ShardID, 0, 8), s.Shards...)
	shards = append(shards, x.recalledSince(s, l)...)
	for _, pod := range s.Names {
		i, _ := slices.BinarySearch(l.sightings, shardapi.SightingOf(pod, 0))
		for ; i < len(l.sightings) && l.sightings[i].Of(pod); i++ {
			shards = append(shards, l.sightings[i].Shard())
		}
		for _, news := range x.news {
			for _, it := range news[pod] {
				if it.heard > l.heard {
					shards = s.Directory.AppendShardsOf(shards, s.Metric, it.Pod)
				}
			}
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}
