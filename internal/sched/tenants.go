package sched

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// Within a class, tenants get equal shares of the cores, however many jobs each has. Time without jobs earns a tenant as much
// work ahead of the others, up to tenantCredit. So a quiet tenant's query has all the cores, and not half, beside another's flood.
const tenantCredit = 200 * time.Millisecond

// A tenantQueue is one tenant's part of a queue. It outlasts the tenant's jobs, or a tenant that sends one at a time would always have credit.
type tenantQueue struct {
	jobs   int
	served time.Duration
	left   time.Time // when its last job did
	byAge  []*Worker // those that wait, by when their jobs began. To walk a storm's queue for the oldest would hold the lock half of the time.
}

// BeginFor is Begin for any tenant's job.
func (c *Cores) BeginFor(owner tenant.Scope, class Class) *Worker {
	w := c.Begin(class)
	w.job.owner = owner
	return w
}

// join counts a job that has come into the queue.
func (q *queue) join(j *job) {
	j.part = &q.ofDefault
	if j.owner != tenant.Default.Scope() {
		if q.ofOthers == nil {
			q.ofOthers = map[tenant.Scope]*tenantQueue{}
		}
		if q.ofOthers[j.owner] == nil {
			q.forgetTenants()
			q.ofOthers[j.owner] = new(tenantQueue)
		}
		j.part = q.ofOthers[j.owner]
	}
	if j.part.jobs == 0 {
		earned := min(q.noted.Sub(j.part.left), tenantCredit)
		j.part.served = max(j.part.served-earned, q.tenantClock-tenantCredit)
	}
	if q.lastPart != j.part && q.lastPart != nil {
		q.mixed = q.noted
	}
	q.lastPart = j.part
	j.part.jobs++
}

func (q *queue) leave(j *job) {
	j.part.jobs--
	j.part.left = q.noted
}

// forgetTenants bounds the tenants without jobs. One that is forgotten has all its credit again.
func (q *queue) forgetTenants() {
	const mostIdle = 4096
	if len(q.ofOthers) >= mostIdle+2*q.jobs {
		maps.DeleteFunc(q.ofOthers, func(_ tenant.Scope, part *tenantQueue) bool { return part.jobs == 0 })
	}
}

// isShared reports whether several tenants have had jobs lately.
func (q *queue) isShared() bool { return !q.mixed.IsZero() && q.noted.Sub(q.mixed) < watchedFor }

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
func oldestLike(w *Worker) *Worker {
	if oldest := w.job.part.byAge[0]; oldest.job.began.Before(w.job.began) {
		return oldest
	}
	return w
}

// add counts a worker as waiting. Those of one age are in the order of their class' queue.
func (t *tenantQueue) add(w *Worker) {
	at, _ := slices.BinarySearchFunc(t.byAge, w, func(a, b *Worker) int {
		return cmp.Or(a.job.began.Compare(b.job.began), cmp.Compare(a.job.rank, b.job.rank), cmp.Compare(a.end, b.end), -1)
	})
	t.byAge = slices.Insert(t.byAge, at, w)
}

func (t *tenantQueue) remove(w *Worker) {
	i := slices.Index(t.byAge, w)
	t.byAge = slices.Delete(t.byAge, i, i+1)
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

// crowdsOthers reports whether a tenant that shares the gateway has so many fresh queries open. Their stacks lengthen each garbage collection, for all tenants.
func (a *Admission) crowdsOthers(owner tenant.Scope, queries int64) bool {
	return a.lately(&a.claims.mixed) && a.openFresh.Of(owner).Own >= queries
}
