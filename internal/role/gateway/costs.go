package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/usage"
	"harborline.example/tidemark/internal/wire"
)

const (
	readsFile, readsMagic, readsVersion = "reads", "TMKE", 1
	saveReadsEvery                      = time.Minute
)

// costs finds what a tenant stores and never reads, and its costliest dashboards.
type costs struct {
	*tenants
	engine *engine.Engine
	now    func() time.Time
}

func (c costs) mount(s *api.Server) {
	s.MountForTenant("GET /api/v1/tenants/costs", api.Read, jsonRoute(c.report))
	s.MountForTenant("POST /api/v1/tenants/costs", api.Read, jsonRoute(c.report))
}

// A costSearch makes one report.
type costSearch struct {
	costs
	id     tenant.ID
	lines  int
	charge func(bytes int) error // to the memory of the gateway's queries
	usage.Costs
}

func (c costs) report(_ http.ResponseWriter, r *http.Request) (any, error) {
	id, err := tenant.OneOf(r.Context())
	if err != nil {
		return nil, err
	}
	lines, err := numberOf(r, "limit", 1, 1000, 20)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(engine.Unnoted(r.Context()), countTimeout)
	defer cancel()
	charge, release := c.engine.Account()
	defer release()
	s := costSearch{costs: c, id: id, lines: lines, charge: charge, Costs: usage.Costs{Metrics: []usage.UnreadMetric{}, Labels: []usage.UnreadLabel{}}}
	s.Tenant = id.Name(c.defaultName())
	s.Drops = []usage.ProposedDrop{}
	read, err := s.findMetrics(ctx)
	if err == nil {
		err = s.findLabels(ctx, read[:min(len(read), lines)])
	}
	return s.Costs, err
}

// proposeDrop lists a rule for an unread metric. An unread label gets none, since a sum still reads those series.
func (s *costSearch) proposeDrop(size shardapi.Size, loaded ruleset.Index) {
	metric := tenant.Metric(size.Name)
	selector := pattern.SelectorText(cluster.Whole(metric))
	isRecorded := len(loaded.Writers(metric, nil)) > 0
	isDropped := slices.Contains(s.settings().stored[s.id].Drops, selector)
	// Without `up`, nothing would tell a target that is down from one that is gone.
	if metric == "up" || isRecorded || isDropped {
		return
	}
	copies := int64(len(s.agent.Map().Shards[0].Replicas))
	s.Drops = append(s.Drops, usage.ProposedDrop{Selector: selector, Series: size.Live, Memory: size.Memory * copies})
}

// wereRead asks every gateway, and notes what else they say.
func (s *costSearch) wereRead(ctx context.Context, uses []usage.Use) ([]bool, error) {
	bytes := 0
	for _, use := range uses {
		bytes += len(use.Metric) + len(use.Label)
	}
	if err := s.charge(bytes); err != nil { // for the request
		return nil, err
	}
	replies, silent := s.askAll(ctx, usageRequest{Tenants: s.id.Scope(), Costs: true, Uses: uses})
	read := make([]bool, len(uses))
	var dashboards []usage.Dashboard
	for _, reply := range replies {
		for i := range min(len(read), len(reply.Read)) {
			read[i] = read[i] || reply.Read[i]
		}
		s.Since = max(s.Since, reply.Since)
		dashboards = append(dashboards, reply.Dashboards...)
	}
	silent = append(silent, s.Silent...)
	slices.Sort(silent)
	s.Silent = slices.Compact(silent)
	s.Dashboards = usage.Costliest(dashboards, s.lines)
	return read, nil
}

// findMetrics lists those that are unread, and returns the others, the largest first.
func (s *costSearch) findMetrics(ctx context.Context) (read []shardapi.Size, _ error) {
	sizes, _, err := s.weighCharging(ctx, s.id.Scope(), shardapi.LookupRequest{Kind: shardapi.LookupMetricSizes}, s.charge)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(sizes, func(a, b shardapi.Size) int { return cmp.Compare(b.Live, a.Live) })
	uses := make([]usage.Use, len(sizes))
	for i, size := range sizes {
		uses[i].Metric = size.Name
	}
	wereRead, err := s.wereRead(ctx, uses)
	if err != nil {
		return nil, err
	}
	loaded := ruleset.NewIndex(s.rulesOf(s.id))
	for i, wasRead := range wereRead {
		size := sizes[i]
		if wasRead {
			read = append(read, size)
			continue
		}
		if len(s.Metrics) < s.lines {
			s.proposeDrop(size, loaded)
			s.Metrics = append(s.Metrics, usage.UnreadMetric{Name: tenant.Metric(size.Name), Series: size.Live, Bytes: size.Bytes})
		}
	}
	return read, nil
}

func (s *costSearch) findLabels(ctx context.Context, metrics []shardapi.Size) error {
	now := s.now().UnixMilli()
	var uses []usage.Use
	sizes := map[string]shardapi.Size{}
	for _, size := range metrics {
		selector := cluster.Whole(tenant.Metric(size.Name))
		names, err := s.engine.LabelNames(ctx, engine.Lookup{Matchers: [][]*labels.Matcher{selector}, Start: now - engine.DefaultLookback, End: now})
		if err != nil {
			return err
		}
		for _, name := range names {
			if name != model.MetricNameLabel {
				uses = append(uses, usage.Use{Metric: size.Name, Label: name})
			}
		}
		sizes[size.Name] = size
	}
	wereRead, err := s.wereRead(ctx, uses)
	if err != nil {
		return err
	}
	for i, wasRead := range wereRead {
		if wasRead {
			continue
		}
		if err := s.price(ctx, uses[i].Label, sizes[uses[i].Metric], now); err != nil {
			return err
		}
	}
	slices.SortStableFunc(s.Labels, func(a, b usage.UnreadLabel) int { return cmp.Compare(b.Series, a.Series) })
	s.Labels = s.Labels[:min(len(s.Labels), s.lines)]
	return nil
}

// price lists a label if its metric would have fewer series without it.
func (s *costSearch) price(ctx context.Context, label string, size shardapi.Size, now int64) error {
	metric := tenant.Metric(size.Name)
	query := fmt.Sprintf("sum(count without (%q) ({__name__=%q}) - 1)", label, metric)
	res, err := s.engine.Query(ctx, engine.Request{Query: pattern.Escape(query), End: now, Exact: true})
	if err != nil {
		return fmt.Errorf("counting the series of %s without %s: %w", metric, label, err)
	}
	for _, saved := range res.Value.(promql.Vector) {
		if saved.F > 0 {
			bytes := float64(size.Bytes) * min(saved.F/float64(max(size.Live, 1)), 1)
			s.Labels = append(s.Labels, usage.UnreadLabel{Metric: metric, Label: label, Series: int64(saved.F), Bytes: int64(bytes)})
		}
	}
	return nil
}

func loadReads(p *process.Process) *usage.Reads {
	reads := usage.NewReads(time.Now())
	saved, err := wire.ReadFile(filepath.Join(p.Dir, readsFile), readsMagic, readsVersion)
	if err == nil {
		err = reads.Load(saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Logger.Warn("ignoring the last process's record of which metrics were read", "err", err)
	}
	return reads
}

// keepReads saves the record until ctx ends, and once more then.
func keepReads(ctx context.Context, p *process.Process, reads *usage.Reads) {
	var savedMark uint64
	for running := true; running; {
		running = pulse.Sleep(ctx, pulse.Until(saveReadsEvery))
		saved, mark := reads.Save(time.Now(), savedMark)
		if saved == nil {
			continue
		}
		if err := wire.WriteFile(filepath.Join(p.Dir, readsFile), readsMagic, readsVersion, saved); err != nil {
			p.Logger.Warn("cannot save which metrics were read", "err", err)
			continue
		}
		savedMark = mark
	}
}
