package estate

import (
	"fmt"
	"slices"
	"strings"
)

// The jobs.
const (
	cadvisorJob = iota
	podStateJob
	deploymentStateJob
	nodeJob
	meshJob
	appJob
	jobs
)

func newJobs() []*job {
	return []*job{
		{id: cadvisorJob, span: podsPerNode, interval: 30_000},
		{id: podStateJob, span: podsPerAgent, interval: 60_000},
		{id: deploymentStateJob, subject: eachService, span: podsPerAgent, interval: 60_000},
		{id: nodeJob, subject: eachNode, span: podsPerNode, interval: 15_000},
		{id: meshJob, span: 1, interval: 30_000},
		{id: appJob, span: 1, interval: 15_000},
	}
}

func fixed(value float64) behaviour { return behaviour{kind: constant, size: value} }

// moving describes series of which so many sixteenths are idle.
func moving(k kind, size float64, idle uint8) behaviour {
	return behaviour{kind: k, size: size, idle: idle}
}

const (
	appImage   = "registry.example/{namespace}/{service}:{version}"
	proxyImage = "registry.example/mesh/proxyv2:1.24.2"
)

// cadvisor reports on two containers and on the pod as a whole. All its series have one job.
func cadvisor(j *job) *export {
	b := newBuilder(j, "job=kubelet metrics_path=/metrics/cadvisor instance={nodeip}:10250 node={node} namespace={namespace} pod={pod}")
	const cgroup = "id=/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod{uid}.slice"
	containers := []string{
		"container=app name={appid} image=" + appImage + " " + cgroup + "/cri-containerd-{appid}.scope",
		"container=istio-proxy name={proxyid} image=" + proxyImage + " " + cgroup + "/cri-containerd-{proxyid}.scope",
	}
	all := append(slices.Clone(containers), cgroup)
	disks := cross(containers, each("device", "/dev/nvme0n1 /dev/nvme1n1"))
	network := with(cgroup + " interface=eth0")
	const c = "container_"
	return newExport(j.interval,
		b.families(c+"cpu_", "usage_seconds_total", moving(seconds, 0.3, 0), cross(all, with("cpu=total"))),
		b.families(c+"cpu_", "user_seconds_total system_seconds_total", moving(counter, 0.1, 2), all),
		b.families(c+"cpu_cfs_", "periods_total", moving(counter, 8, 0), containers),
		b.families(c+"cpu_cfs_", "throttled_periods_total throttled_seconds_total", moving(counter, 0.5, 11), containers),
		b.families(c+"memory_", "working_set_bytes usage_bytes rss", moving(memory, 4e8, 2), all),
		b.families(c+"memory_", "cache mapped_file max_usage_bytes kernel_usage", moving(memory, 5e7, 14), all),
		b.families(c, "memory_swap memory_failcnt oom_events_total", fixed(0), all),
		b.families(c+"memory_", "failures_total", moving(counter, 20, 10),
			cross(all, each("failure_type", "pgfault pgmajfault"), each("scope", "container hierarchy"))),
		b.families(c+"fs_", "reads_total writes_total reads_bytes_total writes_bytes_total", moving(counter, 300, 13), disks),
		b.families(c, "blkio_device_usage_total", moving(counter, 9000, 13), cross(disks, each("operation", "Read Write"))),
		b.families(c+"network_", "receive_bytes_total transmit_bytes_total", moving(counter, 90_000, 0), network),
		b.families(c+"network_", "receive_packets_total transmit_packets_total", moving(counter, 150, 0), network),
		b.families(c+"network_", "receive_errors_total transmit_errors_total receive_packets_dropped_total transmit_packets_dropped_total",
			moving(counter, 0.01, 15), network),
		b.families(c, "processes threads sockets file_descriptors", moving(level, 20, 10), all),
		b.families(c+"spec_", "cpu_period cpu_quota cpu_shares memory_limit_bytes memory_reservation_limit_bytes", moving(setting, 1e5, 0), all),
		b.families(c, "start_time_seconds", moving(started, 0, 0), all),
		b.families(c, "tasks_state", fixed(0), cross(all, each("state", "running sleeping stopped uninterruptible iowaiting"))),
	)
}

const stateTarget = "job=kube-state-metrics instance={shard}:8080 namespace={namespace}"

// oneOf returns a metric that is 1 for the first set of labels. Each of the others is 1 in one pod of 200.
func (b *builder) oneOf(name string, sets []string) []*family {
	variants := slices.Concat(b.variants(fixed(1), sets[:1]), b.variants(moving(flag, 0.005, 0), sets[1:]))
	return []*family{newFamily(name, variants)}
}

// podState is what kube-state-metrics says of a pod.
func podState(j *job) *export {
	b := newBuilder(j, stateTarget+" pod={pod} uid={uid}")
	containers := each("container", "app istio-proxy")
	resources := func(name string, cores, bytes float64) []*family {
		cpu := b.variants(moving(setting, cores, 0), cross(containers, with("node={node} resource=cpu unit=core")))
		memory := b.variants(moving(setting, bytes, 0), cross(containers, with("node={node} resource=memory unit=byte")))
		return []*family{newFamily("kube_pod_container_resource_"+name, slices.Concat(cpu, memory))}
	}
	const p = "kube_pod_"
	return newExport(j.interval,
		b.families(p, "info", fixed(1), with("node={node} host_ip={nodeip} pod_ip={ip} host_network=false created_by_kind=ReplicaSet created_by_name={replicaset}")),
		b.families(p, "owner", fixed(1), with("owner_kind=ReplicaSet owner_name={replicaset} owner_is_controller=true")),
		b.families(p, "labels", fixed(1), with("label_app={service} label_team={namespace} label_version={version}")),
		b.families(p, "container_info", fixed(1), []string{
			"container=app container_id=containerd://{appid} image=" + appImage,
			"container=istio-proxy container_id=containerd://{proxyid} image=" + proxyImage,
		}),
		b.families(p, "created start_time status_scheduled_time status_ready_time", moving(started, 0, 0), with("")),
		b.oneOf(p+"status_phase", each("phase", "Running Pending Succeeded Failed Unknown")),
		b.oneOf(p+"status_ready", each("condition", "true false unknown")),
		b.oneOf(p+"status_scheduled", each("condition", "true false unknown")),
		b.oneOf(p+"status_qos_class", each("qos_class", "Burstable BestEffort Guaranteed")),
		b.families(p, "status_reason", fixed(0), each("reason", "Evicted NodeAffinity NodeLost Shutdown UnexpectedAdmissionError")),
		b.families(p+"container_status_", "ready running", fixed(1), containers),
		b.families(p+"container_status_", "waiting terminated", moving(flag, 0.005, 0), containers),
		b.families(p+"container_status_", "waiting_reason", moving(flag, 0.01, 0), with("container=app reason=CrashLoopBackOff")),
		b.families(p+"container_status_", "restarts_total", moving(restarts, 0, 0), containers),
		b.families(p, "container_state_started", moving(started, 0, 0), containers),
		resources("requests", 0.25, 256<<20),
		resources("limits", 1, 512<<20),
	)
}

// deploymentState is what kube-state-metrics says of a service.
func deploymentState(j *job) *export {
	b := newBuilder(j, stateTarget+" deployment={service}")
	const d = "kube_deployment_"
	return newExport(j.interval,
		b.families(d, "spec_replicas status_replicas status_replicas_updated", moving(replicas, 0, 0), with("")),
		b.families(d, "status_replicas_available status_replicas_ready", moving(replicas, 0.05, 0), with("")),
		b.families(d, "metadata_generation status_observed_generation", moving(setting, 17, 0), with("")),
	)
}

// numbered returns n words, such as "eth0 eth1".
func numbered(prefix string, n int) string {
	var words strings.Builder
	for i := range n {
		fmt.Fprint(&words, prefix, i, " ")
	}
	return words.String()
}

func nodeExporter(j *job) *export {
	b := newBuilder(j, "job=node-exporter instance={nodeip}:9100 node={node} namespace=monitoring container=node-exporter endpoint=metrics")
	cpus := each("cpu", numbered("", 32))
	devices := each("device", numbered("eni", 24))
	mounts := cross(each("mountpoint", "/ /run /var/lib/kubelet /var/lib/containerd"), with("device=/dev/nvme0n1p1 fstype=xfs"))
	return newExport(j.interval,
		b.families("", "up", fixed(1), with("")),
		b.families("node_cpu_", "seconds_total", moving(counter, 0.2, 5), cross(cpus, each("mode", "idle iowait irq nice softirq steal system user"))),
		b.families("node_", "softnet_processed_total softnet_dropped_total schedstat_timeslices_total", moving(counter, 400, 5), cpus),
		b.families("node_", "load1 load5 load15", moving(noisy, 8, 0), with("")),
		b.families("node_memory_", "MemTotal_bytes", fixed(128<<30), with("")),
		b.families("node_memory_", "MemAvailable_bytes MemFree_bytes Cached_bytes Buffers_bytes Slab_bytes", moving(memory, 2e10, 0), with("")),
		b.families("node_filesystem_", "size_bytes files", fixed(500<<30), mounts),
		b.families("node_filesystem_", "avail_bytes files_free", moving(memory, 8e10, 6), mounts),
		b.families("node_disk_", "read_bytes_total written_bytes_total reads_completed_total writes_completed_total io_time_seconds_total",
			moving(counter, 5000, 4), each("device", "nvme0n1 nvme1n1")),
		b.families("node_network_", "receive_bytes_total transmit_bytes_total receive_packets_total transmit_packets_total", moving(counter, 50_000, 4), devices),
		b.families("node_network_", "receive_errs_total transmit_errs_total receive_drop_total transmit_drop_total", moving(counter, 0.01, 15), devices),
		b.families("node_network_", "up carrier mtu_bytes speed_bytes flags iface_id transmit_queue_length dormant", fixed(1), devices),
		b.families("node_netstat_", numbered("Tcp_Counter", 60), moving(counter, 30, 9), with("")),
	)
}

// outcomes is how many sets of labels a request has for each peer or route: a success, a client's error and a server's.
const outcomes = 3

// requests is the behaviour of a count of requests, most of which succeed.
func requests(set string) behaviour {
	if strings.Contains(set, "code=200") {
		return moving(counter, 3, 5)
	}
	return moving(counter, 0.05, 11)
}

// mesh makes the exports of sidecars. Each has a stretch of one long list of peers.
type mesh struct {
	interval       int64
	duration, size histogram
	up             []*family
}

const meshPeers = 96

func newMesh(j *job, peers []*blueprint) mesh {
	b := newBuilder(j, "job=istio-proxy instance={ip}:15090 namespace={namespace} pod={pod}")
	var sides []string
	for i, peer := range peers[:meshPeers] {
		const side = "reporter=%s source_workload=%s source_workload_namespace=%s source_principal=spiffe://cluster.local/ns/%[3]s/sa/%[2]s " +
			"destination_workload=%[4]s destination_workload_namespace=%[5]s destination_service=%[4]s.%[5]s.svc.cluster.local " +
			"destination_principal=spiffe://cluster.local/ns/%[5]s/sa/%[4]s request_protocol=http connection_security_policy=mutual_tls"
		if i%2 == 0 {
			sides = append(sides, fmt.Sprintf(side, "destination", peer.name, peer.Namespace, "{service}", "{namespace}"))
		} else {
			sides = append(sides, fmt.Sprintf(side, "source", "{service}", "{namespace}", peer.name, peer.Namespace))
		}
	}
	sets := cross(sides, []string{"response_code=200 response_flags=-", "response_code=404 response_flags=-", "response_code=503 response_flags=UC"})
	return mesh{
		interval: j.interval,
		duration: b.histogram("0.5 1 5 10 25 50 100 250 500 1000 2500 5000 10000 30000 60000 300000 600000 1800000 3600000", sets, requests),
		size:     b.histogram("100 1000 10000 100000 1000000", sets, requests),
		up:       b.families("", "up", fixed(1), with("")),
	}
}

// export has n peers, from the first on.
func (m mesh) export(first, n int) *export {
	const key = 1
	first *= outcomes
	n *= outcomes
	return newExport(m.interval, m.up,
		[]*family{m.duration.total("istio_requests_total", key, first, n)},
		m.duration.families("istio_request_duration_milliseconds", key, first, n),
		m.size.families("istio_request_bytes", key, first, n),
		m.size.families("istio_response_bytes", key, first, n),
	)
}
