// Package epochs measures the control plane of a running Tidemark cluster from outside: how long a plan version takes to
// reach every node, what the members cost meanwhile, and how long a failover takes.
//
// It needs the admin token and a route to each member's HTTP port. It trusts no member's clock: members say how long ago
// something happened, and each figure is the bound that counts the whole round trip of that reading against the cluster.
package epochs

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	timeout = time.Minute
	// fillBatch is the number of summaries in one version of the filling, and fillMetrics the metrics that they share.
	fillBatch, fillMetrics = 400, 3000
)

// Config says what to measure. A zero leaves a part out.
type Config struct {
	URL, Token string
	Fill       int           // summaries to pin first, which stay
	Idle       time.Duration // length of the window in which costs are measured
	Versions   int           // to time
	Summaries  int           // that each of those adds
	Quiet      time.Duration // from a version until the nodes are asked about it, so that asking does not slow it
	Failover   time.Duration // how long to wait for someone to stop the leader
	Progress   io.Writer
}

// Result is what was measured.
type Result struct {
	Nodes     int       `json:"nodes"`
	Summaries int       `json:"summaries"` // in the plan during the window
	Window    *Window   `json:"window,omitempty"`
	Pushes    []Push    `json:"pushes,omitempty"`
	Failover  *Failover `json:"failover,omitempty"`
}

type bench struct {
	Config
	gateway                      *client.Client
	controllers, gateways, nodes []member
}

// Run measures, and prints each result as it comes. With an error it returns what it had measured before.
func Run(ctx context.Context, cfg Config) (res Result, err error) {
	b := &bench{Config: cfg}
	if b.gateway, err = client.New(client.Config{QueryURLs: []string{cfg.URL}, Token: cfg.Token}); err != nil {
		return res, err
	}
	defer b.close()
	if err = b.discover(ctx); err != nil {
		return res, err
	}
	if err = b.fill(ctx); err != nil {
		return res, err
	}
	if res.Summaries, err = b.gateway.PlanSize(ctx); err != nil {
		return res, err
	}
	res.Nodes = len(b.nodes)
	b.say("%d nodes, %d gateways and %d controllers are up, and the plan has %d summaries.", res.Nodes, len(b.gateways), len(b.controllers), res.Summaries)
	if cfg.Idle > 0 {
		if res.Window, err = b.watch(ctx); err != nil {
			return res, err
		}
	}
	for range cfg.Versions {
		push, err := b.push(ctx)
		if err != nil {
			return res, err
		}
		res.Pushes = append(res.Pushes, push)
	}
	if cfg.Failover > 0 {
		res.Failover, err = b.failover(ctx)
	}
	return res, err
}

func (b *bench) say(format string, args ...any) { fmt.Fprintf(b.Progress, format+"\n", args...) }

// fill pins summaries like those of dashboards: an hour of one job's series of some metric.
func (b *bench) fill(ctx context.Context) error {
	for from := 0; from < b.Fill; from += fillBatch {
		var leaves []string
		for i := from; i < min(from+fillBatch, b.Fill); i++ {
			leaves = append(leaves, fmt.Sprintf(`sum by (route) (rate(bench_filler_%d_total{job="service-%d",cluster="west"}[1m]))`, i%fillMetrics, i/fillMetrics))
		}
		if _, err := b.steer(ctx, "pin", leaves); err != nil {
			return err
		}
	}
	return nil
}

// freshLeaves returns leaves that no plan has had.
func freshLeaves(n int) (leaves []string) {
	run := rand.Text()[:8]
	for i := range n {
		leaves = append(leaves, fmt.Sprintf(`sum by (route) (rate(bench_%s_%d_total{pod="web-%s"}[1m]))`, run, i, rand.Text()[:10]))
	}
	return leaves
}

// steer has the planner pin or unpin summaries, and returns the version that did it.
func (b *bench) steer(ctx context.Context, op string, leaves []string) (uint64, error) {
	end := time.Now().Unix() / 60 * 60
	form := url.Values{
		"step":  {"15"},
		"start": {strconv.FormatInt(end-3600, 10)}, "end": {strconv.FormatInt(end, 10)},
	}
	for some := range slices.Chunk(leaves, fillBatch) {
		form.Add("query", strings.Join(some, " or "))
	}
	var event struct{ Version uint64 }
	err := retry(ctx, watchEvery, func() error { return b.gateway.Post(ctx, "/api/v1/admin/plan/"+op, form, &event) })
	return event.Version, err
}

// retry tries until there is no error, or one that waiting will not cure.
func retry(ctx context.Context, pause time.Duration, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if err == nil || !client.Retryable(err) || time.Since(began) > timeout || !client.SleepUntil(ctx, time.Now().Add(pause)) {
			return err
		}
	}
}
