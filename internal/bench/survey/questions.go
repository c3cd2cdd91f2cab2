package survey

// question is a query. In its text $job and $other are the two largest services, $pod is a pod of the first and $node
// its host, $range is the length of the history and $middle a time in it.
type question struct {
	name string
	// steps divide the whole history. 0 asks about its end alone.
	steps int64
	expr  string
}

func (q question) String() string { return q.name }

// The metrics that questions use, each on every pod.
const (
	requests = `http_requests_total`
	buckets  = `http_request_duration_seconds_bucket`
	native   = `rpc_duration_seconds`
	cpu      = `container_cpu_usage_seconds_total`
	memory   = `container_memory_working_set_bytes`
	limit    = `container_memory_limit_bytes`
	noisy    = `go_gc_pause_seconds`
	grpc     = `grpc_client_handled_total`
)

// hourQuestions has every function and every form of join in the corpus of public dashboards, and then what it lacks.
func hourQuestions() []question {
	const panel = 240
	return []question{
		{"one pod", panel, `rate(` + requests + `{pod="$pod"}[1m])`},
		{"one pod, instant", 0, memory + `{pod="$pod"}`},
		{"selector", panel, memory},
		{"rate", panel, `sum by (job) (rate(` + requests + `[1m]))`},
		{"rate, instant", 0, `sum by (job) (rate(` + requests + `[5m]))`},
		{"rate of each series", panel, `rate(` + grpc + `[1m])`},
		{"irate", panel, `avg without (cpu) (irate(node_cpu_seconds_total[1m]))`},
		{"increase, round", panel, `round(sum by (code) (increase(` + requests + `[10m])), 0.37)`},
		{"delta", panel, `max by (job) (delta(` + noisy + `[5m]))`},
		{"changes", panel, `sum by (job) (changes(` + grpc + `[15m]))`},
		{"resets", panel, `sum by (job) (resets(` + grpc + `[15m]))`},
		{"deriv", panel, `max by (job) (deriv(` + noisy + `[5m]))`},
		{"predict_linear", panel, `min by (job) (predict_linear(` + noisy + `[30m], 3600))`},
		{"avg_over_time", panel, `avg by (job) (avg_over_time(` + noisy + `[10m]))`},
		{"max_over_time, min_over_time", panel, `max by (job) (max_over_time(` + noisy + `[10m]) - min_over_time(` + noisy + `[10m]))`},
		{"stddev_over_time", panel, `max by (job) (stddev_over_time(` + noisy + `[10m]))`},
		{"quantile_over_time", panel, `max by (job) (quantile_over_time(0.9, ` + noisy + `[10m]))`},
		{"histogram_quantile", panel, `histogram_quantile(0.99, sum by (job, le) (rate(` + buckets + `[1m])))`},
		{"histogram_quantile of each series", panel, `histogram_quantile(0.9, rate(db_query_duration_seconds_bucket[1m]))`},
		{"count of count", panel, `count(count by (pod) (` + requests + `))`},
		{"quantile", panel, `quantile by (job) (0.9, rate(` + grpc + `[1m]))`},
		{"count_values", panel, `count_values("n", go_goroutines)`},
		{"topk", panel, `topk(5, rate(` + requests + `[1m]))`},
		{"sort_desc", 0, `sort_desc(sum by (pod) (rate(` + requests + `[5m])))`},
		{"scalar", panel, `sum by (job) (rate(` + grpc + `[1m])) / scalar(sum(up))`},
		{"time, timestamp", panel, `max by (job) (time() - timestamp(` + grpc + `))`},
		{"ceil, clamp_min", panel, `sum by (job) (clamp_min(ceil(` + noisy + ` * 1e4), 8))`},
		{"label_replace", panel, `sum by (class) (label_replace(rate(` + requests + `[1m]), "class", "${1}xx", "code", "(.).."))`},
		{"label_join", panel, `sum by (call) (label_join(rate(` + grpc + `[1m]), "call", "/", "job", "grpc_method"))`},
		{"absent", 0, `absent(` + requests + `{code="418"})`},
		{"or vector", panel, `sum(rate(` + requests + `{code="500"}[1m])) or vector(0)`},
		{"offset", panel, `sum(rate(` + grpc + `[1m])) / sum(rate(` + grpc + `[1m] offset 10m))`},
		{"@", panel, `sum by (job) (rate(` + grpc + `[1m])) - sum by (job) (rate(` + grpc + `[1m] @ $middle))`},

		{"join, one to one", panel, `max by (job) (` + memory + ` / ` + limit + `)`},
		{"join, ratio of rates", panel, `avg by (job) (rate(http_request_duration_seconds_sum[1m]) / rate(http_request_duration_seconds_count[1m]))`},
		{"join, * on", panel, `sum by (pod) (rate(` + cpu + `[1m])) * on (pod) go_goroutines`},
		{"join, * on group_left info", panel, `sum by (version, code) (rate(` + requests + `[1m]) * on (namespace, pod) group_left (version) topk by (namespace, pod) (1, app_build_info))`},
		{"join, / on group_left", panel, `sum by (job) (rate(` + requests + `[1m]) / on (pod) group_left () go_goroutines)`},
		{"join, / ignoring group_left", panel, `sum by (job, code) (rate(` + requests + `[1m])) / ignoring (code) group_left () sum by (job) (rate(` + requests + `[1m]))`},
		{"join, < on group_left", panel, `count by (job) (rate(` + grpc + `[1m]) < on (pod) group_left () go_goroutines)`},
		{"join, - ignoring group_right", panel, `max by (job) (go_goroutines - ignoring (grpc_method, grpc_code) group_right () rate(` + grpc + `[1m]))`},
		{"join, and", panel, `count by (job) (rate(` + grpc + `[1m]) > 1.01 and ` + grpc + ` > 1000)`},
		{"join, and on", panel, `sum by (job) (rate(` + requests + `[1m]) and on (pod) go_goroutines > 150)`},
		{"join, unless on", panel, `sum by (job) (rate(` + requests + `[1m]) unless on (pod) go_goroutines > 150)`},
		{"join, or", panel, `sum by (job) (rate(` + grpc + `[1m]) or irate(` + grpc + `[5m]))`},
		{"join, or on", panel, `sum by (pod) (rate(` + requests + `{code="503"}[1m]) > 0) or on (pod) up * 0`},

		{"regex, alternatives", panel, `sum by (route) (rate(` + requests + `{job=~"$job|$other",code=~"5.."}[1m]))`},
		{"regex, substring", 0, `sum by (job) (` + buckets + `{pod=~".*a.*-[0-3].*",route!~".*(ship|quot).*"})`},
		{"regex, no case", 0, `count(` + buckets + `{pod=~"(?i).*$pod"})`},
		{"regex on names", 0, `count by (__name__) ({__name__=~"node_.*_total"})`},
		{"regex on names, one host", panel, `{__name__=~"node_memory_.*",node="$node"}`},
		{"nameless, one pod", 0, `{pod="$pod"}`},
		{"nameless, one job", 0, `count by (__name__) ({job="$job"})`},
		{"nameless, all series", 0, `count by (job) ({job!=""})`},

		{"subquery of a sum", panel, `max_over_time(sum by (job) (rate(` + requests + `[1m]))[10m:30s])`},
		{"subquery of each series", panel, `max by (job) (max_over_time(rate(` + grpc + `[1m])[10m:30s]))`},
		{"subquery, instant", 0, `avg by (job) (avg_over_time(rate(` + requests + `[1m])[$range:1m]))`},
		{"whole range, instant", 0, `sum by (job) (increase(` + requests + `[$range]))`},
		{"range selector", 0, grpc + `[5m]`},
		{"parameter that moves at each step", panel, `min by (job) (predict_linear(` + noisy + `[5m], 3600 - time() % 3600))`},
		{"parameter from a moving metric", panel, `min by (job) (predict_linear(` + noisy + `[5m], scalar(avg(go_goroutines))))`},
		{"parameter from a metric", panel, `max by (job) (quantile_over_time(scalar(avg(up)) / 2, ` + noisy + `[5m]))`},

		{"native quantile", panel, `histogram_quantile(0.99, sum by (job) (rate(` + native + `[1m])))`},
		{"native quantile, instant", 0, `histogram_quantile(0.99, sum by (job) (rate(` + native + `[5m])))`},
		{"native heatmap", panel, `sum(increase(` + native + `[5m]))`},
		{"native count", panel, `sum by (job) (histogram_count(rate(` + native + `[1m])))`},
		{"native fraction of each series", panel, `histogram_fraction(0, 0.1, rate(` + native + `[1m]))`},
	}
}

func dayQuestions() []question {
	const panel, coarse = 720, 24
	return []question{
		{"one pod", panel, `rate(` + requests + `{pod="$pod"}[2m15s])`},
		{"gauge", panel, `sum by (job) (` + memory + `)`},
		{"rate", panel, `sum by (job) (rate(` + requests + `[2m15s]))`},
		{"histogram_quantile", panel, `histogram_quantile(0.99, sum by (le) (rate(` + buckets + `[2m15s])))`},
		{"native quantile", panel, `histogram_quantile(0.99, sum(rate(` + native + `[2m15s])))`},
		{"hourly increase", coarse, `sum by (le) (increase(` + buckets + `[1h]))`},
		{"hourly gauge", coarse, `sum by (le) (` + buckets + `)`},
		{"sliding hour", panel, `max by (job) (avg_over_time(` + noisy + `[1h]))`},
		{"increase over all", 0, `sum by (le) (increase(` + buckets + `[$range]))`},
		{"max_over_time over all", 0, `max by (job) (max_over_time(` + requests + `[$range]))`},
		{"avg_over_time over all", 0, `avg by (job) (avg_over_time(` + noisy + `[$range]))`},
		{"quantile_over_time over all", 0, `max by (job) (quantile_over_time(0.99, ` + noisy + `[$range]))`},
		{"subquery over all", 0, `max_over_time(sum(rate(` + requests + `[5m]))[$range:5m])`},
	}
}

// dashboard returns the panels of the largest service.
func dashboard() []string {
	const scope = `{job="$job"}`
	return []string{
		`sum by (code) (rate(` + requests + scope + `[1m]))`,
		`sum by (route) (rate(` + requests + scope + `[1m]))`,
		`sum(rate(` + requests + `{job="$job",code=~"5.."}[1m])) / sum(rate(` + requests + scope + `[1m]))`,
		`histogram_quantile(0.5, sum by (le) (rate(` + buckets + scope + `[1m])))`,
		`histogram_quantile(0.99, sum by (le, route) (rate(` + buckets + scope + `[1m])))`,
		`sum by (grpc_code) (rate(` + grpc + scope + `[1m]))`,
		`sum by (pod) (rate(` + cpu + scope + `[1m]))`,
		`max by (container) (` + memory + scope + ` / ` + limit + scope + `)`,
		`topk(5, go_goroutines` + scope + `)`,
		`count(up` + scope + `)`,
	}
}
