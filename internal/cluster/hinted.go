package cluster

import "harborline.example/tidemark/internal/cluster/placement"

// MayHaveHints reports whether the cluster may ever have had placement.HintNodes nodes, so that gateways may rely on the news.
// It counts former nodes too, and errs towards true: Departed does not tell nodes from other members.
func (m *Map) MayHaveHints() bool {
	nodes := len(m.Departed)
	for _, mb := range m.Members {
		if mb.Role == Node {
			nodes++
		}
	}
	for i := range m.Forgotten {
		if m.Forgotten[i].Role == Node {
			nodes++
		}
	}
	return nodes >= placement.HintNodes
}
