package gateway

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/wire"
)

const (
	demandFile, demandMagic = "demand", "TMKQ"
	demandVersion           = 6
	// New misses are saved every saveEvery, but at no more than a megabyte a second.
	saveEvery, savePerByte = time.Second, time.Microsecond
	copyTimeout            = 5 * time.Second
)

// reportDemand sends the leader what hooks return, and a table's digests. It keeps the latest digest on disk for the next process and on two nodes,
// so that a count of misses outlasts the end of both this gateway and the leading controller.
func reportDemand(p *process.Process, agent *member.Agent, table *demand.Table, hooks member.Hooks) (stop func()) {
	path := filepath.Join(p.Dir, demandFile)
	saved, err := wire.ReadFile(path, demandMagic, demandVersion)
	if err == nil {
		err = table.Load(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignoring the misses that the last process saved", "err", err)
	}
	telemetry.ServeFigures(p.Server, string(p.Self.ID), func() telemetry.Report { return telemetry.Report{Demand: demand.Digest{Hits: table.Totals()}} })
	controlapi.Handle(p.Server, controlapi.UnreadMethod, func(context.Context, struct{}, []byte) ([]plan.ID, []byte, error) {
		return table.Unread(), nil, nil
	})
	hooks.Telemetry = func(full bool, question []byte) []byte {
		table.Answer(question)
		if full {
			table.Recap()
		}
		if d := table.Digest(); !d.Empty() {
			leaveCopies(p, agent.Map(), d)
			return telemetry.Report{Demand: d}.Encode()
		}
		return nil
	}
	agent.SetHooks(hooks)
	failing := false
	save := func(b []byte) {
		err := wire.WriteFile(path, demandMagic, demandVersion, b)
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
			b, mark = table.SaveAfter(mark)
			if b != nil {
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

// leaveCopies gives a digest's needs to two live nodes, in different zones if it can, and does not wait for them.
func leaveCopies(p *process.Process, m *cluster.Map, d demand.Digest) {
	b := d.Copy(string(p.Self.ID))
	if b == nil || m == nil {
		return
	}
	nodes := slices.DeleteFunc(m.WithRole(cluster.Node), func(n cluster.Member) bool { return n.State == cluster.Down })
	if len(nodes) > 2 {
		first := int(xxhash.Sum64String(string(p.Self.ID)) % uint64(len(nodes)))
		nodes = slices.Concat(nodes[first:], nodes[:first])
		second := max(slices.IndexFunc(nodes, func(n cluster.Member) bool { return n.Zone != nodes[0].Zone }), 1)
		nodes = []cluster.Member{nodes[0], nodes[second]}
	}
	for _, n := range nodes {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), copyTimeout)
			defer cancel()
			_, _ = p.Pool.Call(ctx, n.Address, telemetry.CopyMethod, b) // The leader and this gateway still have it.
		}()
	}
}
