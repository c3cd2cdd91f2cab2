package gateway

import (
	"errors"
	"io/fs"
	"path/filepath"

	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/wire"
)

const demandFile, demandMagic = "demand", "TMKQ"

// reportDemand has the heartbeat carry a table's digests. The function that it returns saves the latest for the next
// process, so that a rolling restart of gateways and controllers loses no count of misses.
func reportDemand(p *process.Process, agent *member.Agent, table *demand.Table) (save func()) {
	path := filepath.Join(p.Dir, demandFile)
	saved, err := wire.ReadFile(path, demandMagic, telemetry.Version)
	if err == nil {
		err = table.Load(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignoring the misses that the last stop saved", "err", err)
	}
	table.Recap()
	agent.SetHooks(member.Hooks{Telemetry: func(full bool) []byte {
		if full {
			table.Recap()
		}
		if d := table.Digest(); !d.Empty() {
			return telemetry.Report{Demand: d}.Encode()
		}
		return nil
	}})
	return func() {
		if err := wire.WriteFile(path, demandMagic, telemetry.Version, table.Save()); err != nil {
			p.Logger.Warn("cannot save the latest misses, so some queries may get their summaries later", "err", err)
		}
	}
}
