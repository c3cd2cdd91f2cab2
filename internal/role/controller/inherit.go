package controller

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/controller/leader"
)

// A controller with an empty log adopts the map that members show it. That is right after the controllers have lost their disks.
// But a stray controller, started without --peers, would then lead the cluster beside the real ones.

// checkInheritance keeps a controller that has no map from taking over a cluster whose controllers are mostly others.
// They may still be running, or come back.
func (c *Controller) checkInheritance(b controlapi.Beat) error {
	if b.Have.Cluster == "" || c.Map() != nil {
		return nil
	}
	c.veteran.Store(&veteran{b.ID, b.Have.Cluster, time.Now()})
	ours := append([]string{string(c.self.ID), c.self.Address}, c.cfg.Peers...)
	for _, id := range c.group.Seats() {
		ours = append(ours, string(id))
	}
	others := slices.DeleteFunc(slices.Clone(b.Controllers), func(mb cluster.Member) bool {
		return slices.Contains(ours, string(mb.ID)) || slices.Contains(ours, mb.Address)
	})
	if len(others) == 0 || 2*len(others) < len(b.Controllers) {
		return nil
	}
	c.group.SuspectGroup()
	err := fault.Refused("cluster %s has other controllers, such as %s at %s; start this one with --peers, or with that --id if it replaces it",
		b.Have.Cluster, others[0].ID, others[0].Address)
	c.warnOnce.Do(func() { c.cfg.Logger.Error("not taking over a member's cluster", "member", b.ID, "err", err) })
	return err
}

// veteran is a member that has called with a map, while this controller had none.
type veteran struct {
	id      cluster.ID
	cluster string
	at      time.Time
}

func (v *veteran) String() string {
	return fmt.Sprintf("%s has the data of cluster %s, so the controller waits for that cluster; to start a new one, stop %[1]s and empty its data folder", v.id, v.cluster)
}

func (c *Controller) recentVeteran(now time.Time) *veteran {
	if v := c.veteran.Load(); v != nil && now.Sub(v.at) < leader.DownAfter {
		return v
	}
	return nil
}
