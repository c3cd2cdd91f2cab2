package bucket

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

const (
	surveyTimeout = 2 * time.Minute
	emptyTimeout  = 15 * time.Second
)

// Progress says how far a restore is.
type Progress struct {
	cluster.Origin
	Shards int `json:"shards"`
	// OpenShards take reads and writes. Done says that all do, and that no node is loading a copy any more.
	OpenShards int  `json:"open_shards"`
	Done       bool `json:"done"`
	// Damage names the objects that keep shards from opening, and Skipping those that this call has given up.
	// Stuck says that nothing but damage is left.
	Damage   []string `json:"damage,omitempty"`
	Skipping []string `json:"skipped,omitempty"`
	Stuck    bool     `json:"stuck,omitempty"`
	// Problem is a failure that may pass.
	Problem string `json:"problem,omitempty"`
}

// Restore begins to fill an empty cluster from a bucket, unless that has begun. The nodes go on by themselves, so call it
// again for its progress.
func (c Cluster) Restore(ctx context.Context, url string, skipDamaged bool) (Progress, error) {
	url, err := object.CleanURL(url)
	if err != nil {
		return Progress{}, fault.Invalid("%w", err)
	}
	m := c.Control.Map()
	if m == nil {
		return Progress{}, errNotJoined
	}
	if m.Restore.Origin.URL == "" {
		if err := c.begin(ctx, m, controlapi.AskSurvey{URL: url, SkipDamaged: skipDamaged}); err != nil {
			return Progress{}, err
		}
		m = c.Control.Map()
	}
	switch origin := m.Restore.Origin.URL; {
	case origin == "": // It has begun, and the map that says so is on its way.
		return Progress{Origin: cluster.Origin{URL: url}, Shards: len(m.Shards)}, nil
	case !object.SamePlace(origin, url):
		return Progress{}, fault.Invalid("this cluster is restored from %s, and a bucket needs a new one", origin)
	}
	return c.progress(ctx, m, skipDamaged)
}

// begin makes every check once before it closes the cluster, so that a mistake holds up no write.
func (c Cluster) begin(ctx context.Context, m *cluster.Map, ask controlapi.AskSurvey) (err error) {
	if err := c.requireEmpty(ctx, ""); err != nil {
		return err
	}
	step := controlapi.Restore{Attempt: rand.Text()}
	step.Survey, err = c.survey(ctx, m, ask)
	if err != nil {
		return err
	}
	take := func(ctx context.Context, s controlapi.RestoreStep) error {
		step.Step = s
		return c.Control.Restore(ctx, step)
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
			defer cancel()
			_ = take(ctx, controlapi.CancelRestore) // Otherwise the leader does it later.
		}
	}()
	if err := take(ctx, controlapi.CloseForRestore); err != nil {
		return err
	}
	if err := c.requireEmpty(ctx, step.Attempt); err != nil {
		return err
	}
	if object.SamePlace(ask.URL, m.Bucket.URL) {
		ask.TakeOver = true
		if step.Survey, err = c.survey(ctx, m, ask); err != nil {
			return err
		}
	}
	return take(ctx, controlapi.BeginRestore)
}

func liveNodes(m *cluster.Map) []cluster.Member {
	return slices.DeleteFunc(m.WithRole(cluster.Node), func(mb cluster.Member) bool { return mb.State == cluster.Down })
}

// survey has some node read the bucket, and checks that the cluster fits.
func (c Cluster) survey(ctx context.Context, m *cluster.Map, ask controlapi.AskSurvey) (controlapi.Survey, error) {
	nodes := liveNodes(m)
	if len(nodes) == 0 {
		return controlapi.Survey{}, fault.Refused("no node is up")
	}
	node := nodes[mathrand.IntN(len(nodes))]
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	s, _, err := controlapi.Call[controlapi.Survey](ctx, c.Pool, node.Address, controlapi.SurveyMethod, controlapi.Encode(ask, nil))
	if err != nil {
		return s, fmt.Errorf("%s, which was asked to read the bucket: %w", node.ID, err)
	}
	if s.Origin.Lineage == m.Cluster {
		return s, fault.Invalid("the bucket holds only what this very cluster has saved; check the URL, and that every node has the mount")
	}
	if s.Settings.Layout != m.Layout {
		return s, fault.Invalid("the saved cluster places its series in another way; found the new one with %s", flagsFor(s.Settings.Layout))
	}
	return s, nil
}

func flagsFor(l placement.Layout) string {
	flags := fmt.Sprintf("--shards %d --spread %d", l.Shards, l.Spread)
	if release := l.Release(); release != "" {
		flags += " --layout-of " + release
	}
	return flags
}

// requireEmpty needs the word of every shard's primary. With an attempt, that word counts only if the primary had closed for it.
func (c Cluster) requireEmpty(ctx context.Context, attempt string) error {
	ctx, cancel := context.WithTimeout(ctx, emptyTimeout)
	defer cancel()
	empty := map[cluster.ShardID]bool{}
	for {
		m := c.Control.Map()
		for _, reply := range c.askLoading(ctx, m) {
			if reply.HasData {
				return fault.Invalid("this cluster already holds samples or rules, which a bucket's would replace; " +
					"restore into a new cluster, and let senders reach it only once the restore has begun")
			}
			if attempt != "" && reply.Attempt != attempt {
				continue
			}
			for _, id := range reply.Empty {
				empty[id] = true
			}
		}
		if len(empty) == len(m.Shards) {
			return nil
		}
		if !pulse.Sleep(ctx, longestPoll/5) {
			return fault.Refused("%d shards have no primary yet", len(m.Shards)-len(empty))
		}
	}
}

func (c Cluster) askLoading(ctx context.Context, m *cluster.Map) map[cluster.ID]controlapi.Loading {
	return controlapi.CallAll[controlapi.Loading](ctx, c.Pool, liveNodes(m), controlapi.LoadingMethod, struct{}{}, callTimeout)
}

func (c Cluster) progress(ctx context.Context, m *cluster.Map, skipDamaged bool) (Progress, error) {
	p := Progress{Origin: m.Restore.Origin, Shards: len(m.Shards)}
	for i := range m.Shards {
		if !m.Shards[i].View.Fresh {
			p.OpenShards++
		}
	}
	busy := 0
	damaged := map[cluster.ShardID]controlapi.LoadFailure{}
	for id, reply := range c.askLoading(ctx, m) {
		busy += reply.Busy
		for _, f := range reply.Failures {
			if f.Damaged {
				damaged[f.Shard] = f
			} else {
				p.Problem = fmt.Sprintf("%s: %s", id, f.Text)
			}
		}
	}
	seeds := map[cluster.ShardID]cluster.Seed{}
	for id, f := range damaged {
		if skipDamaged && f.Remedy != nil {
			seeds[id] = *f.Remedy
			p.Skipping = append(p.Skipping, f.Text)
		} else {
			p.Damage = append(p.Damage, f.Text)
		}
	}
	slices.Sort(p.Damage)
	slices.Sort(p.Skipping)
	p.Done = p.OpenShards == p.Shards && busy == 0
	p.Stuck = len(p.Damage) > 0 && p.OpenShards+len(p.Damage) >= p.Shards
	if len(seeds) == 0 {
		return p, nil
	}
	return p, c.Control.Restore(ctx, controlapi.Restore{Step: controlapi.Reseed, Seeds: seeds})
}
