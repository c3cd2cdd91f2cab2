// Package cluster names the things that all three roles agree on: members, shards, log positions and the map that says
// who holds what. It has no I/O. A published Map is never changed; a change makes a new one.
package cluster

import "harborline.example/tidemark/internal/wire"

// ID names a member for as long as its data folder lives.
type ID string

// ShardID is an index into Map.Shards.
type ShardID uint32

// Role is what a process does.
type Role string

// The three roles.
const (
	Controller Role = "controller"
	Node       Role = "node"
	Gateway    Role = "gateway"
)

// State is the controller's opinion of a member. Nothing that keeps an answer right depends on it.
type State string

// The states of a member.
const (
	Up      State = "up"
	Down    State = "down"
	Leaving State = "leaving"
)

// Member is one process of the cluster.
type Member struct {
	Unknown wire.Unknown `json:"-"` // see JSON

	ID      ID     `json:"id"`
	Role    Role   `json:"role"`
	Address string `json:"address"`                // where other members reach it
	HTTP    string `json:"http_address,omitempty"` // its health checks and /metrics, and on a gateway the API
	Zone    string `json:"zone,omitempty"`
	PID     int    `json:"pid"`
	State   State  `json:"state"`
	// Started is when the process began, by its own clock. It tells two runs apart where they have one PID, as in a container.
	Started int64 `json:"started_ms,omitempty"`
	// AfterCrash says that the last process in this folder ended without being told to stop.
	AfterCrash bool `json:"after_crash,omitempty"`
	Build
	// Memory is a node's --memory, in bytes. 0.5.0 does not tell it.
	Memory int64 `json:"memory_bytes,omitempty"`
	// Folder tells a node's data folder from any copy of its files, and stays the same across restarts.
	Folder int64 `json:"folder,omitempty"`
	// Network tells a node's network stack from any other, and changes when its machine or container restarts. Only within one does
	// a process that listens at an address show that the last to listen there has ended.
	Network string `json:"network,omitempty"`
	// Fenced is set, to a random number, while another process asks for this one's id and this one may still run. Nodes then take no frames from it.
	Fenced uint32 `json:"shunned,omitempty"`
	// RetentionFlag is the retention that a controller was started with, in milliseconds, if any.
	RetentionFlag int64 `json:"retention_flag_ms,omitempty"`
	// ShardsFlag, SpreadFlag and TenantFlag are likewise its --shards, --spread and --default-tenant.
	ShardsFlag int    `json:"shards_flag,omitempty"`
	SpreadFlag int    `json:"spread_flag,omitempty"`
	TenantFlag string `json:"tenant_flag,omitempty"`
	// BucketFlag and LocalRetentionFlag are its --bucket and --local-retention.
	BucketFlag         string `json:"bucket_flag,omitempty"`
	LocalRetentionFlag int64  `json:"local_retention_flag_ms,omitempty"`
	// ReplicaLabelsFlag is a gateway's --replica-label, joined by commas.
	ReplicaLabelsFlag string `json:"replica_labels_flag,omitempty"`
	// DownSince is when a member that is down was last heard, by the clock of Map.Led.
	DownSince int64 `json:"down_since_ms,omitempty"`
	// WrittenOff says that the operator decommissioned it while it was down, and that it has not been heard since. Shards
	// then take it to hold no lease and no data. One that falls silent while it is leaving may have both.
	WrittenOff bool `json:"written_off,omitempty"`
}

// Displaces reports whether a process may run beside the last that had its id: it is at another address, or it has neither
// that one's folder nor its network.
func (m Member) Displaces(last Member) bool {
	return m.Address != last.Address || (last.Network != "" && m.Network != last.Network && m.Folder != last.Folder)
}

// Fenced lists each Member.Fenced of m, which may be nil.
func (m *Map) Fenced() (marks []uint32) {
	if m == nil {
		return nil
	}
	for _, mb := range m.Members {
		if mb.Fenced != 0 {
			marks = append(marks, mb.Fenced)
		}
	}
	return marks
}
