package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/route"
)

// ruleRepairs is the repair.Cluster of a gateway. A cursor is the position of each shard that holds some of a watch's series.
type ruleRepairs struct {
	ruleCluster
	floorOf  func(tenant string) int64
	maxBytes int64 // of the samples that one call of Streams returns
}

// shardWatch is a repair.Watch on its way through the shards.
//
// It asks the shards of its cursor too, so that a metric which has been widened loses no write to its former shards. A shard that is
// new to the cursor tells all that it remembers, so it counts only for the selectors that it holds.
type shardWatch struct {
	repair.Watch
	since   map[cluster.ShardID]cluster.Position
	routes  [][]cluster.ShardID // by selector
	reached []shardapi.Ask      // the next cursor
	changes repair.Changes
}

// Look asks each shard's primary. A backup learns late that a write has committed, so it would make a rule wait for that.
func (c ruleRepairs) Look(ctx context.Context, owner string, watches []repair.Watch) []repair.Changes {
	all := make([]repair.Changes, len(watches))
	m, _, err := c.shards.Cluster(ctx)
	if err != nil {
		for i := range all {
			all[i].Err = err
		}
		return all
	}
	begun := make([]*shardWatch, len(watches))
	calls := map[cluster.ID]*changesCall{}
	for i, watch := range watches {
		begun[i] = beginWatch(m.Directory(), tenant.ID(owner), watch)
		begun[i].changes.Floor = c.floorOf(owner)
		begun[i].addTo(calls, m)
	}
	var running sync.WaitGroup
	for node, call := range calls {
		running.Go(func() {
			call.reply, call.err = c.process.Pool.Call(ctx, m.Members[node].Address, shardapi.ChangesMethod, call.req.Append(nil))
		})
	}
	running.Wait()
	for _, call := range calls {
		call.deliver()
	}
	for i, w := range begun {
		all[i] = w.result()
	}
	return all
}

func beginWatch(directory cluster.Directory, owner tenant.ID, watch repair.Watch) *shardWatch {
	w := &shardWatch{Watch: watch, since: map[cluster.ShardID]cluster.Position{}}
	w.changes.Oldest = slices.Repeat([]int64{math.MaxInt64}, len(watch.Selectors))
	for _, ask := range shardapi.ReadAsks(wire.NewReader(watch.Cursor)) {
		w.since[ask.ID] = ask.Since
	}
	w.Selectors = nil
	for _, ms := range watch.Selectors {
		stored, err := owner.Select(ms)
		if err != nil {
			w.changes.Err = err
			return w
		}
		w.Selectors = append(w.Selectors, stored)
		w.routes = append(w.routes, directory.Route(stored).Shards)
	}
	return w
}

// changesCall is one node's part of a look.
type changesCall struct {
	req     shardapi.ChangesRequest
	watches []*shardWatch // of each of req.Watches
	reply   []byte
	err     error
}

func (w *shardWatch) addTo(calls map[cluster.ID]*changesCall, m *cluster.Map) {
	if w.changes.Err != nil {
		return
	}
	shards := slices.AppendSeq(slices.Concat(w.routes...), maps.Keys(w.since))
	slices.Sort(shards)
	byNode := map[cluster.ID][]shardapi.Ask{}
	for _, id := range slices.Compact(shards) {
		if int(id) < len(m.Shards) {
			node := m.Shards[id].View.Primary
			byNode[node] = append(byNode[node], shardapi.Ask{ID: id, Since: w.since[id]})
		}
	}
	for node, asks := range byNode {
		if !m.Live(node) {
			w.changes.Err = fault.Refused("shard %d has no primary", asks[0].ID)
			continue
		}
		if calls[node] == nil {
			calls[node] = &changesCall{}
		}
		calls[node].req.Watches = append(calls[node].req.Watches, shardapi.Watch{Selectors: w.Selectors, Until: w.Until, Shards: asks})
		calls[node].watches = append(calls[node].watches, w)
	}
}

func (call *changesCall) deliver() {
	var resp shardapi.ChangesResponse
	if call.err == nil {
		call.err = resp.Decode(call.reply)
	}
	for i, w := range call.watches {
		for _, ask := range call.req.Watches[i].Shards {
			if call.err != nil || len(resp.Shards) == 0 {
				w.changes.Err = fault.Refused("shard %d has not told its changes: %v", ask.ID, call.err)
				continue
			}
			w.take(ask.ID, resp.Shards[0])
			resp.Shards = resp.Shards[1:]
		}
	}
}

func (w *shardWatch) take(id cluster.ShardID, c shardapi.ShardChanges) {
	if !c.OK {
		w.changes.Err = fault.Refused("shard %d cannot tell its changes", id)
		return
	}
	_, isKnown := w.since[id]
	counts := func(r shardapi.SelectorRange) bool {
		return 0 <= r.Selector && r.Selector < len(w.routes) && (isKnown || slices.Contains(w.routes[r.Selector], id))
	}
	for _, r := range c.Written {
		if counts(r) {
			w.changes.Oldest[r.Selector] = min(w.changes.Oldest[r.Selector], r.MinT)
		}
	}
	for _, r := range c.Deleted {
		if counts(r) {
			w.changes.Deleted = append(w.changes.Deleted, repair.Deletion{Selector: r.Selector, Stretch: repair.Stretch{From: r.MinT, To: r.MaxT}})
		}
	}
	w.changes.Deleting = w.changes.Deleting || c.Deleting
	w.changes.Floor = max(w.changes.Floor, c.Floor)
	if slices.ContainsFunc(w.routes, func(shards []cluster.ShardID) bool { return slices.Contains(shards, id) }) {
		w.reached = append(w.reached, shardapi.Ask{ID: id, Since: c.Position})
	}
}

func (w *shardWatch) result() repair.Changes {
	if w.changes.Err != nil {
		return repair.Changes{Err: w.changes.Err}
	}
	// Equal cursors take little room in a compressed state.
	slices.SortFunc(w.reached, func(a, b shardapi.Ask) int { return int(a.ID) - int(b.ID) })
	w.changes.Cursor = shardapi.AppendAsks(nil, w.reached)
	return w.changes
}

func (c ruleRepairs) Streams(ctx context.Context, owner string, selector []*labels.Matcher, in repair.Stretch, alone bool) ([]repair.Stream, error) {
	stored, err := tenant.ID(owner).Select(selector)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, sched.MaxTimeout)
	defer cancel()
	if _, _, err := c.shards.Cluster(ctx); err != nil {
		return nil, err
	}
	req := shardapi.SamplesRequest{Class: sched.Fresh, Matchers: append(stored, batch.EveryStream()), Start: in.From, End: in.To, MaxBytes: c.maxBytes}
	inAll := 2 * c.maxBytes // MaxBytes bounds each node, but not their sum.
	if alone {
		inAll *= ruler.ConcurrentRepairs
		req.MaxBytes = inAll // One node may have all of a metric's series.
	}
	var charged int64
	raw, err := c.shards.Samples(ctx, req, func(bytes int) error {
		charged += int64(bytes)
		if charged > inAll {
			return fault.Limit("the stored results take more than %d MiB", inAll>>20)
		}
		return nil
	})
	var streams []repair.Stream
	for _, s := range raw.Series {
		name := s.Labels.Get(batch.StreamLabel)
		if revision := batch.RevisionOf(name); name == "" || revision > 0 {
			series := pointsOf(s)
			series.Metric = tenant.ID(owner).Scope().Show(labels.NewBuilder(s.Labels).Del(batch.StreamLabel).Labels())
			streams = append(streams, repair.Stream{Series: series, Revision: revision})
		}
	}
	return streams, err
}

func pointsOf(s shardapi.Series) (points promql.Series) {
	for i, t := range s.T {
		if len(s.H) > 0 && s.H[i] != nil {
			points.Histograms = append(points.Histograms, promql.HPoint{T: t, H: s.H[i]})
		} else {
			points.Floats = append(points.Floats, promql.FPoint{T: t, F: s.V[i]})
		}
	}
	return points
}

func (c ruleRepairs) Reviser(owner string) func(context.Context, []repair.Stream) error {
	since := c.writer.Arrived()
	return func(ctx context.Context, revisions []repair.Stream) error {
		all := make([]promql.Series, len(revisions))
		for i, s := range revisions {
			all[i] = s.Series
			all[i].Metric = labels.NewBuilder(s.Metric).Set(batch.StreamLabel, batch.RevisionStream(s.Revision)).Labels()
		}
		_, err := c.writer.WriteSeriesSince(tenant.With(ctx, tenant.ID(owner).Scope()), all, since)
		if errors.Is(err, route.ErrConflict) {
			return fmt.Errorf("%w: %w", eval.ErrConflict, err)
		}
		return err
	}
}
