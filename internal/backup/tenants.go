package backup

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/tenant"
)

// findOwners reads a backup for its tenants, and decides who gets each one's part.
func (l *loader) findOwners(ctx context.Context, dir string, m *Manifest) (owners, error) {
	samples, isWhole, err := samplesByTenant(ctx, dir, m)
	if err != nil {
		return owners{}, err
	}
	h := handover{saved: m.Tenants, present: slices.Sorted(maps.Keys(samples)), target: l.cluster.Tenants, sameCluster: m.Cluster == l.cluster.ID()}
	if !m.Tenants.Known() {
		h.damaged, h.ownerLost = !isWhole, m.ownerLost
		metrics, err := l.metricNames(ctx)
		if err != nil {
			return owners{}, err
		}
		h.hasTenants = slices.ContainsFunc(metrics, tenant.IsReserved)
	}
	o, err := h.owners()
	for id, count := range samples {
		if _, isLoaded := o.to[id]; !isLoaded && !o.single {
			l.result.OtherTenants += count
		}
	}
	l.result.Note = o.note
	l.Progress.Total.Add(-l.result.OtherTenants)
	return o, err
}

// samplesByTenant takes all names for stored ones. A tenant that has only metadata or rules is there with 0.
func samplesByTenant(ctx context.Context, dir string, m *Manifest) (_ map[tenant.ID]int64, isWhole bool, _ error) {
	counts := &tenantCounter{samples: map[tenant.ID]int64{}}
	rules, damage := readRules(dir, m) // Their damage is reported once the samples are stored.
	for name := range rules {
		counts.add(name, 0)
	}
	r := newReading(dir, m, nil)
	group, ctx := errgroup.WithContext(ctx)
	for range lanes {
		group.Go(func() error { return r.fill(ctx, counts) })
	}
	err := group.Wait()
	return counts.samples, damage == nil && r.damage() == nil, err
}

// tenantCounter is a frame.Sink that all lanes share.
type tenantCounter struct {
	mu      sync.Mutex
	samples map[tenant.ID]int64
}

func (c *tenantCounter) add(stored string, samples int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.samples[tenant.OfMetric(stored)] += int64(samples)
}

func (c *tenantCounter) Add(s *frame.Series) error {
	c.add(s.Labels.Get(model.MetricNameLabel), len(s.T))
	return nil
}

func (c *tenantCounter) Describe(m frame.Metadata) error {
	c.add(m.Metric, 0)
	return nil
}

// renamer is a frame.Sink that passes on only what has an owner, under the name that reaches that owner.
type renamer struct {
	next   frame.Sink
	owners *owners
}

func (r renamer) Add(s *frame.Series) error {
	saved := s.Labels.Get(model.MetricNameLabel)
	name, isLoaded, err := r.owners.rename(saved)
	if !isLoaded {
		return err
	}
	renamed := *s
	if name != saved {
		renamed.Labels = labels.NewBuilder(s.Labels).Set(model.MetricNameLabel, name).Labels()
	}
	return r.next.Add(&renamed)
}

func (r renamer) Describe(m frame.Metadata) error {
	name, isLoaded, err := r.owners.rename(m.Metric)
	if !isLoaded {
		return err
	}
	m.Metric = name
	return r.next.Describe(m)
}
