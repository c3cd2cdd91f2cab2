package world

import (
	"math"
	"math/rand/v2"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
)

// Family is a metric as its author sees it. A classic histogram is one family with three metric names.
type Family struct {
	Name string
	Kind Kind
	// Dimensions are the labels that tell a source's series apart. Every combination of values exists.
	Dimensions []Dimension
	// Size is a gauge's usual value, or a counter's usual growth per scrape.
	Size float64
	// Common is set if every pod, or every host, exports the family.
	Common bool
}

// Dimension is a label and its values.
type Dimension struct {
	Name   string
	Values []string
}

// family takes each dimension as a label name followed by its values.
func family(name string, kind Kind, size float64, dimensions ...string) *Family {
	f := &Family{Name: name, Kind: kind, Size: size, Common: true}
	for _, d := range dimensions {
		words := strings.Fields(d)
		f.Dimensions = append(f.Dimensions, Dimension{words[0], words[1:]})
	}
	return f
}

func podFamilies(native bool) []*Family {
	const routes = "route /v1/shipments /v1/shipments/:id /v1/quotes /v1/events /v1/documents /v1/ports /v1/search /healthz"
	families := []*Family{
		family("http_request_duration_seconds", Histogram, 60, routes),
		family("http_requests_total", Counter, 40, routes, "code 200 204 400 404 500 503"),
		family("db_query_duration_seconds", Histogram, 90, "operation select write"),
		family("grpc_client_handled_total", Counter, 25, "grpc_method Get List Put Watch", "grpc_code OK NotFound Unavailable Internal"),
		family("container_cpu_usage_seconds_total", Seconds, 1.2, "container app proxy"),
		family("container_memory_working_set_bytes", Level, 4e8, "container app proxy"),
		family("container_memory_limit_bytes", Constant, 1<<31, "container app proxy"),
		family("container_network_receive_bytes_total", Counter, 9e5, "interface eth0"),
		family("container_network_transmit_bytes_total", Counter, 7e5, "interface eth0"),
		family("go_goroutines", Level, 150),
		family("go_gc_pause_seconds", Noisy, 0.0008, "percentile 50 90 99"),
		family("worker_utilization_ratio", Noisy, 0.4, "pool default bulk"),
		family("app_build_info", Constant, 1, "version stable"),
		family("up", Constant, 1),
	}
	if native {
		families = append(families, family("rpc_duration_seconds", Native, 80, "direction inbound outbound"))
	}
	return families
}

func hostFamilies() []*Family {
	const (
		cpus   = "cpu 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15"
		disks  = "device nvme0n1 nvme1n1 nvme2n1 nvme3n1 dm-0 dm-1"
		links  = "device eth0 eth1 bond0 lo cni0 vxlan0 veth0 veth1 veth2 veth3 veth4 veth5"
		mounts = "mountpoint / /boot /var /var/log /run /data"
	)
	families := []*Family{
		family("node_cpu_seconds_total", Seconds, 0.5, cpus, "mode idle user system iowait irq softirq steal nice"),
		family("node_cpu_frequency_hertz", Level, 2.4e9, cpus),
		family("node_hwmon_temp_celsius", Noisy, 48, cpus),
		family("node_schedstat_waiting_seconds_total", Seconds, 0.1, cpus),
		family("node_disk_io_time_seconds_total", Seconds, 0.6, disks),
		family("node_filesystem_avail_bytes", Level, 9e10, mounts),
		family("node_filesystem_size_bytes", Constant, 1<<39, mounts),
		family("node_memory_MemAvailable_bytes", Level, 3e10),
		family("node_memory_MemTotal_bytes", Constant, 1<<37),
		family("node_load1", Noisy, 5),
		family("up", Constant, 1),
	}
	for _, name := range strings.Fields("read_bytes written_bytes reads_completed writes_completed") {
		families = append(families, family("node_disk_"+name+"_total", Counter, 5e4, disks))
	}
	for _, direction := range []string{"receive", "transmit"} {
		for i, name := range strings.Fields("bytes packets multicast errs drop") {
			families = append(families, family("node_network_"+direction+"_"+name+"_total", Counter, math.Pow(100, float64(3-i)), links))
		}
	}
	for _, name := range strings.Fields("Active Inactive Buffers Cached Dirty Mapped Slab Shmem AnonPages PageTables Writeback KernelStack") {
		families = append(families, family("node_memory_"+name+"_bytes", Level, 2e9))
	}
	return families
}

// addCatalog gives out the well-known families, and then a tail whose sizes fall by Zipf's law until the world is full.
func (w *World) addCatalog(rng *rand.Rand) {
	for _, f := range hostFamilies() {
		w.Families = append(w.Families, f)
		w.export(rng, w.Hosts, f)
	}
	for _, f := range podFamilies(w.Native) {
		w.Families = append(w.Families, f)
		for _, svc := range w.Services {
			w.export(rng, svc, f)
		}
	}
	total := fullSeries * w.Scale
	for rank := 8; float64(w.Series) < total; rank++ {
		want := int(0.2 * total * math.Pow(float64(rank), -1.17))
		f := tailFamily(rng, rank, want)
		w.Families = append(w.Families, f)
		w.spread(rng, f, want)
	}
}

// spread has random services export f until it has about the wanted number of series.
func (w *World) spread(rng *rand.Rand, f *Family, want int) {
	before := w.Series
	for _, i := range rng.Perm(len(w.Services)) {
		if svc := w.Services[i]; w.Series-before+f.width()*len(svc.Sources) <= want {
			w.export(rng, svc, f)
		}
	}
	if w.Series == before {
		w.export(rng, w.Services[len(w.Services)-1-rng.IntN((len(w.Services)+1)/2)], f)
	}
}

func tailFamily(rng *rand.Rand, rank, want int) *Family {
	f := &Family{Name: tailName(rank), Size: math.Pow(10, 3*rng.Float64())}
	values := 1 + rng.IntN(min(8, 1+want/20))
	switch p := rng.IntN(100); {
	case p < 12 && want >= 100:
		f.Kind = Histogram
		f.Name = f.Name + "_duration_seconds"
		values = 1 + values/5
	case p < 50:
		f.Kind = Counter
		f.Name = f.Name + "_total"
	case p < 57:
		f.Kind = Seconds
		f.Name = f.Name + "_seconds_total"
		f.Size = f.Size / 300
	case p < 77:
		f.Kind = Level
		f.Name = f.Name + "_pending"
	case p < 90:
		f.Kind = Noisy
		f.Name = f.Name + "_score"
	default:
		f.Kind, f.Name, f.Size = Constant, f.Name+"_limit", math.Ceil(f.Size)
	}
	if values > 1 {
		name, _ := word(dimensionWords, rng.IntN(100))
		f.Dimensions = []Dimension{{name, strings.Fields(valueWords)[:values]}}
	}
	return f
}

// width returns how many series the family has on one source.
func (f *Family) width() int {
	n := 1
	for _, d := range f.Dimensions {
		n *= len(d.Values)
	}
	if f.Kind == Histogram {
		n *= buckets + 2
	}
	return n
}

// combinations returns every choice of one value per dimension, as name and value pairs.
func (f *Family) combinations() [][]string {
	all := [][]string{nil}
	for _, d := range f.Dimensions {
		var longer [][]string
		for _, pairs := range all {
			for _, v := range d.Values {
				longer = append(longer, append([]string{d.Name, v}, pairs...))
			}
		}
		all = longer
	}
	return all
}

func (w *World) export(rng *rand.Rand, svc *Service, f *Family) {
	svc.Families = append(svc.Families, f)
	for i, pairs := range f.combinations() {
		t := Template{Family: f, key: rng.Uint64(), size: f.Size}
		if f.Kind != Constant {
			t.size *= math.Exp(0.5 * rng.NormFloat64())
		}
		if f.Kind == Counter && i > 0 {
			// As in real exports, many counters move rarely or never.
			t.size *= [...]float64{1, 1, 0.1, 0.003, 0}[rng.IntN(5)]
		}
		if f.Kind == Histogram || f.Kind == Native {
			t.weights = bell(1 + 5*rng.Float64())
		}
		if f.Kind != Histogram {
			w.addTemplate(svc, t, f.Name, pairs)
			continue
		}
		for part, le := range strings.Fields(bucketBounds) {
			t.part = part
			w.addTemplate(svc, t, f.Name+"_bucket", append([]string{"le", le}, pairs...))
		}
		w.addTemplate(svc, t, f.Name+"_count", pairs)
		t.part = sumPart
		w.addTemplate(svc, t, f.Name+"_sum", pairs)
	}
}

func (w *World) addTemplate(svc *Service, t Template, name string, pairs []string) {
	t.ID = len(svc.Templates)
	t.Labels = labels.FromStrings(append([]string{"__name__", name}, pairs...)...)
	svc.Templates = append(svc.Templates, &t)
	w.Series += len(svc.Sources)

	exports := w.byName[name]
	if len(exports) == 0 || exports[len(exports)-1].Service != svc {
		exports = append(exports, Export{Service: svc})
	}
	last := &exports[len(exports)-1]
	last.Templates = append(last.Templates, &t)
	w.byName[name] = exports
}
