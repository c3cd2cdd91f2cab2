package gather

import (
	"errors"
	"time"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

// A picker lists the replicas worth asking, on one map and one opinion of each node.
type picker struct {
	g         *Gatherer
	now       time.Duration
	class     sched.Class
	work      time.Duration // that a call is likely to take
	routes    *routes
	standings []standing // by node, plus one; 0 is not judged yet
	arena     []int
}

func (p *picker) load() {
	p.routes = p.g.currentRoutes()
	p.standings = make([]standing, len(p.routes.peers))
}

// looseStanding is for a read that costs the same anywhere. That leaves a node as soon as it has been late, or has any backlog.
func (p *picker) looseStanding(node int) standing {
	to := p.routes.peers[node]
	s := max(p.standing(node), to.byBacklog(p.now))
	if p.now < time.Duration(to.lostAt.Load())+avoidFor {
		return max(s, avoided)
	}
	return s
}

// stickyStanding is for a read that costs more on the replica that stands by, and would have that one keep the summary current too.
// It leaves only a backlog that would hold it up itself. An established panel passes that of ad hoc queries.
func (p *picker) stickyStanding(node int) standing {
	return max(p.standing(node), byDelay(p.routes.peers[node].delay(p.class, p.work, p.now)))
}

func (p *picker) standing(node int) standing {
	if p.standings[node] == 0 {
		s := p.g.standing(p.routes.peers[node], p.now)
		if p.routes.down[node] || p.routes.recovering[node] {
			s = max(s, avoided)
		}
		p.standings[node] = s + 1
	}
	return p.standings[node] - 1
}

var errSilent = errors.New("the node does not reply")

// options returns the best nodes that have not been tried for a job's i-th shard. If there are none, hope says whether
// an overdue call is still worth waiting for, and why is the most telling thing that a replica has said.
func (p *picker) options(j *job, i int) (nodes []int, hope bool, why outcome) {
	if p.routes == nil {
		p.load()
		p.arena = make([]int, 0, 3*len(j.shards))
	}
	route := &p.routes.shards[j.shards[i]]
	tiers := [2][]int{route.inSync, route.others}
	if j.summary {
		tiers = p.routes.keepers(j.shards[i], j.keptBy)
	}
	if len(j.tried) > 0 {
		hope, why = p.review(j, i, tiers)
	}
	worst := gone
	if hope {
		worst = avoided // A hedge goes only to a node that looks better than the one it doubts.
	}
	for _, tier := range tiers {
		nodes = p.best(j, i, tier, worst)
		if len(nodes) > 0 {
			break
		}
	}
	return nodes, hope, why
}

func (p *picker) best(j *job, i int, tier []int, worst standing) []int {
	from := len(p.arena)
	for _, node := range tier {
		if _, tried := j.tried[attempt{i, p.routes.peers[node]}]; tried {
			continue
		}
		var s standing
		if j.sticky {
			s = p.stickyStanding(node)
		} else {
			s = p.looseStanding(node)
		}
		if j.summary && int64(p.now) < p.routes.peers[node].coldUntil.Load() {
			s = max(s, avoided)
		}
		if s < worst {
			worst = s
			p.arena = p.arena[:from]
		}
		if s == worst {
			p.arena = append(p.arena, node)
		}
	}
	return p.arena[from:]
}

func (p *picker) review(j *job, i int, tiers [2][]int) (hope bool, why outcome) {
	for _, tier := range tiers {
		for _, node := range tier {
			o, tried := j.tried[attempt{i, p.routes.peers[node]}]
			if o.pending {
				hope = hope || p.standing(node) != gone
				o.err = errSilent
			}
			if tried && o.weight() >= why.weight() {
				why = o
			}
		}
	}
	return hope, why
}

func (o outcome) weight() int {
	switch {
	case o.attest.Status == shardapi.OverBudget:
		return 4
	case o.attest.Status == shardapi.NotCovered:
		return 3
	case o.attest.Status == shardapi.NoSummary:
		return 2
	case o.err != nil:
		return 1
	}
	return 0
}
