package gateway

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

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

var downDesc = prometheus.NewDesc("tidemark_members_down",
	"1 for each member that this gateway's map has as down, or as taken out and not decommissioned. 0 for itself.", []string{"id", "id_role"}, nil)

// downMembers is a prometheus.Collector, for a monitor that finds its targets in another way than by discovery.
type downMembers struct {
	self   cluster.ID
	layout func() *cluster.Map
}

func (downMembers) Describe(out chan<- *prometheus.Desc) { out <- downDesc }

func (d downMembers) Collect(out chan<- prometheus.Metric) {
	m := d.layout()
	if m == nil {
		return
	}
	down := map[cluster.ID]cluster.Role{}
	for _, member := range m.Missed() {
		down[member.ID] = member.Role
	}
	for id, member := range m.Members {
		if member.State == cluster.Down {
			down[id] = member.Role
		}
	}
	delete(down, d.self)
	out <- prometheus.MustNewConstMetric(downDesc, prometheus.GaugeValue, 0, string(d.self), string(cluster.Gateway))
	for id, role := range down {
		out <- prometheus.MustNewConstMetric(downDesc, prometheus.GaugeValue, 1, string(id), string(role))
	}
}
