package launch

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Tidemark runs `tidemark up` with its defaults, and any further arguments.
func Tidemark(ctx context.Context, o Options, program string, args ...string) (*System, error) {
	return start("tidemark", o, func(s *System) error {
		free, err := addresses(1)
		if err != nil {
			return err
		}
		s.Target.QueryURLs = []string{"http://" + free[0]}
		return s.spawn(ctx, "up", free[0], "/-/ready",
			append([]string{program, "up", "--nodes", fmt.Sprint(o.Nodes), "--data", s.DataDir, "--listen", free[0]}, args...)...)
	})
}

// VictoriaMetrics runs a cluster that keeps two copies, removes the duplicates when it reads, never answers in part and
// shows the newest samples. Its caches stay on, and no limit of its own refuses the workload.
func VictoriaMetrics(ctx context.Context, o Options, vmstorage, vminsert, vmselect string) (*System, error) {
	const dedup = "-dedup.minScrapeInterval=1ms"
	copies := fmt.Sprint("-replicationFactor=", min(2, o.Nodes))
	return start("victoriametrics", o, func(s *System) error {
		free, err := addresses(2 + 3*o.Nodes)
		if err != nil {
			return err
		}
		insert, query := free[0], free[1]
		web, inserts, selects := free[2:][:o.Nodes], free[2+o.Nodes:][:o.Nodes], free[2+2*o.Nodes:]
		for i := range o.Nodes {
			err := s.spawn(ctx, "vmstorage", web[i], "/health", vmstorage, "-httpListenAddr="+web[i],
				"-vminsertAddr="+inserts[i], "-vmselectAddr="+selects[i], "-storageDataPath="+filepath.Join(s.DataDir, fmt.Sprint(i)),
				dedup, "-retentionPeriod=15d", "-search.maxUniqueTimeseries=100000000", "-search.maxQueueDuration=30s",
				"-storage.vminsertConnsShutdownDuration=1s")
			if err != nil {
				return err
			}
		}
		s.Settle = func(ctx context.Context) error { return awaitMerges(ctx, web) }
		s.Target.WriteURLs = []string{"http://" + insert + "/insert/0/prometheus/api/v1/write"}
		s.OTLPURL = "http://" + insert + "/insert/0/opentelemetry/v1/metrics"
		s.Target.QueryURLs = []string{"http://" + query + "/select/0/prometheus"}
		err = s.spawn(ctx, "vminsert", insert, "/health", vminsert, "-httpListenAddr="+insert,
			"-storageNode="+strings.Join(inserts, ","), copies)
		if err != nil {
			return err
		}
		return s.spawn(ctx, "vmselect", query, "/health", vmselect, "-httpListenAddr="+query,
			"-storageNode="+strings.Join(selects, ","), "-cacheDataPath="+filepath.Join(o.Dir, "cache"), copies, dedup,
			"-search.denyPartialResponse", "-search.latencyOffset=1ms", "-search.maxQueueDuration=30s",
			"-search.maxConcurrentRequests=64", "-search.maxSamplesPerQuery=0", "-search.maxSeries=100000000",
			"-search.logSlowQueryDuration=0")
	})
}

// UseVMAlert makes a VictoriaMetrics cluster take rules, by starting vmalert. As in Tidemark, it evaluates the present, runs a
// group's rules at once, and stores ALERTS.
func (s *System) UseVMAlert(program string) {
	s.LoadRules = func(ctx context.Context, file []byte) ([]string, error) {
		free, err := addresses(1)
		if err != nil {
			return nil, err
		}
		path := filepath.Join(s.options.Dir, "rules.yml")
		file = bytes.ReplaceAll(file, []byte("\n  rules:"), []byte("\n  concurrency: 10\n  eval_alignment: false\n  rules:"))
		if err := os.WriteFile(path, file, 0o600); err != nil {
			return nil, err
		}
		return []string{"http://" + free[0]}, s.spawn(ctx, "vmalert", free[0], "/health", program, "-httpListenAddr="+free[0], "-rule="+path,
			"-datasource.url="+s.Target.QueryURLs[0], "-remoteWrite.url="+s.Target.WriteURLs[0], "-remoteWrite.disablePathAppend",
			"-rule.evalDelay=0", "-notifier.blackhole")
	}
}

// Prometheus runs one server that receives remote write, late samples and history included.
func Prometheus(ctx context.Context, o Options, program string) (*System, error) {
	return start("prometheus", o, func(s *System) error {
		free, err := addresses(1)
		if err != nil {
			return err
		}
		config := filepath.Join(o.Dir, "prometheus.yml")
		if err := os.WriteFile(config, []byte("storage: {tsdb: {out_of_order_time_window: 2h}}\n"), 0o600); err != nil {
			return err
		}
		s.Target.QueryURLs = []string{"http://" + free[0]}
		return s.spawn(ctx, "prometheus", free[0], "/-/ready", program, "--config.file="+config,
			"--web.listen-address="+free[0], "--storage.tsdb.path="+s.DataDir, "--web.enable-remote-write-receiver", "--web.enable-otlp-receiver",
			"--web.remote-write-receiver.accepted-protobuf-messages=prometheus.WriteRequest",
			"--web.remote-write-receiver.accepted-protobuf-messages=io.prometheus.write.v2.Request",
			"--enable-feature=exemplar-storage,otlp-native-delta-ingestion",
			"--query.max-samples=2000000000", "--query.max-concurrency=64", "--web.max-connections=16384")
	})
}
