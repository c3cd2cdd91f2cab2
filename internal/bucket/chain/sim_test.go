package chain

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/bucket/object/objecttest"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/wire"
)

var seeds = flag.Int("seeds", suite.Size(3, 12), "how many worlds to simulate")

const (
	simSteps = 5000
	simDelay = 150 * time.Millisecond // A step takes a millisecond.
)

// Each shard has two primaries, which save and collect at once. Any request may fail before or after it takes effect, or take
// effect long after it has failed. Any process may crash or pause before any request. In half of the worlds, a second cluster takes
// the prefix over while the first goes on.
func TestNothingIsDeletedByMistake(t *testing.T) {
	var deleted, steppedBack, forks, takeOvers int
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := newWorld(t, seed)
				defer w.drain()
				w.run(seed%2 == 1)
				deleted += w.deleted
				steppedBack += w.steppedBack
				forks += w.forks
				takeOvers += len(w.clusters) - 1
			})
		})
	}
	t.Logf("%d deletions, %d cuts before a head, %d manifests of stale writers, %d takeovers", deleted, steppedBack, forks, takeOvers)
	require.Positive(t, min(deleted, steppedBack, forks, takeOvers), "the faults no longer reach some case")
}

type world struct {
	t      *testing.T
	rand   *rand.Rand
	now    int64
	bucket *objecttest.Memory
	faulty bool
	spares bool

	clusters  []*modelCluster
	processes []*process

	mu      sync.Mutex
	pending []*request

	heads    [modelShards][]formerHead // every manifest that has been the head, within the delay
	reported [modelShards]int64        // by the first cluster, or by the second once there is one

	spoiled   map[string]bool // the keys that mishaps have hit; nil in a world with none
	fullUntil int64

	deleted, steppedBack, forks, refused, damagedCopies int
}

type formerHead struct {
	*Manifest
	replacedAt int64 // or 0
}

// A process is a node, and an object.Store whose requests wait for the world.
type process struct {
	w           *world
	id          int
	next        func() func() // returns its next job, or nil
	busy        bool
	crashed     bool // until the job has ended
	pausedUntil int64
}

type request struct {
	from   *process
	name   string
	effect func() error
	reply  chan error
}

var errFault = errors.New("a fault")

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 0)), now: 1, faulty: true}
	w.bucket = objecttest.NewMemory(func() time.Time { return time.UnixMilli(w.now) })
	w.addCluster(newModelCluster("first", 1, nil))
	return w
}

func (w *world) addProcess() *process {
	p := &process{w: w, id: len(w.processes), next: func() func() { return nil }}
	w.processes = append(w.processes, p)
	return p
}

func (w *world) addCluster(c *modelCluster) {
	w.clusters = append(w.clusters, c)
	for id := range modelShards {
		c.checkpoint(id, w.now, w.rand)
		w.addPrimary(c, id)
		w.addPrimary(c, id)
	}
}

func (w *world) addPrimary(c *modelCluster, id int) {
	p := w.addProcess()
	chain := New(p, cluster.ShardID(id))
	var unusable []Ref // A node remembers those from one save to the next.
	p.next = func() func() {
		if p.crashed {
			chain = New(p, cluster.ShardID(id))
		}
		drafts := c.drafts[id]
		draft := drafts[max(0, len(drafts)-1-w.rand.IntN(3))] // A replica's checkpoint need not be the newest.
		collects := w.rand.IntN(2) == 0
		return func() {
			head, err := chain.Head(w.t.Context())
			if err != nil {
				return
			}
			if collects && head.Manifest != nil && head.Owner.Cluster == c.name {
				lost, _ := chain.Collect(w.t.Context(), head.Manifest, simDelay)
				if w.hasMishaps() {
					unusable = slices.Concat(unusable, lost, w.scrub(chain, head.Manifest))
				}
			}
			draft.Lost = unusable
			draft.Spare = w.spares
			if m, err := chain.Append(w.t.Context(), head, draft); err == nil {
				w.reported[id] = max(w.reported[id], m.Settled.Through)
			}
		}
	}
}

// addHeir starts the process that restores a second cluster. That cluster's empty shards try to save themselves all the while.
func (w *world) addHeir() {
	empty := newModelCluster("second", 9, nil)
	empty.lineage = empty.name
	for id := range modelShards {
		empty.checkpoint(id, w.now, w.rand)
		w.addPrimary(empty, id)
	}
	p := w.addProcess()
	var cut *Cut
	p.next = func() func() {
		switch {
		case len(w.clusters) > 1 || slices.Min(w.reported[:]) == 0:
			return nil
		case cut != nil:
			w.addCluster(newModelCluster("second", 2, cut.Grids))
			return nil
		}
		return func() {
			if TakeOver(w.t.Context(), p, "second", modelShards) == nil {
				cut, _ = ReadCut(w.t.Context(), p, false)
			}
		}
	}
}

func (w *world) run(withHeir bool) {
	for step := range simSteps {
		if withHeir && step == simSteps/2 {
			w.addHeir()
		}
		w.step()
	}
	w.faulty = false
	calmAt := w.now
	for slices.Min(w.reported[:]) <= calmAt || (withHeir && len(w.clusters) == 1) || !w.headsAreWhole() {
		require.Less(w.t, w.now, calmAt+simSteps, "the bucket does not catch up")
		w.step()
	}
	w.drain()
	w.checkCut()
	w.checkGarbageGoes()
}

func (w *world) step() {
	w.now++
	c := w.clusters[w.rand.IntN(len(w.clusters))]
	if w.rand.IntN(5) == 0 {
		c.checkpoint(w.rand.IntN(modelShards), w.now, w.rand)
	}
	if w.faulty && w.rand.IntN(12) == 0 {
		c.move(modelMetrics[w.rand.IntN(len(modelMetrics))])
	}
	if w.faulty && w.hasMishaps() && w.rand.IntN(60) == 0 {
		w.causeMishap()
	}
	if w.faulty && w.spares && w.rand.IntN(20) == 0 {
		w.damageOneCopy()
	}
	for _, p := range w.processes {
		p.start()
	}
	if r := w.takeRequest(); r != nil {
		w.serve(r)
		synctest.Wait()
	}
}

func (p *process) start() {
	if p.busy {
		return
	}
	job := p.next()
	if job == nil {
		return
	}
	p.busy = true
	p.crashed = false
	go func() {
		job()
		p.busy = false
	}()
	synctest.Wait()
}

func (w *world) takeRequest() *request {
	slices.SortStableFunc(w.pending, func(a, b *request) int { return cmp.Or(cmp.Compare(a.from.id, b.from.id), cmp.Compare(a.name, b.name)) })
	ready := slices.DeleteFunc(slices.Clone(w.pending), func(r *request) bool { return w.faulty && r.from.pausedUntil > w.now })
	if len(ready) == 0 {
		return nil
	}
	r := ready[w.rand.IntN(len(ready))]
	if w.faulty && w.rand.IntN(120) == 0 {
		r.from.pausedUntil = w.now + w.rand.Int64N(6*simDelay.Milliseconds())
		return nil
	}
	w.pending = slices.DeleteFunc(w.pending, func(other *request) bool { return other == r })
	return r
}

func (w *world) serve(r *request) {
	isFault := w.faulty && w.rand.IntN(60) == 0
	if !isFault && !r.from.crashed {
		r.reply <- r.effect()
		w.check(r)
		return
	}
	wasSent := !r.from.crashed && w.rand.IntN(3) > 0
	r.from.crashed = r.from.crashed || w.rand.IntN(2) == 0
	if wasSent {
		network := &process{id: -1, pausedUntil: w.now + w.rand.Int64N(2)*w.rand.Int64N(6*simDelay.Milliseconds())}
		w.pending = append(w.pending, &request{network, r.name, r.effect, make(chan error, 1)})
	}
	r.reply <- errFault
}

// drain crashes every process.
func (w *world) drain() {
	for synctest.Wait(); len(w.pending) > 0; synctest.Wait() {
		r := w.pending[0]
		w.pending = w.pending[1:]
		r.reply <- errFault
	}
}

func (w *world) check(r *request) {
	synctest.Wait()
	if r.name[0] == 'W' {
		for id := range modelShards {
			w.checkChain(id)
		}
		w.checkCut()
	}
}

func (w *world) checkChain(id int) {
	chain := New(w.bucket, cluster.ShardID(id))
	heads := w.heads[id]
	if len(heads) > 0 {
		chain.known = heads[len(heads)-1].Manifest
	}
	last := cmp.Or(chain.known, new(Manifest))
	head, err := chain.Head(w.t.Context())
	require.NoError(w.t, err)
	if head.Highest != last.Number {
		require.Equal(w.t, last.Number+1, head.Number)
		require.Equal(w.t, "first", head.Lineage, "an empty shard has replaced the backup")
		require.GreaterOrEqual(w.t, head.Position.Compare(last.Position), 0, "the head has gone back")
		require.GreaterOrEqual(w.t, head.Owner.Generation, last.Owner.Generation)
		require.False(w.t, len(w.clusters) > 1 && head.Owner.Cluster == "first", "two clusters write to one prefix")
		if len(heads) > 0 {
			heads[len(heads)-1].replacedAt = w.now
		}
		heads = append(heads, formerHead{Manifest: head.Manifest})
	}
	w.heads[id] = slices.DeleteFunc(heads, func(h formerHead) bool { return h.replacedAt != 0 && w.now-h.replacedAt > simDelay.Milliseconds() })
	stored, err := chain.Stored(w.t.Context())
	require.NoError(w.t, err)
	for _, h := range w.heads[id] {
		for _, ref := range h.Objects {
			if !slices.Contains(stored, ref) && !w.spoiled[ref.Key(h.Shard)] {
				w.t.Fatalf("manifest %d has lost %s", h.Number, ref.Key(h.Shard))
			}
		}
	}
}

// checkCut restores the bucket as it is now.
func (w *world) checkCut() {
	promised := slices.Min(w.reported[:])
	if promised == 0 {
		return
	}
	cut, err := ReadCut(w.t.Context(), w.bucket, false)
	require.NoError(w.t, err)
	require.GreaterOrEqual(w.t, cut.Through, promised)
	for metric, g := range newModelCluster("", 0, cut.Grids).grids {
		for _, id := range g.Shards {
			var whole map[string]uint64
			require.NoError(w.t, wire.DecodeJSON(cut.Manifests[id].Inventory, &whole))
			generation, ok := whole[metric]
			require.True(w.t, ok && generation == g.Version.Generation, "shard %d lacks its series of %s", id, metric)
		}
	}
	for id, m := range cut.Manifests {
		if m.Number < w.heads[id][len(w.heads[id])-1].Number {
			w.steppedBack++
		}
		for _, ref := range m.Objects {
			if w.spoiled[ref.Key(m.Shard)] {
				continue
			}
			content, err := object.Read(w.t.Context(), w.bucket, ref.Key(m.Shard))
			require.NoError(w.t, err)
			require.Equal(w.t, ref.Name, string(content))
		}
	}
}

// checkGarbageGoes requires that only the last checkpoints' objects are left, a delay after those were first saved.
func (w *world) checkGarbageGoes() {
	c := w.clusters[len(w.clusters)-1]
	for id := range modelShards {
		c.checkpoint(id, w.now, w.rand)
	}
	for round := range 4 {
		w.now += 2 * simDelay.Milliseconds()
		for id, drafts := range c.drafts {
			chain := New(w.bucket, cluster.ShardID(id))
			head, err := chain.Head(w.t.Context())
			require.NoError(w.t, err)
			m, err := chain.Append(w.t.Context(), head, drafts[len(drafts)-1])
			require.NoError(w.t, err)
			lost, err := chain.Collect(w.t.Context(), m, simDelay)
			require.NoError(w.t, err)
			require.Empty(w.t, lost)
			left, err := w.bucket.List(w.t.Context(), fmt.Sprintf("shards/%04d/", id))
			require.NoError(w.t, err)
			if round == 3 {
				require.Len(w.t, left, 2+len(c.shards[id].files))
			}
		}
	}
}

// ask waits for the world. The name of a request that changes the bucket begins with W.
func (p *process) ask(name string, effect func() error) error {
	r := &request{p, name, effect, make(chan error, 1)}
	p.w.mu.Lock()
	p.w.pending = append(p.w.pending, r)
	p.w.mu.Unlock()
	return <-r.reply
}

func (p *process) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var r io.ReadCloser
	err := p.ask("get "+key, func() (err error) {
		r, err = p.w.bucket.Get(ctx, key, offset, length)
		return err
	})
	return r, err
}

func (p *process) List(ctx context.Context, folder string) ([]object.Info, error) {
	var infos []object.Info
	err := p.ask("list "+folder, func() (err error) {
		infos, err = p.w.bucket.List(ctx, folder)
		return err
	})
	return infos, err
}

func (p *process) Put(ctx context.Context, key string, r io.Reader) error {
	content, _ := io.ReadAll(r)
	return p.ask("W put "+key, func() error {
		if p.w.refuses() {
			return errFault
		}
		return p.w.bucket.Put(ctx, key, bytes.NewReader(content))
	})
}

func (p *process) Create(ctx context.Context, key string, content []byte) error {
	return p.ask("W create "+key, func() error {
		if p.w.refuses() {
			return errFault
		}
		err := p.w.bucket.Create(ctx, key, content)
		if listed, _ := listNumbered(ctx, p.w.bucket, path.Dir(key)+"/"); err == nil && numberOf(object.Info{Key: key}) < highest(listed) {
			p.w.forks++
		}
		return err
	})
}

func (p *process) Delete(ctx context.Context, key string) error {
	return p.ask("W delete "+key, func() error {
		p.w.deleted++
		return p.w.bucket.Delete(ctx, key)
	})
}
