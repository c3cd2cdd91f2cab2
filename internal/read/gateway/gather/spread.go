package gather

import (
	"cmp"
	"slices"
)

// mostTraded is how many wide choices a zone can have for it to be worth trading one away. With more, one makes little difference.
const mostTraded = 4

// meetUntil is how many wide calls a node may have before more go elsewhere. Those that meet there may share their scan.
const meetUntil = 4

// A spread places wide choices evenly over nodes, and over zones too. A zone may be a machine whose nodes share its cores, and a
// read lasts as long as its most crowded machine takes.
type spread struct {
	nodes  []candidate
	inZone map[int][]*choice
}

func spreadOut(choices []*choice, nodes []candidate) {
	s := spread{nodes, make(map[int][]*choice, len(choices))}
	for _, c := range choices {
		s.put(c, s.best(c))
	}
	for _, c := range choices {
		if n := len(s.inZone[nodes[c.node].zone]); n > 1 && n <= mostTraded {
			s.trade(c)
		}
	}
}

// crowd counts the work with which one more choice on a node would share cores.
func (s spread) crowd(node int) int {
	n := &s.nodes[node]
	return len(s.inZone[n.zone]) + n.load + int(n.busy/meetUntil)
}

func (s spread) best(c *choice) int {
	return slices.MinFunc(c.options, func(a, b int) int {
		x, y := &s.nodes[a], &s.nodes[b]
		return cmp.Or(cmp.Compare(x.load, y.load), cmp.Compare(s.crowd(a), s.crowd(b)), cmp.Compare(y.preference, x.preference))
	})
}

func (s spread) put(c *choice, node int) {
	n := &s.nodes[node]
	c.node, n.load, s.inZone[n.zone] = node, n.load+1, append(s.inZone[n.zone], c)
}

func (s spread) lift(c *choice) {
	n := &s.nodes[c.node]
	n.load, s.inZone[n.zone] = n.load-1, slices.DeleteFunc(s.inZone[n.zone], func(o *choice) bool { return o == c })
}

// trade moves c to the zone of another choice that has somewhere else to go, if both are then less crowded than c was.
func (s spread) trade(c *choice) {
	from := c.node
	s.lift(c)
	for _, to := range c.options {
		for _, other := range slices.Clone(s.inZone[s.nodes[to].zone]) {
			was := other.node
			s.lift(other)
			if limit := s.crowd(from); s.crowd(to) < limit {
				s.put(c, to)
				if s.crowd(s.best(other)) < limit {
					s.put(other, s.best(other))
					return
				}
				s.lift(c)
			}
			s.put(other, was)
		}
	}
	s.put(c, from)
}
