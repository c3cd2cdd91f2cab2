package cli

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

// stalledPolls in a row, a second apart, must show that only an operator can help before the command stops waiting.
// That outlasts two of the leader's forecasts.
const stalledPolls = 12

type decommissionCmd struct {
	remote
	Member     cluster.ID `arg:"" help:"The id that status shows."`
	Gone       bool       `env:"-" xor:"how" help:"Confirm that the node is gone for good, which writing off most of a shard's nodes needs. If they are only paused or cut off, answers can be stale and samples lost."`
	ShareZones bool       `env:"-" xor:"how" help:"Go on although the node's zone has no room for its shards. They then have two copies in another zone, and are down without it."`
	Replaced   bool       `env:"-" xor:"how" help:"Keep the node, and only confirm that its old process has ended, so that the one which waits with its id may join. If the old one still runs, answers can be stale."`
}

func (cmd decommissionCmd) Run(c console) error {
	var st controlapi.ClusterStatus
	form := url.Values{
		"id":          {string(cmd.Member)},
		"gone":        {strconv.FormatBool(cmd.Gone)},
		"share_zones": {strconv.FormatBool(cmd.ShareZones)},
		"replaced":    {strconv.FormatBool(cmd.Replaced)},
	}
	if _, err := cmd.fetch(c, http.MethodPost, "/api/v1/admin/decommission", form, &st); err != nil {
		return err
	}
	if cmd.Replaced {
		return cmd.print(c, st, func(s *sheet) { s.line("The old process of %s is written off, and the new one may join.", cmd.Member) })
	}
	if endsThirdZone(cmd.Member, st.Members) {
		fmt.Fprintln(c.err, "only two zones will be left, so each shard gets two copies in one, until a third zone has nodes again")
	}
	st, err := cmd.watch(c, st)
	if err != nil {
		return err
	}
	return cmd.print(c, st, func(s *sheet) { s.line("%s has left the cluster.", cmd.Member) })
}

// endsThirdZone reports whether the nodes that stay are in two zones, and the leaving one is in another.
func endsThirdZone(leaving cluster.ID, members []controlapi.MemberStatus) bool {
	var ending string
	staying := map[string]bool{}
	for _, m := range members {
		switch {
		case m.ID == leaving:
			ending = m.Zone
		case m.Role == cluster.Node && m.State != cluster.Leaving && !m.WrittenOff:
			staying[cmp.Or(m.Zone, string(m.ID))] = true // a node with no zone is its own
		}
	}
	return ending != "" && !staying[ending] && len(staying) == 2
}

// watch shows the member's progress, and returns the fleet once it has left.
func (cmd decommissionCmd) watch(c console, st controlapi.ClusterStatus) (controlapi.ClusterStatus, error) {
	var (
		first   = st
		shown   string
		stalled int
	)
	for {
		i := slices.IndexFunc(st.Members, func(m controlapi.MemberStatus) bool { return m.ID == cmd.Member })
		// A gateway or a controller that has just started may have no map, or an old one.
		sameCluster := first.Cluster == "" || st.Cluster == first.Cluster
		current := st.Leader != "" && sameCluster && st.MapVersion >= max(first.MapVersion, 1)
		switch {
		case i < 0 && current:
			return st, nil
		case i < 0:
		case st.Members[i].Role == cluster.Gateway:
			// A gateway is out once the request is taken. It may be the one at --url, which then answers no more.
			st.Members = slices.Delete(st.Members, i, i+1)
			return st, nil
		case current && st.Members[i].Role == cluster.Node && st.Members[i].State == cluster.Up:
			return st, fault.Refused("%s stays, because too few other nodes can take its shards; add a node, and give this command again", cmd.Member)
		case leavingText(st.Members[i], st.Members) != shown:
			shown = leavingText(st.Members[i], st.Members)
			fmt.Fprintln(c.err, printable(shown))
		}
		stalled++
		if cause := stallOf(cmd.Member, st); cause == "" {
			stalled = 0
		} else if stalled >= stalledPolls {
			return st, fault.Refused("%s goes on leaving, but %s", cmd.Member, cause)
		}
		if !pulse.Sleep(c, time.Second) {
			return st, fmt.Errorf("stopped watching; %s goes on leaving", cmd.Member)
		}
		st = controlapi.ClusterStatus{}
		if _, err := cmd.fetch(c, http.MethodGet, clusterPath, nil, &st); err != nil {
			return st, err
		}
	}
}

// leavingText says how far a member has got, and what may hold it up.
func leavingText(leaving controlapi.MemberStatus, all []controlapi.MemberStatus) string {
	if leaving.Role != cluster.Node {
		return fmt.Sprintf("waiting for %s to leave", leaving.ID)
	}
	text := fmt.Sprintf("%d shards left on %s", leaving.Shards, leaving.ID)
	if leaving.State == cluster.Down && !leaving.WrittenOff {
		return text + ", which has gone down; some may wait for it, so if it is gone for good, give this command again"
	}
	for _, m := range all {
		if m.Role == cluster.Node && m.State == cluster.Down && !m.WrittenOff {
			return fmt.Sprintf("%s; some may wait for %s, which is down", text, m.ID)
		}
	}
	return text
}

// stallOf says what an operator must do before a node can leave, or returns "" if that only takes time.
func stallOf(leaving cluster.ID, st controlapi.ClusterStatus) string {
	members := map[cluster.ID]cluster.Member{}
	for _, m := range st.Members {
		members[m.ID] = m.Member
	}
	up := func(id cluster.ID) bool { return members[id].State != cluster.Down }
	awaited := func(id cluster.ID) bool { return !up(id) && !members[id].WrittenOff }
	var held, moving int
	for _, s := range st.Shards {
		if !s.Has(leaving) && !s.Dropped.Has(leaving) && !slices.Contains(s.Replicas, leaving) {
			continue
		}
		if nodes := slices.Concat(s.InSync, s.Dropped); !s.Quorate(nodes, up) {
			if i := slices.IndexFunc(nodes, awaited); i >= 0 {
				return fmt.Sprintf("shard %d waits for %s; start that node, or if it is gone for good, run `tidemark decommission %[2]s --gone`", s.ID, nodes[i])
			}
			if !slices.ContainsFunc(s.InSync, up) {
				return fmt.Sprintf("shard %d has no copy left to move; see `tidemark accept-loss`", s.ID)
			}
		}
		held++
		if s.Target != nil || !slices.Contains(s.Replicas, leaving) {
			moving++
		}
	}
	if held == 0 || moving > 0 {
		return ""
	}
	for _, m := range st.Members {
		if m.Stuck && m.ID != leaving {
			return fmt.Sprintf("its last %d shards wait for %s, so mend or replace that node: %s", held, m.ID, strings.Join(m.Troubles, "; "))
		}
	}
	if need := st.Headroom.Now; need.Copies > 0 {
		return fmt.Sprintf("no node has room for its last %d shards; %s", held, need.Advice())
	}
	return ""
}
