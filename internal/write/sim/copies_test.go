package sim

import (
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

func TestAViewOfOneTakesNoWritesOnceTheClusterKeepsTwoCopies(t *testing.T) {
	w := newWorld(1, 2, 1, 1, bugs{})
	s := scene{world: w, t: t}
	w.requireHealthy()
	s.commit()
	w.nodes[1].kill(true)
	s.publish(func(m *cluster.Map) { m.Copies, m.Shards[0].Replicas = 2, []cluster.ID{"a", "b"} })
	s.run(time.Second)
	s.refuses("one copy takes no writes")
	w.nodes[1].start()
	s.commit()
}
