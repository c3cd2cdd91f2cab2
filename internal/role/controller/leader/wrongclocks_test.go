package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestTheFloorMakesUpForLostTimeOnlyIfTheSendersAgree(t *testing.T) {
	const month = 30 * 24 * time.Hour
	gainWith := func(sendersLag time.Duration) time.Duration {
		w := newWorld(t, 3)
		began, floor := w.now, w.log.Map.Floor
		var reports uint64
		w.tune = func(b *controlapi.Beat) {
			reports++
			b.Clock += (month + w.now.Sub(began)).Milliseconds()
			b.Report = &controlapi.Report{Number: reports, Full: true}
			if b.ID == w.ids[1] {
				b.Report.SendersLag = sendersLag
			}
		}
		w.pass(90 * time.Minute)
		return time.Duration(w.log.Map.Floor-floor)*time.Millisecond - w.now.Sub(began)
	}
	require.Less(t, gainWith(month), time.Second, "every machine is a month ahead")
	require.Greater(t, gainWith(2*time.Hour), 25*time.Minute, "the cluster was off for a month, and a sender has a backlog")
}

func TestAnUpgradeIsDatedByTheNodes(t *testing.T) {
	w := newWorld(t, 3)
	w.log.Map.Levels = cluster.Levels{} // as 0.3.0 left the map
	for id, mb := range w.log.Map.Members {
		mb.Build = cluster.Build{}
		w.log.Map.Members[id] = mb
	}
	w.now = w.now.Add(48 * time.Hour)
	w.Leader = leader.New(leader.Config{
		Self: cluster.Member{ID: "c", Role: cluster.Controller, Build: cluster.Build{NewestLevel: level.Newest}}, RebuildAfter: rebuildAfter, Random: func() uint64 { return 1 },
	}, w.now, w.log, w.noted, w.commits)
	w.pass(3 * time.Second)
	require.InDelta(t, 1e12, w.log.Map.Upgraded, 60_000)
}
