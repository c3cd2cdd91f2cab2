// Package roll orders the restart of many nodes into waves. No wave has two holders of one shard, so it costs each shard
// what the restart of a single node does. With three zones, a wave is a zone.
package roll

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// A Unit is nodes that can only restart together, such as those of one machine.
type Unit struct {
	Name  string
	Nodes []cluster.Member
}

// Units groups a cluster's nodes by a name. The units are in the order of their zones.
func Units(st *controlapi.ClusterStatus, nameOf func(cluster.Member) string) (units []Unit) {
	places := map[string]int{}
	for _, m := range st.Members {
		if m.Role != cluster.Node || m.WrittenOff {
			continue
		}
		name := nameOf(m.Member)
		if _, known := places[name]; !known {
			places[name] = len(units)
			units = append(units, Unit{Name: name})
		}
		unit := &units[places[name]]
		unit.Nodes = append(unit.Nodes, m.Member)
	}
	slices.SortStableFunc(units, func(a, b Unit) int { return cmp.Compare(a.Nodes[0].Zone, b.Nodes[0].Zone) })
	return units
}

// Next divides units into those that may restart now, and the rest. It fails if a unit holds two copies of a shard by itself.
func Next(st *controlapi.ClusterStatus, units []Unit) (wave, rest []Unit, err error) {
	held := shardsByNode(st)
	inWave := map[cluster.ShardID]bool{}
	for _, unit := range units {
		shards, err := shardsOf(unit, held)
		if err != nil {
			return nil, nil, err
		}
		if slices.ContainsFunc(shards, func(s cluster.ShardID) bool { return inWave[s] }) {
			rest = append(rest, unit)
			continue
		}
		wave = append(wave, unit)
		for _, s := range shards {
			inWave[s] = true
		}
	}
	return wave, rest, nil
}

// shardsByNode lists the shards that each node holds or is being given.
func shardsByNode(st *controlapi.ClusterStatus) map[cluster.ID][]cluster.ShardID {
	held := map[cluster.ID][]cluster.ShardID{}
	for _, s := range st.Shards {
		holders := slices.Concat(s.InSync, s.Replicas, s.Target, s.Readers)
		slices.Sort(holders)
		for _, id := range slices.Compact(holders) {
			held[id] = append(held[id], s.ID)
		}
	}
	return held
}

func shardsOf(unit Unit, held map[cluster.ID][]cluster.ShardID) (shards []cluster.ShardID, err error) {
	holder := map[cluster.ShardID]cluster.ID{}
	for _, node := range unit.Nodes {
		for _, s := range held[node.ID] {
			if other, taken := holder[s]; taken {
				return nil, fault.Refused("%s and %s both hold shard %d, and would restart together", other, node.ID, s)
			}
			holder[s] = node.ID
			shards = append(shards, s)
		}
	}
	return shards, nil
}

// AsOf returns a wave with its nodes as they are now, since some may have restarted by themselves after Units.
func AsOf(st *controlapi.ClusterStatus, wave []Unit) []Unit {
	now := membersOf(st)
	wave = slices.Clone(wave)
	for i := range wave {
		wave[i].Nodes = slices.Clone(wave[i].Nodes)
		for k, before := range wave[i].Nodes {
			wave[i].Nodes[k] = cmp.Or(now[before.ID], before)
		}
	}
	return wave
}

func membersOf(st *controlapi.ClusterStatus) map[cluster.ID]cluster.Member {
	members := map[cluster.ID]cluster.Member{}
	for _, m := range st.Members {
		members[m.ID] = m.Member
	}
	return members
}

// Pending returns the nodes of a wave that are not yet up as a new process. One that an operator has decommissioned is not
// awaited, but one that was taken out for being down is.
func Pending(st *controlapi.ClusterStatus, wave []Unit) (pending []cluster.ID) {
	now := membersOf(st)
	missed := map[cluster.ID]bool{}
	for _, m := range st.Missed {
		missed[m.ID] = true
	}
	for _, unit := range wave {
		for _, before := range unit.Nodes {
			node, isMember := now[before.ID]
			isBack := node.Started != before.Started && node.State != cluster.Down
			if missed[before.ID] || (isMember && !isBack) {
				pending = append(pending, before.ID)
			}
		}
	}
	return pending
}
