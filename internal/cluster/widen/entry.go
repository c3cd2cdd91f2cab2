package widen

// A Step is the kind of an Entry. The numbers are in logs.
type Step uint8

// The steps of the coordinator's log. A Result is OK if the move is still on afterwards.
const (
	Plan    Step = 1 // starts a move, and gives it its Version
	Decide  Step = 2 // commits the move, unless Cancel came first
	Cancel  Step = 3 // forgets the move, unless Decide came first
	Inquire Step = 4 // changes nothing
	Finish  Step = 5 // forgets a move whose targets are all open
)

// The steps of the sources' and targets' logs. A Result is OK if the shard takes part in the move afterwards.
const (
	Begin    Step = 6  // reserves a target
	Load     Step = 7  // brings a target samples from one source
	Freeze   Step = 8  // stops a source's writes and deletions
	Release  Step = 9  // replaces a source's series by a redirect
	Open     Step = 10 // lets a target take writes
	Rollback Step = 11 // undoes Begin or Freeze
)

// The steps that a shard's own primary logs, outside any move.
const (
	Shed  Step = 12 // retires some of the live series of a metric that the shard has given up
	Adopt Step = 13 // catches up with a published grid, after a loss of committed entries
)

// The steps of a salvage. The Result of Salvage is OK from a keeper, and Pending from a member that has yet to log Gathered.
// That of the others is OK if they have changed anything.
const (
	Salvage  Step = 14 // is Adopt, but keeps old series
	Gathered Step = 15 // ends a member's wait for the keepers' series
	Discard  Step = 16 // drops a keeper's old series

)

// The steps of a switch that takes too long. Only a Move that Retries has them.
const (
	Postpone Step = 17 // in the coordinator's log: voids the tries up to the Entry's, unless Decide came first
	Thaw     Step = 18 // in a source's log: undoes the Freeze of a try before the Entry's

	lastStep = Thaw
)

func (s Step) String() string {
	names := [...]string{
		"none", "plan", "decide", "cancel", "inquire", "finish", "begin", "load", "freeze", "release", "open", "rollback", "shed", "adopt",
		"salvage", "gathered", "discard", "postpone", "thaw",
	}
	if int(s) < len(names) {
		return names[s]
	}
	return "unknown"
}

// An Entry is one step of a move, in one shard's log.
type Entry struct {
	Step    Step
	Metric  string
	Version Version // that the move leads to
	Move    *Move   // only in Plan, Begin and Freeze
	Try     int     // of the switch, from 0. Only Freeze, Decide, Postpone and Thaw heed it.

	// These are only in Adopt and Salvage.
	Grid     *Grid
	Member   bool // the grid includes this shard
	InLayout bool // so does the layout; only in Salvage

	// The rest is only in Load.
	Source   int // an index into Move.Sources
	From, To Cursor
	Samples  []byte // in the store's encoding: those of the target's cell that To covers and From does not
}

func (s Step) carriesMove() bool { return s == Plan || s == Begin || s == Freeze }

func (m *Move) entry(step Step) Entry {
	e := Entry{Step: step, Metric: m.To.Metric, Version: m.To.Version}
	if step.carriesMove() {
		e.Move = m
	}
	return e
}

// A Result is a shard's reply to an entry. It must not be sent before the entry has committed.
type Result struct {
	OK      bool
	Pending bool     // the move is on, but the call must be repeated: a target is not yet empty, warm or close behind
	Cursors []Cursor // after Begin a target's, by source; after Load only the one for its Source
	Try     int      // from the coordinator: the first try of the switch that is not void
}

// An Effect is what the store must do, atomically with the change of State.
type Effect uint8

// The effects.
const (
	NoEffect     Effect = iota
	StoreSamples        // add Entry.Samples
	DropMetric          // never accept the metric's refs again. Its series are hidden, and may be removed at leisure.
	ShedSeries          // remove some more of those series
	// ClearMetric removes all that is left of them, since the metric is coming back. A store that cannot do that yet keeps its
	// old State, and replies Pending.
	ClearMetric
	MergeSamples // is StoreSamples beside later writes, which win. After a failure the store replies with the zero Result.
	RetireSeries // never accept the metric's present refs again
	PruneMetric  // remove the series that the shard's grid puts elsewhere
)
