package node

import (
	"context"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/plan"
)

// unread returns the summaries that have never answered a query, such as those that a flood leaves. The node cannot tell by itself,
// since a standby gets no reads. It returns none unless every gateway that is up answers.
func (r *relief) unread(ctx context.Context, m *cluster.Map) map[plan.ID]bool {
	gateways := slices.DeleteFunc(m.WithRole(cluster.Gateway), func(g cluster.Member) bool { return !m.Live(g.ID) })
	votes, unread := map[plan.ID]int{}, map[plan.ID]bool{}
	for _, ids := range controlapi.CallAll[[]plan.ID](ctx, r.p.Pool, gateways, controlapi.UnreadMethod, struct{}{}, silenceTimeout) {
		for _, id := range ids {
			votes[id]++
			unread[id] = votes[id] == len(gateways)
		}
	}
	return unread
}
