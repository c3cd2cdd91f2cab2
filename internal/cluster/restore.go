package cluster

import (
	"time"

	"harborline.example/tidemark/internal/cluster/placement"
)

// A restore replaces the shards of an empty cluster by those in a bucket. First the cluster is Closed: primaries acknowledge no
// write, so a shard that is found empty stays so. Then one map gives every shard a view with a Seed.

// Restore describes the one restore that a cluster can have. The zero value is none.
type Restore struct {
	// Attempt is set while the cluster is closed, which ends by itself once Map.Clock passes ClosedUntil.
	Attempt     string `json:"attempt,omitempty"`
	ClosedUntil int64  `json:"closed_until,omitempty"`
	// Origin is set once the restore has begun.
	Origin Origin `json:"origin,omitzero"`
}

// Closed reports whether writes are refused, so that a restore can begin.
func (r *Restore) Closed() bool { return r.Attempt != "" }

// Origin describes what a bucket has of a cluster.
type Origin struct {
	URL string `json:"url"`
	// Lineage names the cluster in which the shards began.
	Lineage string `json:"lineage"`
	// TakenOver says that the bucket is now this cluster's own, so that samples which were only there can stay there.
	TakenOver bool `json:"taken_over,omitempty"`
	// Through is the time before which every acknowledged write is in it.
	Through int64 `json:"complete_through_ms"`
	Samples int64 `json:"samples"`
	Bytes   int64 `json:"bytes"`
	// Skipped counts the damaged objects that an operator has given up. Through does not hold for their shards.
	Skipped int `json:"skipped_objects,omitempty"`
}

// Settings is the part of a map that a restored cluster takes over.
type Settings struct {
	Layout        placement.Layout `json:"layout"`
	Clock         int64            `json:"clock"`
	Floor         int64            `json:"floor"`
	Retention     int64            `json:"retention"`
	DefaultTenant string           `json:"default_tenant"`
	// NeedsBucket is Bucket.Needed.
	NeedsBucket bool     `json:"needs_bucket,omitempty"`
	Lowering    Lowering `json:"lowering,omitzero"`
}

// Settings returns those of m.
func (m *Map) Settings() Settings {
	return Settings{
		Layout: m.Layout, Clock: m.Clock, Floor: m.Floor, Retention: m.Retention,
		DefaultTenant: m.DefaultTenant, NeedsBucket: m.Bucket.Needed, Lowering: m.Lowering,
	}
}

// Inherit gives m the settings of a saved cluster, but for a longer retention that a flag or a command asks for. The time since then
// counts as downtime, so nothing expires at once.
func (m *Map) Inherit(s Settings) {
	asked := m.askedRetention()
	m.SetRetention(time.Duration(max(s.Retention, asked))*time.Millisecond, 0)
	if to := max(s.Lowering.To, asked); s.Lowering.To > 0 && to < m.Retention {
		m.Lowering = Lowering{To: to, Due: s.Lowering.Due}
	}
	m.DefaultTenant = s.DefaultTenant
	m.Bucket.Needed = m.Bucket.Needed || (s.NeedsBucket && m.Restore.Origin.TakenOver)
	m.Clock = s.Clock
	m.Floor = s.Floor
	m.Founded = 0
	m.Doubt = 0
	m.Rewinds++
}

// askedRetention returns the longest retention that an operator has given this cluster, or 0 if it only has the default.
func (m *Map) askedRetention() (asked int64) {
	if m.Retention != DefaultRetention.Milliseconds() {
		asked = m.Retention
	}
	if m.Lowering.To > 0 {
		asked = m.Lowering.To
	}
	for _, mb := range m.Members {
		asked = max(asked, mb.RetentionFlag)
	}
	return asked
}

// A Seed names what the members of a view load from the Origin of a restore. It is immutable.
type Seed struct {
	Manifest uint64 `json:"manifest"`
	// Skipped are the damaged objects that an operator has given up.
	Skipped []string `json:"skipped,omitempty"`
	// At is the manifest's position, in a View.Fallback that skips objects or a former bucket.
	At Position `json:"at!,omitzero"`
}

// SetFallback makes a view that GivesUp start from less than the bucket's head. Manifest 0 stands for nothing.
// A copy that lacks objects must not pass for one that has them. So each member ends it with an entry of the epoch LastFresh,
// which no other log has, and deletions are repeated from the manifest's own position.
func (v *View) SetFallback(seed Seed) {
	v.Fallback = &seed
	if len(seed.Skipped) == 0 {
		return
	}
	v.LastFresh = max(v.Epoch, seed.At.Epoch) + 1
	v.Epoch = v.LastFresh + 1
	if !v.Redoing() || seed.At.Compare(v.Resumed) < 0 {
		v.Resumed = seed.At
	}
}

// SetSeed makes a view that GivesUp start from a saved log, which ends in an epoch. Each member ends its copy with entries of
// the epoch of Base, which no other log has. So only a member that has loaded this very seed can lead.
func (v *View) SetSeed(seed Seed, savedEpoch uint32) {
	v.LastFresh = max(v.Epoch, savedEpoch) + 1
	v.Base = Position{Epoch: v.LastFresh}
	v.Epoch = v.LastFresh + 1
	v.Resumed = Position{}
	v.Seed = &seed
}
