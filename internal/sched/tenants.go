package sched

import (
	"cmp"
	"maps"
	"time"

	"harborline.example/tidemark/internal/tenant"
)

// The classes' weights divide the cores between queries and other work, and among one tenant's queries. Among tenants they count for
// nothing: a turn that falls to any class of queries goes to the tenant that has been served least. So a tenant gains nothing over
// the others by having many jobs, or by calling them rules.

const (
	// credit is how much of a claim a tenant can save up while others work. So a small query passes a flood, and does not alternate with it.
	credit = 50 * time.Millisecond
	// The accounts of tenants with no jobs are forgotten when there are more than maxIdleAccounts.
	maxIdleAccounts = 4096
)

// An account is one tenant's use of the cores for queries.
type account struct {
	jobs   int
	served time.Duration
}

// accounts has those of all tenants.
type accounts struct {
	ofDefault account
	ofOthers  map[tenant.Scope]*account
	active    int           // those with jobs
	jobs      int           // of them all
	clock     time.Duration // the most that a tenant had been served when it got a turn
}

// BeginFor is Begin for any tenant's job.
func (c *Cores) BeginFor(owner tenant.Scope, class Class) *Worker {
	w := c.Begin(class)
	w.job.owner = owner
	return w
}

// join counts a job that has come into a queue. Only queries have accounts.
func (a *accounts) join(j *job) {
	if j.class >= Queries {
		return
	}
	j.account = a.of(j.owner)
	if j.account.jobs == 0 {
		j.account.served = max(j.account.served, a.clock-credit)
		a.active++
	}
	j.account.jobs++
	a.jobs++
}

func (a *accounts) of(owner tenant.Scope) *account {
	if owner == tenant.Default.Scope() {
		return &a.ofDefault
	}
	if found := a.ofOthers[owner]; found != nil {
		return found
	}
	if a.ofOthers == nil {
		a.ofOthers = map[tenant.Scope]*account{}
	}
	if len(a.ofOthers) > a.active+maxIdleAccounts {
		maps.DeleteFunc(a.ofOthers, func(_ tenant.Scope, other *account) bool { return other.jobs == 0 })
	}
	a.ofOthers[owner] = new(account)
	return a.ofOthers[owner]
}

func (a *accounts) leave(j *job) {
	if j.account == nil {
		return
	}
	j.account.jobs--
	a.jobs--
	if j.account.jobs == 0 {
		a.active--
	}
}

// charge counts a turn. No tenant gets more than credit ahead, as one would whose queries take a core without waiting.
func (a *accounts) charge(j *job, worked time.Duration) {
	if j.account != nil {
		j.account.served = min(j.account.served, a.clock+credit) + worked
	}
}

// isModest reports whether a job is a query, and most of the others are other tenants'.
func (a *accounts) isModest(j *job) bool { return j.account != nil && 2*j.account.jobs < a.jobs }

// passes reports whether a job is passing other tenants' backlog on its tenant's credit. It then gives way to nothing.
func (a *accounts) passes(j *job) bool { return a.isModest(j) && j.account.served < a.clock }

// nextLocked returns the worker that gets a turn which has fallen to a class. One of that class must be waiting.
func (c *Cores) nextLocked(class Class) *Worker {
	next := c.queues[class].waiting[0]
	if class >= Queries || c.accounts.active == 1 {
		return next
	}
	for i := range Queries {
		for _, w := range c.queues[(class+i)%Queries].waiting {
			if w.job.account != next.job.account && w.job.account.before(next.job.account) {
				next = w
			}
		}
	}
	return next
}

func (a *account) before(other *account) bool {
	return cmp.Or(cmp.Compare(a.served, other.served), cmp.Compare(a.jobs, other.jobs)) < 0
}

// oldestLike returns the waiting worker of the oldest job that has the same tenant as a waiting worker's.
func (q *queue) oldestLike(oldest *Worker) *Worker {
	for _, w := range q.waiting {
		if w.job.account == oldest.job.account && w.job.began.Before(oldest.job.began) {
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

// hogs reports whether a tenant among several has most of many open rules. It may only call them rules, so they are not spared for that.
func (a *Admission) hogs(owner tenant.Scope) bool {
	if !a.openWork.Shared() || a.open[Rule].Load() <= manyPanels {
		return false
	}
	share := a.openWork.Of(owner)
	return share.Own > share.Total/2
}
