package replica

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// This file follows the tasks that are still being applied when their Work's entries are in the log.

// overdue counts those of one Work that writes wait for.
type overdue struct{ tasks int }

// lateTasks is a Node's account of them.
type lateTasks struct {
	works []*overdue // oldest first
	// since is when the oldest Work last got further, on Node.awake. Later ones do not count, or the tasks of healthy shards
	// would hide one that hangs.
	since    time.Duration
	learning []lateLearner
}

// lateLearner is the late task of a shard whose view lacks this node.
type lateLearner struct {
	shard *shard
	bytes uint64
}

// noteLate adds a task to the others of its Work, which may be nil, and returns those.
func (n *Node) noteLate(t *Task, others *overdue) *overdue {
	late, s := &n.late, n.byID[t.Shard]
	if !s.member {
		late.learning = append(late.learning, lateLearner{s, costOf(t.Entries)})
	}
	if t.Missed {
		return others
	}
	if len(late.works) == 0 {
		late.since = n.awake
	}
	if others == nil {
		others = new(overdue)
		late.works = append(late.works, others)
	}
	others.tasks++
	s.overdue = others
	return others
}

// FinishLate says that tasks which Finish found Late are done.
func (n *Node) FinishLate(tasks ...*Task) {
	n.now = n.env.Now()
	late := &n.late
	for i, t := range tasks {
		n.Warm(i, len(tasks), func(k int) cluster.ShardID { return tasks[k].Shard })
		if s := n.byID[t.Shard]; s.overdue != nil {
			s.overdue.tasks--
			if s.overdue == late.works[0] {
				late.since = n.awake
			}
			s.overdue = nil
		}
		n.finishTask(t)
	}
	late.works = slices.DeleteFunc(late.works, func(o *overdue) bool { return o.tasks == 0 })
	late.learning = slices.DeleteFunc(late.learning, func(l lateLearner) bool { return !l.shard.inWork })
	n.reportDrained()
	n.reviewDirty()
}

// hangs reports whether the log, or a shard that writes wait for, has got no further for stallAfter.
func (n *Node) hangs() bool {
	if n.working && n.awake-n.workSince >= stallAfter {
		return true
	}
	return len(n.late.works) > 0 && n.awake-n.late.since >= stallAfter
}

// reportDrained tells the peers how much of their streams has been dealt with. A member's entries count once a Work has
// passed, since the primary bounds its waiting writes. A learner's count once they are applied. Otherwise a peer would send
// a backlog of gigabytes at the pace of our log, and it would wait in memory.
func (n *Node) reportDrained() {
	for _, p := range n.peers {
		in := &p.in
		if in.drained >= in.taken {
			continue
		}
		var unapplied uint64
		for _, l := range n.late.learning {
			if from := l.shard.pull.from; from != nil && from.peer == p {
				unapplied += l.bytes + costOf(l.shard.task.Entries)
			}
		}
		if in.taken > in.drained+unapplied {
			in.drained = in.taken - unapplied
			p.urgent = true
		}
	}
}

func costOf(entries []Entry) (total uint64) {
	for i := range entries {
		total += cost(entries[i].Data)
	}
	return total
}
