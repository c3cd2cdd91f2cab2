package estate

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	blueprints  = 6000
	teams       = 1000
	maxReplicas = 2000
)

// blueprint describes a service. Names follow from the seed. Sizes do not, so that seeds can be compared.
type blueprint struct {
	// Namespace is its team's.
	Namespace string
	Own       Own
	// Meshed is set if its pods report the mesh's metrics.
	Meshed bool

	name             string
	pods, podsBefore int
	exports          [jobs]*export
	// life is how long a pod lives, in milliseconds. rolls is set if all are replaced within minutes of each other.
	life  int64
	rolls bool
}

// podSeries returns the series that are new when a pod is replaced.
func (b *blueprint) podSeries() int {
	return b.exports[cadvisorJob].series + b.exports[podStateJob].series + b.exports[meshJob].series + b.exports[appJob].series
}

// catalog is all that is stored of an estate.
type catalog struct {
	jobs       []*job
	blueprints []*blueprint
	// blueprintOf has an entry for each pod of one estate.
	blueprintOf []uint16
	// kept is nil, or has the metrics of the slice.
	kept map[string]bool
}

// evenly returns the i-th of a sequence in (0, 1), every stretch of which is evenly spread. So a small estate has the
// same mix of services as a large one. Sequences of different primes are independent.
func evenly(i int, prime float64) float64 {
	_, u := math.Modf(0.5 + float64(i)*math.Sqrt(prime))
	return u
}

// spread returns a quantile of a log-normal distribution, as a whole number from 1 to most.
func spread(quantile, median, sigma float64, most int) int {
	x := median * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*quantile-1))
	return int(min(max(1, math.Round(x)), float64(most)))
}

func newCatalog(seed uint64) *catalog {
	c := &catalog{jobs: newJobs()}
	c.addServices(rand.New(rand.NewPCG(seed, 11)))
	shared := [jobs]*export{
		cadvisorJob:        cadvisor(c.jobs[cadvisorJob]),
		podStateJob:        podState(c.jobs[podStateJob]),
		deploymentStateJob: deploymentState(c.jobs[deploymentStateJob]),
		nodeJob:            nodeExporter(c.jobs[nodeJob]),
		meshJob:            newExport(c.jobs[meshJob].interval),
	}
	mesh := newMesh(c.jobs[meshJob], c.blueprints)
	apps := newApps(c.jobs[appJob])
	sizes := rand.New(rand.NewPCG(0, 12))
	for i, b := range c.blueprints {
		b.exports = shared
		b.Meshed = evenly(i, 3) < 0.6
		if b.Meshed {
			peers := 1 + spread(evenly(i, 7), 3, 0.65, 24)
			b.exports[meshJob] = mesh.export(sizes.IntN(meshPeers-peers), peers)
		}
		interval := [...]int64{30_000, 15_000, 30_000, 60_000, 30_000, 60_000, 15_000, 30_000, 60_000}[int(9*evenly(i, 11))]
		routes := spread(evenly(i, 13), 5, 0.7, maxRoutes)
		metrics := 4 + spread(evenly(i, 17), 7.1, 0.9, 300)
		b.exports[appJob], b.Own = apps.export(sizes, b.name, interval, routes, metrics)
	}
	return c
}

func (c *catalog) addServices(rng *rand.Rand) {
	areas := strings.Fields("account basket billing catalog checkout courier customs depot fleet fraud freight identity invoice " +
		"ledger loyalty media notify order parcel partner payment pricing quote refund report route search stock tariff tracking")
	things := strings.Fields("admin audit batch cache core edge event export feed graph import index live mobile model public rules store sync view")
	roles := strings.Fields("api web worker gateway consumer scheduler proxy backend indexer server")
	for i, n := range rng.Perm(blueprints) {
		// Teams are very uneven: the largest has one service in twelve.
		team := i / 6
		if i%6 != 0 {
			team = int(math.Pow(teams, evenly(i, 19))) - 1
		}
		b := &blueprint{
			name:      areas[n%30] + "-" + things[n/30%20] + "-" + roles[n/600],
			Namespace: fmt.Sprintf("%s-team-%d", areas[team%30], team),
			pods:      spread(evenly(i, 2), 6, 1.44, maxReplicas), podsBefore: len(c.blueprintOf),
			life: day, rolls: i%2 == 0,
		}
		// Most churn comes from the few services whose pods live for an hour.
		if u := evenly(i, 23); u < 0.12 {
			b.life = day / 24
		} else if u < 0.42 {
			b.life = day / 4
		}
		c.blueprints = append(c.blueprints, b)
		c.blueprintOf = append(c.blueprintOf, slices.Repeat([]uint16{uint16(i)}, b.pods)...)
	}
}

// calm gives every service a scrape a minute, and pods that live two days.
func (c *catalog) calm() {
	for _, b := range c.blueprints {
		b.life = 2 * day
		for _, x := range b.exports {
			x.interval = 60_000
		}
	}
}

// namedSlice returns the metrics of a named slice. Any other name stands for itself.
func namedSlice(name string) string {
	switch name {
	case "pods":
		return "container_cpu_usage_seconds_total container_memory_working_set_bytes container_network_receive_bytes_total " +
			"container_cpu_cfs_periods_total container_cpu_cfs_throttled_periods_total kube_pod_info kube_pod_owner kube_pod_labels " +
			"kube_pod_container_resource_limits kube_pod_container_status_restarts_total node_load1"
	case "services":
		return "http_requests_total app_build_info up"
	case "mesh":
		return "istio_requests_total"
	}
	return name
}

// cut drops all metrics but a slice's.
func (c *catalog) cut(slice string) error {
	c.kept = map[string]bool{}
	for name := range strings.SplitSeq(slice, ",") {
		for metric := range strings.FieldsSeq(namedSlice(name)) {
			c.kept[metric] = false
		}
	}
	cut := map[*export]*export{}
	for _, b := range c.blueprints {
		for i, x := range b.exports {
			if cut[x] == nil {
				cut[x] = newExport(x.interval, c.keep(x.families))
			}
			b.exports[i] = cut[x]
		}
	}
	for metric, found := range c.kept {
		if !found {
			return fmt.Errorf("%q is neither a metric of the estate nor one of the slices pods, services and mesh", metric)
		}
	}
	return nil
}

// keep returns the families that the slice lists, and notes that they exist.
func (c *catalog) keep(families []*family) (kept []*family) {
	for _, f := range families {
		if _, listed := c.kept[f.name]; listed {
			c.kept[f.name] = true
			kept = append(kept, f)
		}
	}
	return kept
}

// Keeps reports whether a metric is in the slice. Without a slice, all are.
func (c *catalog) Keeps(metric string) bool { return c.kept == nil || c.kept[metric] }
