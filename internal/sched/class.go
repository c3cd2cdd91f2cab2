// Package sched owns the cores of a process. It has no I/O, so its tests simulate floods on a fake clock.
//
// Writes, leases and the start of a read are not scheduled: they run at once, and all other work gives way to them between
// its turns. That work has a Class. Cores shares the cores among the classes by weight, and within a class fairly among jobs.
// It refuses nothing. What waits there is the process' Pressure, which nodes report in every reply.
//
// A gateway's Admission gives each query its class, and admits or refuses the whole query once, from its cost and the
// pressure where it would run. docs/internals/scheduling.md is the page for operators.
package sched

import "time"

// A Class is a kind of work. The first Queries of them are those of queries.
type Class uint8

// The classes.
const (
	Established Class = iota // a query that was known while the cluster was calm
	Rule                     // an alert or a recording rule
	Fresh                    // a first load, an ad hoc query or a look-up
	Upkeep                   // keeping summaries current
	WarmUp                   // filling new summaries
	Repair                   // saving summaries, and warming those that another replica answers for meanwhile
	CatchUp                  // entries, copies and keys of a shard that others serve. It must outrun the writes, so unlike Repair it never rests
	classes

	Queries = Upkeep
)

// A class' weight is its share of the cores while others want them too. Its turn is how long it runs before it gives way, so
// it bounds what a small read waits, and is also the class' share among the processes of a machine.
var traits = [classes]struct {
	name   string
	weight time.Duration
	turn   time.Duration
}{
	Established: {"established", 128, 800 * time.Microsecond},
	Rule:        {"rule", 128, 800 * time.Microsecond},
	Fresh:       {"fresh", 16, 400 * time.Microsecond},
	Upkeep:      {"upkeep", 8, 200 * time.Microsecond},
	WarmUp:      {"warm_up", 1, 200 * time.Microsecond},
	Repair:      {"repair", 8, 400 * time.Microsecond},
	CatchUp:     {"catch_up", 32, 800 * time.Microsecond},
}

func (c Class) String() string { return traits[c].name }

// Turn returns how long work of the class runs at a time. It should call Pause at least twice as often.
func (c Class) Turn() time.Duration { return traits[c].turn }

// Pressure is what waits for the cores of a process in one class. It is zero if nothing does.
type Pressure struct {
	Backlog time.Duration // until all the jobs would be done, at the pace that the class has had lately
	Stretch float64       // how many times longer a job takes while it shares that pace with them all
}

// Delay returns how long a job with so much work would be held up. Short jobs pass long ones.
func (p Pressure) Delay(work time.Duration) time.Duration {
	return time.Duration(min(float64(p.Backlog), p.Stretch*float64(work)))
}
