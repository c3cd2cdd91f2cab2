package halfpush

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
)

// countShards returns how many of a metric's shards have a warm replica among some nodes, and how many have none.
func (s *scenario) countShards(ctx context.Context, metric string, nodes []string) (reached, behind int, _ error) {
	body, err := get(ctx, s.fleet.Gateways[0], "/api/v1/cluster")
	if err != nil {
		return 0, 0, err
	}
	var status struct {
		Layout placement.Layout
		Shards []struct{ Warm []string }
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return 0, 0, err
	}
	name := labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, metric)
	for _, id := range placement.ShardsFor[uint32](status.Layout, []*labels.Matcher{name}) {
		if slices.ContainsFunc(status.Shards[id].Warm, func(node string) bool { return slices.Contains(nodes, node) }) {
			reached++
		} else {
			behind++
		}
	}
	return reached, behind, nil
}

// checkDivided fails if a push has tested nothing, or if a summary has answered although one of its shards lacked it.
func (s *scenario) checkDivided(push Push, metric string) error {
	wasResumed := s.Controllers > 1 && push.Reached > s.Reach // by the next leader, before the nodes were counted
	if push.ShardsReached == 0 || (push.ShardsBehind == 0 && !wasResumed) {
		return fmt.Errorf("the push did not divide the shards of %s: %d have the version, and %d lack it; answers meanwhile: %v",
			metric, push.ShardsReached, push.ShardsBehind, push.Answers)
	}
	if metric == added && push.Held == s.Reach && push.Answers[answerKind(added, "summary", push.Version)] > 0 {
		return fmt.Errorf("the new summary answered while %d of its shards lacked it: %v", push.ShardsBehind, push.Answers)
	}
	return nil
}
