package epochs

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/client"
)

const scrapesAtOnce = 8

type member struct {
	id   string
	http *client.Client
}

// discover lists the members that are not down.
func (b *bench) discover(ctx context.Context) error {
	members, err := b.gateway.Members(ctx)
	if err != nil {
		return err
	}
	scheme, _, _ := strings.Cut(b.URL, "://")
	lists := map[string]*[]member{"controller": &b.controllers, "gateway": &b.gateways, "node": &b.nodes}
	for _, mb := range members {
		if list := lists[mb.Role]; list != nil && mb.State != "down" {
			c, err := client.New(client.Config{QueryURLs: []string{scheme + "://" + mb.HTTP}, Token: b.Token})
			if err != nil {
				return fmt.Errorf("%s: %w", mb.ID, err)
			}
			*list = append(*list, member{mb.ID, c})
		}
	}
	if len(b.nodes) == 0 || len(b.controllers) == 0 {
		return errors.New("the cluster has no live node, or no live controller")
	}
	return nil
}

func (b *bench) close() {
	b.gateway.Close()
	for _, mb := range slices.Concat(b.controllers, b.gateways, b.nodes) {
		mb.http.Close()
	}
}

// reading is a member's metrics, as they were at some moment between sent and received.
type reading struct {
	values         client.Metrics
	sent, received time.Time
}

func (mb member) read(ctx context.Context) (reading, error) {
	r := reading{sent: time.Now()}
	page, err := mb.http.Get(ctx, "/metrics")
	r.received = time.Now()
	if err == nil {
		r.values, err = client.ParseMetrics(page)
	}
	if err != nil {
		return r, fmt.Errorf("the metrics of %s: %w", mb.id, err)
	}
	return r, nil
}

// moment returns the earliest and the latest time at which something can have happened whose age a metric gives.
func (r reading) moment(age string) (earliest, latest time.Time) {
	d := time.Duration(r.values[age] * float64(time.Second))
	return r.sent.Add(-d), r.received.Add(-d)
}

// readAll reads each member until its reading is good.
func readAll(ctx context.Context, members []member, good func(reading) error) ([]reading, error) {
	readings := make([]reading, len(members))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scrapesAtOnce)
	for i, mb := range members {
		group.Go(func() error {
			return retry(ctx, 200*time.Millisecond, func() (err error) {
				if readings[i], err = mb.read(ctx); err != nil || good == nil {
					return err
				}
				if err := good(readings[i]); err != nil {
					return fmt.Errorf("%s: %w", mb.id, err)
				}
				return nil
			})
		})
	}
	return readings, group.Wait()
}

// leader returns the controller, out of some, that says it leads.
func leader(ctx context.Context, controllers []member) (member, reading, error) {
	for _, mb := range controllers {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		r, err := mb.read(ctx)
		cancel()
		if err == nil && r.values["tidemark_controller_leader"] == 1 {
			return mb, r, nil
		}
	}
	return member{}, reading{}, errors.New("no controller that answers is the leader")
}

// Spread sums up one figure over several members.
type Spread struct {
	Median float64 `json:"median"`
	P99    float64 `json:"p99"`
	Max    float64 `json:"max"`
	Sum    float64 `json:"sum"`
}

func spreadOf(n int, value func(i int) float64) (s Spread) {
	if n == 0 {
		return s
	}
	values := make([]float64, n)
	for i := range values {
		values[i] = value(i)
		s.Sum += values[i]
	}
	slices.Sort(values)
	s.Median = values[n/2]
	s.P99 = values[n*99/100]
	s.Max = values[n-1]
	return s
}
