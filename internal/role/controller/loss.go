package controller

import (
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/role/controller/leader"
)

const loadingTimeout, witnessTimeout = time.Second, 5 * time.Second

func (t *term) acceptLoss(ctx context.Context, req controlapi.AcceptLoss, _ []byte) (controlapi.Loss, []byte, error) {
	loss := controlapi.Loss{Shards: []cluster.ShardID{}}
	t.do(func(l *leader.Leader, now time.Time) { loss.Shards = append(loss.Shards, l.Hopeless(now)...) })
	var witnessed map[cluster.ShardID]uint32
	if req.Confirm && len(loss.Shards) > 0 {
		witnessed = t.witnessedEpochs(ctx, loss.Shards)
	}
	edit := leader.AcceptLoss(time.Now(), loss.Shards, witnessed)
	if len(loss.Shards) == 0 { // One command gives up one kind of thing, so that its preview says what goes.
		damage := t.findDamage(ctx)
		for _, id := range slices.Sorted(maps.Keys(damage)) {
			loss.Shards = append(loss.Shards, id)
			loss.Damage = append(loss.Damage, damage[id].Text)
		}
		edit = leader.AcceptDamage(damage)
	}
	loss.Accepted = req.Confirm && len(loss.Shards) > 0
	if !loss.Accepted {
		return loss, nil, nil
	}
	t.cfg.Logger.Warn("an operator gives up the samples that some shards wait for", "shards", loss.Shards, "objects", loss.Damage, "gateway", req.ID)
	return loss, nil, t.command(ctx, edit)
}

// witnessedEpochs asks the gateways that are up in which epochs they last saw some shards commit. Every map may have gone back to before those.
func (t *term) witnessedEpochs(ctx context.Context, shards []cluster.ShardID) map[cluster.ShardID]uint32 {
	m := t.Map()
	if m == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
	defer cancel()
	gateways := slices.DeleteFunc(m.WithRole(cluster.Gateway), func(g cluster.Member) bool { return !m.Live(g.ID) })
	epochs := map[cluster.ShardID]uint32{}
	for _, a := range batch.Inquiry(shards).Ask(ctx, t.cfg.Pool.Call, m.Cluster, gateways) {
		for i, pos := range a.Positions[:min(len(a.Positions), len(shards))] {
			epochs[shards[i]] = max(epochs[shards[i]], pos.Epoch)
		}
	}
	return epochs
}

// findDamage asks the nodes why the shards whose loss has been accepted have not been loaded from the bucket.
func (t *term) findDamage(ctx context.Context) map[cluster.ShardID]leader.Damage {
	m := t.Map()
	givesUp := func(s cluster.Shard) bool { return s.View.GivesUp() }
	if m == nil || !slices.ContainsFunc(m.Shards, givesUp) {
		return nil
	}
	nodes := m.WithRole(cluster.Node)
	return leader.DamageOf(m, controlapi.CallAll[controlapi.Loading](ctx, t.cfg.Pool, nodes, controlapi.LoadingMethod, struct{}{}, loadingTimeout))
}
