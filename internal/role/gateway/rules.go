package gateway

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"path/filepath"
	"sync"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/redirect"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/history"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/ruleapi"
	"harborline.example/tidemark/internal/rules/ruler"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const (
	rulesFile, rulesMagic, rulesVersion = "rules", "TMKU", 1
	// The copy of the rules is saved every copyEvery, but at no more than 100 kB a second.
	copyEvery, copyPerByte = 2 * time.Second, 10 * time.Microsecond
)

// RulesConfig is a gateway's settings for alerts. All gateways should have the same.
type RulesConfig struct {
	Alertmanagers  []*url.URL
	ExternalURL    *url.URL // by default the gateway's own
	ExternalLabels map[string]string
}

// runRules starts the evaluation of this gateway's share of the rules, and mounts their routes.
func runRules(cfg RulesConfig, memory int64, tenantFloor func(tenant.ID) int64, c ruleCluster, handler *api.Server) (_ *ruler.Ruler, stop func()) {
	p := c.process
	own := &url.URL{Scheme: "http", Host: p.Self.HTTP}
	if p.HTTP.TLSCert != "" {
		own.Scheme = "https"
	}
	evaluator := eval.Evaluator{Query: c.query, ExternalLabels: cfg.ExternalLabels, ExternalURL: cmp.Or(cfg.ExternalURL, own)}
	evaluator.MaxResultBytes = ruler.ResultsShare(memory)
	evaluator.Drops = c.engine.quotas.DropRules
	floor := func(id string) int64 { return max(c.floor(), tenantFloor(tenant.ID(id))) }
	repairs := ruleRepairs{ruleCluster: c, floorOf: floor, maxBytes: evaluator.MaxResultBytes / 4}
	r := ruler.New(ruler.Config{
		Self: string(p.Self.ID), Cluster: c, Repairs: repairs, Memory: memory, Budget: p.Budget, Evaluator: evaluator, Alertmanagers: cfg.Alertmanagers,
		Client: &http.Client{CheckRedirect: redirect.Repeat}, Clock: c.clock, Logger: p.Logger, Registerer: p.Registry,
	})
	controlapi.Handle(p.Server, rulesMethod, func(_ context.Context, req ruler.PeerRequest, _ []byte) (ruler.PeerReply, []byte, error) {
		return r.Answer(req), nil, nil
	})
	past := history.New(history.Config{
		Evaluator: evaluator, Writer: c, Floor: floor, Now: r.Now, Contain: r.Contain, Memory: memory, StreamLabel: batch.StreamLabel,
		NewRepairs: func(groups []*ruleset.Group) history.Repairs { return r.NewBackfill(groups) },
	})
	reserved := func() [2]string { return c.agent.Map().ReservedTenants() }
	ruleapi.Routes{Ruler: r, Past: past, Memory: memory, Budget: p.Budget, CheckFresh: c.checkFresh, ReservedTenants: reserved, Level: c.Level}.Mount(handler)

	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	loadRulesCopy(p, r.Mirror())
	running.Go(func() { r.Run(ctx) })
	running.Go(func() { keepRulesCopy(ctx, p, r.Mirror()) })
	return r, func() {
		cancel()
		running.Wait()
	}
}

func loadRulesCopy(p *process.Process, m *mirror.Mirror) {
	saved, err := wire.ReadFile(filepath.Join(p.Dir, rulesFile), rulesMagic, rulesVersion)
	if err == nil {
		err = m.Load(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignoring the spare copy of the rules that the last process saved", "err", err)
	}
}

// keepRulesCopy saves the mirror, from which the rules come back if their shard loses all its disks.
func keepRulesCopy(ctx context.Context, p *process.Process, m *mirror.Mirror) {
	var savedMark uint64
	failing := false
	for pause := copyEvery; pulse.Sleep(ctx, pulse.Until(pause)); {
		b, mark := m.Save(savedMark)
		if b == nil {
			continue
		}
		err := wire.WriteFile(filepath.Join(p.Dir, rulesFile), rulesMagic, rulesVersion, b)
		if err == nil {
			savedMark = mark
		} else if !failing {
			p.Logger.Warn("cannot save a spare copy of the rules", "err", err)
		}
		failing = err != nil
		pause = max(copyEvery, time.Duration(len(b))*copyPerByte)
	}
}
