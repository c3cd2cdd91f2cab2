package cluster

import (
	"maps"
	"slices"
)

// Recovering returns, in order, the nodes that are cold on most of the shards whose summaries they keep. Such a node has restarted
// or joined, and needs its cores to catch up and to warm them.
func (m *Map) Recovering() []ID {
	colder := map[ID]int{} // cold shards less warm ones
	for i := range m.Shards {
		s := &m.Shards[i]
		for _, id := range s.Warm {
			if slices.Contains(s.Cold, id) {
				colder[id]++
			} else {
				colder[id]--
			}
		}
	}
	maps.DeleteFunc(colder, func(_ ID, by int) bool { return by <= 0 })
	return slices.Sorted(maps.Keys(colder))
}
