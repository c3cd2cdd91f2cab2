package cli

import (
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// maxListed is how many metrics or nodes a line of status names.
const maxListed = 12

// printOutage says what fails, what for, and how to end that.
func printOutage(s *sheet, st controlapi.ClusterStatus) {
	if o := st.Outage; o != nil {
		s.line("Outage: %s.", describeOutage(st))
		switch {
		case len(o.Shards) == len(st.Shards):
			s.line("Every metric is hit.")
		case len(o.Metrics) > 0:
			s.line("Metrics that are hit (%d): %s", len(o.Metrics), listSome(o.Metrics))
		}
		if len(o.Missing) > 0 {
			s.line("These shards wait for nodes that are down: %s", listSome(o.Missing))
			printRemedy(s, st)
		}
	}
	for _, text := range st.Waits {
		s.line("Waiting: %s", text)
	}
}

func describeOutage(st controlapi.ClusterStatus) string {
	o := st.Outage
	switch len(o.Unreadable) {
	case 0:
		return fmt.Sprintf("%d of %d shards take no writes", len(o.Shards), len(st.Shards))
	case len(o.Shards):
		return fmt.Sprintf("%d of %d shards are down", len(o.Shards), len(st.Shards))
	}
	return fmt.Sprintf("%d of %d shards are down, and %d more take no writes", len(o.Unreadable), len(st.Shards), len(o.Shards)-len(o.Unreadable))
}

func printRemedy(s *sheet, st controlapi.ClusterStatus) {
	if st.Leader == "" {
		s.line("Start those nodes and the controllers. No shard can go on without a node while no controller leads.")
		return
	}
	var toWriteOff []cluster.ID
	nodesUp := 0
	for _, mb := range st.Members {
		if slices.Contains(st.Outage.Missing, mb.ID) && !mb.WrittenOff {
			toWriteOff = append(toWriteOff, mb.ID)
		}
		if mb.Role == cluster.Node && mb.State == cluster.Up {
			nodesUp++
		}
	}
	lost := countLost(st)
	switch {
	case len(toWriteOff) == 0 && lost > 0:
		s.line("Those nodes are written off, and %d shards have no copy left that is in sync. They wait for `tidemark accept-loss`.", lost)
	case len(toWriteOff) == 0:
		s.line("Those nodes are written off, and the shards go on once they have been copied.")
	case nodesUp < st.Copies:
		s.line("Start those nodes. If they are gone for good, add nodes until %d are up, and run:", st.Copies)
	default:
		s.line("Start those nodes. If they are gone for good, run:")
	}
	for _, id := range toWriteOff {
		s.line("  tidemark decommission %s --gone", id)
	}
}

// countLost counts the shards whose in-sync copies are all on the outage's missing nodes.
func countLost(st controlapi.ClusterStatus) (lost int) {
	survives := func(node cluster.ID) bool { return !slices.Contains(st.Outage.Missing, node) }
	for _, shard := range st.Shards {
		if len(shard.InSync) > 0 && !slices.ContainsFunc(shard.InSync, survives) {
			lost++
		}
	}
	return lost
}

// listSome joins the first few names, as in "a, b and 7 more (--json has all)".
func listSome[S ~string](names []S) string {
	var shown []string
	for _, name := range names[:min(len(names), maxListed)] {
		shown = append(shown, string(name))
	}
	text := strings.Join(shown, ", ")
	if len(names) > maxListed {
		text += fmt.Sprintf(" and %d more (--json has all)", len(names)-maxListed)
	}
	return text
}
