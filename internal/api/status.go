package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/util/features"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

const (
	// prometheusVersion is the release whose PromQL and API we implement. Clients choose features by it.
	prometheusVersion = "3.16.0"
	// ExperimentalFunctions is Prometheus' name for that feature.
	ExperimentalFunctions = "promql-experimental-functions"
)

// mountStatus adds the routes by which clients learn what a Prometheus can do. Tenants may read them, so they name no
// host, path or secret.
func (s *Server) mountStatus() {
	for name, data := range map[string]any{
		"features":     s.features(),
		"status/flags": s.flags(),
		"status/buildinfo": map[string]any{
			"features":    map[string]string{"ruler_config_api": "true"}, // Grafana offers its editor of rules by this.
			"application": "Tidemark", "tidemarkVersion": s.cfg.Version, "version": prometheusVersion,
			"revision": s.cfg.Revision, "branch": "", "buildUser": "", "buildDate": "", "goVersion": runtime.Version(),
		},
		// Tidemark scrapes nothing, and adds no external labels to what is read from it.
		"status/config":    map[string]string{"yaml": "global: {}\n"},
		"scrape_pools":     json.RawMessage(`{"scrapePools":[]}`),
		"targets":          json.RawMessage(`{"activeTargets":[],"droppedTargets":[]}`),
		"targets/metadata": json.RawMessage(`[]`),
	} {
		s.mountRead(name, func(_ context.Context, w http.ResponseWriter, p *params) error { return s.sendData(w, p.r, data) })
	}
	started := s.cfg.Now().UTC()
	s.MountList("status/runtimeinfo", func(ctx context.Context, _ url.Values) (any, error) { return s.runtimeInfo(ctx, started), nil })
}

// flags gives the settings that a client of a Prometheus may depend on, under that program's names.
func (s *Server) flags() map[string]string {
	flags := map[string]string{
		"enable-feature":                   "",
		"query.lookback-delta":             model.Duration(engine.DefaultLookback * time.Millisecond).String(),
		"query.timeout":                    model.Duration(maxTimeout).String(),
		"web.enable-admin-api":             "true",
		"web.enable-lifecycle":             "false",
		"web.enable-otlp-receiver":         "true",
		"web.enable-remote-write-receiver": "true",
	}
	if s.cfg.Syntax.EnableExperimentalFunctions {
		flags["enable-feature"] = ExperimentalFunctions
	}
	return flags
}

func (s *Server) runtimeInfo(ctx context.Context, started time.Time) map[string]any {
	var retention time.Duration
	if s.cfg.Retention != nil {
		retention = s.cfg.Retention(ctx)
	}
	return map[string]any{
		"startTime": started, "serverTime": s.cfg.Now().UTC(), "lastConfigTime": started, "reloadConfigSuccess": true,
		"goroutineCount": runtime.NumGoroutine(), "GOMAXPROCS": runtime.GOMAXPROCS(0), "GOMEMLIMIT": debug.SetMemoryLimit(-1),
		"storageRetention": model.Duration(retention).String(),
	}
}

func (s *Server) features() map[string]map[string]bool {
	registry := features.NewRegistry()
	s.parser.RegisterFeatures(registry)
	for category, known := range map[string]map[string]bool{
		features.PromQL: {
			"at_modifier": true, "negative_offset": true, "per_query_lookback_delta": true, "subqueries": true,
			"delayed_name_removal": false, "per_step_stats": false, "type_and_unit_labels": false,
		},
		features.API: {
			"admin": true, "exclude_alerts": true, "label_values_match": true, "otlp_write_receiver": true, "query_warnings": true,
			"remote_write_receiver": true, "time_range_labels": true, "time_range_series": true,
			"lifecycle": false, "query_cost": false, "query_stats": false, "search": false,
		},
		features.Rules: {"keep_firing_for": true, "query_offset": true},
		features.TSDB:  {"exemplar_storage": true, "native_histograms": true, "st_storage": false},
	} {
		for name, on := range known {
			registry.Set(category, name, on)
		}
	}
	return registry.Get()
}
