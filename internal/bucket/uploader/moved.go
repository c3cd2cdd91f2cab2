package uploader

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/write/host"
)

// After a loss, a shard may lack a metric that has moved to it since the last save. If it went on and saved itself, the bucket would
// drop the former shards' copy. So it goes on only if all of those will keep their series for a salvage.

// movesOf returns a manifest with only what it says of moves.
func movesOf(s widen.State) *chain.Manifest {
	return &chain.Manifest{Checkpoint: chain.Checkpoint{Grids: s.Grids(), ReadyFor: s.ReadyFor(), Gathering: s.Gathering()}}
}

// hasMovedSince reports whether a shard has a grid or a copy that its head lacks. Other shards' manifests may await that.
func hasMovedSince(head *chain.Manifest, s widen.State, m *cluster.Map) bool {
	now, saved := movesOf(s), cluster.NewDirectory(m.Layout).Learn(head.Grids)
	return slices.ContainsFunc(now.Grids, func(g *cluster.Grid) bool { return saved.Lacks(g) || (now.HasCopyFor(g) && !head.HasCopyFor(g)) })
}

var errOnlyInBucket = errors.New("to go on would lose its history; restore the bucket into a new cluster, or give this one another --bucket")

// requireMovedMetrics fails if the shard may not go on from a head or its own copy.
func (u *Uploader) requireMovedMetrics(ctx context.Context, p *place, head *chain.Manifest, req host.Seeding) error {
	saved, err := p.savedGrids(ctx, req.Map)
	if err != nil {
		return err
	}
	for _, g := range req.Map.Directory().Learn(saved).Grids() {
		if !slices.Contains(g.Shards, req.Shard) || head.HasCopyFor(g) || movesOf(req.Moves).HasCopyFor(g) {
			continue
		}
		_, err, _ := p.polls.Do(fmt.Sprint("keepers ", g.Version, g.Metric), func() (any, error) { return nil, u.requireKeepers(ctx, p, req.Map, g) })
		if err != nil {
			return fmt.Errorf("%s has moved since the last save, and %w", g.Metric, err)
		}
	}
	return nil
}

// gridsSeen is what savedGrids has found under a map.
type gridsSeen struct {
	m     *cluster.Map
	grids []*cluster.Grid
}

// savedGrids returns those of all heads. A metric can switch while no controller leads, so after a loss they may be in no other place.
// One look is enough for each loss.
func (p *place) savedGrids(ctx context.Context, m *cluster.Map) ([]*cluster.Grid, error) {
	p.surveying.Lock()
	defer p.surveying.Unlock()
	if p.seen.m != nil && !givesUpMore(m, p.seen.m) {
		return p.seen.grids, nil
	}
	heads, err := chain.Heads(ctx, p, len(m.Shards))
	if err != nil {
		return nil, err
	}
	p.seen = gridsSeen{m: m}
	for _, head := range heads {
		if isOwn(head.Manifest, m) && !m.NeverHad(head.Ballot) {
			p.seen.grids = append(p.seen.grids, head.Grids...)
		}
	}
	return p.seen.grids, nil
}

// givesUpMore reports whether a map has a view that GivesUp which an earlier one lacks.
func givesUpMore(m, earlier *cluster.Map) bool {
	for id := range m.Shards {
		if v := &m.Shards[id].View; v.GivesUp() && v.Epoch != earlier.Shards[id].View.Epoch {
			return true
		}
	}
	return false
}

func (u *Uploader) requireKeepers(ctx context.Context, p *place, m *cluster.Map, g *cluster.Grid) error {
	if m.Level() < level.Mended {
		return errOnlyInBucket
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(savesAtOnce)
	for id := range cluster.ShardID(len(m.Shards)) {
		if g.Version.Generation > 1 || widen.InLayout(m.Layout, g.Metric, id) {
			checks.Go(func() error { return u.requireKeeper(ctx, chain.New(p, id), m, g) })
		}
	}
	return checks.Wait()
}

// requireKeeper fails if a chain has series from before a grid, unless its shard is sure to have them too.
func (u *Uploader) requireKeeper(ctx context.Context, c *chain.Chain, m *cluster.Map, g *cluster.Grid) error {
	head, err := c.Head(ctx)
	if err != nil || !isOwn(head.Manifest, m) || head.Settled.Number == 0 {
		return err
	}
	settled, err := c.Read(ctx, head.Settled.Number)
	if err != nil {
		return err
	}
	former := cluster.NewDirectory(m.Layout).Learn(settled.Grids)
	if !former.Lacks(g) || !slices.Contains(former.Route(cluster.Whole(g.Metric)).Shards, head.Shard) {
		return nil
	}
	moves := g.Version.Generation
	if last := former.GridOf(g.Metric); last != nil {
		moves -= last.Version.Generation
	}
	if moves > 1 { // A keeper might have only its cell of a grid in between.
		return errOnlyInBucket
	}
	view := &m.Shards[head.Shard].View
	if view.LastFresh < settled.Position.Epoch { // With no loss accepted since that save, it has repeated no deletions.
		return errOnlyInBucket
	}
	held, err := u.askKeeping(ctx, m, view.InSync, controlapi.AskKeeping{Shard: head.Shard, Grid: g})
	loadsSeries := view.GivesUp() && cluster.NewDirectory(m.Layout).Learn(head.Grids).Lacks(g)
	if err == nil && (held.GaveUp || (!held.Keeps && !loadsSeries)) {
		return errOnlyInBucket
	}
	return err
}

// askKeeping returns what any of some nodes says.
func (u *Uploader) askKeeping(ctx context.Context, m *cluster.Map, nodes []cluster.ID, ask controlapi.AskKeeping) (held controlapi.Keeping, _ error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	for _, node := range nodes {
		reply, _, err := controlapi.Call[controlapi.Keeping](ctx, u.cfg.Pool, m.Members[node].Address, controlapi.KeepingMethod, controlapi.Encode(ask, nil))
		if err != nil {
			return held, fmt.Errorf("%s does not say whether it has the history: %w", node, err)
		}
		held.Keeps = held.Keeps || reply.Keeps
		held.GaveUp = held.GaveUp || reply.GaveUp
	}
	return held, nil
}

func (u *Uploader) serveKeeping(_ context.Context, ask controlapi.AskKeeping, _ []byte) (reply controlapi.Keeping, _ []byte, _ error) {
	sh := u.host.Held(ask.Shard)
	if sh == nil || ask.Grid == nil {
		return reply, nil, nil
	}
	moves := sh.Moves()
	own := moves.GridOf(ask.Grid.Metric)
	reply.Keeps = moves.Keeps(ask.Grid.Metric)
	reply.GaveUp = !reply.Keeps && own != nil && own.Version.Generation >= ask.Grid.Version.Generation
	return reply, nil, nil
}
