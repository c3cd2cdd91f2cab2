// Package gather collects reads from shards: exactly one valid reply for each shard, or an error.
//
// It sends one frame per node, to as few nodes as hold the shards, or to every replica if the read is large. It sends
// a read again elsewhere if a node is silent or slow, and then avoids that node. It waits out a failover before it
// refuses. For leaves it chooses between summaries and the exact path, by the read rule in rule.go. The queries of a
// hot summary share rounds, as view.go describes. Time and guesses decide only whom it asks, never whether a reply counts. A Gatherer is safe for concurrent use.
package gather

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// DefaultTimeout is how long a read waits for a shard that no replica will answer for. A failover takes less.
const DefaultTimeout = 10 * time.Second

// Source is a member's knowledge of the cluster. Map and Plan return nil until they are known.
type Source interface {
	Map() *cluster.Map
	Plan() *plan.Plan
	Refresh() // hints that the map is stale
}

// Caller makes calls to nodes, as rpc.Pool does.
type Caller interface {
	Call(ctx context.Context, addr string, m rpc.Method, req []byte) ([]byte, error)
	Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func(reply []byte, err error)) (cancel func())
}

// Config is what a Gatherer needs.
type Config struct {
	Source   Source
	Pool     Caller
	Timeout  time.Duration // 0 means DefaultTimeout
	HotReads int           // 0 means DefaultHotReads
	// LeastWhole is from how many values on the nodes are told of a leaf's use. 0 means DefaultLeastWhole.
	LeastWhole int64
	// OnSmallRead, if set, is told how long each small read took beyond its node's work.
	OnSmallRead func(class sched.Class, waited time.Duration)
	// Contain runs work that no query waits for alone, and returns its panic. By default it does so in silence.
	Contain    func(work func()) error
	Registerer prometheus.Registerer
}

// Gatherer reads from shards and remembers how their nodes have behaved.
type Gatherer struct {
	gaveUp sync.Map // from a cluster.ShardID to when a round last timed out on it

	cfg       Config
	epoch     time.Time // of the monotonic clock
	routes    atomic.Pointer[routes]
	sizes     *lru.Cache[uint64, size] // by the shape of the selector
	views     *lru.Cache[viewKey, *sharedRead]
	hints     hints
	news      newsFeed
	witnesses witnesses
	atlas     cluster.Atlas

	mu    sync.Mutex
	peers map[string]*peer // by address

	probeTime, summaryTime average
	link                   sched.Link
	usual                  usualTimes
	apart                  apartness
	late                   lateMark
	zoneProbes             zoneProbes
	pressedUntil           atomic.Int64 // when the last backlog that any node has reported should be gone
	hedgeCredit            atomic.Int64

	frames, retries, sharedReads prometheus.Counter
	leafReads, shardReads        prometheus.Counter
	hintLists, redirects         prometheus.Counter
	hedges                       *prometheus.CounterVec
	hinted, byNews, newsRounds   outcomes
	witnessed                    outcomes
}

// outcomes counts how often something has held, and how often it has failed.
type outcomes struct{ held, failed prometheus.Counter }

func newOutcomes(f promauto.Factory, opts prometheus.CounterOpts) outcomes {
	all := f.NewCounterVec(opts, []string{"outcome"})
	return outcomes{all.WithLabelValues("held"), all.WithLabelValues("failed")}
}

func (o outcomes) count(held bool) {
	if held {
		o.held.Inc()
	} else {
		o.failed.Inc()
	}
}

// New returns a Gatherer. It starts no lasting background work.
func New(cfg Config) *Gatherer {
	if cfg.Timeout == 0 {
		cfg.Timeout = DefaultTimeout
	}
	if cfg.Contain == nil {
		cfg.Contain = contain.NewGuard().With(nil)
	}
	cfg.HotReads = cmp.Or(cfg.HotReads, DefaultHotReads)
	sizes, _ := lru.New[uint64, size](1 << 16) // It fails only for a size below 1.
	views, _ := lru.New[viewKey, *sharedRead](maxViews)
	f := promauto.With(cfg.Registerer)
	g := &Gatherer{
		cfg: cfg, epoch: time.Now().Add(-time.Hour), sizes: sizes, views: views, peers: map[string]*peer{},
		frames: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_frames_total", Help: "Read frames sent to nodes.",
		}),
		leafReads: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_leaf_reads_total", Help: "Reads of a leaf from its shards.",
		}),
		shardReads: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_shard_reads_total", Help: "Shards that those reads asked.",
		}),
		sharedReads: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_shared_reads_total", Help: "Reads of a hot summary that shared a round with other queries.",
		}),
		retries: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_failover_waits_total", Help: "Times that a read waited because no replica of a shard would answer.",
		}),
		redirects: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_redirects_total", Help: "Reads that began again because a metric had moved to other shards.",
		}),
		hintLists: f.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_gather_pod_lists_total", Help: "Times that a metric's shards were asked for their pods, or all shards for their metric names.",
		}),
		hinted: newOutcomes(f, prometheus.CounterOpts{
			Name: "tidemark_gather_hinted_reads_total", Help: "Reads that asked only their pods' shards, by whether that held or all had to be asked.",
		}),
		byNews: newOutcomes(f, prometheus.CounterOpts{
			Name: "tidemark_gather_reads_by_news_total", Help: "Reads that counted on the news to show their replicas current, by whether that held or they were read again.",
		}),
		witnessed: newOutcomes(f, prometheus.CounterOpts{
			Name: "tidemark_gather_witnessed_reads_total", Help: "Reads that counted on other replicas to show theirs current, by whether that held or they were read again.",
		}),
		newsRounds: newOutcomes(f, prometheus.CounterOpts{
			Name: "tidemark_gather_news_rounds_total", Help: "Rounds of requests to the news shards, by whether both answered in time.",
		}),
		hedges: f.NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_gather_hedges_total", Help: "Read frames that were overdue, by whether the node was silent or only slow.",
		}, []string{"cause"}),
	}
	g.late.reset(2 * minSilence)
	g.hedgeCredit.Store(maxHedgeCredit)
	return g
}

// now is a monotonic time that is always far above zero.
func (g *Gatherer) now() time.Duration { return time.Since(g.epoch) }

// Cluster returns the map and the plan. A gateway that has only just started waits for them.
func (g *Gatherer) Cluster(ctx context.Context) (*cluster.Map, *plan.Plan, error) {
	for began := g.now(); ; {
		if m, p := g.knownMap(), g.cfg.Source.Plan(); m != nil && p != nil && len(m.Shards) > 0 {
			return m, p, nil
		}
		if g.now()-began >= g.cfg.Timeout {
			return nil, nil, fault.Refused("this gateway has not yet learned the shard map and the plan")
		}
		if !pulse.Sleep(ctx, retryPause) {
			return nil, nil, ctx.Err()
		}
	}
}
