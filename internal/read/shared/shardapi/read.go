package shardapi

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/suspect"
)

// Request carries all the leaves that a gateway wants from one node.
type Request struct {
	Class sched.Class
	Reads []Read
	// PermitsStamp, unless it is 0, asks for the node's permits. It names those that the asker has.
	PermitsStamp uint64
}

// Read asks for one leaf over some shards.
type Read struct {
	Leaf    *leaf.Leaf
	Grid    leaf.Grid // the steps to return; N may be 0
	Summary plan.ID   // the summary to read, or 0 for the exact path
	Cover   leaf.Grid // the whole range that the summary must cover, besides Grid
	Shards  []Ask
	Pins    Pins
	Age     time.Duration  // since the read that gave their positions began, in whole microseconds
	Kept    *partial.Kept  // nil, or what the asker has of Grid; never with a Join
	Join    *partial.Join  // nil, or what to apply to the leaf's groups
	Sieve   *partial.Sieve // nil, or which of a quantile's values to send
	Use     leaf.Use       // if set, groups are hoped to lie whole here; never with the last three
	// ByNews says that the asker holds the epoch of each position against the news, so peers need not confirm the read.
	ByNews bool
	// Witnessed says that the asker holds the reply's permits against those of other replicas. Peers then confirm only the shards that have none.
	Witnessed bool
	// Floor, unless it is 0, is the time before which samples are past the tenant's retention. A summary then answers only an instant.
	Floor int64
}

// Ask names a shard, and the position at which the asker last read it (zero if never).
type Ask struct {
	ID    cluster.ShardID
	Since cluster.Position
}

// Response answers a Request.
type Response struct {
	PlanVersion uint64   // applied on the node before any of the reads began
	Answers     []Answer // in the request's order
	// Took is the node's time for the request, of which it queued for a core for Waited. Both are in whole microseconds.
	Took, Waited time.Duration
	Worked       time.Duration                 // on all its cores together
	Pressure     [sched.Queries]sched.Pressure // of the node, in whole milliseconds and stretches
	CPU          int64                         // of the node, as in cluster.Effort, in whole thousandths of a core
	Confirming   time.Duration                 // the part of Took in which it waited for its peers
	// PermitsStamp and Permits are set by SetPermits, before any of the reads began.
	PermitsStamp uint64
	Permits      *cluster.Permits
}

// Answer answers one Read.
type Answer struct {
	// Err is why this read failed as a whole: it passed a limit or met an
	// error in evaluation. It keeps its fault kind. If set, the other fields are empty.
	Err    error
	Shards []Attest // in the read's order
	// Table is the encoded partial.Table for the read's Leaf and Grid, merged over
	// exactly the shards whose status is OK. It is empty if they have no series.
	Table []byte
	// Series and Samples count the raw series and samples that were read.
	Series, Samples int64
	Spans           []byte          // of the groups, for a read with a Use
	Pieces          []partial.Piece // in the place of Table, for a read with Kept
	Suspects        suspect.List    // among the series of the shards whose status is OK, in the read's Cover
	Grids           []*cluster.Grid // from the shards whose status is Moved
	Uptime          Uptime          // if the Oldest of a shard, or a piece, relies on the read's positions
}
