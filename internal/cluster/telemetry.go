package cluster

import "time"

// TelemetryEvery returns how often each node reports to the planner. m may be nil. A report costs the leader a call, and the node a
// look at all its summaries. So a large fleet has fewer reports, and each answers a larger census.
func (m *Map) TelemetryEvery() time.Duration {
	const membersPerSecond, mostSeconds = 200, 4
	if m == nil {
		return time.Second
	}
	return time.Duration(min(1+len(m.Members)/membersPerSecond, mostSeconds)) * time.Second
}
