// Package bucket is a gateway's side of the bucket, the object storage in which the cluster keeps a backup of each shard. It asks
// the nodes how far they have saved and waits for them (bucket.go), and begins a restore (restore.go). Check is for the command
// line.
//
// Of the members, only nodes touch the bucket, through the subpackages: object is the storage client, chain is the protocol for
// saving a shard, and uploader runs that protocol. See docs/internals/bucket.md.
package bucket

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
)

const (
	callTimeout = 5 * time.Second
	// problemTimeout outlasts a failover.
	problemTimeout         = 45 * time.Second
	firstPoll, longestPoll = 20 * time.Millisecond, 500 * time.Millisecond
	mostProblems           = 5
)

// Control is the gateway's view of the controller.
type Control interface {
	Map() *cluster.Map
	Skew() time.Duration
	Restore(context.Context, controlapi.Restore) error
}

// Cluster is safe for concurrent use.
type Cluster struct {
	Control Control
	Pool    *rpc.Pool
}

// Status says how much of a cluster its bucket has.
type Status struct {
	URL            string `json:"url"` // empty if there is none
	LocalRetention int64  `json:"local_retention_ms,omitempty"`
	// Through is a time before which every acknowledged write is in the bucket. It is absent unless every shard is known to be saved.
	Through    time.Time `json:"complete_through,omitzero"`
	LagSeconds float64   `json:"lag_seconds,omitempty"`
	Shards     int       `json:"shards"`
	// SavedShards, Samples and Bytes are of the shards whose primaries know of a manifest.
	SavedShards int      `json:"saved_shards"`
	Samples     int64    `json:"samples"`
	Bytes       int64    `json:"bytes"`
	Problems    []string `json:"problems,omitempty"`
}

var errNotJoined = fault.Refused("this gateway has not joined the cluster yet")

// Status asks every shard's primary.
func (c Cluster) Status(ctx context.Context) (Status, error) {
	m := c.Control.Map()
	if m == nil {
		return Status{}, errNotJoined
	}
	if m.Bucket.URL == "" {
		return Status{Shards: len(m.Shards)}, nil
	}
	shards := make([]controlapi.ShardSaving, len(m.Shards))
	c.askPrimaries(ctx, m, allShards(m), shards, func(*controlapi.AskSaving, cluster.ShardID) {})
	return c.summarize(m, shards), nil
}

// Sync returns once the bucket has every write that was acknowledged before the call. It waits for uploads however long
// they take, but not for a problem.
func (c Cluster) Sync(ctx context.Context, overwrite bool) (Status, error) {
	m := c.Control.Map()
	if m == nil {
		return Status{}, errNotJoined
	}
	url := m.Bucket.URL
	if url == "" {
		return Status{}, fault.Invalid("the cluster has no bucket; start its controllers with --bucket")
	}
	shards := make([]controlapi.ShardSaving, len(m.Shards))
	wanted := make([]controlapi.Mark, len(m.Shards))
	pending := allShards(m)
	soundAt := time.Now()
	for pause := firstPoll; m.Bucket.URL == url; m = c.Control.Map() {
		c.askPrimaries(ctx, m, pending, shards, func(ask *controlapi.AskSaving, id cluster.ShardID) {
			ask.Mark = ask.Mark || wanted[id].Time == 0
			ask.Wanted[id] = wanted[id]
			ask.Overwrite = overwrite
		})
		pending = slices.DeleteFunc(pending, func(id cluster.ShardID) bool {
			wanted[id] = cmp.Or(wanted[id], shards[id].Now)
			return wanted[id].Time != 0 && shards[id].Saved.Reaches(wanted[id]) && shards[id].Problem == ""
		})
		st := c.summarize(m, shards)
		if len(pending) == 0 {
			return st, requireOneFolder(m, shards)
		}
		if !slices.ContainsFunc(shards, func(s controlapi.ShardSaving) bool { return s.Problem != "" }) {
			soundAt = time.Now()
		}
		if i := slices.IndexFunc(shards, func(s controlapi.ShardSaving) bool { return s.Lasting }); i >= 0 {
			return st, fault.Refused("%s", shards[i].Problem)
		}
		if time.Since(soundAt) > problemTimeout {
			return st, fault.Refused("%d of %d shards are not saved: %s", len(pending), len(shards), st.Problems[0])
		}
		if !pulse.Sleep(ctx, pause) {
			return st, fault.Refused("%d of %d shards are not saved yet", len(pending), len(shards))
		}
		pause = min(2*pause, longestPoll)
	}
	return Status{}, fault.Refused("the cluster's bucket has changed meanwhile")
}

func allShards(m *cluster.Map) (ids []cluster.ShardID) {
	for id := range cluster.ShardID(len(m.Shards)) {
		ids = append(ids, id)
	}
	return ids
}

// askPrimaries fills in the replies for some shards. include adds a shard to the request for its primary.
func (c Cluster) askPrimaries(
	ctx context.Context, m *cluster.Map, ids []cluster.ShardID, replies []controlapi.ShardSaving, include func(*controlapi.AskSaving, cluster.ShardID),
) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	byPrimary := map[cluster.ID][]cluster.ShardID{}
	for _, id := range ids {
		primary := m.Shards[id].View.Primary
		byPrimary[primary] = append(byPrimary[primary], id)
	}
	var calls sync.WaitGroup
	for primary, led := range byPrimary {
		ask := controlapi.AskSaving{Wanted: map[cluster.ShardID]controlapi.Mark{}}
		for _, id := range led {
			include(&ask, id)
		}
		calls.Go(func() {
			reply, _, err := controlapi.Call[controlapi.Saving](ctx, c.Pool, m.Members[primary].Address, controlapi.SavingMethod, controlapi.Encode(ask, nil))
			for _, id := range led {
				saving, leads := reply.Shards[id]
				if err != nil || !leads || reply.URL != m.Bucket.URL {
					saving = controlapi.ShardSaving{Problem: fmt.Sprintf("%s does not say how far its shards are saved", primary)}
				} else if ask.Mark && saving.Now.Time == 0 {
					saving.Problem = cmp.Or(saving.Problem, fmt.Sprintf("%s does not hear the other replicas of its shards", primary))
				}
				replies[id] = saving
			}
		})
	}
	calls.Wait()
}

func (c Cluster) summarize(m *cluster.Map, shards []controlapi.ShardSaving) Status {
	st := Status{URL: m.Bucket.URL, LocalRetention: m.Bucket.LocalRetention, Shards: len(shards)}
	now := time.Now().Add(c.Control.Skew()).UnixMilli()
	through := now
	for _, s := range shards {
		through = min(through, s.Saved.Time)
		if s.Saved.Time != 0 {
			st.SavedShards++
		}
		st.Samples += s.Samples
		st.Bytes += s.Bytes
		if s.Problem != "" && len(st.Problems) < mostProblems && !hasProblem(st.Problems, s.Problem) {
			st.Problems = append(st.Problems, s.Problem)
		}
	}
	if err := requireOneFolder(m, shards); err != nil {
		st.Problems = append(st.Problems, err.Error())
	} else if through != 0 {
		st.Through = time.UnixMilli(through).UTC()
		st.LagSeconds = float64(now-through) / 1000
	}
	return st
}

// requestIDs matches the part of an S3 error that differs for each request.
var requestIDs = regexp.MustCompile(`RequestID: [^,]*, HostID: [^,]*, `)

// hasProblem reports whether a list has a problem already, perhaps from another request.
func hasProblem(list []string, problem string) bool {
	problem = requestIDs.ReplaceAllString(problem, "")
	return slices.ContainsFunc(list, func(listed string) bool { return requestIDs.ReplaceAllString(listed, "") == problem })
}

// requireOneFolder fails if a file:// URL has led two primaries to different folders, as when the folder has been replaced between their saves.
func requireOneFolder(m *cluster.Map, shards []controlapi.ShardSaving) error {
	first := slices.IndexFunc(shards, func(s controlapi.ShardSaving) bool { return s.Folder != "" })
	for id, s := range shards {
		if s.Folder != "" && s.Folder != shards[first].Folder {
			return fault.Refused("%s has saved shard %d in another folder than %s has shard %d; mount the same file system on every node, and run `tidemark bucket sync`",
				m.Shards[id].View.Primary, id, m.Shards[first].View.Primary, first)
		}
	}
	return nil
}
