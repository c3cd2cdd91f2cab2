package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// MapDelta turns one map into a later one. With no Parent it holds a whole map.
type MapDelta struct {
	Parent  MapStamp          `json:"parent,omitzero"`
	Head    Map               `json:"head"` // the new map without its shards, and with only the members that changed
	Removed []ID              `json:"removed,omitempty"`
	Shards  map[ShardID]Shard `json:"shards,omitempty"`
	// SameDeparted stands for the parent's Departed and Forgotten, which are long and seldom change.
	SameDeparted bool `json:"same_departed,omitempty"`
	// AddsGrids says that Head has only the grids that the parent lacks.
	AddsGrids bool `json:"adds_grids,omitempty"`
}

// MapStamp identifies one map. The zero value is no map.
type MapStamp struct {
	Version uint64 `json:"version"`
	Tag     uint64 `json:"tag"`
}

// ErrWrongParent means that a delta was made from another map than the one it was applied to.
var ErrWrongParent = errors.New("the delta is for another map")

// Stamp identifies m, which may be nil.
func (m *Map) Stamp() MapStamp {
	if m == nil {
		return MapStamp{}
	}
	return MapStamp{m.Version, m.Tag}
}

// Diff returns the delta from old, which may be nil, to next.
func Diff(old, next *Map) MapDelta {
	d := MapDelta{Parent: old.Stamp(), Head: next.head(), Shards: map[ShardID]Shard{}}
	d.Head.Members = map[ID]Member{}
	if old == nil {
		old = &Map{}
	} else if slices.Equal(old.Departed, next.Departed) && slices.Equal(old.Forgotten, next.Forgotten) {
		d.Head.Departed = nil
		d.Head.Forgotten = nil
		d.SameDeparted = true
	}
	if len(old.Grids) > 0 && !slices.ContainsFunc(old.Grids, next.Directory().Lacks) {
		known := old.Directory()
		d.Head.Grids = slices.DeleteFunc(slices.Clone(next.Grids), func(g *Grid) bool { return !known.Lacks(g) })
		d.AddsGrids = true
	}
	for id, mb := range next.Members {
		if old.Members[id] != mb {
			d.Head.Members[id] = mb
		}
	}
	for id := range old.Members {
		if _, ok := next.Members[id]; !ok {
			d.Removed = append(d.Removed, id)
		}
	}
	for i := range next.Shards {
		if i >= len(old.Shards) || !old.Shards[i].Equal(&next.Shards[i]) {
			d.Shards[ShardID(i)] = next.Shards[i]
		}
	}
	return d
}

// Apply returns the map that the deltas make of m, which may be nil. However many there are, it copies m once.
func (m *Map) Apply(deltas ...MapDelta) (*Map, error) {
	ownShards, ownMembers := false, false
	for _, d := range deltas {
		if d.Parent == (MapStamp{}) {
			if err := d.checkWhole(); err != nil {
				return nil, err
			}
			m = &Map{Layout: d.Head.Layout, Members: map[ID]Member{}, Shards: make([]Shard, len(d.Shards))}
			ownShards, ownMembers = true, true
		}
		if d.Parent != m.Stamp() || d.Head.Version <= m.Version || d.Head.Layout != m.Layout {
			return nil, fmt.Errorf("map version %d: %w", d.Head.Version, ErrWrongParent)
		}
		next := d.Head
		next.Members = m.Members
		next.Shards = m.Shards
		known := NewDirectory(m.Layout)
		if d.AddsGrids {
			known = m.Directory()
		}
		next.Grids = known.Learn(d.Head.Grids).grids
		if d.SameDeparted {
			next.Departed = m.Departed
			next.Forgotten = m.Forgotten
		}
		if !ownMembers && len(d.Head.Members)+len(d.Removed) > 0 {
			next.Members = make(map[ID]Member, len(m.Members))
			ownMembers = true
			maps.Copy(next.Members, m.Members)
		}
		maps.Copy(next.Members, d.Head.Members)
		for _, id := range d.Removed {
			delete(next.Members, id)
		}
		if !ownShards && len(d.Shards) > 0 {
			next.Shards = slices.Clone(m.Shards)
			ownShards = true
		}
		for id, s := range d.Shards {
			if int(id) >= len(next.Shards) {
				return nil, fmt.Errorf("map version %d names shard %d of %d", next.Version, id, len(next.Shards))
			}
			next.Shards[id] = s
		}
		m = &next
	}
	return m, nil
}

func (d *MapDelta) checkWhole() error {
	if err := d.Head.Layout.Validate(); err != nil {
		return fmt.Errorf("map version %d: %w", d.Head.Version, err)
	}
	if len(d.Shards) != d.Head.Layout.Shards {
		return fmt.Errorf("map version %d has %d of its %d shards", d.Head.Version, len(d.Shards), d.Head.Layout.Shards)
	}
	return nil
}

// Follows reports whether a member that holds old, which may be nil, can take m in its place: m is of the same
// cluster, is later, and takes back neither a ballot, a level, a view nor the retention floor, except by a rewind.
func (m *Map) Follows(old *Map) bool {
	if old == nil {
		return true
	}
	if m.Cluster != old.Cluster || m.Layout != old.Layout || m.Version <= old.Version || !m.Ballot.Follows(old.Ballot) {
		return false
	}
	if cmp.Or(cmp.Compare(m.Rewinds, old.Rewinds), cmp.Compare(m.Floor, old.Floor)) < 0 {
		return false
	}
	if m.Reached < old.Reached || m.Target < old.Target {
		return false
	}
	for i := range m.Shards {
		if m.Shards[i].View.Epoch < old.Shards[i].View.Epoch {
			return false
		}
	}
	return true
}

// Merge returns an unpublished map that takes back nothing of a or b, two maps of one cluster: the later of them,
// with each shard from whichever has the higher epoch. The caller gives it a higher Version and a new Tag.
func Merge(a, b *Map) *Map {
	if cmp.Or(cmp.Compare(a.Ballot, b.Ballot), cmp.Compare(a.Version, b.Version)) < 0 {
		a, b = b, a
	}
	m := a.Clone()
	m.Version = max(a.Version, b.Version)
	m.Floor = max(a.Floor, b.Floor)
	m.Clock = max(a.Clock, b.Clock)
	m.Grids = a.Directory().Learn(b.Grids).grids
	m.Bucket.URL = cmp.Or(a.Bucket.URL, b.Bucket.URL)
	if m.Bucket.URL == b.Bucket.URL {
		m.BucketFolder = cmp.Or(a.BucketFolder, b.BucketFolder)
	}
	m.rememberBallots(b.Ballots...)
	m.Bucket.Needed = a.Bucket.Needed || b.Bucket.Needed
	if a.Restore.Origin.URL == "" && b.Restore.Origin.URL != "" {
		m.Restore = b.Restore
	}
	m.Levels = laterLevels(a.Levels, b.Levels)
	m.KeySecret = cmp.Or(a.KeySecret, b.KeySecret)
	m.rememberBuckets(b.FormerBuckets...)
	m.rememberBuckets(b.Bucket.URL)
	m.Keeping, m.Led, m.Copies = laterKeeping(a.Keeping, b.Keeping), max(a.Led, b.Led), max(a.Copies, b.Copies)
	for _, pair := range [...][2]*Map{{a, b}, {b, a}} {
		if later := pair[0]; later.Rewinds > pair[1].Rewinds {
			m.Floor = later.Floor
			m.Clock = later.Clock
			m.Founded = later.Founded
			m.Rewinds = later.Rewinds
		} else if later.Rewinds == pair[1].Rewinds && later.Clock != 0 && later.Founded == 0 {
			m.Founded = 0
		}
	}
	if !a.Ballot.Follows(b.Ballot) {
		m.Ballot = a.Ballot.Next(0) // neither's members would take the other's
	}
	for i, s := range b.Shards {
		if s.View.Epoch <= m.Shards[i].View.Epoch {
			continue
		}
		m.Shards[i] = s
		for _, id := range slices.Concat(s.Holders(), s.View.InSync) {
			if _, ok := m.Members[id]; !ok && b.Members[id].ID == id {
				m.Members[id] = b.Members[id]
			}
		}
	}
	return m
}
