package controlapi

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/rpc"
)

// BeatInterval is the longest time between two beats of a healthy member.
const BeatInterval = time.Second

// Methods of the leading controller.
var (
	BeatMethod    = rpc.Method{Name: "control.beat", Lane: rpc.Control}    // Beat; BeatReply and an update
	ProposeMethod = rpc.Method{Name: "control.propose", Lane: rpc.Control} // Propose; Offer and an update
	AskMethod     = rpc.Method{Name: "control.ask", Lane: rpc.Bulk}        // From and a request; the planner's reply
	StatusMethod  = rpc.Method{Name: "control.status", Lane: rpc.Control}  // From; ClusterStatus
	InitMethod    = rpc.Method{Name: "control.init", Lane: rpc.Control}    // From; Founding
	RemoveMethod  = rpc.Method{Name: "control.remove", Lane: rpc.Control}  // Remove; nothing
	RetainMethod  = rpc.Method{Name: "control.retain", Lane: rpc.Control}  // Retain; nothing
	LossMethod    = rpc.Method{Name: "control.loss", Lane: rpc.Control}    // AcceptLoss; Loss
	ShowMethod    = rpc.Method{Name: "control.show", Lane: rpc.Bulk}       // Show and an update; nothing
	FetchMethod   = rpc.Method{Name: "control.fetch", Lane: rpc.Bulk}      // From; Offer and an update
)

// FinalizeMethod asks the leader to raise the feature level: From; nothing.
var FinalizeMethod = rpc.Method{Name: "control.finalize", Lane: rpc.Control}

// TelemetryMethod takes a Telemetry and a report for the planner. It returns a TelemetryReply and the planner's question, if any.
var TelemetryMethod = rpc.Method{Name: "control.telemetry", Lane: rpc.Bulk}

// Telemetry heads a report for the planner.
type Telemetry struct {
	From
	// Number counts the process's telemetry. A report whose reply was lost is sent again under its number.
	Number uint64 `json:"number"`
	// Full says that the member begins to repeat what earlier leaders were told.
	Full bool `json:"full,omitempty"`
}

// TelemetryReply answers TelemetryMethod.
type TelemetryReply struct {
	WantFull bool `json:"want_full,omitempty"` // as in BeatReply
}

// Relayed returns the method by which any other controller passes a call of m on to the leader.
func Relayed(m rpc.Method) rpc.Method { return rpc.Method{Name: "relay." + m.Name, Lane: m.Lane} }

// Methods of nodes and gateways.
var (
	PeekMethod  = rpc.Method{Name: "member.peek", Lane: rpc.Control}  // From; Offer
	SyncMethod  = rpc.Method{Name: "member.sync", Lane: rpc.Bulk}     // From; Offer and an update
	ClaimMethod = rpc.Method{Name: "member.claim", Lane: rpc.Control} // Claim; ClaimReply
)

// PlanMethod is served by the leader and by relays. It takes a WantPlan, and returns a plan update from a feed.Packer.
var PlanMethod = rpc.Method{Name: "control.plan", Lane: rpc.Bulk}

// PlanSource says where to fetch a plan that is too large for a beat's reply.
type PlanSource struct {
	Relay string     `json:"relay,omitempty"` // a node's address; without one, or if it fails, ask the leader
	Want  feed.Stamp `json:"want"`
}

// WantPlan asks for a plan. The leader gives its newest.
type WantPlan struct {
	From
	Want feed.Stamp `json:"want,omitzero"`
}

// FitnessMethod is what a stopping node asks of its peers, and a probing gateway of all nodes: AskFitness; Fitness.
var FitnessMethod = rpc.Method{Name: "node.fitness", Lane: rpc.Control}

// UnreadMethod is what a stopping node asks of the gateways: nothing; the ids, in order, of the summaries that have never answered there.
var UnreadMethod = rpc.Method{Name: "gateway.unread", Lane: rpc.Control}

// AskFitness is the request of FitnessMethod.
type AskFitness struct {
	// ForStatus says that the caller is not about to stop, so the node need neither list its summaries nor hurry them.
	ForStatus bool `json:"for_status,omitempty"`
	// Lacks has, by shard and in order, the summaries that the caller does not stay for, since it lacks them itself or nobody reads them.
	// A release that skips it only makes the caller wait for those too.
	Lacks map[cluster.ShardID][]plan.ID `json:"lacks,omitempty"`
}

// Fitness says how far a node has recovered from its start.
type Fitness struct {
	ID       cluster.ID        `json:"id"`
	Stopping bool              `json:"stopping,omitempty"`
	CaughtUp bool              `json:"caught_up,omitempty"` // it has been ready since its start
	Warm     []cluster.ShardID `json:"warm,omitempty"`      // in order; none until it has caught up
	// Outstays are the stopping peers that a stopping node lets go first.
	Outstays []cluster.ID `json:"outstays,omitempty"`
}

// MetricsMethod asks a node which of the metrics that it knows use some shards: their sorted ids; sorted names.
var MetricsMethod = rpc.Method{Name: "node.metrics", Lane: rpc.Bulk}

// ReachMethod is what a gateway that cannot read every shard asks of the others: nothing; Reach.
var ReachMethod = rpc.Method{Name: "gateway.reach", Lane: rpc.Control}

// EstablishedMethod is what a gateway that starts asks of others, from level.Grown on. It takes no bytes, and returns the keys of
// their established queries, in 8 little-endian bytes each.
var EstablishedMethod = rpc.Method{Name: "gateway.established", Lane: rpc.Bulk}

// Reach says how much of the cluster a gateway can read.
type Reach struct {
	ID         cluster.ID `json:"id"`
	InService  bool       `json:"in_service,omitempty"` // it has been ready, and is not stopping
	Unreadable int        `json:"unreadable,omitempty"` // shards, if it is in service
}

// RollMethod is served by every role. It takes a From and returns a Presence.
var RollMethod = rpc.Method{Name: "member.roll", Lane: rpc.Control}

// Presence is a process's own word on how it stands.
type Presence struct {
	ID       cluster.ID `json:"id"`
	Applied  *uint64    `json:"applied,omitempty"` // not from a controller, nor while catching up
	Saved    uint64     `json:"saved,omitempty"`   // the newest plan version that it may have claimed
	Troubles []string   `json:"troubles,omitempty"`
}

// From says who calls and what it has.
type From struct {
	ID   cluster.ID `json:"id"`
	Boot uint64     `json:"boot"` // random for each process
	Have feed.Stamp `json:"have"`
}

// Caller returns f. Every request to the leader has it, by embedding.
func (f From) Caller() From { return f }

// Offer says who replies and what it has.
type Offer = From

// Beat is a heartbeat and a standing request for news: the leader holds it until the map or the plan changes in a way
// that concerns the member, or Hold has passed.
type Beat struct {
	From
	Member cluster.Member `json:"member"`
	Clock  int64          `json:"clock"`
	Hold   time.Duration  `json:"hold"`

	Joined       bool   `json:"joined,omitempty"` // a controller has admitted this process before
	Applied      uint64 `json:"applied"`
	CatchingUp   bool   `json:"catching_up,omitempty"`   // it uses no plan yet, so Applied says nothing
	Witnessed    uint64 `json:"witnessed,omitempty"`     // the newest plan version that another member claimed here
	Diverged     bool   `json:"diverged,omitempty"`      // the last map offered would have taken something back
	Forked       bool   `json:"forked,omitempty"`        // the last plan offered has another history
	Fetching     bool   `json:"fetching,omitempty"`      // so the reply needs no update
	FetchingPlan bool   `json:"fetching_plan,omitempty"` // so it needs only the map

	// SavedMap is the version of the map on the member's disk, or 0 if that has another ballot than Have.
	SavedMap uint64 `json:"saved_map,omitempty"`
	// Fences has each Member.Fenced of the map that the member acts on.
	Fences []uint32 `json:"shuns,omitempty"`
	// Controllers are those of the member's map, sent while it looks for the leader.
	Controllers []cluster.Member `json:"controllers,omitempty"`
	// Failed is the address that last gave it no answer, sent likewise.
	Failed string `json:"failed,omitempty"`
	// Relayed says that the beat comes by way of another controller.
	Relayed bool `json:"relayed,omitempty"`

	Report *Report `json:"report,omitempty"` // once each BeatInterval
}

// Report is the part of a beat that may be a difference from the one before.
type Report struct {
	// Number counts the reports of a process. One whose reply was lost is sent again under its number.
	Number uint64 `json:"number"`

	Full     bool                      `json:"full,omitempty"`
	Loads    map[cluster.ShardID]int64 `json:"loads,omitempty"`
	Effort   *cluster.Effort           `json:"effort,omitempty"`   // with Loads
	Warm     *[]cluster.ShardID        `json:"warm,omitempty"`     // if it has changed
	AllWarm  bool                      `json:"all_warm,omitempty"` // the member keeps no summaries to wait for
	Troubles []string                  `json:"troubles,omitempty"` // all that it has now
	// TakenOver has, by shard, the number of each handover for which the node covers its part. A report has all of them.
	TakenOver map[cluster.ShardID]uint64 `json:"taken_over,omitempty"`
	// Capacity comes with every full report, and then as often as Loads.
	Capacity *cluster.Capacity `json:"capacity,omitempty"`
	// Parts comes with Loads. It has the node's largest and hottest.
	Parts []policy.Part `json:"parts,omitempty"`
	// Grids are those of a node's shards or a gateway's redirects that its map lacks. Moves are those in which the shards have a part now.
	Grids []*cluster.Grid `json:"grids,omitempty"`
	Moves []MetricMove    `json:"moves,omitempty"`
	// Notices are as in MemberStatus, and Waits as in ClusterStatus. A report has all that the member has now.
	Notices []string `json:"notices,omitempty"`
	Waits   []string `json:"waits,omitempty"`
	// Commits comes with Loads, for the same shards.
	Commits map[cluster.ShardID]cluster.Position `json:"commits,omitempty"`
	// Stranded has the epoch of each shard in which the node waits for a better disk.
	Stranded map[cluster.ShardID]uint32 `json:"stranded,omitempty"`
	// Spares are the shards of which the node has a log, although the map does not say so.
	Spares []cluster.ShardID `json:"spares,omitempty"`
	// Starting says that the node has not opened its shards yet, so Spares says nothing.
	Starting bool `json:"starting,omitempty"`
	// CaughtUp rises while a node copies or replays shards that it is not in sync for.
	CaughtUp int64 `json:"caught_up,omitempty"`
	// Expiring says that the retention floor has come near one of the node's samples.
	Expiring bool `json:"expiring,omitempty"`
	// SendersLag is the most that the timestamps of a gateway's recent writes were behind its clock.
	SendersLag time.Duration `json:"senders_lag,omitempty"`
	// Reads counts a gateway's small reads for rules and established queries since its last report. ReadsWaited is what they took
	// beyond their nodes' work.
	Reads       int64         `json:"reads,omitempty"`
	ReadsWaited time.Duration `json:"reads_waited,omitempty"`
}

// BeatReply answers a beat.
type BeatReply struct {
	Leads    bool   `json:"leads"`
	Redirect string `json:"redirect,omitempty"` // the leader's address, from a controller that does not lead, or if the beat was relayed
	// WantFull means that the leader has no unbroken run of reports that began with a full one.
	WantFull bool `json:"want_full,omitempty"`
	// Admitted means that the member is in the map and the leader has heard from the fleet. Until then there is no update.
	Admitted bool `json:"admitted,omitempty"`
	// Skew is how far the nodes' clocks are ahead of the member's, or 0 if they about agree.
	Skew time.Duration `json:"skew,omitempty"`
	// SkewUnknown means that too few nodes have told this leader their time yet.
	SkewUnknown bool `json:"skew_unknown,omitempty"`
	// Newest, if set, is a plan version that no member has gone beyond.
	Newest *uint64     `json:"newest,omitempty"`
	Fetch  bool        `json:"fetch,omitempty"` // the map is too large for this lane
	Plan   *PlanSource `json:"plan,omitempty"`
	Forked bool        `json:"forked,omitempty"` // the member's plan has another history than the leader's
	Wanted *Wanted     `json:"wanted,omitempty"`
}

// Wanted asks a member to show the leader its whole map, and its plan's versions after one.
type Wanted struct {
	After uint64 `json:"after"`
	// Instead asks for the whole plan, to take the place of the leader's.
	Instead bool `json:"instead,omitempty"`
}

// Show answers a Wanted.
type Show struct {
	From
	Instead bool `json:"instead,omitempty"`
}

// Propose asks for new views.
type Propose struct {
	From
	Views []cluster.Proposal `json:"views"`
}

// Founding answers InitMethod.
type Founding struct {
	Cluster string `json:"cluster"`
	New     bool   `json:"new"` // this request has founded it
}

// Remove asks that a member leave the cluster.
type Remove struct {
	From
	Member     cluster.ID `json:"member"`
	Controller bool       `json:"controller"`
	// Gone is the operator's word that the node has ended for good, which writing off most of a shard's nodes needs.
	Gone bool `json:"gone,omitempty"`
	// ShareZones lets a node leave although its zone has no room for its shards.
	ShareZones bool `json:"share_zones,omitempty"`
	// Replaced keeps the node in the cluster, and only writes off its last process.
	Replaced bool `json:"replaced,omitempty"`
}

// Retain asks for another retention.
type Retain struct {
	From
	Retention time.Duration `json:"retention"`
	Lower     bool          `json:"lower"` // the operator knows that it deletes samples
	Now       bool          `json:"now"`   // and wants no time to undo it
	// Before is the operator's word that Now may delete every sample before this time, although the cluster's clock is not that far.
	Before time.Time `json:"before,omitzero"`
}

// AcceptLoss asks which shards wait for writes that no node is left to bring.
type AcceptLoss struct {
	From
	Confirm bool `json:"confirm"` // the operator gives those writes up
}

// Loss answers AcceptLoss.
type Loss struct {
	Shards   []cluster.ShardID `json:"shards"`
	Accepted bool              `json:"accepted"`
	// Damage has an object of the bucket for each shard, if that is what they wait for.
	Damage []string `json:"damage,omitempty"`
}

// Claim tells a witness that the caller has a plan version on disk.
type Claim struct {
	From
	Witness cluster.ID `json:"witness"`
	Version uint64     `json:"version"`
}

// ClaimReply is sent once the claim is on the witness's disk.
type ClaimReply struct {
	Version  uint64 `json:"version"`            // the caller has claimed none above it
	Map      uint64 `json:"map"`                // the witness's map version
	Doubtful bool   `json:"doubtful,omitempty"` // unless the witness lost that in a restart
}
