package gateway

import (
	"maps"
	"net/http"
	"slices"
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
	for _, id := range slices.Sorted(maps.Keys(m.Members)) {
		if member := m.Members[id]; member.HTTP != "" {
			groups = append(groups, targetGroup{[]string{member.HTTP}, map[string]string{
				"instance": string(id), "member_role": string(member.Role), "zone": member.Zone,
			}})
		}
	}
	return groups, nil
}
