package host

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
)

// Every write waits for nearly every node, so the gateways' figures do not show which node held it up, or why. Each node says so itself.

const (
	slowStep     = 150 * time.Millisecond
	slowLogEvery = 2 * time.Second // for each kind of step
)

// slowLogs keeps an overloaded node from filling its log.
type slowLogs struct{ appends, tasks, commits rate.Sometimes }

func (l *slowLogs) init() {
	l.appends.Interval = slowLogEvery
	l.tasks.Interval = slowLogEvery
	l.commits.Interval = slowLogEvery
}

func (h *Host) noteAppend(took time.Duration, records int) {
	if took >= slowStep {
		h.slow.appends.Do(func() { h.cfg.Logger.Info("slow write: the log's sync", "took", took, "entries", records) })
	}
}

// noteTask follows a task that writes have waited for. forWorker and forLock are the parts of its time that it was held up.
func (h *Host) noteTask(t *replica.Task, took, forWorker, forLock time.Duration) {
	h.metrics.applySeconds.Observe(took.Seconds())
	if took < slowStep {
		return
	}
	h.slow.tasks.Do(func() {
		h.cfg.Logger.Info("slow write: applying", "took", took, "waited_for_worker", forWorker, "waited_for_lock", forLock,
			"shard", t.Shard, "entries", len(t.Entries), "bytes", weigh(t.Entries), "upkeep", slices.ContainsFunc(t.Entries, isLong), "as_backup", t.MayDefer)
	})
}

// noteCommit follows a gateway's frame. last is the peer whose acknowledgement has completed it, or empty for this node.
func (h *Host) noteCommit(c *call, last cluster.ID) {
	if took := time.Since(c.arrived); took >= slowStep {
		h.slow.commits.Do(func() {
			h.cfg.Logger.Info("slow write: a gateway's frame", "took", took, "before_the_log", c.submitted.Sub(c.arrived),
				"last", cmp.Or(last, h.cfg.ID), "bytes", c.size)
		})
	}
}
