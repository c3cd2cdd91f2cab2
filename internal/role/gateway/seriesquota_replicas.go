package gateway

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/write/route"
)

// mostReplicas of one series may be in memory under a quota, which counts them as one. That is room for a pair whose pods both
// get new names every half minute, since a name stays for up to 20 minutes.
const mostReplicas = 100

// refuseReplicas refuses the new streams of series that have mostReplicas. Rules' results are no sender's replicas.
func (q *quotas) refuseReplicas(ctx context.Context, id tenant.ID, series []route.Newcomer, how route.Asking) route.Admission {
	if !how.CanWait {
		return route.Admission{}
	}
	keys := make([]limit.Key, len(series))
	held := map[limit.Key][]string{}
	for i, s := range series {
		if s.Labels.Has(batch.StreamLabel) {
			keys[i] = q.keyOf(s.Labels)
			held[keys[i]] = nil
		}
	}
	if len(held) == 0 {
		return route.Admission{}
	}
	err := q.findReplicas(ctx, id, held)

	refused := make([]bool, len(series))
	for i, s := range series {
		name := s.Labels.Get(batch.StreamLabel)
		switch names := held[keys[i]]; {
		case name == "", slices.Contains(names, name):
		case len(names) >= mostReplicas:
			refused[i] = true
		default:
			held[keys[i]] = append(names, name)
		}
	}
	if !slices.Contains(refused, true) {
		return route.Admission{}
	}
	why := fmt.Sprintf("a series of the metric %q has had %d replicas within 20m, and can have no more; give each sender one lasting name",
		mostRefused(series, refused).name, mostReplicas)
	forNow := how.Early || err != nil // With no answer, those streams may be stored ones.
	if !forNow {
		q.noteRefusal(id, "series", len(slices.DeleteFunc(slices.Clone(refused), func(is bool) bool { return !is })), why)
	}
	return route.Admission{Refused: refused, ForNow: forNow, Why: why}
}

// findReplicas fills in the names of the streams that some series have. It leaves out those of a pair.
func (q *quotas) findReplicas(ctx context.Context, id tenant.ID, held map[limit.Key][]string) error {
	ctx, cancel := context.WithTimeout(ctx, homeTimeout)
	defer cancel()
	req := shardapi.LookupRequest{Kind: shardapi.LookupKeys, Keys: slices.Collect(maps.Keys(held))}
	replies, err := q.lookUp(ctx, id.Scope(), req, chargeNothing)
	for _, reply := range replies {
		for _, r := range reply.Replicas {
			held[r.Series] = r.Names
		}
	}
	return err
}
