package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/wire"
)

// Shard says where one shard should be and where it is.
type Shard struct {
	Unknown wire.Unknown `json:"-"` // see JSON

	Replicas []ID `json:"replicas"` // where the controller wants it; the first is the preferred primary
	Warm     []ID `json:"warm"`     // the holders that keep its summaries
	View     View `json:"view"`
	// Cold are those of Warm that do not cover its summaries yet, such as a replica that has restarted. Gateways ask them last.
	Cold []ID `json:"cold,omitempty"`

	// A move changes one replica at a time, and only the controller reads these. Target is what Replicas will be at
	// the end. Joining is the last of Replicas while it is being filled, before the replica that it replaces goes.
	Target  []ID `json:"target,omitempty"`
	Joining ID   `json:"joining,omitempty"`
	// Rebuilding says that the move replaces a lost replica, and so is called off if that returns first.
	Rebuilding bool `json:"rebuilding,omitempty"`

	// Readers share the reads of a hot shard with its first two replicas. One that is not a replica holds a copy like theirs.
	// None is let go for lack of work before Map.Clock passes ReadersUntil.
	Readers      []ID  `json:"readers,omitempty"`
	ReadersUntil int64 `json:"readers_until,omitempty"`
	// Division says which of Warm keep which summaries. It is nil, and each keeps all, unless the shard has readers or is
	// losing its last. Handover is the division that will follow once its keepers are warm, or nil.
	Division *Division `json:"division,omitempty"`
	Handover *Division `json:"handover,omitempty"`
}

// Holders returns the nodes that should have a copy: the replicas, and then the other readers. The caller must not change it.
func (s *Shard) Holders() []ID {
	holders := slices.Clip(s.Replicas)
	for _, id := range s.Readers {
		if !slices.Contains(holders, id) {
			holders = append(holders, id)
		}
	}
	return holders
}

// Map is the cluster at one version. It is immutable.
type Map struct {
	Unknown wire.Unknown `json:"-"` // see JSON

	Cluster string           `json:"cluster"`
	Version uint64           `json:"version"`
	Layout  placement.Layout `json:"layout"`
	Copies  int              `json:"copies"`
	Floor   int64            `json:"floor"` // samples before this time are past retention
	Members map[ID]Member    `json:"members"`
	Shards  []Shard          `json:"shards"`
	// Grids are those of the widened metrics, by metric. They are only a cache, so a later map may know fewer.
	Grids []*Grid `json:"grids,omitempty"`

	// Tag is random, and tells apart two maps that controllers with different pasts gave the same Version.
	Tag uint64 `json:"tag"`
	// Ballot orders the terms of leadership that wrote maps. A member takes no map of an earlier ballot than its own.
	Ballot Ballot `json:"reign"`
	// Ballots are the latest of those that have led to this map while it had a bucket, oldest first.
	Ballots []Ballot `json:"reigns,omitempty"`
	// Clock is the time that the members' clocks were last trusted to show. Floor follows it.
	Clock int64 `json:"clock"`
	// Founded is what Clock was at first, or 0 once samples may have expired.
	// Rewinds counts how often it was set back, with Floor, since every machine's was ahead then.
	Founded int64 `json:"founded,omitempty"`
	Rewinds int   `json:"rewinds,omitempty"`
	// Led is for how many milliseconds leaders had listened to the fleet when they made this map.
	Led int64 `json:"led,omitempty"`
	Keeping
	// DefaultTenant is the name of the tenant of requests that name none.
	DefaultTenant string   `json:"default_tenant,omitempty"`
	Renaming      Renaming `json:"renaming,omitzero"`
	Bucket        Bucket   `json:"bucket,omitzero"`
	// BucketFolder is the identity of the folder in which a file:// bucket is kept.
	BucketFolder string `json:"bucket_folder,omitempty"`
	// FormerBuckets are the URLs that the cluster has left while Bucket.Needed, oldest first.
	FormerBuckets []string `json:"former_buckets,omitempty"`
	Restore       Restore  `json:"restore,omitzero"`
	Levels
	// KeySecret seeds the keys by which gateways name series to nodes, from level.Grown on. Whoever knows it can make two series
	// share a key, so no client is shown it. Nothing that is stored depends on it.
	KeySecret string `json:"key_secret,omitempty"`
	// Leaving lists the members being decommissioned, up or not. Departed lists the latest of those that are gone,
	// so that one which is started again on its old data folder does not rejoin.
	Leaving  []ID `json:"leaving,omitempty"`
	Departed []ID `json:"departed,omitempty"`
	// Forgotten lists the latest members that were taken out for being down, so that they can still be decommissioned.
	Forgotten []Member `json:"forgotten,omitempty"`
}

// missedFor is how long a forgotten member is shown. Fleets that replace machines all the time never decommission them.
const missedFor = 24 * time.Hour

// Missed returns the forgotten members that an operator should still hear of. One whose address another has taken is replaced.
func (m *Map) Missed() []Member {
	taken := map[string]bool{}
	for _, mb := range m.Members {
		taken[mb.Address] = true
	}
	return slices.DeleteFunc(slices.Clone(m.Forgotten), func(mb Member) bool {
		return taken[mb.Address] || m.Led-mb.DownSince > missedFor.Milliseconds()
	})
}

// Unforget takes a member off Forgotten, and reports whether it was there.
func (m *Map) Unforget(id ID) bool {
	i := slices.IndexFunc(m.Forgotten, func(mb Member) bool { return mb.ID == id })
	if i >= 0 {
		m.Forgotten = slices.Concat(m.Forgotten[:i], m.Forgotten[i+1:])
	}
	return i >= 0
}

// Directory returns what places series, as far as the map knows.
func (m *Map) Directory() Directory { return Directory{layout: m.Layout, grids: m.Grids} }

// Learn returns the map with further grids. It returns m itself if none is new.
func (m *Map) Learn(grids []*Grid) *Map {
	d := m.Directory()
	if !slices.ContainsFunc(grids, d.Lacks) {
		return m
	}
	next := *m
	next.Grids = d.Learn(grids).grids
	return &next
}

// ShardOf returns the shard that holds a series. A request to that shard needs the pins of Directory.ShardOf.
func (m *Map) ShardOf(ls labels.Labels) ShardID {
	id, _ := m.Directory().ShardOf(ls)
	return id
}

// HomeOf returns the shard that holds a metric's metadata.
func (m *Map) HomeOf(metric string) ShardID { return ShardID(m.Layout.HomeOf(metric)) }

// ShardsFor returns, in order, every shard that can hold a series which the matchers select. It is for estimates:
// a request needs the whole Route.
func (m *Map) ShardsFor(ms []*labels.Matcher) []ShardID { return m.Directory().Route(ms).Shards }

// Clone returns a copy whose fields, members and shards may be replaced before it is published. The lists of ids
// inside it are still shared.
func (m *Map) Clone() *Map {
	c := *m
	c.Members, c.Shards = maps.Clone(m.Members), slices.Clone(m.Shards)
	return &c
}

// WithRole returns the members that have a role, ordered by id.
func (m *Map) WithRole(r Role) []Member {
	var out []Member
	for _, mb := range m.Members {
		if mb.Role == r {
			out = append(out, mb)
		}
	}
	slices.SortFunc(out, func(a, b Member) int { return cmp.Compare(a.ID, b.ID) })
	return out
}

// Live reports whether the controller was hearing from a member when it made this map.
func (m *Map) Live(id ID) bool {
	mb, ok := m.Members[id]
	return ok && mb.State != Down
}

// LiveCopies counts the members of a shard's view that are Live.
func (m *Map) LiveCopies(id ShardID) (count int) {
	for _, member := range m.Shards[id].View.InSync {
		if m.Live(member) {
			count++
		}
	}
	return count
}

// CountLive returns how many members of a role are Live.
func (m *Map) CountLive(r Role) (n int) {
	for _, mb := range m.Members {
		if mb.Role == r && mb.State != Down {
			n++
		}
	}
	return n
}

// Involves reports whether a node holds the shard or is meant to.
func (s *Shard) Involves(id ID) bool {
	return slices.Contains(s.Replicas, id) || slices.Contains(s.Readers, id) || slices.Contains(s.View.InSync, id)
}

// Decommissioned is how the error begins with which a departed member is turned away, and exits.
func Decommissioned(id ID) string { return string(id) + " has been decommissioned" }
