package gateway

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/wire"
)

const (
	demandFile, demandMagic = "demand", "TMKQ"
	// New misses are saved every saveEvery, but at no more than a megabyte a second.
	saveEvery, savePerByte = time.Second, time.Microsecond
)

// reportDemand has the heartbeat carry a table's digests. It keeps the latest on disk for the next process, so that a count
// of misses outlasts the end of both this gateway and the leading controller.
func reportDemand(p *process.Process, agent *member.Agent, table *demand.Table) (stop func()) {
	path := filepath.Join(p.Dir, demandFile)
	saved, err := wire.ReadFile(path, demandMagic, telemetry.Version)
	if err == nil {
		err = table.Load(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignoring the misses that the last process saved", "err", err)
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
	failing := false
	save := func(b []byte) {
		err := wire.WriteFile(path, demandMagic, telemetry.Version, b)
		if err != nil && !failing {
			p.Logger.Warn("cannot save the latest misses, so after a restart some queries may get their summaries later", "err", err)
		}
		failing = err != nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	var saving sync.WaitGroup
	saving.Go(func() {
		var b []byte
		for mark := int64(0); pulse.Sleep(ctx, max(saveEvery, time.Duration(len(b))*savePerByte)); {
			if b, mark = table.SaveAfter(mark); b != nil {
				save(b)
			}
		}
	})
	return func() {
		cancel()
		saving.Wait()
		save(table.Save())
	}
}
