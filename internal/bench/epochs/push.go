package epochs

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	planVersion, planAge = "tidemark_member_plan_version", "tidemark_member_plan_age_seconds"
	leaderVersion        = "tidemark_controller_plan_version"
	raftTerm             = "tidemark_controller_raft_term"
	// slowReading is the round trip above which a member is read again, up to rereads times, for a closer bound.
	slowReading, rereads = 50 * time.Millisecond, 2
)

// Push is one version's way from the start of its commit to its use on each node and gateway.
type Push struct {
	Version uint64  `json:"version"`
	Seconds Spread  `json:"seconds"`       // upper bounds
	AtLeast float64 `json:"last_at_least"` // the lower bound of Seconds.Max
	Last    string  `json:"last_member"`
	// LeaderCores runs from before the version until the members are asked about it.
	LeaderCores float64 `json:"leader_cores"`
}

func (b *bench) push(ctx context.Context) (Push, error) {
	lead, before, err := leader(ctx, b.controllers)
	if err != nil {
		return Push{}, err
	}
	leaves := freshLeaves(b.Summaries)
	version, err := b.steer(ctx, "pin", leaves)
	if err != nil {
		return Push{}, err
	}
	return b.follow(ctx, lead, before, version, leaves)
}

// follow times a version that pinned some leaves, and then unpins them, so that they go when they have lain unused.
func (b *bench) follow(ctx context.Context, lead member, before reading, version uint64, leaves []string) (Push, error) {
	client.SleepUntil(ctx, time.Now().Add(b.Quiet))
	after, err := lead.read(ctx)
	if err != nil {
		return Push{}, err
	}
	if after.values[raftTerm] != before.values[raftTerm] || after.values["tidemark_controller_leader"] != 1 {
		return Push{}, fmt.Errorf("the controllers held an election during the push of version %d", version)
	}
	if now := uint64(after.values[leaderVersion]); now != version {
		return Push{}, fmt.Errorf("version %d followed version %d too soon for that one to be timed", now, version)
	}
	members := slices.Concat(b.nodes, b.gateways)
	readings, err := readAll(ctx, members, uses(version))
	if err != nil {
		return Push{}, err
	}
	push := Push{Version: version, LeaderCores: costsOf([]reading{before}, []reading{after}).Cores.Max}
	firstCommit, lastCommit := after.moment("tidemark_controller_plan_age_seconds")
	slowest := 0.0
	push.Seconds = spreadOf(len(members), func(i int) float64 {
		earliest, latest := narrow(ctx, members[i], readings[i]).moment(planAge)
		if readings[i].values[planVersion] == float64(version) { // a later version's time is still an upper bound
			push.AtLeast = max(push.AtLeast, earliest.Sub(lastCommit).Seconds())
		}
		took := latest.Sub(firstCommit).Seconds()
		if took > slowest {
			slowest = took
			push.Last = members[i].id
		}
		return took
	})
	b.say("Version %d was in use everywhere after %.3f to %.3f s (median %.3f, p99 %.3f, last %s). The leader used %.2f cores meanwhile.",
		version, push.AtLeast, push.Seconds.Max, push.Seconds.Median, push.Seconds.P99, push.Last, push.LeaderCores)
	if version, err = b.steer(ctx, "unpin", leaves); err == nil {
		client.SleepUntil(ctx, time.Now().Add(b.Quiet))
		_, err = readAll(ctx, members, uses(version))
	}
	return push, err
}

func uses(version uint64) func(reading) error {
	return func(r reading) error {
		if v := r.values[planVersion]; !(v >= float64(version)) { // it may be NaN
			return fmt.Errorf("it uses plan version %v, not %d", v, version)
		}
		return nil
	}
}

// narrow replaces a slow reading by a quicker one of the same version.
func narrow(ctx context.Context, mb member, r reading) reading {
	for i := 0; i < rereads && r.received.Sub(r.sent) > slowReading; i++ {
		next, err := mb.read(ctx)
		if err == nil && next.values[planVersion] == r.values[planVersion] && next.received.Sub(next.sent) < r.received.Sub(r.sent) {
			r = next
		}
	}
	return r
}
