package controller

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/controller/consensus"
	"harborline.example/tidemark/internal/role/controller/leader"
)

// checkInheritance keeps a controller that has no map from taking over a cluster whose controllers are mostly others.
// They may still be running, or come back.
func (c *Controller) checkInheritance(b controlapi.Beat) error {
	if b.Have.Cluster == "" || c.Map() != nil {
		return nil
	}
	ours := append([]string{string(c.self.ID), c.self.Address}, c.cfg.Peers...)
	for _, id := range c.group.Seats() {
		ours = append(ours, string(id))
	}
	others := slices.DeleteFunc(slices.Clone(b.Controllers), func(mb cluster.Member) bool {
		return slices.Contains(ours, string(mb.ID)) || slices.Contains(ours, mb.Address)
	})
	if len(others) == 0 || 2*len(others) < len(b.Controllers) {
		if b.Member.Role == cluster.Node {
			c.veteran.Store(new(time.Now()))
		}
		return nil
	}
	c.group.SuspectGroup()
	err := fault.Refused("cluster %s has other controllers, such as %s at %s; start this one with --peers, or with that --id if it replaces it",
		b.Have.Cluster, others[0].ID, others[0].Address)
	c.warnOnce.Do(func() { c.cfg.Logger.Error("not taking over a member's cluster", "member", b.ID, "err", err) })
	return err
}

// mayInherit reports whether it is too early to tell that there is no cluster to take over.
func (c *Controller) mayInherit(now time.Time) bool {
	last := c.veteran.Load()
	return now.Sub(c.started) < consensus.ListenFirst || last != nil && now.Sub(*last) < leader.DownAfter
}
