// Package halfpush is the scenario in which the controller dies after a plan version has reached some of the nodes:
// first a version that adds a summary, then one that deletes a summary. It starts its own cluster, writes and queries
// throughout, and fails on any refusal or partial answer, and on any answer that an older summary should have given.
// It also fails unless each push has left some of its metric's shards with the version, and some without.
package halfpush

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/fleet"
)

const timeout = 5 * time.Minute

// Config describes the scenario.
type Config struct {
	Program, Dir string
	Ports        *fleet.Ports
	// Nodes run, and Reach of them get a version before the controller dies.
	Nodes, Reach   int
	Controllers    int // with 3, another takes over by election while the dead one stays down
	Shards, Spread int
	// Hold is how long the controller stays dead.
	Hold     time.Duration
	Progress io.Writer
}

// Push is what became of one interrupted version.
type Push struct {
	Change  string `json:"change"`
	Version uint64 `json:"version"`
	// Reached counts the nodes that had it at the controller's death, and Held those at the end of the hold.
	Reached int `json:"nodes_reached"`
	Held    int `json:"nodes_after_hold"`
	// Listed counts those that /api/v1/cluster showed up and with it, just after Reached was counted.
	Listed int `json:"nodes_listed"`
	// ShardsReached and ShardsBehind count the metric's shards that had the version on a warm replica, and on none, along with Reached.
	ShardsReached int `json:"shards_reached"`
	ShardsBehind  int `json:"shards_behind"`
	// Answers counts those given during the hold, by metric, path and plan version.
	Answers map[string]int `json:"answers"`
	// Finished runs from the controller's restart until every node has the version.
	Finished float64 `json:"seconds_to_finish"`
}

// Result is what the scenario saw. Every answer that it counts was whole.
type Result struct {
	Pushes  []Push `json:"pushes"`
	Answers int    `json:"answers"`
	Writes  int    `json:"writes"`
}

type scenario struct {
	Config
	fleet *fleet.Fleet
	probe *probe
}

// Run conducts the scenario.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	if cfg.Reach < 1 || cfg.Reach >= cfg.Nodes {
		return nil, errors.New("the push must reach at least one node, and not all")
	}
	f, err := fleet.Start(fleet.Config{
		Program: cfg.Program, Dir: cfg.Dir, Ports: cfg.Ports, Controllers: cfg.Controllers, Nodes: cfg.Nodes, Gateways: 1,
		Flags: map[string][]string{"": {"--memory", "1GiB"}, "controller": {
			"--shards", strconv.Itoa(cfg.Shards), "--spread", strconv.Itoa(cfg.Spread),
			"--test-halt-at", "add:" + added + ",delete", "--test-halt-nodes", strconv.Itoa(cfg.Reach),
			"--test-halt-divides", "add=" + added + ";delete=" + deleted,
		}},
		Env: []string{"GOMAXPROCS=2"},
	})
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s := &scenario{Config: cfg, fleet: f}
	if s.probe, err = newProbe("http://"+f.Gateways[0].HTTP, 8*cfg.Spread); err != nil {
		return nil, err
	}
	defer s.probe.Close()
	if err := s.prepare(ctx); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	var probing sync.WaitGroup
	probing.Go(func() { stop(s.probe.run(ctx)) })
	pushes, err := s.conduct(ctx)
	stop(nil)
	probing.Wait()
	return &Result{pushes, s.probe.answers, s.probe.writes}, err
}

func (s *scenario) prepare(ctx context.Context) error {
	for _, p := range s.fleet.All() {
		if err := await(ctx, p.ID+" is ready", func() error { _, err := get(ctx, p, "/-/ready"); return err }); err != nil {
			return err
		}
	}
	fmt.Fprintf(s.Progress, "%d nodes are ready\n", s.Nodes)
	err := await(ctx, "the first write", func() error { return s.probe.write(ctx) })
	for _, metric := range []string{older, deleted} {
		if err == nil {
			err = await(ctx, "a pin", func() error { return s.steer(ctx, "pin", metric) })
		}
		if err == nil {
			err = s.awaitPath(ctx, metric, "summary")
		}
	}
	if err != nil {
		return err
	}
	return s.steer(ctx, "forbid", added) // or the probe's misses would add it before its time
}

func (s *scenario) conduct(ctx context.Context) (pushes []Push, err error) {
	for _, step := range []struct{ change, metric, path string }{{"add", added, "summary"}, {"delete", deleted, "exact"}} {
		op := map[string]string{"add": "allow", "delete": "forbid"}[step.change] // the planner does the rest
		if err := await(ctx, op, func() error { return s.steer(ctx, op, step.metric) }); err != nil {
			return pushes, err
		}
		push, err := s.interrupt(ctx, step.metric)
		if err == nil {
			err = s.awaitPath(ctx, step.metric, step.path)
		}
		if err != nil {
			return pushes, fmt.Errorf("the version that is to %s: %w", step.change, err)
		}
		push.Change = step.change
		fmt.Fprintf(s.Progress, "Version %d (%s) reached %d of %d nodes (the API listed %d), and had %d after %s. The next controller finished in %.1f s. Answers meanwhile: %v\n",
			push.Version, push.Change, push.Reached, s.Nodes, push.Listed, push.Held, s.Hold, push.Finished, push.Answers)
		pushes = append(pushes, push)
	}
	return pushes, nil
}

// interrupt waits for a controller's death, holds, and restarts it.
func (s *scenario) interrupt(ctx context.Context, metric string) (push Push, err error) {
	var dead *fleet.Process
	if err = await(ctx, "a controller dies", func() error {
		i := slices.IndexFunc(s.fleet.Controllers, (*fleet.Process).Exited)
		if i < 0 {
			return errors.New("all are alive")
		}
		dead = s.fleet.Controllers[i]
		return nil
	}); err != nil {
		return push, err
	}
	last := regexp.MustCompile(`middle of a push" version=(\d+).*\s*$`).FindStringSubmatch(dead.Log())
	if last == nil {
		return push, fmt.Errorf("%s died of something else: see %s", dead.ID, dead.LogPath)
	}
	push.Version, _ = strconv.ParseUint(last[1], 10, 64)
	s.probe.takeCounts()
	reached := s.nodesAt(ctx, push.Version)
	push.Reached = len(reached)
	if push.Listed, err = s.listedAt(ctx, push.Version); err != nil {
		return push, err
	}
	if push.ShardsReached, push.ShardsBehind, err = s.countShards(ctx, metric, reached); err != nil {
		return push, err
	}
	client.SleepUntil(ctx, time.Now().Add(s.Hold))
	push.Held, push.Answers = len(s.nodesAt(ctx, push.Version)), s.probe.takeCounts()
	if err := s.checkDivided(push, metric); err != nil {
		return push, err
	}
	if push.Listed < push.Reached || push.Listed > push.Held {
		return push, fmt.Errorf("the API lists %d nodes with version %d, but %d had it before and %d after", push.Listed, push.Version, push.Reached, push.Held)
	}

	began := time.Now()
	if err := dead.Start(); err != nil {
		return push, err
	}
	err = await(ctx, "the push is finished", func() error {
		if n := len(s.nodesAt(ctx, push.Version)); n < s.Nodes {
			return fmt.Errorf("%d nodes have version %d", n, push.Version)
		}
		return nil
	})
	push.Finished = time.Since(began).Seconds()
	return push, err
}

// nodesAt asks the nodes themselves which of them use a version, or a later one.
func (s *scenario) nodesAt(ctx context.Context, version uint64) (ids []string) {
	for _, p := range s.fleet.Nodes {
		text, _ := get(ctx, p, "/metrics") // one that does not answer does not count
		if m, _ := client.ParseMetrics(text); m["tidemark_member_plan_version"] >= float64(version) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

// listedAt counts those nodes by the gateway's word.
func (s *scenario) listedAt(ctx context.Context, version uint64) (n int, err error) {
	members, err := s.probe.Members(ctx)
	for _, m := range members {
		if m.Role == "node" && m.State == "up" && m.PlanVersion != nil && *m.PlanVersion >= version {
			n++
		}
	}
	return n, err
}

func (s *scenario) steer(ctx context.Context, op, metric string) error {
	form := url.Values{"query": {exprOf(metric)}}
	_, err := call(ctx, http.MethodPost, s.fleet.Gateways[0], "/api/v1/admin/plan/"+op+"?"+form.Encode())
	return err
}

func (s *scenario) awaitPath(ctx context.Context, metric, path string) error {
	return await(ctx, metric+" takes the path "+path, func() error {
		a, err := s.probe.Query(ctx, client.Query{Expr: exprOf(metric), End: time.Now().UnixMilli()}, false)
		if err == nil && a.Path != path {
			return errors.New("it takes the path " + a.Path)
		}
		return err
	})
}

func get(ctx context.Context, p *fleet.Process, path string) ([]byte, error) {
	return call(ctx, http.MethodGet, p, path)
}

func call(ctx context.Context, method string, p *fleet.Process, path string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, method, "http://"+p.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		err = &client.StatusError{Code: resp.StatusCode, Text: string(body)}
	}
	return body, err
}

// await retries until try succeeds.
func await(ctx context.Context, what string, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		switch {
		case err == nil:
			return nil
		case time.Since(began) > timeout:
			return fmt.Errorf("gave up waiting for %q: %w", what, err)
		case !client.SleepUntil(ctx, time.Now().Add(200*time.Millisecond)):
			return context.Cause(ctx)
		}
	}
}
