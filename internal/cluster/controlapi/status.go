package controlapi

import (
	"encoding/json"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// ClusterStatus is the fleet as GET /api/v1/cluster shows it.
type ClusterStatus struct {
	Cluster       string           `json:"cluster"`
	Leader        cluster.ID       `json:"leader"` // empty if no controller answered, and the rest is from the last map and the members
	Note          string           `json:"note,omitempty"`
	MapVersion    uint64           `json:"map_version"`
	PlanVersion   uint64           `json:"plan_version"`
	Layout        placement.Layout `json:"layout"`
	Copies        int              `json:"copies"`
	Floor         int64            `json:"floor"`
	Clock         int64            `json:"clock"`
	Retention     int64            `json:"retention_ms"`
	Lowering      cluster.Lowering `json:"lowering,omitzero"`
	DefaultTenant string           `json:"default_tenant,omitempty"`
	IgnoredFlags  []string         `json:"ignored_flags,omitempty"` // one sentence each
	Counting      bool             `json:"counting,omitempty"`      // some shard has not reported its series, so sums of those are too low
	Headroom      cluster.Headroom `json:"headroom,omitzero"`       // only from a leader
	Members       []MemberStatus   `json:"members"`
	Missed        []cluster.Member `json:"missed,omitempty"` // taken out for being down, and not decommissioned
	Shards        []ShardStatus    `json:"shards"`
	cluster.Levels
	Widening
	// Waits say why some shards wait, where that is no member's own trouble and no node is missing.
	Waits []string `json:"waits,omitempty"`
	// Outage is looked for only with probe=true.
	Outage *Outage `json:"outage,omitempty"`
}

// Outage is the shards that fail, as one gateway finds by asking them.
type Outage struct {
	Shards     []cluster.ShardID `json:"shards"`               // that take no writes
	Unreadable []cluster.ShardID `json:"unreadable,omitempty"` // those of them that answer no reads either
	Missing    []cluster.ID      `json:"missing,omitempty"`    // their nodes that neither the leader nor the gateway hears
	Metrics    []string          `json:"metrics,omitempty"`    // that use the shards, as far as the other nodes know; none if all shards fail
}

// Short counts the shards that have fewer live replicas in sync than the cluster keeps.
func (st *ClusterStatus) Short() (n int) {
	live := map[cluster.ID]bool{}
	for _, m := range st.Members {
		live[m.ID] = m.State != cluster.Down
	}
	for _, s := range st.Shards {
		if len(slices.DeleteFunc(slices.Clone(s.InSync), func(id cluster.ID) bool { return !live[id] })) < st.Copies {
			n++
		}
	}
	return n
}

// MemberStatus is one member's line.
type MemberStatus struct {
	cluster.Member
	PlanVersion    uint64   `json:"plan_version"`
	VersionUnknown bool     `json:"plan_version_unknown,omitempty"`    // it is catching up, or has not been heard
	Remembered     bool     `json:"plan_version_remembered,omitempty"` // likewise, but it had got this far before
	Forked         bool     `json:"forked,omitempty"`                  // its plan has another history than the controller's
	Shards         int      `json:"shards"`                            // that it holds in sync
	Series         int64    `json:"series"`                            // live, in those
	Warming        int      `json:"warming"`                           // shards whose summaries it is still computing, after a start or a move
	DownFor        int64    `json:"down_for_ms,omitempty"`             // for which leaders have listened for it in vain
	Stuck          bool     `json:"stuck,omitempty"`                   // it has not managed to copy its shards, and is given no more for now
	Troubles       []string `json:"troubles,omitempty"`                // in its own words, for an operator to act on
	Notices        []string `json:"notices,omitempty"`                 // likewise, but no fault of its own, such as a sender at the series limit
}

// SetPlanVersion records a version that is known.
func (s *MemberStatus) SetPlanVersion(v uint64) { s.PlanVersion, s.VersionUnknown = v, false }

// MarshalJSON gives an unknown plan version as null, since 0 would read as a step back.
func (s MemberStatus) MarshalJSON() ([]byte, error) {
	type plain MemberStatus
	out := struct {
		plain
		PlanVersion *uint64 `json:"plan_version"`
	}{plain: plain(s)}
	if !s.VersionUnknown {
		out.PlanVersion = &s.PlanVersion
	}
	return json.Marshal(out)
}

// ShardStatus is one shard's line.
type ShardStatus struct {
	ID cluster.ShardID `json:"id"`
	cluster.View
	Replicas []cluster.ID `json:"replicas"`
	Warm     []cluster.ID `json:"warm"`
	Warming  []cluster.ID `json:"warming,omitempty"` // those of Warm that are up and do not cover its summaries yet
	Target   []cluster.ID `json:"target,omitempty"`
	Readers  []cluster.ID `json:"readers,omitempty"`
	Series   int64        `json:"series"`
	// Keepers divide its summaries among them, and NextKeepers are warming theirs to take over.
	Keepers     []cluster.ID `json:"keepers,omitempty"`
	NextKeepers []cluster.ID `json:"next_keepers,omitempty"`
}

// NoteWarming fills in which replicas are warming, given which are warm.
func (st *ClusterStatus) NoteWarming(m *cluster.Map, warm func(cluster.ID, cluster.ShardID) bool) {
	counts := map[cluster.ID]int{}
	for i := range st.Shards {
		s := &st.Shards[i]
		for _, id := range s.Warm {
			if m.Live(id) && !warm(id, s.ID) {
				s.Warming = append(s.Warming, id)
				counts[id]++
			}
		}
	}
	for i := range st.Members {
		st.Members[i].Warming = counts[st.Members[i].ID]
	}
}

// Uncounted stands for the series of a shard that has not reported them.
const Uncounted = -1

// StatusOf describes a map, which may be nil. loads is the live series of each shard, or nil.
func StatusOf(m *cluster.Map, loads []int64) ClusterStatus {
	st := ClusterStatus{Members: []MemberStatus{}, Shards: []ShardStatus{}}
	if m == nil {
		return st
	}
	st.Cluster, st.MapVersion, st.Layout, st.Copies, st.Floor = m.Cluster, m.Version, m.Layout, m.Copies, m.Floor
	st.Clock, st.Retention, st.Lowering, st.Missed = m.Clock, m.Retention, m.Lowering, m.Missed()
	if m.Cluster != "" { // and not only a list of those who wait for one
		st.DefaultTenant = m.Tenant()
		st.IgnoredFlags = m.IgnoredFlags()
	}
	st.Levels = cluster.Levels{Reached: m.Level(), Target: max(m.Target, m.Level())}
	st.Widened = widenedOf(m)
	held, series := map[cluster.ID]int{}, map[cluster.ID]int64{}
	for i, s := range m.Shards {
		line := ShardStatus{ID: cluster.ShardID(i), View: s.View, Replicas: s.Replicas, Warm: s.Warm, Target: s.Target, Readers: s.Readers}
		line.Keepers = s.Division.IDs()
		line.NextKeepers = s.Handover.IDs()
		if i < len(loads) && loads[i] != Uncounted {
			line.Series = loads[i]
		} else {
			st.Counting = true
		}
		for _, id := range s.View.InSync {
			held[id]++
			series[id] += line.Series
		}
		st.Shards = append(st.Shards, line)
	}
	for _, mb := range slices.Concat(m.WithRole(cluster.Controller), m.WithRole(cluster.Gateway), m.WithRole(cluster.Node)) {
		st.Members = append(st.Members, MemberStatus{Member: mb, VersionUnknown: true, Shards: held[mb.ID], Series: series[mb.ID]})
	}
	return st
}
