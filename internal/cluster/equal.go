package cluster

import (
	"maps"
	"reflect"
	"slices"
)

// Equal reports whether two maps, which may be nil, say the same. The leader asks several times a second, so the members and
// shards are compared without reflection.
func (m *Map) Equal(other *Map) bool {
	if m == nil || other == nil {
		return m == other
	}
	return reflect.DeepEqual(m.head(), other.head()) && m.SameFleet(other)
}

// head returns the map without its members and shards.
func (m *Map) head() Map {
	head := *m
	head.Members = nil
	head.Shards = nil
	return head
}

// SameFleet reports whether two maps have the same members and shards.
func (m *Map) SameFleet(other *Map) bool {
	if len(m.Shards) != len(other.Shards) || !maps.Equal(m.Members, other.Members) {
		return false
	}
	for i := range m.Shards {
		if !m.Shards[i].Equal(&other.Shards[i]) {
			return false
		}
	}
	return true
}

// Equal is reflect.DeepEqual. TestEqualSeesEveryField fails if a field is left out here.
func (s *Shard) Equal(o *Shard) bool {
	sameHolders := sameList(s.Replicas, o.Replicas) && sameList(s.Warm, o.Warm) && sameList(s.Cold, o.Cold)
	sameMove := sameList(s.Target, o.Target) && s.Joining == o.Joining && s.Rebuilding == o.Rebuilding
	sameReaders := sameList(s.Readers, o.Readers) && s.ReadersUntil == o.ReadersUntil
	if !sameHolders || !sameMove || !sameReaders {
		return false
	}
	sameDivisions := s.Division.equal(o.Division) && s.Handover.equal(o.Handover)
	return sameDivisions && s.Unknown == o.Unknown && s.View.equal(&o.View)
}

func (d *Division) equal(o *Division) bool { return d == o || reflect.DeepEqual(d, o) }

// Equal takes seeds that may be nil.
func (s *Seed) Equal(o *Seed) bool { return s == o || reflect.DeepEqual(s, o) }

func (v *View) equal(o *View) bool {
	sameLead := v.Epoch == o.Epoch && v.Primary == o.Primary && v.Ballot == o.Ballot
	sameMembers := sameList(v.InSync, o.InSync) && sameList(v.Tokens, o.Tokens) && sameList(v.Prior, o.Prior)
	sameDrops := sameList(v.Dropped, o.Dropped) && v.Slack == o.Slack && v.Cut == o.Cut
	if !sameLead || !sameMembers || !sameDrops {
		return false
	}
	sameStart := v.Fresh == o.Fresh && v.LastFresh == o.LastFresh && v.Seed.Equal(o.Seed) && v.Fallback.Equal(o.Fallback)
	sameLog := sameStart && v.Base == o.Base && v.Resumed == o.Resumed
	sameTwins := sameList(v.Twins, o.Twins) && v.Parting == o.Parting
	sameZones := (v.Zones == nil) == (o.Zones == nil) && slices.EqualFunc(v.Zones, o.Zones, slices.Equal)
	sameQuorums := sameTwins && sameZones && (v.Tiebreak == o.Tiebreak || reflect.DeepEqual(v.Tiebreak, o.Tiebreak))
	return sameLog && sameQuorums && v.Unknown == o.Unknown
}

// sameList tells nil from empty. A cloned map shares its lists, so most need no look at their items.
func sameList[T comparable](a, b []T) bool {
	switch {
	case len(a) != len(b):
		return false
	case len(a) == 0:
		return (a == nil) == (b == nil)
	}
	return &a[0] == &b[0] || slices.Equal(a, b)
}
