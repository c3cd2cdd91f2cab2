package leader

import (
	"maps"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// If all of a shard's nodes come back with old disks, the shard must not resume from them. So primaries report what has
// committed, and the leader refuses to resume a shard from a log that ends before the latest report. Later leaders get the
// reports from the Raft log. In case that is lost too, the reports also go into the map, as each view's Base: a tenth of the
// shards each minute.
const recordCommitsOver = 10 // minutes

// commits is what the primaries have reported.
type commits struct {
	latest map[cluster.ShardID]cluster.Position
	// due is recorded a minute after it was read, so that copies of the members' folders from about one moment fit together.
	due    map[cluster.ShardID]cluster.Position
	minute time.Duration
}

func (c *commits) note(reported map[cluster.ShardID]cluster.Position) {
	if c.latest == nil {
		c.latest = map[cluster.ShardID]cluster.Position{}
	}
	for id, pos := range reported {
		if pos.Compare(c.latest[id]) > 0 {
			c.latest[id] = pos
		}
	}
}

// Commits returns the latest reports. The caller logs them with the clock, and gives them to the next term's New.
func (l *Leader) Commits() map[cluster.ShardID]cluster.Position { return maps.Clone(l.commits.latest) }

// record raises the bases that are due, by the cluster's clock.
func (c *commits) record(m *cluster.Map, clock time.Duration) {
	minute := clock / time.Minute
	if minute == c.minute {
		return
	}
	for id, pos := range c.due {
		m.Shards[id].View.RaiseBase(pos)
	}
	c.minute = minute
	c.due = map[cluster.ShardID]cluster.Position{}
	for id := cluster.ShardID(minute % recordCommitsOver); int(id) < len(m.Shards); id += recordCommitsOver {
		c.due[id] = c.latest[id]
	}
}
