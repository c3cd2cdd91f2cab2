package cli

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

type decommissionCmd struct {
	remote
	Member   cluster.ID `arg:"" help:"The id that status shows."`
	Replaced bool       `env:"-" help:"Keep the node, and only confirm that its old process has ended, so that the one which waits with its id may join. If the old one still runs, answers can be stale."`
}

func (cmd decommissionCmd) Run(c console) error {
	var st controlapi.ClusterStatus
	form := url.Values{"id": {string(cmd.Member)}}
	if cmd.Replaced {
		form.Set("replaced", "true")
	}
	if _, err := cmd.fetch(c, http.MethodPost, "/api/v1/admin/decommission", form, &st); err != nil {
		return err
	}
	if cmd.Replaced {
		return cmd.print(c, st, func(s *sheet) { s.line("The old process of %s is written off, and the new one may join.", cmd.Member) })
	}
	left := func(s *sheet) { s.line("%s has left the cluster.", cmd.Member) }
	for first, shown := st, ""; ; {
		i := slices.IndexFunc(st.Members, func(m controlapi.MemberStatus) bool { return m.ID == cmd.Member })
		// A gateway is out once the request is taken. It may be the one at --url, which then answers no more.
		if i >= 0 && st.Members[i].Role == cluster.Gateway {
			st.Members = slices.Delete(st.Members, i, i+1)
			return cmd.print(c, st, left)
		}
		// A gateway or a controller that has just started may have no map, or an old one.
		current, line := st.Leader != "" && (first.Cluster == "" || st.Cluster == first.Cluster) && st.MapVersion >= max(first.MapVersion, 1), shown
		switch {
		case current && i < 0:
			return cmd.print(c, st, left)
		case current && st.Members[i].Role == cluster.Node && st.Members[i].State == cluster.Up:
			return fault.Refused("%s stays, because too few other nodes can take its shards; add a node, and give this command again", cmd.Member)
		case i >= 0:
			line = leavingText(st.Members[i], st.Members)
		}
		if line != shown {
			fmt.Fprintln(c.err, printable(line))
			shown = line
		}
		if !pulse.Sleep(c, time.Second) {
			return fmt.Errorf("stopped watching; %s goes on leaving", cmd.Member)
		}
		st = controlapi.ClusterStatus{}
		if _, err := cmd.fetch(c, http.MethodGet, clusterPath, nil, &st); err != nil {
			return err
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
		if m.ID != leaving.ID && m.Role == cluster.Node && m.State == cluster.Down {
			return fmt.Sprintf("%s; some may wait for %s, which is down, until it is back or --rebuild-after has passed", text, m.ID)
		}
	}
	return text
}
