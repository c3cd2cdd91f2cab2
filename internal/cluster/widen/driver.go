package widen

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// FreezeTimeout is how long a source holds up writes for the first try of a switch. It is several times what that should take.
	FreezeTimeout = 3 * time.Second
	// Each later try may take twice as long, up to LongestFreeze. Otherwise an overload could block the move that would cure it.
	LongestFreeze = FreezeTimeout << mostDoublings
	mostDoublings = 3
	// InquireEvery is how often a target asks whether its move is still on. A Rollback can be lost, or overtake a Begin.
	InquireEvery = 10 * time.Second
)

func freezeTimeoutOf(try int) time.Duration { return FreezeTimeout << min(try, mostDoublings) }

// An Action is what a Call asks of a shard's primary.
type Action uint8

// The actions.
const (
	// Append logs the Entry, and replies with its Result.
	Append Action = iota
	// Copy completes the Entry with Snapshot.NextLoad, has the Target append it, and replies with the Target's Result.
	Copy
	// Warm replies OK, and also Pending until the target has computed the metric's summaries. Any other Result cancels the move.
	Warm
)

// A Call is a request to the primary of a shard.
type Call struct {
	Action Action
	Shard  cluster.ShardID
	Move   *Move
	Entry  Entry           // not for Warm
	Target cluster.ShardID // only for Copy
	// Rests says that a switch has just been postponed, and that writes get time to catch up. So a Warm need not hurry.
	Rests bool

	run   *run
	round int
	index int // within the round
	cell  int // the target's, if the Result has cursors
}

// SameRound reports whether two calls are due together, for one move.
func (c Call) SameRound(o Call) bool { return c.run == o.run && c.round == o.round }

// Phase says in an operator's words how far the move has come, and how often its switch has been postponed.
// It is empty unless the call's driver coordinates the move.
func (c Call) Phase() (phase string, postponed int) {
	if !c.run.coordinates {
		return "", 0
	}
	return c.run.phase.String(), c.run.try
}

// A Driver does the work of one shard's primary: it takes the moves that the shard coordinates to their end, and asks about
// those for which the shard has waited too long. It needs nothing but the State, so a successor just makes a new one.
// Several may run at once, as when a deposed primary has not noticed yet. It is not safe for concurrent use.
type Driver struct {
	shard cluster.ShardID
	runs  []*run
	waits map[string]wait // by metric
}

// wait is since when the shard has taken part in a move without asking about it.
type wait struct {
	version Version
	try     int
	since   time.Duration
}

// NewDriver returns the driver for a node that has become a shard's primary.
func NewDriver(shard cluster.ShardID) *Driver { return &Driver{shard: shard, waits: map[string]wait{}} }

// Calls returns the calls that have become due, each once. They may run in parallel. The caller repeats each until it has
// a Result for Done, or drops the whole Driver.
//
// Call it at each tick, and after Done. s is the shard's latest state, which need not have committed. dir may be of any age.
// now is any monotonic clock.
func (d *Driver) Calls(s State, dir cluster.Directory, now time.Duration) (calls []Call) {
	d.runs = slices.DeleteFunc(d.runs, func(r *run) bool { return r.phase == ended })
	for _, m := range s.metrics {
		d.resume(m)
		d.askIfOverdue(m, now)
		d.followSalvage(m, dir)
	}
	for _, r := range d.runs {
		r.now = now
		if r.phase < deciding && !leadsTo(s.get(r.move.To.Metric).coordinated, r.move.To.Version) {
			r.enter(cancelling) // A source has given up, so no copy would ever be the last.
		}
		if r.coordinates && r.phase < deciding {
			r.followTry(s.get(r.move.To.Metric).try)
		}
		if r.phase == rollingBack && versionOf(dir.GridOf(r.move.To.Metric)) == r.move.To.Version {
			r.enter(releasing) // It was decided, and some shard has lost a step. A Rollback would drop the only copy.
		}
		calls = append(calls, r.unsent...)
		r.unsent = nil
	}
	return calls
}

// Done takes the Result of a call. Further results of the same call are ignored.
func (d *Driver) Done(c Call, result Result) { c.run.done(c, result) }

// Wants reports whether a call's Result could still matter.
func (d *Driver) Wants(c Call) bool { return c.round == c.run.round }

func (d *Driver) resume(m metricState) {
	if m.coordinated == nil || d.running(m.coordinated, true) {
		return
	}
	r := &run{move: m.coordinated, coordinates: true, try: m.try, rollsBack: m.coordinated.participants()}
	r.cursors = make([][]Cursor, len(r.move.To.Shards))
	if m.decided {
		r.enter(deciding) // again, since the entry may not have committed
	} else {
		r.enter(beginning)
	}
	d.runs = append(d.runs, r)
}

func (d *Driver) askIfOverdue(m metricState, now time.Duration) {
	if m.move == nil {
		return
	}
	w, anew := d.waits[m.name], wait{m.move.To.Version, m.frozenTry, now}
	if w.version != anew.version || w.try != anew.try || d.running(m.move, false) {
		d.waits[m.name] = anew
		return
	}
	timeout, question, rollsBack := InquireEvery, inquiring, []cluster.ShardID{d.shard}
	if m.stage == frozen { // The coordinator may have no driver, and its next one would not know of a cancelled move.
		timeout, question, rollsBack = freezeTimeoutOf(m.frozenTry), cancelling, m.move.participants()
		if m.move.Retries {
			question = postponing
		}
	}
	if now-w.since < timeout {
		return
	}
	r := &run{move: m.move, rollsBack: rollsBack, try: m.frozenTry}
	r.enter(question)
	d.runs = append(d.runs, r)
	d.waits[m.name] = anew
}

func (d *Driver) running(m *Move, coordinates bool) bool {
	return slices.ContainsFunc(d.runs, func(r *run) bool {
		return r.coordinates == coordinates && r.move.To.Metric == m.To.Metric && r.move.To.Version == m.To.Version
	})
}
