package node

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/role/process"
)

// reporter returns the agent's hook for telemetry. It also serves gateways.
func reporter(p *process.Process, keeper *summary.Keeper, upkeep time.Duration) func(full bool, question []byte) []byte {
	var copies demand.Copies
	p.Server.Handle(telemetry.CopyMethod, func(_ context.Context, b []byte) ([]byte, error) { return nil, copies.Keep(b, time.Now()) })
	totals := func() telemetry.Report {
		return telemetry.Report{Budget: telemetry.Budget{Bytes: keeper.Budget(), Upkeep: upkeep}, Used: keeper.Bytes()}
	}
	telemetry.ServeFigures(p.Server, string(p.Self.ID), func() telemetry.Report {
		rep := totals()
		rep.Holdings = keeper.AllHoldings()
		return rep
	})
	return func(full bool, question []byte) []byte {
		rep := totals()
		rep.Copies = copies.Recap(full, time.Now())
		if len(question) == 0 {
			rep.NameChanged(keeper.ChangedHoldings())
		} else if census, err := telemetry.DecodeCensus(question); err != nil {
			p.Logger.Warn("cannot read the planner's question", "err", err)
		} else {
			rep.Answer(census, keeper.AllHoldings())
		}
		return rep.Encode()
	}
}
