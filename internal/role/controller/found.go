package controller

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/controller/leader"
)

// A cluster is founded only on an operator's word: `tidemark init`, or Config.InitUntil. Members whose volumes are missing look
// just like new ones, and a cluster that they founded would take writes that vanish when the volumes return.
//
// The word is not stored. A request either founds the cluster in the round that takes it, or is refused.

// maxInitAhead bounds Config.InitUntil, so that a flag left in place expires. The minutes allow for another machine's clock.
const maxInitAhead = 24*time.Hour + 5*time.Minute

const notFoundedNote = "no cluster is founded: if this is a new one, run `tidemark init`; if not, check that the members have their data folders"

// toldToFound reports whether Config.InitUntil is in force.
func (c *Controller) toldToFound(now time.Time) bool { return now.Before(c.cfg.InitUntil) }

// checkInitUntil refuses only a first start, so that a clock which is far behind cannot stop a restart.
func (c *Controller) checkInitUntil(now time.Time) error {
	if c.cfg.InitUntil.Sub(now) <= maxInitAhead {
		return nil
	}
	err := fault.Invalid("--init-until must be at most a day ahead, and it is now %s", now.UTC().Format(time.RFC3339))
	if c.group.LastIndex() == 0 {
		return err
	}
	c.cfg.Logger.Warn("ignoring a flag", "err", err)
	c.cfg.InitUntil = time.Time{}
	return nil
}

// whyNotFound returns what forbids a new cluster now, or "". Even the operator's word yields to a sign of an earlier cluster.
func (c *Controller) whyNotFound(now time.Time, asked bool) string {
	if v := c.recentVeteran(now); v != nil {
		return v.String()
	}
	if c.group.SuspectsGroup() {
		return "a controller of an existing cluster has called, so this one waits for that cluster"
	}
	if !asked && !c.toldToFound(now) {
		return notFoundedNote
	}
	return ""
}

// found serves `tidemark init`. It changes nothing in a cluster that exists.
func (t *term) found(ctx context.Context, _ controlapi.From, _ []byte) (controlapi.Founding, []byte, error) {
	if m := t.Map(); m != nil {
		return controlapi.Founding{Cluster: m.Cluster}, nil, nil
	}
	if why := t.whyNotFound(time.Now(), true); why != "" {
		return controlapi.Founding{}, nil, fault.Refused("%s", why)
	}
	var result controlapi.Founding
	err := t.submit(ctx, edit{founds: true, change: func(_ *leader.Leader, m *cluster.Map) error {
		result = controlapi.Founding{Cluster: m.Cluster, New: m.Version == 0}
		return nil
	}})
	if err != nil {
		return controlapi.Founding{}, nil, err
	}
	return result, nil, nil
}
