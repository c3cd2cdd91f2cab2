package epochs

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// Window is what the members cost while the benchmark left them alone. It includes one scrape of each.
type Window struct {
	Seconds  float64 `json:"seconds"`
	Leader   Costs   `json:"leader"`
	Gateways Costs   `json:"gateways"`
	Nodes    Costs   `json:"nodes"`
	// These count from the start of the cluster, or for Moves and MarkedDown from that of the leader's process.
	Elections   float64 `json:"elections"`
	MapVersions float64 `json:"map_versions"`
	Moves       float64 `json:"moves"`
	MarkedDown  float64 `json:"marked_down"`
}

// Costs describes the members of one role.
type Costs struct {
	Cores       Spread `json:"cores"`
	ResidentMB  Spread `json:"resident_mb"`
	Frames      Spread `json:"received_frames_per_second"`
	Connections Spread `json:"open_connections"`
	Accepted    Spread `json:"accepted_connections_since_start"`
	Dials       Spread `json:"dials_since_start"`
}

func (b *bench) watch(ctx context.Context) (*Window, error) {
	lead, _, err := leader(ctx, b.controllers)
	if err != nil {
		return nil, err
	}
	members := slices.Concat([]member{lead}, b.gateways, b.nodes)
	before, err := readAll(ctx, members, nil)
	if err != nil {
		return nil, err
	}
	client.SleepUntil(ctx, time.Now().Add(b.Idle))
	after, err := readAll(ctx, members, nil)
	if err != nil {
		return nil, err
	}
	nodes, now := 1+len(b.gateways), after[0].values
	w := &Window{
		Seconds: b.Idle.Seconds(),
		Leader:  costsOf(before[:1], after[:1]), Gateways: costsOf(before[1:nodes], after[1:nodes]), Nodes: costsOf(before[nodes:], after[nodes:]),
		Elections:   now["tidemark_controller_raft_term"] - 1, // a new group starts in term 1
		MapVersions: now["tidemark_controller_map_version"],
		Moves:       now["tidemark_controller_moves_total"], MarkedDown: now["tidemark_controller_marked_down_total"],
	}
	b.say("Over %s (median / most / sum):", b.Idle)
	b.sayCosts("leader", w.Leader)
	b.sayCosts("gateways", w.Gateways)
	b.sayCosts("nodes", w.Nodes)
	b.say("So far: %.0f elections, %.0f map versions, %.0f shard moves, %.0f members marked down.", w.Elections, w.MapVersions, w.Moves, w.MarkedDown)
	return w, nil
}

func costsOf(before, after []reading) Costs {
	rate := func(name string) Spread {
		return spreadOf(len(after), func(i int) float64 {
			return (after[i].values[name] - before[i].values[name]) / after[i].received.Sub(before[i].received).Seconds()
		})
	}
	level := func(name string, unit float64) Spread {
		return spreadOf(len(after), func(i int) float64 { return after[i].values[name] / unit })
	}
	return Costs{
		Cores: rate("process_cpu_seconds_total"), ResidentMB: level("process_resident_memory_bytes", 1e6),
		Frames: rate("tidemark_rpc_received_frames_total"), Connections: level("tidemark_rpc_open_connections", 1),
		Accepted: level("tidemark_rpc_accepted_connections_total", 1), Dials: level("tidemark_rpc_dials_total", 1),
	}
}

func (b *bench) sayCosts(role string, c Costs) {
	b.say("  %-8s  cores %.4f / %.4f / %.2f   resident MB %.0f / %.0f   frames a second %.1f / %.1f   connections open %.0f / %.0f, accepted %.0f / %.0f, dialled %.0f / %.0f",
		role, c.Cores.Median, c.Cores.Max, c.Cores.Sum, c.ResidentMB.Median, c.ResidentMB.Max, c.Frames.Median, c.Frames.Max,
		c.Connections.Median, c.Connections.Max, c.Accepted.Median, c.Accepted.Max, c.Dials.Median, c.Dials.Max)
}
