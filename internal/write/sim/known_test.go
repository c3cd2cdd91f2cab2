package sim

import (
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

func TestDisksMayGoBackWhileNoGatewayRemembers(t *testing.T) {
	knownbug.Limit(t, "k3-controllers-and-a-node-go-back", nodeAndControllersGoBack(t, 1, false).err)
	knownbug.Limit(t, "all-disks-go-back-a-little", everyDiskGoesBack(t, 1, false).err)
}

func TestKnownTwoCutOffNodesThatAreDecommissionedAnswerOn(t *testing.T) {
	w := newWorld(1, 4, 3, 1, bugs{})
	s := scene{w, t, w.nodes[0], w.nodes[1], w.nodes[2], w.nodes[3]}
	s.requireHealthy()
	for _, n := range []*node{s.a, s.b} {
		s.cut(n.index, s.c.index, s.d.index, s.controller())
	}
	s.want("c", "d")
	s.refuses("a and b are leasing each other")
	s.publish(func(m *cluster.Map) {
		for _, id := range []cluster.ID{"a", "b"} {
			m.Members[id] = cluster.Member{State: cluster.Down}
			m.Decommission(id)
		}
	})
	s.run(15 * time.Second)
	s.write(0, 15*time.Second)
	knownbug.Limit(t, "decommission-of-cut-off-nodes", s.err)
}
