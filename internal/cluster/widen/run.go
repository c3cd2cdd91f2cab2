package widen

import (
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// A phase is one or more rounds of calls. A round ends when all of its calls have results.
type phase uint8

const (
	beginning phase = iota
	copyingHistory
	warming    // and copying on, or the targets' summaries would take every series to have ended
	catchingUp // on what was written during the last round, so that writes wait only for a small copy
	freezing
	copyingLast
	deciding
	releasing
	opening
	finishing
	ended

	cancelling
	inquiring
	rollingBack
	postponing
	thawing

	// These are of a salvage.
	findingKeepers
	copyingKept
	endingGathering
	awaitingMembers
	discarding
)

func (p phase) String() string {
	switch p {
	case beginning:
		return "reserving its new shards"
	case copyingHistory:
		return "copying history"
	case warming:
		return "checking the copy and warming summaries"
	case catchingUp:
		return "catching up"
	case cancelling, rollingBack:
		return "being cancelled"
	}
	return "switching"
}

// A run is one driver's pass through one move. Without failures, the coordinator's run takes the phases up to ended in order.
type run struct {
	move        *Move
	coordinates bool              // otherwise the run only asks the coordinator, on behalf of a shard that waits
	rollsBack   []cluster.ShardID // if the move is cancelled
	salvage     *salvageRun       // nil in an ordinary move

	phase    phase
	round    int
	unsent   []Call
	answered []bool     // by call of this round
	pending  bool       // some call of this round must be repeated
	cursors  [][]Cursor // by target's cell and then by source, as last heard

	try       int           // of the switch
	restUntil time.Duration // after a try was postponed
	now       time.Duration // of the last Driver.Calls
}

// followTry goes back to warming if the coordinator's log has voided the run's try. Writes then flow for as long as the next try may hold them up.
func (r *run) followTry(try int) {
	if try <= r.try {
		return
	}
	r.try = try
	r.restUntil = r.now + freezeTimeoutOf(try)
	if r.phase >= warming {
		r.enter(warming)
	}
}

func (r *run) done(c Call, result Result) {
	if c.round != r.round || r.answered[c.index] {
		return
	}
	r.answered[c.index] = true
	r.pending = r.pending || result.Pending || c.Rests
	switch {
	case r.salvage != nil:
		r.salvageDone(c, result)
	case r.phase == deciding, r.phase == postponing, r.phase == cancelling, r.phase == inquiring:
		r.obey(result)
	case r.phase < deciding && !r.accept(c, result):
		r.enter(cancelling)
	case slices.Contains(r.answered, false):
		// The round goes on.
	case r.pending, r.phase == copyingHistory, r.phase == copyingLast:
		r.enter(r.phase) // until nothing is left to copy
	case r.phase == rollingBack, r.phase == thawing:
		r.enter(ended)
	default:
		r.enter(r.phase + 1)
	}
}

// obey follows the coordinator's word on whether the move is on.
func (r *run) obey(word Result) {
	isVoid := word.Try > r.try
	switch {
	case !word.OK:
		r.enter(rollingBack)
	case isVoid && r.phase == deciding:
		r.followTry(word.Try)
	case isVoid && r.phase == postponing:
		r.try = word.Try
		r.enter(thawing)
	case r.coordinates: // The move has outlived a Decide or a Cancel, so it is decided.
		r.enter(releasing)
	default:
		r.enter(ended)
	}
}

// accept notes a result from before the decision, and reports whether the move can go on.
func (r *run) accept(c Call, result Result) bool {
	switch {
	case !result.OK:
	case c.Entry.Step == Begin && !result.Pending:
		r.cursors[c.cell] = slices.Clone(result.Cursors)
		return len(result.Cursors) == len(r.move.Sources)
	case c.Entry.Step == Load:
		if len(result.Cursors) != 1 {
			return false
		}
		r.cursors[c.cell][c.Entry.Source] = result.Cursors[0]
	}
	return result.OK
}

// enter starts a round of a phase, or of the next phase that has anything to do.
func (r *run) enter(p phase) {
	r.phase = p
	r.round++
	r.pending = false
	r.unsent = r.calls()
	r.answered = make([]bool, len(r.unsent))
	for i := range r.unsent {
		c := &r.unsent[i]
		c.Move = r.move
		c.run = r
		c.round = r.round
		c.index = i
	}
	if len(r.unsent) == 0 && p != ended {
		r.enter(p + 1)
	}
}

func (r *run) calls() []Call {
	if r.salvage != nil {
		return r.salvageCalls()
	}
	sources := r.move.Sources
	targets := r.move.To.Shards
	switch r.phase {
	case beginning:
		return r.appends(Begin, targets...)
	case copyingHistory:
		return r.copies(func(c Cursor) bool { return c.Before != EndOfTime })
	case warming:
		return append(callEach(Call{Action: Warm, Rests: r.now < r.restUntil}, targets), r.copies(r.unfinished)...)
	case catchingUp, copyingLast:
		return r.copies(r.unfinished)
	case freezing:
		return r.appends(Freeze, sources...)
	case deciding:
		return r.appends(Decide, r.move.Coordinator())
	case releasing:
		return r.appends(Release, sources...)
	case opening:
		return r.appends(Open, targets...)
	case finishing:
		return r.appends(Finish, r.move.Coordinator())
	case postponing:
		return r.appends(Postpone, r.move.Coordinator())
	case thawing:
		return r.appends(Thaw, sources...)
	case cancelling:
		return r.appends(Cancel, r.move.Coordinator())
	case inquiring:
		return r.appends(Inquire, r.move.Coordinator())
	case rollingBack:
		return r.appends(Rollback, r.rollsBack...)
	}
	return nil
}

func (r *run) unfinished(c Cursor) bool { return !c.isFinalFor(r.try) }

func (r *run) appends(step Step, shards ...cluster.ShardID) []Call {
	entry := r.move.entry(step)
	entry.Try = r.try
	return callEach(Call{Action: Append, Entry: entry}, shards)
}

func callEach(c Call, shards []cluster.ShardID) (calls []Call) {
	for i, shard := range shards {
		c.Shard = shard
		c.cell = i
		calls = append(calls, c)
	}
	return calls
}

// copies returns a call for each source and target whose cursor is behind. A source's calls are adjacent, so that one read can serve them.
func (r *run) copies(behind func(Cursor) bool) (calls []Call) {
	load := r.move.entry(Load)
	for i, source := range r.move.Sources {
		for cell, target := range r.move.To.Shards {
			load.Source = i
			load.From = r.cursors[cell][i]
			if behind(load.From) {
				calls = append(calls, Call{Action: Copy, Shard: source, Entry: load, Target: target, cell: cell})
			}
		}
	}
	return calls
}
