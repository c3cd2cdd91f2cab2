package engine

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// The values of Trace.Path. A leaf's path is never PathMixed.
const (
	PathSummary = "summary"
	PathExact   = "exact"
	PathMixed   = "mixed"
)

// Request is one PromQL query. Times are Unix milliseconds.
type Request struct {
	Query            string
	Start, End, Step int64  // Step 0 asks for an instant, at End.
	Lookback         int64  // 0 means five minutes.
	Exact            bool   // Bypasses summaries, sketches and caches.
	EveryReplica     bool   // Selectors give each replica's samples, under __replica__. It implies Exact.
	Dashboard        string // Who asked, for the planner's reports. May be empty.
	TakesView        bool   // The result may be a cache.View in the place of a promql.Matrix.
	Rule             bool   // It is an alert or a recording rule.
	// NoSketch asks for no approximation, but allows summaries. A recorded sample has no place for an error bound.
	NoSketch bool
	// Recurring says that the query is known to repeat, as a loaded rule does, so its leaves need not miss three times.
	Recurring bool
	// Crowded says that the gateway is short of file descriptors. Only a rule, or a query that has lost its summary, is admitted then.
	Crowded bool
	// LastFiles is positive if nearly none is left. Only queries that have lost their summary are admitted then, and at most so many.
	LastFiles int64
	// Streamed says that the answer goes to the context's outlet.Client, and counts as memory in use until that ends.
	Streamed bool
	// OfClient says that Rule is only a client's word.
	OfClient bool
	// Visible, if set, changes the samples that the query reads. It implies Exact.
	Visible View

	scope          tenant.Scope // From the context. It is part of every key that has the text.
	floors         floors
	commonFloor    int64     // If it is not 0, an earlier try has met shards with different floors, and this was the highest.
	reachesExpired bool      // It could read samples that are past its tenant's own retention, or before commonFloor.
	onlySamples    bool      // The gateway evaluates all of it.
	delegated      bool      // It comes from another gateway.
	whole          leaf.Grid // If it has steps, the request is a stretch of one for these, and counts as demand for them all.
	forbidden      bool      // An operator has forbidden it, or the query that it is a part of.
	proven         bool      // It comes from a repeated query whose parameter has just changed, so its leaves need not miss three times.
}

// Result is the answer to a Request.
type Result struct {
	// Value is a promql.Matrix, Vector, Scalar or String. Other queries may share it, so it is read-only.
	Value           parser.Value
	Warnings, Infos []string
	Trace           Trace
	// Class is the query's, in which a long answer should be encoded.
	Class sched.Class

	lenient bool // Its raw samples did not fit.

	// For a delegated request: what was cached, if anything, and for which split.
	entry *cache.Entry
	key   cache.Key // of the entry
}

// Trace says where an answer came from. It is the `tidemark` member of the HTTP answer.
type Trace struct {
	PlanVersion uint64      `json:"plan_version"`
	Path        string      `json:"path"`
	ErrorBound  float64     `json:"error_bound,omitempty"` // Relative; 0 for an exact answer.
	Leaves      []LeafTrace `json:"leaves"`
}

// Read returns how many series and raw samples all leaves have read.
func (t Trace) Read() (series, samples int64) {
	for _, l := range t.Leaves {
		series += l.Series
		samples += l.Samples
	}
	return series, samples
}

// LeafTrace says where one leaf of a query came from.
type LeafTrace struct {
	Expr        string    `json:"expr"`
	Path        string    `json:"path"`
	Summary     uint64    `json:"summary,omitempty"`  // The id of the summary that answered.
	Coverage    *Coverage `json:"coverage,omitempty"` // What every shard of that summary attested.
	Reason      string    `json:"reason,omitempty"`   // Why no summary answered.
	Shards      int       `json:"shards"`
	Series      int64     `json:"series"`
	Samples     int64     `json:"samples"`                // Raw samples read.
	CachedSteps int       `json:"cached_steps,omitempty"` // Steps of the answer that the validated cache supplied.

	unread bool // It has no step in the range.
}

// Coverage is an inclusive interval of evaluation times, in Unix milliseconds.
type Coverage struct {
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// Explanation says how a query would be answered, without evaluating it.
type Explanation struct {
	Query       string            `json:"query"`
	PlanVersion uint64            `json:"plan_version"`
	Path        string            `json:"path"`
	Leaves      []LeafExplanation `json:"leaves"`
}

// LeafExplanation says which summary would answer one leaf, or why none would and when one will.
type LeafExplanation struct {
	Expr        string    `json:"expr"`
	Path        string    `json:"path"`
	Start       int64     `json:"start"` // The leaf's first evaluation time, after offset and @.
	End         int64     `json:"end"`
	Step        int64     `json:"step"`
	Shards      int       `json:"shards"`
	Summary     uint64    `json:"summary,omitempty"`
	SummaryExpr string    `json:"summary_expr,omitempty"`
	Coverage    *Coverage `json:"coverage,omitempty"`
	Misses      int       `json:"misses"`           // Recent misses of this shape on this gateway.
	Reason      string    `json:"reason,omitempty"` // Why no summary answers.
	Next        string    `json:"next,omitempty"`   // What has to happen before one does.
}

// Lookup selects series for the series, label name and label value look-ups.
type Lookup struct {
	Matchers   [][]*labels.Matcher // A series is selected if it matches any one set. No sets select all series.
	Start, End int64
	Limit      int // 0 means no limit. One more item than Limit comes back if there are more, so that callers can warn.
}
