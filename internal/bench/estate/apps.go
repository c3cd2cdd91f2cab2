package estate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// The most routes of a service, and sets of labels of one of its own metrics.
const (
	maxRoutes = 40
	maxSets   = 400
)

// Own names one metric of each type that only this service exports. Label is one by which their series differ.
type Own struct{ Counter, Gauge, Histogram, Label string }

// apps makes the exports of applications: what their libraries report, and metrics of their own.
type apps struct {
	runtime       []*family
	http, latency histogram
	styles        []style
}

// style holds variants with one choice of labels, for metrics of any name.
type style struct {
	label            string
	counters, gauges []variant
	histograms       histogram
}

const usualBounds = "0.005 0.01 0.025 0.05 0.1 0.25 0.5 1 2.5 5 10"

func newApps(j *job) apps {
	b := newBuilder(j, "job={service} instance={ip}:8080 namespace={namespace} pod={pod} container=app")
	routes := cross(each("route", numbered("/api/v1/resource-", maxRoutes)), with("method=GET"))
	a := apps{
		runtime: slices.Concat(
			b.families("", "up", fixed(1), with("")),
			b.families("", "app_build_info", fixed(1), with("version={version}")),
			b.families("", "scrape_duration_seconds", moving(noisy, 0.02, 0), with("")),
			b.families("process_", "cpu_seconds_total", moving(seconds, 0.2, 0), with("")),
			b.families("process_", "resident_memory_bytes virtual_memory_bytes", moving(memory, 3e8, 4), with("")),
			b.families("process_", "start_time_seconds", moving(started, 0, 0), with("")),
			b.families("", "process_open_fds go_goroutines go_threads", moving(level, 60, 5), with("")),
			b.families("go_memstats_", "heap_inuse_bytes heap_idle_bytes next_gc_bytes stack_inuse_bytes", moving(memory, 1e8, 2), with("")),
			b.families("go_memstats_", "sys_bytes heap_sys_bytes gc_sys_bytes mspan_sys_bytes other_sys_bytes", moving(memory, 1e8, 15), with("")),
			b.families("go_memstats_", "alloc_bytes_total mallocs_total frees_total", moving(counter, 1e5, 0), with("")),
			b.families("go_", "gc_duration_seconds", moving(noisy, 0.001, 12), each("quantile", "0 0.25 0.5 0.75 1")),
		),
		http:    b.histogram("", cross(routes, each("code", "200 404 500")), requests),
		latency: b.histogram(usualBounds, routes, func(string) behaviour { return moving(counter, 3, 5) }),
	}
	for name := range strings.FieldsSeq("operation queue table customer topic cache step rule") {
		sets := cross(each(name, numbered(name+"-", maxSets/2)), each("result", "ok error"), with("component=core"))
		a.styles = append(a.styles, style{
			label:      name,
			counters:   b.variants(moving(counter, 0.5, 9), sets),
			gauges:     b.variants(moving(level, 30, 10), sets),
			histograms: b.histogram(usualBounds, sets[:maxSets/8], func(string) behaviour { return moving(counter, 0.5, 9) }),
		})
	}
	return a
}

// export has so many routes and metrics of its own. The first five of those are the ones that Own names.
func (a apps) export(rng *rand.Rand, service string, interval int64, routes, metrics int) (*export, Own) {
	const key = 2
	families := append(a.latency.families("http_request_duration_seconds", key, 0, routes), a.http.total("http_requests_total", key, 0, routes*outcomes))
	style := a.styles[rng.IntN(len(a.styles))]
	topics := strings.Fields("jobs events lookups batches retries messages sessions writes")
	prefix := strings.ReplaceAll(service, "-", "_")
	var own []*family
	for i := 0; len(own) < metrics; i++ {
		name := fmt.Sprintf("%s_%s", prefix, topics[i%len(topics)])
		if i >= len(topics) {
			name += fmt.Sprint(i / len(topics))
		}
		sets := spread(rng.Float64(), 11.35, 1.265, maxSets)
		switch {
		case i%6 == 2:
			own = append(own, style.histograms.families(name+"_seconds", uint64(i), 0, divideUp(sets, 8))...)
		case i%2 == 0:
			own = append(own, newFamily(name+"_total", style.counters[:sets]))
		default:
			own = append(own, newFamily(name+"_pending", style.gauges[:sets]))
		}
	}
	named := Own{Counter: own[0].name, Gauge: own[1].name, Histogram: own[2].name, Label: style.label}
	return newExport(interval, a.runtime, families, own), named
}
