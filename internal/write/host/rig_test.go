package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
)

// control is a controller that only compares and sets views.
type control struct {
	mu      sync.Mutex
	m       *cluster.Map
	changed chan struct{}
	down    atomic.Bool
}

func (c *control) Map() *cluster.Map {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.m
}

func (c *control) Copies() int { return c.Map().Copies }

func (c *control) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed
}

func (c *control) Refresh() {}

func (c *control) Connected() bool { return !c.down.Load() }

func (c *control) Propose(_ context.Context, proposals []cluster.Proposal) error {
	if c.down.Load() {
		return errors.New("no controller")
	}
	c.edit(func(m *cluster.Map) {
		for _, p := range proposals {
			if s := &m.Shards[p.Shard]; p.View.Epoch == s.View.Epoch+1 {
				s.View = p.View
			}
		}
	})
	return nil
}

func (c *control) edit(f func(*cluster.Map)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m = c.m.Clone()
	c.m.Version++
	f(c.m)
	close(c.changed)
	c.changed = make(chan struct{})
}

// rig is a cluster of hosts in this process, over real sockets and files.
type rig struct {
	ports   fleet.Ports
	tb      testing.TB
	control *control
	pool    *rpc.Pool
	tune    func(*Config)
	nodes   []*node
	timeout time.Duration // of eventually; 0 for a minute

	mu    sync.Mutex
	acked map[cluster.ShardID][]int64 // times of the acknowledged samples
	clock int64
}

type node struct {
	id               cluster.ID
	dir              string
	maxExemplarBytes int64
	maxIndexBytes    int64
	budget           *memory.Budget // of its store, or nil
	syncErr          atomic.Pointer[error]
	onSyncDir        atomic.Pointer[func(dir string)]
	host             atomic.Pointer[Host] // nil while down
	shutdown         func()
}

func (n *node) syncDir(dir string) error {
	if f := n.onSyncDir.Load(); f != nil {
		(*f)(dir)
	}
	return wire.SyncDir(dir)
}

// newRig starts nodes, and places every shard on the first three.
func newRig(tb testing.TB, nodes, shards int, tune func(*Config)) *rig {
	copies := min(3, nodes)
	m := &cluster.Map{Cluster: "test", Copies: copies, Floor: math.MinInt64, Members: map[cluster.ID]cluster.Member{}, Shards: make([]cluster.Shard, shards)}
	r := &rig{tb: tb, control: &control{m: m, changed: make(chan struct{})}, pool: rpc.NewPool(nil), tune: tune, acked: map[cluster.ShardID][]int64{}}
	for i := range nodes {
		r.nodes = append(r.nodes, &node{id: cluster.ID(fmt.Sprint("n", i)), dir: tb.TempDir()})
	}
	for s := range m.Shards {
		for i := range copies {
			m.Shards[s].Replicas = append(m.Shards[s].Replicas, r.nodes[(s+i)%copies].id)
		}
	}
	tb.Cleanup(func() {
		for i := range r.nodes {
			r.kill(i)
		}
		r.pool.Close()
		r.ports.Release()
	})
	for i := range r.nodes {
		r.start(i)
	}
	return r
}

func (r *rig) start(i int) {
	r.startUnlisted(i)
	r.list(i)
}

func (r *rig) startUnlisted(i int) {
	n := r.nodes[i]
	st, err := store.Open(filepath.Join(n.dir, "store"), store.Options{
		SyncDir: n.syncDir, MaxExemplarBytes: n.maxExemplarBytes, MaxIndexBytes: n.maxIndexBytes, Budget: n.budget,
	})
	require.NoError(r.tb, err)
	address, err := r.ports.Next(1) // Peers call a killed node's port, which no other test's node may take.
	require.NoError(r.tb, err)
	server, err := rpc.Listen(address, nil)
	require.NoError(r.tb, err)
	cfg := Config{
		ID: n.id, Dir: filepath.Join(n.dir, "wal"), Store: st, Control: r.control, Server: server, Pool: rpc.NewPool(nil),
		Sync: func(f *os.File) error {
			if err := n.syncErr.Load(); err != nil {
				return *err
			}
			return f.Sync()
		},
	}
	if t, ok := r.tb.(*testing.T); ok {
		cfg.Logger = slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.id)
	}
	if r.tune != nil {
		r.tune(&cfg)
	}
	h, err := Start(cfg)
	require.NoError(r.tb, err)
	n.host.Store(h)
	n.shutdown = func() { require.NoError(r.tb, errors.Join(h.Close(), server.Close(), cfg.Pool.Close(), st.Close())) }
}

// list puts a node's address in the map.
func (r *rig) list(i int) {
	cfg := r.host(i).cfg
	r.control.edit(func(m *cluster.Map) {
		m.Members[cfg.ID] = cluster.Member{ID: cfg.ID, Role: cluster.Node, Address: cfg.Server.Addr(), State: cluster.Up}
	})
}

func (r *rig) kill(i int) {
	if r.nodes[i].host.Swap(nil) != nil {
		r.nodes[i].shutdown()
	}
}

func (r *rig) host(i int) *Host { return r.nodes[i].host.Load() }

// held returns a node's copy of a shard with all that it has acknowledged, as a read would, but needs no lease.
func (r *rig) held(i int, id cluster.ShardID) *store.Shard {
	h := r.host(i)
	h.catchUp(h.slots.get(id))
	return h.Held(id)
}

// eventually waits for a condition, for far longer than it should take.
func (r *rig) eventually(what string, ok func() bool) {
	r.tb.Helper()
	for deadline := time.Now().Add(cmp.Or(r.timeout, time.Minute)); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.tb.Fatalf("still waiting until %s; shard 0 is %+v", what, r.control.Map().Shards[0])
		}
	}
}

// send offers entries to their primaries once, and returns the outcome of each.
func (r *rig) send(entries batch.Frame) batch.Reply {
	m, out := r.control.Map(), make(batch.Reply, len(entries))
	byAddress := map[string][]int{}
	for i, e := range entries {
		addr := m.Members[m.Shards[e.Shard].View.Primary].Address
		byAddress[addr] = append(byAddress[addr], i)
	}
	delete(byAddress, "")
	var calls sync.WaitGroup
	for addr, indexes := range byAddress {
		calls.Go(func() {
			var frame batch.Frame
			for _, i := range indexes {
				frame = append(frame, entries[i])
			}
			var reply batch.Reply
			if b, err := r.pool.Call(context.Background(), addr, batch.WriteMethod, frame.Append(nil)); err == nil && reply.Decode(b) == nil {
				for k, i := range indexes {
					out[i] = reply[k]
				}
			}
		})
	}
	calls.Wait()
	return out
}

// commit sends a large entry, and again if it took too long, as it can on a crowded machine: on its way, or
// to commit. Any other refusal fails the test.
func (r *rig) commit(e batch.Entry) {
	r.tb.Helper()
	var out batch.Outcome
	r.eventually("it is applied in time", func() bool {
		out = r.send(batch.Frame{e})[0]
		commitTimedOut := strings.Contains(out.Cause, "waiting for one of its replicas")
		return out.Cause != batch.TicketExpired && !commitTimedOut
	})
	require.Equal(r.tb, batch.Committed, out.Status, out.Cause)
}

func sampleEntry(name string, t int64) []byte {
	var b batch.Builder
	b.Float(b.Define(labels.FromStrings("__name__", name)), t, float64(t))
	return b.Append(nil)
}

// tryWrite offers one new sample to each of the shards, and returns those that did not take it.
func (r *rig) tryWrite(shards []cluster.ShardID) (left []cluster.ShardID) {
	r.mu.Lock()
	r.clock++
	t := r.clock
	r.mu.Unlock()
	var frame batch.Frame
	for _, id := range shards {
		frame = append(frame, batch.Entry{Shard: id, Data: sampleEntry("up", t)})
	}
	reply := r.send(frame)
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, id := range shards {
		if reply[i].Status == batch.Committed {
			r.acked[id] = append(r.acked[id], t)
		} else {
			left = append(left, id)
		}
	}
	return left
}

func (r *rig) shards() (ids []cluster.ShardID) {
	for i := range r.control.Map().Shards {
		ids = append(ids, cluster.ShardID(i))
	}
	return ids
}

// write gets one sample acknowledged in every shard.
func (r *rig) write() {
	r.tb.Helper()
	left := r.shards()
	r.eventually("every shard takes a write", func() bool {
		left = r.tryWrite(left)
		return len(left) == 0
	})
}

// read reports whether a node answers for a shard, and fails the test if the answer lacks an acknowledged sample.
func (r *rig) read(i int, id cluster.ShardID) bool {
	r.mu.Lock()
	want := r.acked[id]
	r.mu.Unlock()
	h := r.host(i)
	if h == nil {
		return false
	}
	sh, ticket, ok := h.BeginRead(id)
	if !ok {
		return false
	}
	var got store.Samples
	series, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}, 0, math.MaxInt64)
	if err == nil && len(series) > 0 {
		err = sh.Load(series[0], 0, math.MaxInt64, &got)
	}
	if !h.EndRead(id, ticket) || err != nil {
		return false
	}
	for _, t := range want {
		if _, ok := slices.BinarySearch(got.T, t); !ok {
			r.tb.Errorf("n%d answered for shard %d without the acknowledged sample at %d", i, id, t)
			break
		}
	}
	return true
}

func (r *rig) readAll(i int) bool {
	return !slices.ContainsFunc(r.shards(), func(id cluster.ShardID) bool { return !r.read(i, id) })
}

// heal waits until the views are as the map wants them and every replica answers.
func (r *rig) heal() {
	r.tb.Helper()
	r.eventually("the cluster has healed", func() bool {
		for id, s := range r.control.Map().Shards {
			if s.View.Primary != s.Replicas[0] || len(s.View.InSync) != len(s.Replicas) || len(s.View.Dropped) > 0 || s.View.Fresh {
				return false
			}
			for i, n := range r.nodes {
				if slices.Contains(s.Replicas, n.id) && !r.read(i, cluster.ShardID(id)) {
					return false
				}
			}
		}
		return true
	})
}

// load writes to every shard and reads from every node until the returned function is called.
func (r *rig) load() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for range 2 {
		clients.Go(func() {
			for pulse.Sleep(ctx, 10*time.Millisecond) {
				r.tryWrite(r.shards())
			}
		})
	}
	clients.Go(func() {
		for pulse.Sleep(ctx, 20*time.Millisecond) {
			for i := range r.nodes {
				for _, id := range r.shards() {
					r.read(i, id)
				}
			}
		}
	})
	stop = func() {
		cancel()
		clients.Wait()
	}
	r.tb.Cleanup(stop)
	return stop
}
