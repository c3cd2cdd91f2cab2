package traffic

// template is a query of an estate. Every selector in its text has braces, and:
//
//	$cluster, $zone, $namespace and $service  describe a service, and $words is a part of its name that many share
//	$counter, $gauge, $histogram and $label   are metrics that only this service has, and one of their labels
//	$pod, $node, $address and $there          are one of its pods, that pod's node by name and by address, and its cluster
//	$window                                   is left for the sender
type template struct {
	name string
	// weight says how common a rule or an ad hoc query is. For a panel it is graph or table.
	weight int
	text   string
}

// A graph asks for a range, and a table for an instant.
const (
	graph = iota
	table
)

const (
	// threshold stands before the comparison that ends a rule.
	threshold = "\n"
	// instantOnly ends the name of an ad hoc query that nobody would draw as a graph.
	instantOnly = "!"
)

// board is a kind of dashboard.
type board struct {
	scope string
	// variable, if set, is the label whose values a viewer picks from.
	variable string
	panels   []template
}

const (
	cadvisor     = `job="kubelet",metrics_path="/metrics/cadvisor",`
	state        = `job="kube-state-metrics",`
	inNamespace  = `cluster="$cluster",namespace="$namespace"`
	ofPod        = `cluster="$there",namespace="$namespace",pod="$pod"`
	ofService    = `namespace="$namespace",pod=~"$service-.*"`
	ofJob        = `namespace="$namespace",job="$service"`
	intoService  = `reporter="destination",destination_workload_namespace="$namespace",destination_workload="$service"`
	outOfService = `reporter="source",source_workload_namespace="$namespace",source_workload="$service"`
)

func rate(metric, filter string) string { return `rate(` + metric + `{` + filter + `}[$window])` }
func sumBy(by, expr string) string      { return `sum by (` + by + `) (` + expr + `)` }

func quantile(q, by, metric, filter string) string {
	return `histogram_quantile(` + q + `, ` + sumBy("le"+by, rate(metric, filter)) + `)`
}

func cpu(filter string) string {
	return rate("container_cpu_usage_seconds_total", cadvisor+`image!="",`+filter)
}

func memory(filter string) string {
	return `container_memory_working_set_bytes{` + cadvisor + `container!="",image!="",` + filter + `}`
}

func resource(kind, name, filter string) string {
	return `kube_pod_container_resource_` + kind + `{` + state + `resource="` + name + `",` + filter + `}`
}

func throttling(by, filter string) string {
	periods := func(metric string) string {
		return sumBy(by, `increase(`+metric+`{`+cadvisor+`container!="",`+filter+`}[$window])`)
	}
	return periods("container_cpu_cfs_throttled_periods_total") + " / " + periods("container_cpu_cfs_periods_total")
}

// withNode is the join that kube-prometheus hides in a recording rule.
func withNode(filter string) string {
	return ` * on (cluster, namespace, pod) group_left (node) topk by (cluster, namespace, pod) ` +
		`(1, max by (cluster, namespace, pod, node) (kube_pod_info{node!="",` + filter + `}))`
}

// resourcePanels are those of every view of compute resources. join is applied to each input.
func resourcePanels(by, filter, join string) []template {
	of := func(expr string) string { return sumBy(by, expr+join) }
	running := ` * on (cluster, namespace, pod) group_left () max by (cluster, namespace, pod) (kube_pod_status_phase{phase=~"Pending|Running",` + filter + `} == 1)`
	panels := []template{
		{"cpu", graph, of(cpu(filter))},
		{"memory", graph, of(memory(filter))},
		{"throttling", graph, throttling(by, filter)},
		{"cpu", table, of(cpu(filter))},
		{"memory", table, of(memory(filter))},
		{"requests", table, of(resource("requests", "cpu", filter))},
		{"cpu of limit", table, of(cpu(filter)) + " / " + of(resource("limits", "cpu", filter))},
		{"memory of limit", graph, of(memory(filter)) + " / " + of(resource("limits", "memory", filter))},
		{"requests of running pods", graph, sumBy(by, resource("requests", "memory", filter)+running)},
		{"disks", graph, of("(" + rate("container_fs_reads_total", cadvisor+filter) + " + " + rate("container_fs_writes_total", cadvisor+filter) + ")")},
		{"restarts", graph, of(`increase(kube_pod_container_status_restarts_total{` + state + filter + `}[10m])`)},
	}
	for _, counter := range []string{"receive_bytes", "transmit_bytes", "receive_packets", "receive_packets_dropped"} {
		panels = append(panels, template{"network", graph, of(rate("container_network_"+counter+"_total", cadvisor+filter))})
	}
	return panels
}

func podBoard() board { return board{"pod", "pod", resourcePanels("container", ofPod, "")} }

func workloadBoard() board {
	const owner = ` * on (cluster, namespace, pod) group_left (workload) max by (cluster, namespace, pod, workload) (label_replace(kube_pod_owner{` +
		state + inNamespace + `,owner_kind="ReplicaSet",owner_name=~"$service-[^-]+"}, "workload", "$1", "owner_name", "(.*)-[^-]+"))`
	return board{"workload", "", resourcePanels("pod", inNamespace, owner)}
}

func namespaceBoard() board {
	panels := resourcePanels("pod", inNamespace, "")
	panels[0] = template{"cpu with node", graph, sumBy("pod", cpu(inNamespace)+withNode(inNamespace))}
	panels[1] = template{"memory with node", graph, sumBy("pod", memory(inNamespace)+withNode(inNamespace))}
	return board{"namespace", "", panels}
}

func nodeBoard() board {
	const host, pods = `job="node-exporter",instance="$address:9100"`, `cluster="$there",node=~"$node"`
	return board{"node", "node", []template{
		{"cpu with node", graph, sumBy("pod", cpu(pods)+withNode(pods))},
		{"memory", graph, sumBy("pod", memory(pods))},
		{"cpu of limit", table, sumBy("pod", cpu(pods)) + " / " + sumBy("pod", resource("limits", "cpu", pods))},
		{"pods", table, `count(kube_pod_info{` + pods + `})`},
		{"cpu by mode", graph, sumBy("mode", rate("node_cpu_seconds_total", host)) + ` / scalar(count(count by (cpu) (node_cpu_seconds_total{` + host + `})))`},
		{"load", graph, `node_load1{` + host + `}`},
		{"load", graph, `node_load15{` + host + `}`},
		{"free memory", graph, `node_memory_MemAvailable_bytes{` + host + `} / node_memory_MemTotal_bytes{` + host + `}`},
		{"free disk", table, `1 - node_filesystem_avail_bytes{` + host + `} / node_filesystem_size_bytes{` + host + `}`},
		{"disks", graph, rate("node_disk_written_bytes_total", host)},
		{"network", graph, rate("node_network_receive_bytes_total", host+`,device!="lo"`) + " * 8"},
		{"network", graph, rate("node_network_transmit_bytes_total", host+`,device!="lo"`) + " * 8"},
	}}
}

func meshErrors(by, filter string) string {
	return sumBy(by, rate("istio_requests_total", filter+`,response_code=~"5.."`)) + " / " + sumBy(by, rate("istio_requests_total", filter))
}

func meshBoard() board {
	const duration = "istio_request_duration_milliseconds_bucket"
	panels := []template{
		{"mesh requests", table, `sum(irate(istio_requests_total{` + intoService + `}[5m]))`},
		{"mesh errors", table, meshErrors("destination_workload", intoService)},
		{"mesh requests", graph, sumBy("source_workload, response_code", rate("istio_requests_total", intoService))},
		{"mesh requests", graph, sumBy("destination_service, response_code", rate("istio_requests_total", outOfService))},
		{"mesh errors", graph, meshErrors("source_workload", intoService)},
		{"mesh errors", graph, meshErrors("destination_service", outOfService)},
		{"mesh sizes", graph, quantile("0.95", ", source_workload", "istio_request_bytes_bucket", intoService)},
		{"mesh sizes", graph, quantile("0.95", ", source_workload", "istio_response_bytes_bucket", intoService)},
	}
	for _, q := range []string{"0.5", "0.9", "0.99"} {
		panels = append(panels,
			template{"mesh latency", graph, quantile(q, "", duration, intoService)},
			template{"mesh latency", graph, quantile(q, ", destination_service", duration, outOfService)})
	}
	return board{"service", "", panels}
}

func httpErrors(by string) string {
	return sumBy(by, rate("http_requests_total", ofJob+`,code=~"5.."`)) + " / " + sumBy(by, rate("http_requests_total", ofJob))
}

func appBoard() board {
	const duration = "http_request_duration_seconds"
	return board{"service", "", []template{
		{"pods up", table, `sum(up{` + ofJob + `})`},
		{"requests", graph, sumBy("code", rate("http_requests_total", ofJob))},
		{"requests", graph, `topk(10, ` + sumBy("route", rate("http_requests_total", ofJob)) + `)`},
		{"requests by version", graph, sumBy("version", rate("http_requests_total", ofJob)+` * on (namespace, pod) group_left (version) app_build_info{`+ofJob+`}`)},
		{"errors", graph, httpErrors("route")},
		{"latency", graph, quantile("0.5", "", duration+"_bucket", ofJob)},
		{"latency", graph, quantile("0.99", ", route", duration+"_bucket", ofJob)},
		{"mean latency", graph, `sum(` + rate(duration+"_sum", ofJob) + `) / sum(` + rate(duration+"_count", ofJob) + `)`},
		{"runtime", graph, `go_goroutines{` + ofJob + `}`},
		{"runtime", graph, `max(go_memstats_heap_inuse_bytes{` + ofJob + `})`},
		{"runtime", graph, rate("process_cpu_seconds_total", ofJob)},
		{"own counter", graph, sumBy("$label", rate("$counter", ofJob))},
		{"own counter", table, sumBy("result", `increase($counter{`+ofJob+`}[1h])`)},
		{"own gauge", graph, `max by ($label) ($gauge{` + ofJob + `})`},
		{"own histogram", graph, quantile("0.95", ", $label", "$histogram", ofJob)},
	}}
}

func clusterBoard() board {
	const cluster = `cluster="$cluster"`
	return board{"cluster", "", append(resourcePanels("namespace", cluster, "")[:7],
		template{"pods", table, sumBy("namespace", `kube_pod_owner{`+state+cluster+`}`)},
		template{"busy nodes", graph, `avg(` + rate("node_cpu_seconds_total", cluster+`,mode="user"`) + `)`},
	)}
}

func fleetBoard() board {
	return board{"fleet", "", []template{
		{"wide instant", table, `topk(5, sum by (namespace) (increase(http_requests_total{code=~"5.."}[6h])))`},
		{"wide instant", table, `topk(10, sum by (namespace) (increase(kube_pod_container_status_restarts_total{job="kube-state-metrics"}[1h])))`},
		{"wide instant", table, `topk(10, ` + sumBy("namespace", memory(`namespace!=""`)) + `)`},
		{"pods", graph, `count by (cluster) (kube_pod_info{job="kube-state-metrics"})`},
		{"cpu", graph, sumBy("cluster", cpu(`namespace!=""`))},
		{"mesh requests", graph, sumBy("response_code", rate("istio_requests_total", `reporter="destination"`))},
	}}
}

func stockRules() []template {
	const deployment = `{` + state + `namespace="$namespace",deployment="$service"}`
	const labelled = ` * on (namespace, pod) group_left (label_team) kube_pod_labels{` + state + `namespace="$namespace",label_app="$service"}`
	return []template{
		{"error ratio", 16, httpErrors("job") + threshold + "> 0.02"},
		{"mesh error ratio", 10, meshErrors("destination_workload", intoService) + threshold + "> 0.02"},
		{"latency", 7, quantile("0.99", ", job", "http_request_duration_seconds_bucket", ofJob) + threshold + "> 0.5"},
		{"mesh latency", 4, quantile("0.99", "", "istio_request_duration_milliseconds_bucket", intoService) + threshold + "> 2500"},
		{"throttling", 9, throttling("pod, container", ofService) + threshold + "> 0.25"},
		{"memory", 6, `max by (pod) (` + memory(ofService) + `)` + threshold + "> 2e9"},
		{"memory of limit", 5, sumBy("pod", memory(ofService)) + " / " + sumBy("pod", resource("limits", "memory", ofService)) + threshold + "> 0.9"},
		{"restarts", 6, `increase(kube_pod_container_status_restarts_total{` + state + ofService + `}[15m])` + threshold + "> 0"},
		{"crash loop", 3, `max_over_time(kube_pod_container_status_waiting_reason{` + state + ofService + `,reason="CrashLoopBackOff"}[5m])` + threshold + ">= 1"},
		{"not ready, with its team", 5, sumBy("namespace, pod", `kube_pod_status_phase{`+state+ofService+`,phase=~"Pending|Unknown"}`) + labelled + threshold + "> 0"},
		{"replicas", 4, `kube_deployment_spec_replicas` + deployment + ` - kube_deployment_status_replicas_available` + deployment + threshold + "> 0"},
		{"down", 4, `avg(up{` + ofJob + `})` + threshold + "< 0.9"},
		{"absent", 2, `absent(up{` + ofJob + `})`},
		{"burn rate", 2, `sum(rate(http_requests_total{` + ofJob + `,code=~"5.."}[1h])) / sum(rate(http_requests_total{` + ofJob + `}[1h]))` + threshold + "> 0.0144"},
		{"own counter", 8, sumBy("$label", rate("$counter", ofJob)) + threshold + "> 20"},
		{"own gauge", 6, `max by ($label) (avg_over_time($gauge{` + ofJob + `}[10m]))` + threshold + "> 150"},
		{"own histogram", 3, quantile("0.95", "", "$histogram", ofJob) + threshold + "> 0.5"},
	}
}

func stockAdHocs() []template {
	const inZone = `zone="$zone"`
	return []template{
		{"pattern on pod", 5, sumBy("pod", rate("container_cpu_usage_seconds_total", `container="app",pod=~".*$service.*"`))},
		{"pattern on pod", 3, sumBy("namespace", `container_memory_working_set_bytes{container!="",pod=~".*$words.*"}`)},
		{"pattern on pod", 2, sumBy("pod", `increase(kube_pod_container_status_restarts_total{pod=~"$service-[^-]+-[^-]+"}[$window])`)},
		{"pattern on image", 5, sumBy("image", rate("container_cpu_usage_seconds_total", `image=~".*/$service:.*"`))},
		{"no name" + instantOnly, 3, `count by (__name__) ({pod="$pod"})`},
		{"no name" + instantOnly, 1, `topk(10, count by (__name__) ({` + ofJob + `}))`},
		{"pattern on name", 2, `{__name__=~"container_memory_.*",namespace="$namespace",pod="$pod"}`},
		{"large join" + instantOnly, 7, `topk(5, ` + sumBy("namespace, node", `increase(kube_pod_container_status_restarts_total{`+inZone+`}[$window])`+
			` * on (cluster, namespace, pod) group_left (node) kube_pod_info{`+inZone+`}`) + `)`},
		{"join with a small side", 5, `node_load1{} * on (node) group_left () max by (node) (kube_pod_info{pod="$pod"})`},
		{"wide instant" + instantOnly, 1, `topk(10, ` + sumBy("namespace", rate("container_network_receive_bytes_total", `pod!=""`)) + `)`},
		{"wide instant" + instantOnly, 1, `topk(10, ` + sumBy("destination_workload", rate("istio_requests_total", `reporter="destination",response_code=~"5.."`)) + `)`},
		{"one pod", 8, cpu(`namespace="$namespace",pod="$pod"`)},
		{"one pod", 7, rate("http_requests_total", `namespace="$namespace",pod="$pod"`)},
		{"cpu with node", 6, sumBy("node", cpu(ofService)+withNode(ofService))},
		{"errors", 12, httpErrors("pod")},
		{"latency", 8, quantile("0.99", ", pod", "http_request_duration_seconds_bucket", ofJob)},
		{"mesh errors", 8, meshErrors("destination_service, response_flags", outOfService)},
		{"mesh latency", 4, quantile("0.99", ", source_workload", "istio_request_duration_milliseconds_bucket", intoService)},
		{"against earlier", 3, `sum(` + rate("http_requests_total", ofJob) + `) / sum(rate(http_requests_total{` + ofJob + `}[$window] offset 30m))`},
		{"own counter", 9, sumBy("pod, result", rate("$counter", ofJob))},
	}
}
