package node

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/summary"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/role/process"
)

// reporter returns the heartbeat's hook, which sends nothing while nothing changes much. It also serves gateways.
func reporter(p *process.Process, keeper *summary.Keeper, upkeep time.Duration) func(full bool) []byte {
	var copies demand.Copies
	p.Server.Handle(telemetry.CopyMethod, func(_ context.Context, b []byte) ([]byte, error) { return nil, copies.Keep(b, time.Now()) })
	telemetry.ServeFigures(p.Server, string(p.Self.ID), func() telemetry.Report {
		return telemetry.Report{Budget: telemetry.Budget{Bytes: keeper.Budget(), Upkeep: upkeep}, Used: keeper.Bytes(), Holdings: keeper.AllHoldings()}
	})
	budget := telemetry.Budget{Bytes: keeper.Budget(), Upkeep: upkeep}
	told := int64(0)
	return func(full bool) []byte {
		holdings := keeper.Holdings(full)
		used := keeper.Bytes()
		owed := copies.Recap(full, time.Now())
		if !full && len(holdings)+len(owed) == 0 && keeper.Budget() == budget.Bytes && max(used-told, told-used) < budget.Bytes/200 {
			return nil
		}
		budget.Bytes = keeper.Budget()
		told = used
		return telemetry.Report{Budget: budget, Used: used, Holdings: holdings, Full: full, Copies: owed}.Encode()
	}
}
