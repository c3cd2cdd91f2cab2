// Package uploader is a node's side of the bucket. It saves the shards that the node leads by the rules of package chain, reads
// objects for the store, and loads shards for a restore or after a loss. No write or read of local samples waits for it.
package uploader

import (
	"cmp"
	"context"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/host"
)

const (
	tickEvery      = 5 * time.Second
	confirmTimeout = 2 * time.Second
	// savesAtOnce is for small saves, which mostly wait for the bucket. Large ones take other turns, so that they hold up none of those.
	savesAtOnce, largeSavesAtOnce = 16, 2
	largeSave                     = 8 << 20
)

// Control is the node's view of the controller.
type Control interface {
	Map() *cluster.Map
	Changed() <-chan struct{}
	Skew() time.Duration
	Connected() bool
	UseFolder(context.Context, controlapi.UseFolder) error
}

// Config configures an Uploader.
type Config struct {
	ID      cluster.ID
	Pool    *rpc.Pool
	Control Control
	Store   *store.Store
	// KeepFor is how long a manifest stays once it has been replaced. The default is a day.
	KeepFor    time.Duration
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Uploader is safe for concurrent use.
type Uploader struct {
	cfg     Config
	host    *host.Host
	root    fs.FS // of the machine
	metrics *metrics
	wake    chan struct{}
	recheck chan struct{}
	warn    rate.Sometimes
	running sync.WaitGroup
	// hasHeard says that a leading controller has answered this process, so its map is not one from before a stop.
	hasHeard atomic.Bool
	// savedGrids is what SavedGrids returns.
	savedGrids atomic.Pointer[[]*cluster.Grid]

	saves, largeSaves, offloads, readBacks turns

	mu      sync.Mutex
	places  map[string]*place // by URL
	current *place            // of the cluster's own bucket, or nil
	shards  map[cluster.ShardID]*shard
	loads   map[cluster.ShardID]load
	loans   map[cluster.ShardID]loan
}

// New returns an Uploader that can Seed. The host needs that before Start can be given the host.
func New(cfg Config) *Uploader {
	cfg.KeepFor = cmp.Or(cfg.KeepFor, defaultKeepFor)
	u := &Uploader{
		cfg: cfg, root: os.DirFS("/"), wake: make(chan struct{}, 1), recheck: make(chan struct{}, 1), warn: rate.Sometimes{Interval: time.Minute},
		saves: make(turns, savesAtOnce), largeSaves: make(turns, largeSavesAtOnce), offloads: make(turns, offloadsAtOnce),
		readBacks: make(turns, largeSavesAtOnce),
		places:    map[string]*place{}, shards: map[cluster.ShardID]*shard{}, loads: map[cluster.ShardID]load{}, loans: map[cluster.ShardID]loan{},
	}
	u.metrics = newMetrics(u)
	return u
}

// Start begins to save a host's shards, whenever the map names a bucket. Call stop before the host is closed.
func (u *Uploader) Start(h *host.Host, server *rpc.Server) (stop func() error) {
	u.host = h
	controlapi.Handle(server, controlapi.SavingMethod, u.serveSaving)
	controlapi.Handle(server, controlapi.LoadingMethod, u.serveLoading)
	controlapi.Handle(server, controlapi.SurveyMethod, u.serveSurvey)
	controlapi.Handle(server, controlapi.FolderMethod, u.serveFolder)
	controlapi.Handle(server, controlapi.LendMethod, u.serveLend)
	controlapi.Handle(server, controlapi.ReadLentMethod, u.serveLent)
	ctx, cancel := context.WithCancel(context.Background())
	u.running.Go(func() { u.run(ctx) })
	return func() error {
		cancel()
		u.awaitJobs()
		return nil
	}
}

// awaitJobs does not wait for long, since nothing can interrupt a request to a folder that hangs.
func (u *Uploader) awaitJobs() {
	done := make(chan struct{})
	go func() {
		u.running.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(2 * time.Second):
	}
}

func (u *Uploader) run(ctx context.Context) {
	for ctx.Err() == nil {
		u.useBucket(ctx, u.bucket())
	}
}

func (u *Uploader) bucket() cluster.Bucket {
	if m := u.cfg.Control.Map(); m != nil {
		return m.Bucket
	}
	return cluster.Bucket{}
}

// useBucket returns once the map has another.
func (u *Uploader) useBucket(ctx context.Context, b cluster.Bucket) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var p *place
	if b.URL != "" {
		p = u.placeAt(b.URL)
		u.cfg.Store.UseBucket(ownObjects{u, p}, time.Duration(b.LocalRetention)*time.Millisecond)
	}
	u.locked(func() {
		u.current = p
		clear(u.shards)
	})
	if p != nil {
		u.running.Go(func() { u.runTicks(ctx, p) })
		u.running.Go(func() { u.runBeats(ctx, p) })
		u.running.Go(func() { u.runScrubs(ctx, p, u.host.CheckpointEvery()) })
		u.running.Go(func() { u.runRechecks(ctx, p, u.host.CheckpointEvery()) })
	}
	for changed := u.cfg.Control.Changed(); u.bucket() == b; changed = u.cfg.Control.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (u *Uploader) runTicks(ctx context.Context, p *place) {
	for {
		u.tick(ctx, p)
		select {
		case <-time.After(pulse.Until(u.tickPeriod())):
		case <-u.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (u *Uploader) tickPeriod() time.Duration { return min(tickEvery, u.host.CheckpointEvery()/4) }

// tick starts a job for each shard that needs one.
func (u *Uploader) tick(ctx context.Context, p *place) {
	if u.cfg.Control.Connected() {
		u.hasHeard.Store(true)
	}
	leading := u.host.Leading()
	if leading.Map == nil {
		return
	}
	shards := u.track(p, leading)
	u.mark(ctx, leading)
	for _, s := range shards {
		sh := u.host.Held(s.id)
		if sh == nil || !s.working.TryLock() {
			continue
		}
		j := job{u: u, place: p, shard: s, copy: sh, m: leading.Map}
		work := j.dueWork(slices.Contains(leading.Shards, s.id))
		if work == nil {
			s.working.Unlock()
			continue
		}
		u.running.Go(func() {
			defer s.working.Unlock()
			work(ctx)
		})
	}
}

// track brings the list of shards up to date, and returns it.
func (u *Uploader) track(p *place, leading host.Leading) []*shard {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.current != p {
		return nil
	}
	for id := range cluster.ShardID(len(leading.Map.Shards)) {
		if u.host.Held(id) == nil {
			delete(u.shards, id)
			continue
		}
		if u.shards[id] == nil {
			u.shards[id] = &shard{id: id, chain: chain.New(p, id)}
		}
		u.shards[id].follow(slices.Contains(leading.Shards, id), &leading.Map.Shards[id].View)
	}
	return slices.Collect(maps.Values(u.shards))
}

// mark notes how far each shard's log is now.
func (u *Uploader) mark(ctx context.Context, leading host.Leading) map[cluster.ShardID]controlapi.Mark {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	now := u.now()
	positions := u.host.Acknowledged(ctx, leading.Shards)
	marks := map[cluster.ShardID]controlapi.Mark{}
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, pos := range positions {
		if s := u.shards[id]; s != nil && pos.Epoch > leading.Map.Shards[id].View.LastFresh {
			marks[id] = controlapi.Mark{Position: pos, Time: now}
			s.addMark(marks[id])
		}
	}
	return marks
}

// now is the time that most nodes' clocks show.
func (u *Uploader) now() int64 { return time.Now().Add(u.cfg.Control.Skew()).UnixMilli() }

func (u *Uploader) locked(f func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	f()
}

// turns bounds how many goroutines do something at once.
type turns chan struct{}

func (t turns) do(ctx context.Context, f func() error) error {
	select {
	case t <- struct{}{}:
		defer func() { <-t }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}
