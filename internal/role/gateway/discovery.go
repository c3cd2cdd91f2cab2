package gateway

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// targetGroup is an item of Prometheus' HTTP service discovery.
type targetGroup struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// discovery lists every member's /metrics. It includes those that are down, so that their `up` is 0, and it asks no
// controller.
func (a admin) discovery(http.ResponseWriter, *http.Request) (any, error) {
	m := a.agent.Map()
	if m == nil {
		return nil, errNotJoined
	}
	groups := []targetGroup{}
	members := slices.AppendSeq(m.Missed(), maps.Values(m.Members))
	slices.SortFunc(members, func(a, b cluster.Member) int { return cmp.Compare(a.ID, b.ID) })
	for _, member := range members {
		if member.HTTP != "" {
			groups = append(groups, targetGroup{[]string{member.HTTP}, map[string]string{
				"instance": string(member.ID), "member_role": string(member.Role), "zone": member.Zone,
			}})
		}
	}
	return groups, nil
}
