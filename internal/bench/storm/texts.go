package storm

import (
	"fmt"
	"strings"
	"time"

	"harborline.example/tidemark/internal/bench/world"
)

// fleet is a new set of dashboards: the same panels, once for each pod. Its windows have a fraction of a second, so no
// summary of the normal load serves them.
type fleet struct {
	panels      []string
	pods        []string // matchers
	shapes      int
	salt        int
	neverRepeat bool
}

func newFleet(w *world.World, cfg Config, salt int, now time.Time) *fleet {
	f := &fleet{salt: salt, neverRepeat: cfg.NeverRepeat, panels: []string{
		`sum by (code) (rate(http_requests_total$))`,
		`histogram_quantile(0.99, sum by (le) (rate(db_query_duration_seconds_bucket$)))`,
		`sum(rate(container_cpu_usage_seconds_total$))`,
		`max(max_over_time(container_memory_working_set_bytes$))`,
		`sum by (grpc_code) (rate(grpc_client_handled_total$))`,
		`rate(container_network_receive_bytes_total$)`,
		`avg by (pool) (avg_over_time(worker_utilization_ratio$))`,
		`sum(irate(http_request_duration_seconds_count$))`,
	}}
	for _, source := range w.Sources[len(w.Hosts.Sources):] {
		if len(f.pods)*len(f.panels) < cfg.Texts {
			lset := source.Labels(source.Generation(source.After(now.UnixMilli()) - 1))
			f.pods = append(f.pods, fmt.Sprintf(`{namespace=%q,pod=%q}`, lset.Get("namespace"), lset.Get("pod")))
		}
	}
	f.shapes = max(1, cfg.Texts/len(f.pods))
	return f
}

// text returns the i-th query of the flood.
func (f *fleet) text(i int) string {
	shape, pod := i%f.shapes, i/f.shapes%len(f.pods)
	if f.neverRepeat {
		shape = i
	}
	millis := 60_001 + f.salt + shape/len(f.panels)
	return strings.Replace(f.panels[shape%len(f.panels)], "$", fmt.Sprintf("%s[%dms]", f.pods[pod], millis), 1)
}

// quietText returns a panel on one service that nothing else asks for.
func quietText(w *world.World, i, salt int) string {
	return fmt.Sprintf(`sum by (route) (rate(http_requests_total{job=%q}[%dms]))`, w.Services[i%len(w.Services)].Name, 40_001+salt+i)
}
