package leader

import "harborline.example/tidemark/internal/cluster"

// zoneWaits is how many times Config.RebuildAfter a whole zone is waited for. Its nodes are likely to return with their disks.
// Rebuilding them in the two other zones adds half to the writes of nodes that have its queries already, and all must be copied back.
const zoneWaits = 20

// zoneOutage returns the zone of several nodes that are all down, if only two other zones could take its shards, or else "".
func zoneOutage(m *cluster.Map) string {
	nodes, live := map[string]int{}, map[string]bool{}
	for id, mb := range m.Members {
		if mb.Role == cluster.Node {
			nodes[mb.Zone]++
			live[mb.Zone] = live[mb.Zone] || m.Live(id)
		}
	}
	if len(nodes) != 3 || nodes[""] > 0 {
		return ""
	}
	outage := ""
	for zone, count := range nodes {
		switch {
		case live[zone]:
		case outage != "" || count < 2:
			return ""
		default:
			outage = zone
		}
	}
	return outage
}

func inOutage(mb cluster.Member, outage string) bool { return outage != "" && mb.Zone == outage }
