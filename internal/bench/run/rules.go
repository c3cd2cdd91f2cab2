package run

import (
	"context"
	"fmt"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/traffic"
)

// loadRules returns the base URLs of the processes that evaluate the rules. Only the first part loads any.
func (s *Session) loadRules(ctx context.Context) (evaluators []string, _ error) {
	if s.cfg.Rules == 0 || s.cfg.Part.Index != 0 {
		return nil, nil
	}
	file := traffic.RuleFile(s.World, s.World.Seed+s.cfg.TrafficSeed, s.cfg.Rules)
	if s.cfg.LoadRules != nil {
		return s.cfg.LoadRules(ctx, file)
	}
	return s.cfg.Target.QueryURLs, s.Client.PutRules(ctx, "harborline", file)
}

// countRules calls during, and reports what the evaluators have counted meanwhile.
func (s *Session) countRules(ctx context.Context, evaluators []string, during func()) error {
	before, err := s.sumMetrics(ctx, evaluators)
	during()
	if err != nil || len(evaluators) == 0 {
		return err
	}
	after, err := s.sumMetrics(ctx, evaluators)
	if err != nil {
		return err
	}
	rise := func(series string) int { return int(after[series] - before[series]) }
	counts := &report.Rules{
		Loaded: s.cfg.Rules,
		Due:    int(float64(s.cfg.Rules) * s.cfg.Duration.Seconds() / traffic.RuleInterval.Seconds()),
		Done:   rise("tidemark_rule_evaluation_delay_seconds_count") + rise("vmalert_execution_total"),
		Failed: rise("tidemark_rule_evaluation_failures_total") + rise("tidemark_rule_evaluation_retries_total") + rise("vmalert_execution_errors_total"),
		Missed: rise("tidemark_rule_evaluations_missed_total") + traffic.RulesPerGroup*rise(vmalertMissed),
		Within: map[string]int{},
	}
	for _, bound := range report.RuleBounds() {
		bucket := fmt.Sprintf(`tidemark_rule_evaluation_delay_seconds_bucket{le=%q}`, bound)
		if _, ok := after[bucket]; ok {
			counts.Within[bound] = rise(bucket)
		}
	}
	s.report.Rules = counts
	return nil
}

// vmalertMissed has a series for each group.
const vmalertMissed = "vmalert_iteration_missed_total"

func (s *Session) sumMetrics(ctx context.Context, urls []string) (client.Metrics, error) {
	sums := client.Metrics{}
	for _, url := range urls {
		c, err := client.New(client.Config{QueryURLs: []string{url}, Token: s.cfg.Target.Token})
		if err != nil {
			return nil, err
		}
		page, err := c.Metrics(ctx)
		c.Close()
		if err != nil {
			return nil, fmt.Errorf("counting the evaluations of %s: %w", url, err)
		}
		for series, v := range page {
			sums[series] += v
		}
		missed, _ := page.Sum(vmalertMissed) // 0 for Tidemark
		sums[vmalertMissed] += missed
	}
	return sums, nil
}
