// Package routetest is a model of a cluster's write side, for tests of package
// route and of the decoders in front of it. Its goroutines end with their calls, so it works
// under testing/synctest.
package routetest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/write/keys"
	"harborline.example/tidemark/internal/write/route"
)

// Cluster is a route.Source and a route.Caller. Its nodes are n0, n1 and so on, and
// each has its name as its address.
type Cluster struct {
	// Before, if set, runs first in each call, which fails if it does.
	Before func(ctx context.Context, node string) error
	// Ahead is how far the nodes' clocks are.
	Ahead map[string]time.Duration
	// Relays lets a node pass frames on. Before then sees only the first hop.
	Relays bool
	// RefuseNew makes the nodes refuse every series that an entry defines, as if their limit were 1000.
	RefuseNew bool
	// Refuses, if set, picks entries for the nodes to refuse.
	Refuses func(entry []byte) bool
	// Discard makes the nodes ignore samples, for benchmarks of the gateway.
	Discard bool
	// Apply, if set, takes the place of the model's shards. It is called for one entry at a time, but for news, which may outlast its write.
	Apply func(shard cluster.ShardID, entry []byte) batch.Result

	calls sync.WaitGroup

	mu        sync.Mutex
	m         *cluster.Map
	changed   chan struct{}
	refs      map[string]batch.Ref
	series    map[batch.Ref]string
	samples   map[Sample]string
	metadata  []batch.Metadata
	exemplars []string
	counts    Counts
	tables    map[cluster.ShardID]*keys.Table
	recalls   map[cluster.ShardID]uint32
}

// Sample names a sample by its series, as labels.Labels prints it, and its time.
type Sample struct {
	Series string
	T      int64
}

// Counts is what the nodes have received.
type Counts struct{ Frames, Entries, Bytes, Defines, Lookups int }

// New returns a cluster whose shards are dealt out to the given number of nodes.
func New(nodes int) *Cluster { return NewWithLayout(nodes, placement.Default()) }

// NewWithLayout is New for another layout than the default.
func NewWithLayout(nodes int, layout placement.Layout) *Cluster {
	c := &Cluster{changed: make(chan struct{}), refs: map[string]batch.Ref{}, series: map[batch.Ref]string{}, samples: map[Sample]string{}}
	c.m = &cluster.Map{Layout: layout, Members: map[cluster.ID]cluster.Member{}}
	c.tables = map[cluster.ShardID]*keys.Table{}
	for i := range c.m.Layout.Shards {
		id := cluster.ID(fmt.Sprint("n", i%nodes))
		backup := cluster.ID(fmt.Sprint("n", (i+1)%nodes))
		c.m.Members[id] = cluster.Member{ID: id, Address: string(id), Role: cluster.Node, State: cluster.Up}
		c.m.Shards = append(c.m.Shards, cluster.Shard{View: cluster.View{Epoch: 1, Primary: id, InSync: []cluster.ID{id, backup}}})
	}
	return c
}

// UseKeys raises the cluster to the level at which its nodes resolve series' keys.
func (c *Cluster) UseKeys() *Cluster {
	c.m.Reached = level.Grown
	c.m.KeySecret = "secret"
	return c
}

// Writer returns a Writer on c that closes when the test ends.
func (c *Cluster) Writer(tb testing.TB, cfg route.Config) *route.Writer {
	cfg.Source = c
	cfg.Pool = c
	w := route.New(cfg)
	tb.Cleanup(func() { _ = w.Close() })
	return w
}

func locked[T any](c *Cluster, get func() T) T {
	c.mu.Lock()
	defer c.mu.Unlock()
	return get()
}

// Map implements route.Source.
func (c *Cluster) Map() *cluster.Map { return locked(c, func() *cluster.Map { return c.m }) }

// Changed implements route.Source.
func (c *Cluster) Changed() <-chan struct{} {
	return locked(c, func() chan struct{} { return c.changed })
}

// Refresh implements route.Source. The map is never stale.
func (*Cluster) Refresh() {}

// Counts returns what the nodes have received.
func (c *Cluster) Counts() Counts { return locked(c, func() Counts { return c.counts }) }

// Samples returns every stored sample's value, as Value prints it.
func (c *Cluster) Samples() map[Sample]string {
	return locked(c, func() map[Sample]string { return maps.Clone(c.samples) })
}

// Metadata returns every metadata record received.
func (c *Cluster) Metadata() []batch.Metadata {
	return locked(c, func() []batch.Metadata { return slices.Clone(c.metadata) })
}

// Exemplars returns, sorted, every exemplar received, as in `{__name__="m"} # {trace_id="a"} 1.5 1000`.
func (c *Cluster) Exemplars() []string {
	return locked(c, func() []string { return slices.Sorted(slices.Values(c.exemplars)) })
}

// Value prints a float with its bits, or a histogram with all its fields.
func Value(v any) string {
	if f, ok := v.(float64); ok {
		return fmt.Sprintf("%v (%x)", f, math.Float64bits(f))
	}
	return fmt.Sprintf("%#v", v)
}

// FailOver makes one node the primary of another's shards.
func (c *Cluster) FailOver(from, to cluster.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := *c.m
	m.Shards = slices.Clone(m.Shards)
	for i := range m.Shards {
		if v := &m.Shards[i].View; v.Primary == from {
			*v = cluster.View{Epoch: v.Epoch + 1, Primary: to}
		}
	}
	close(c.changed)
	c.m = &m
	c.changed = make(chan struct{})
}

// Retire makes every ref unknown.
func (c *Cluster) Retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.refs)
	clear(c.series)
}

// Recall makes a shard answer as if its keys had just come from the store.
func (c *Cluster) Recall(id cluster.ShardID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recalls = map[cluster.ShardID]uint32{id: 7}
}

// Start implements route.Caller.
func (c *Cluster) Start(node string, m rpc.Method, req []byte, _ func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	req = slices.Clone(req)
	before := c.Before // A frame of news may outlast its write, after which a test may set another.
	c.calls.Go(func() { done(c.call(ctx, before, node, m, req)) })
	return cancel
}

// Wait returns once all calls have ended, including those that no write waits for any more.
func (c *Cluster) Wait() { c.calls.Wait() }

func (c *Cluster) call(ctx context.Context, before func(context.Context, string) error, node string, m rpc.Method, req []byte) ([]byte, error) {
	if before != nil {
		if err := before(ctx, node); err != nil {
			return nil, err
		}
	}
	if m == batch.RelayMethod {
		var relay batch.Relay
		if err := relay.Decode(req); err != nil || !c.Relays {
			return nil, fmt.Errorf("%s cannot reach %s", node, relay.To)
		}
		node, req = string(relay.To), relay.Frame
	}
	var frame batch.Frame
	sentKeys, err := frame.DecodeKeyed(req)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	cuts, err := c.resolveLocked(frame, sentKeys)
	if err != nil {
		return nil, err
	}
	if sentKeys != nil && sentKeys.Lookup != nil {
		c.counts.Lookups++
		return batch.AppendLookupAnswer(nil, !c.tableLocked(sentKeys.Lookup.Shard).Has(sentKeys.Lookup.Key)), nil
	}
	c.counts.Frames++
	c.counts.Entries += len(frame)
	c.counts.Bytes += len(req)
	reply := make(batch.Reply, len(frame))
	for i, e := range frame {
		var b batch.Batch
		// The third byte of an entry is 0 if it defines nothing.
		if !c.Discard || e.Data[2] != 0 {
			if err := b.Decode(e.Data); err != nil {
				return nil, err
			}
		}
		switch {
		case c.m.Shards[e.Shard].View.Primary != cluster.ID(node):
			reply[i].Status = batch.NotPrimary
		case c.Refuses != nil && c.Refuses(e.Data):
			reply[i].Status = batch.Refused
		case len(b.News) == 0 && c.Apply != nil:
			reply[i] = batch.Outcome{Status: batch.Committed, Result: c.Apply(e.Shard, e.Data)}
		case c.RefuseNew && len(b.Defines) > 0:
			refused := slices.Repeat([]batch.Cause{batch.SeriesLimit}, len(b.Defines))
			for i, s := range b.Spans() {
				if s.Historical(time.Now()) {
					refused[i] = batch.Crowded
				}
			}
			left, cut := b.Without(refused)
			if err := b.Decode(left); err != nil {
				return nil, err
			}
			reply[i] = batch.Outcome{Status: batch.Committed, Result: cut.Restore(c.applyLocked(e.Shard, &b), 1000)}
		default:
			reply[i] = batch.Outcome{Status: batch.Committed, Result: c.applyLocked(e.Shard, &b)}
		}
		if cuts[i] != nil && reply[i].Status == batch.Committed {
			reply[i].Result = cuts[i].Restore(reply[i].Result, reply[i].Result.Limit)
		}
		if sentKeys != nil {
			reply[i].Recall = c.recalls[e.Shard]
			reply[i].Position.Index = uint64(c.counts.Frames) // Without one, an entry with rejects passes for one that was not logged.
		}
	}
	if len(reply) > 0 {
		reply[0].Sent = time.Now().Add(c.Ahead[node]).UnixMicro()
	}
	if sentKeys != nil {
		return reply.AppendPacked(nil), nil
	}
	return reply.Append(nil), nil
}

func (c *Cluster) tableLocked(id cluster.ShardID) *keys.Table {
	if c.tables[id] == nil {
		c.tables[id] = new(keys.Table)
	}
	return c.tables[id]
}

// resolveLocked gives the entries of a keyed frame their refs, and returns what it has cut from each.
func (c *Cluster) resolveLocked(frame batch.Frame, sent *batch.Keys) ([]*batch.Cut, error) {
	cuts := make([]*batch.Cut, len(frame))
	if sent == nil {
		return cuts, nil
	}
	for _, lesson := range sent.Lessons {
		c.tableLocked(lesson.Shard).Learn(lesson.Series)
		if lesson.Recall == c.recalls[lesson.Shard] {
			delete(c.recalls, lesson.Shard)
		}
	}
	entries, err := new(keys.Resolver).Resolve(frame, sent, func(i int) *keys.Table { return c.tableLocked(frame[i].Shard) })
	for i, e := range entries {
		frame[i].Data, cuts[i] = e.Data, e.Cut
		if e.Data == nil {
			var b batch.Builder
			b.Floats(e.Floats)
			frame[i].Data = b.Append(nil)
		}
	}
	return cuts, err
}

// applyLocked panics if the gateway sent anything to the wrong shard.
func (c *Cluster) applyLocked(shard cluster.ShardID, b *batch.Batch) (res batch.Result) {
	belongs := func(id cluster.ShardID) {
		if id != shard {
			panic(fmt.Sprintf("shard %d got what belongs to shard %d", shard, id))
		}
	}
	for _, lset := range b.Defines {
		belongs(c.m.ShardOf(lset))
		c.counts.Defines++
		ref := batch.MakeRef(uint32(c.counts.Defines/len(c.m.Shards)), 1)
		if !c.Discard {
			name := lset.String()
			ref = cmp.Or(c.refs[name], batch.MakeRef(uint32(c.counts.Defines), uint32(shard)))
			c.refs[name], c.series[ref] = ref, name
		}
		res.Refs = append(res.Refs, ref)
	}
	if c.Discard {
		return res
	}
	store := func(x batch.Reject, ref batch.Ref, t int64, v any) {
		if ref.Provisional() {
			ref = res.Refs[ref.Slot()]
		}
		var from batch.Sender
		if i := slices.IndexFunc(b.Runs, func(r batch.Run) bool {
			return (x.Histogram && x.Index < r.Histograms) || (!x.Histogram && x.Index < r.Floats)
		}); i >= 0 {
			from = b.Runs[i].Sender
		}
		if from.Claim != nil && from.Claim.Act != batch.Offer { // A test in which claims matter needs Apply.
			return
		}
		belongs(cluster.ShardID(ref.Gen()))
		s := Sample{c.series[ref], t}
		old := c.samples[s]
		switch {
		case s.Series == "":
			x.Cause = batch.UnknownRef
		case x.Cause != 0:
		case old != "" && old != Value(v):
			x.Cause = batch.Conflict
		default:
			c.samples[s] = Value(v)
			return
		}
		res.Rejects = append(res.Rejects, x)
	}
	for i, s := range b.Floats {
		store(batch.Reject{Index: i}, s.Ref, s.T, s.V)
	}
	for i, s := range b.Histograms {
		x := (batch.Reject{Index: i, Histogram: true})
		if s.H != nil {
			store(x, s.Ref, s.T, s.H)
		} else {
			store(x, s.Ref, s.T, s.FH)
		}
	}
	for _, s := range b.Exemplars {
		belongs(c.m.ShardOf(s.Labels))
		for e := range s.Records.All() {
			c.exemplars = append(c.exemplars, fmt.Sprintf("%s # %s %g %d", s.Labels, e.Labels, e.V, e.T))
		}
	}
	for _, md := range b.Metadata {
		belongs(c.m.HomeOf(md.Name))
		c.metadata = append(c.metadata, md)
	}
	return res
}
