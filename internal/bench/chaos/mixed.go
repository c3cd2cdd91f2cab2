package chaos

import (
	"context"
	"maps"

	"harborline.example/tidemark/internal/bench/mixed"
)

func mixedGateways(members []*member) (gateways []mixed.Gateway) {
	for _, m := range members {
		gateways = append(gateways, mixed.Gateway{ID: m.id, Client: m.client})
	}
	return gateways
}

// judgeMixed checks the mixed load's replies, which no fault excuses.
func (c *conductor) judgeMixed(ctx context.Context) error {
	c.record.Mixed = c.mixed.Record()
	report, err := c.record.Mixed.Judge(ctx, c.record.Since)
	if err != nil {
		return err
	}
	c.result.Mixed = report
	maps.Copy(c.result.Findings, report.Findings)
	return nil
}

// checkMixedService holds the mixed load's failures and misses to the same promises as the ledger's.
func (j *judge) checkMixedService() {
	for _, f := range j.Mixed.Failures() {
		request := span{f.Sent, f.Ended}
		if !f.IsDeletion || len(j.during(request)) == 0 {
			j.checkFailure(request, f.Gateway, f.What+": "+f.Body)
		}
	}
	var refreshes []refresh
	for _, r := range j.Mixed.Refreshes() {
		refreshes = append(refreshes, refresh{r.Tenant + " " + r.Expr, span{r.Sent, r.Ended}, r.Path() == "summary", r})
	}
	j.checkAdaptation(refreshes)
}
