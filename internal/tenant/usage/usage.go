// Package usage counts what each tenant asks of one gateway, and remembers which metrics and labels its queries have read.
// It has no I/O.
package usage

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/tenant"
)

const (
	// Rates are averaged over about meanLife.
	meanLife = 5 * time.Minute
	// A Meter keeps so many tenants, and so many dashboards. Those that were used longest ago make room.
	maxTenants, maxDashboards = 10_000, 50_000
)

// Rates are averages over the last minutes, for each second.
type Rates struct {
	Samples      float64 `json:"samples_per_second"`
	Queries      float64 `json:"queries_per_second"`
	QuerySeconds float64 `json:"query_seconds_per_second"` // from each query's arrival to its end
}

// Plus returns the sum.
func (r Rates) Plus(o Rates) Rates {
	return Rates{r.Samples + o.Samples, r.Queries + o.Queries, r.QuerySeconds + o.QuerySeconds}
}

func (r Rates) times(f float64) Rates { return Rates{r.Samples * f, r.Queries * f, r.QuerySeconds * f} }

// A tally has amounts in the fields of Rates.
type tally struct {
	total  Rates
	recent Rates // decayed up to at
	at     time.Time

	refusals []Refusal // of a tenant, one for each quota
}

func (t *tally) decayed(now time.Time) Rates {
	return t.recent.times(math.Exp(-max(now.Sub(t.at), 0).Seconds() / meanLife.Seconds()))
}

func (t *tally) add(amounts Rates, now time.Time) {
	t.total = t.total.Plus(amounts)
	t.recent = t.decayed(now).Plus(amounts)
	t.at = now
}

// Dashboard is what one dashboard, or one namespace of rules, asks.
type Dashboard struct {
	Name string `json:"name"`
	Rates
}

type dashboardKey struct {
	of   tenant.ID
	name string
}

// A Meter is safe for concurrent use. It is a prometheus.Collector.
type Meter struct {
	now         func() time.Time
	began       time.Time
	defaultName func() string

	mu         sync.Mutex
	tenants    *simplelru.LRU[tenant.ID, *tally]
	dashboards *simplelru.LRU[dashboardKey, *tally]
}

// NewMeter takes a way to get the default tenant's name.
func NewMeter(now func() time.Time, defaultName func() string) *Meter {
	m := &Meter{now: now, began: now(), defaultName: defaultName}
	// Either fails only for a size below 1.
	m.tenants, _ = simplelru.NewLRU[tenant.ID, *tally](maxTenants, nil)
	m.dashboards, _ = simplelru.NewLRU[dashboardKey, *tally](maxDashboards, nil)
	return m
}

func tallyOf[K comparable](all *simplelru.LRU[K, *tally], key K) *tally {
	t, found := all.Get(key)
	if !found {
		t = new(tally)
		all.Add(key, t)
	}
	return t
}

// Wrote counts samples.
func (m *Meter) Wrote(id tenant.ID, samples int) {
	now := m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	tallyOf(m.tenants, id).add(Rates{Samples: float64(samples)}, now)
}

// Asked counts a query or a look-up. Several tenants share it equally, and one of tenant.All counts for none.
func (m *Meter) Asked(scope tenant.Scope, dashboard string, took time.Duration) {
	ids := scope.IDs()
	share := Rates{Queries: 1, QuerySeconds: took.Seconds()}.times(1 / float64(len(ids)))
	now := m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range ids {
		tallyOf(m.tenants, id).add(share, now)
	}
	if dashboard != "" && len(ids) == 1 {
		tallyOf(m.dashboards, dashboardKey{ids[0], dashboard}).add(share, now)
	}
}

func (m *Meter) ratesOf(t *tally, now time.Time) Rates {
	age := max(now.Sub(m.began), time.Second)
	seconds := -meanLife.Seconds() * math.Expm1(-age.Seconds()/meanLife.Seconds())
	return t.decayed(now).times(1 / seconds)
}

// Rates returns those of each tenant in a scope.
func (m *Meter) Rates(scope tenant.Scope) map[tenant.ID]Rates {
	now := m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	rates := map[tenant.ID]Rates{}
	for _, id := range m.tenants.Keys() {
		if t, _ := m.tenants.Peek(id); scope.Has(id) {
			rates[id] = m.ratesOf(t, now)
		}
	}
	return rates
}

// Dashboards returns a tenant's, in no order.
func (m *Meter) Dashboards(id tenant.ID) (all []Dashboard) {
	now := m.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, key := range m.dashboards.Keys() {
		if key.of == id {
			t, _ := m.dashboards.Peek(key)
			all = append(all, Dashboard{key.name, m.ratesOf(t, now)})
		}
	}
	return all
}

// Costliest adds up the gateways' Dashboards, and returns the few that take the most time.
func Costliest(all []Dashboard, few int) []Dashboard {
	byName := map[string]Rates{}
	for _, d := range all {
		byName[d.Name] = byName[d.Name].Plus(d.Rates)
	}
	sums := []Dashboard{}
	for name, rates := range byName {
		sums = append(sums, Dashboard{name, rates})
	}
	slices.SortFunc(sums, func(a, b Dashboard) int { return cmp.Compare(b.QuerySeconds, a.QuerySeconds) })
	return sums[:min(len(sums), few)]
}

var (
	samplesDesc = prometheus.NewDesc("tidemark_tenant_samples_total", "Samples that a tenant has sent to this gateway.", []string{"tenant"}, nil)
	queriesDesc = prometheus.NewDesc("tidemark_tenant_queries_total", "A tenant's queries, look-ups and evaluations of rules.", []string{"tenant"}, nil)
	secondsDesc = prometheus.NewDesc("tidemark_tenant_query_seconds_total", "The time that those have taken.", []string{"tenant"}, nil)
)

// Describe implements prometheus.Collector.
func (m *Meter) Describe(out chan<- *prometheus.Desc) {
	out <- samplesDesc
	out <- queriesDesc
	out <- secondsDesc
}

// Collect implements prometheus.Collector.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	totals := map[string]Rates{}
	defaultName := m.defaultName()
	m.mu.Lock()
	for _, id := range m.tenants.Keys() {
		t, _ := m.tenants.Peek(id)
		totals[id.Name(defaultName)] = totals[id.Name(defaultName)].Plus(t.total)
	}
	m.mu.Unlock()
	for name, total := range totals {
		out <- prometheus.MustNewConstMetric(samplesDesc, prometheus.CounterValue, total.Samples, name)
		out <- prometheus.MustNewConstMetric(queriesDesc, prometheus.CounterValue, total.Queries, name)
		out <- prometheus.MustNewConstMetric(secondsDesc, prometheus.CounterValue, total.QuerySeconds, name)
	}
}
