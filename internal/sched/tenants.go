package sched

import (
	"cmp"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// Within a class, the tenants that have jobs get equal shares of the cores, however many jobs each has.

// A tenantQueue is one tenant's part of a queue. It lasts as long as the tenant has jobs there.
type tenantQueue struct {
	jobs   int
	served time.Duration
}

// BeginFor is Begin for any tenant's job.
func (c *Cores) BeginFor(owner tenant.Scope, class Class) *Worker {
	w := c.Begin(class)
	w.job.owner = owner
	return w
}

// join counts a job that has come into the queue. Time without work earns its tenant no claim.
func (q *queue) join(j *job) {
	j.part = &q.ofDefault
	if j.owner != tenant.Default.Scope() {
		if q.ofOthers == nil {
			q.ofOthers = map[tenant.Scope]*tenantQueue{}
		}
		if q.ofOthers[j.owner] == nil {
			q.ofOthers[j.owner] = new(tenantQueue)
		}
		j.part = q.ofOthers[j.owner]
	}
	if j.part.jobs == 0 {
		j.part.served = q.tenantClock
	}
	j.part.jobs++
}

func (q *queue) leave(j *job) {
	j.part.jobs--
	if j.part.jobs == 0 {
		delete(q.ofOthers, j.owner)
	}
}

// first returns the first waiting worker of the tenant that has been served least.
func (q *queue) first() *Worker {
	first := q.waiting[0]
	if first.job.part.jobs == q.jobs {
		return first
	}
	for _, w := range q.waiting {
		if w.job.part.before(first.job.part) {
			first = w
		}
	}
	return first
}

func (t *tenantQueue) before(other *tenantQueue) bool {
	return cmp.Or(cmp.Compare(t.served, other.served), cmp.Compare(t.jobs, other.jobs)) < 0
}

// oldestLike returns the waiting worker of the oldest job that has the same tenant as a waiting worker's.
func (q *queue) oldestLike(oldest *Worker) *Worker {
	for _, w := range q.waiting {
		if w.job.part == oldest.job.part && w.job.began.Before(oldest.job.began) {
			oldest = w
		}
	}
	return oldest
}

// spares reports whether a tenant's query is admitted whatever the backlog is. That is another tenant's backlog, which the query will pass.
func (a *Admission) spares(owner tenant.Scope) bool {
	if owner == tenant.Default.Scope() && !a.openWork.Shared() {
		return false
	}
	var open int64
	for class := range Queries {
		open += a.open[class].Load()
	}
	return open < a.maxInMemory*3/2 && a.openWork.Of(owner).IsModest()
}
