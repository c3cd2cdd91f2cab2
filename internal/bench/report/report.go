// Package report holds the result of a benchmark run, merges the results of a run's parts, and prints them.
// Nothing in it is safe for concurrent use.
package report

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/world"
)

// Version is the version of the JSON form.
const Version = 1

// The classes of a report that are not a traffic.Class.
const (
	// Panel is every query of a dashboard, range or instant, first loads included.
	Panel = "panel"
	// Dashboard is the wait for the slowest panel of each load or refresh, and FirstLoad of each viewer's first.
	Dashboard = "whole dashboard"
	FirstLoad = "first load"
	// WriteAck is from when a write was due, and WriteSent from when its sender was free to send it.
	WriteAck  = "write ack"
	WriteSent = "write ack, once sent"
	// WriteCatchingUp is WriteSent for senders that are working off a backlog. Their writes are in no other class.
	WriteCatchingUp = "write ack, catching up"
	// SendDelay is how late the benchmark itself sent its queries. Every wait includes it.
	SendDelay = "send delay"
)

// How many of each kind of detail a report keeps.
const (
	slowestKept  = 40
	messagesKept = 20
)

// Setup is what all parts of a run share.
type Setup struct {
	world.Config
	// Workload is "" for Harborline's. Slice is an estate's, and Rollout when a third of its pods begin to be replaced.
	Workload string `json:"workload,omitempty"`
	Slice    string `json:"slice,omitempty"`
	Rollout  int64  `json:"rollout,omitempty"`

	Series    int     `json:"series"`
	PerMinute float64 `json:"queries_per_minute"`
	// Origin is the time of the oldest sample, and From and To bound the timed part. All are Unix milliseconds.
	Origin int64 `json:"origin"`
	From   int64 `json:"from"`
	To     int64 `json:"to"`
	Of     int   `json:"of_parts"`

	Past  world.Past `json:"past,omitzero"`
	Pairs string     `json:"pairs,omitempty"` // a feed.Pairs
}

// Seconds returns the length of the timed part.
func (s Setup) Seconds() float64 { return float64(s.To-s.From) / 1000 }

// Report is the result of a run, or of some of its parts.
type Report struct {
	Version int    `json:"version"`
	System  string `json:"system,omitempty"`
	Setup   Setup  `json:"setup"`
	Parts   []int  `json:"parts"`

	Writes  Writes              `json:"writes"`
	Classes map[string]*Latency `json:"classes"`
	// Timeline divides the main classes by when their requests were due, in ticks from Setup.From.
	Timeline map[string]map[int]*Latency `json:"timeline,omitempty"`
	// Shapes divides the queries by class, form and scope.
	Shapes map[string]*Latency `json:"shapes"`
	// Stages divides the panels' waits by path, scope and the like, and Nodes by the slowest node.
	Stages  Stages         `json:"stages,omitempty"`
	Nodes   Stages         `json:"nodes,omitempty"`
	Slowest []Slow         `json:"slowest"`
	Errors  map[string]int `json:"errors,omitempty"`
	Check   Check          `json:"check"`
	Ramp    Ramp           `json:"ramp,omitempty"`
	Rules   *Rules         `json:"rules,omitempty"`

	Processes []Process `json:"processes"`
	DiskBytes int64     `json:"disk_bytes,omitempty"`
}

// Writes counts samples.
type Writes struct {
	History        int64   `json:"history_samples"`
	HistorySeconds float64 `json:"history_seconds"`
	// Timed were due within the timed part. Stored is all that were acknowledged, in resumed runs too.
	Timed  int64 `json:"timed_samples"`
	Stored int64 `json:"stored_samples"`
	// Loaded is the time from which a later run can resume.
	Loaded int64 `json:"loaded"`
	// WorstMillis is the longest that any live request took, in the warm-up too.
	WorstMillis int64 `json:"worst_ms"`
	// LagMillis is the longest in the timed part from when a request was due until it was acknowledged. That includes
	// its wait behind the earlier requests of its sender.
	LagMillis int64 `json:"lag_ms"`
	// CatchUpMillis is how long the senders with a backlog took to work it off.
	CatchUpMillis int64 `json:"catch_up_ms,omitempty"`
}

// Slow is one slow query.
type Slow struct {
	Millis float64      `json:"ms"`
	Class  string       `json:"class"`
	Shape  string       `json:"shape"`
	Path   string       `json:"path,omitempty"`
	First  bool         `json:"first_load,omitempty"`
	Query  client.Query `json:"query"`
	// Node was the slowest to reply, and Stages is from StagesOf.
	Node   string             `json:"node,omitempty"`
	Stages map[string]float64 `json:"stages,omitempty"`
}

// Check sums up the comparison of sampled answers with Prometheus' engine.
type Check struct {
	Answers int `json:"answers"`
	// Edge answers were compared up to their newest acknowledged sample. Empty ones had no point to compare.
	Edge  int            `json:"at_live_edge"`
	Empty int            `json:"empty"`
	Paths map[string]int `json:"paths,omitempty"`
	// Forms counts the answers by the class and form of their queries.
	Forms     map[string]int `json:"forms,omitempty"`
	TooLarge  int            `json:"too_large,omitempty"`
	Points    int            `json:"points"`
	Steps     int            `json:"steps"`
	Unsettled int            `json:"unsettled_steps"`
	// Wrong counts the answers that differ, and Mismatches describes the first few.
	Wrong      int        `json:"wrong"`
	Mismatches []Mismatch `json:"mismatches,omitempty"`
}

// Mismatch is a wrong answer.
type Mismatch struct {
	Query      client.Query `json:"query"`
	Path       string       `json:"path,omitempty"`
	Difference string       `json:"difference"`
}

// Process is what one process used in the timed part.
type Process struct {
	// Member is the id of a member of Tidemark.
	Member     string  `json:"member,omitempty"`
	Host       string  `json:"host"`
	PID        int     `json:"pid"`
	Role       string  `json:"role"`
	CPUSeconds float64 `json:"cpu_seconds"`
	PeakRSS    uint64  `json:"peak_rss_bytes"`
	// ReadBytes came from sockets and files. It is known only on Linux.
	ReadBytes uint64 `json:"read_bytes"`
}

// isSame also knows a member that one part measured on its own machine, and another from afar.
func (p Process) isSame(q Process) bool {
	return p.PID == q.PID && (p.Host == q.Host || (p.Member != "" && p.Member == q.Member))
}

// SelfRole is the role of the benchmark's own process, which is not part of the system under test.
const SelfRole = "benchmark"

// New returns an empty report of one part.
func New(setup Setup, part int) *Report {
	return &Report{
		Version: Version, Setup: setup, Parts: []int{part}, Check: Check{Paths: map[string]int{}, Forms: map[string]int{}},
		Classes: map[string]*Latency{}, Shapes: map[string]*Latency{}, Errors: map[string]int{},
		Timeline: map[string]map[int]*Latency{}, Stages: Stages{}, Nodes: Stages{},
	}
}

// Class returns the distribution of a class, which it adds if need be.
func (r *Report) Class(name string) *Latency { return entry(r.Classes, name) }

// Shape returns the distribution of a shape, which it adds if need be.
func (r *Report) Shape(name string) *Latency { return entry(r.Shapes, name) }

func entry[K comparable](all map[K]*Latency, name K) *Latency {
	if all[name] == nil {
		all[name] = &Latency{}
	}
	return all[name]
}

// AddSlow keeps s if it is among the slowest. A text is kept once.
func (r *Report) AddSlow(s Slow) {
	if len(r.Slowest) == slowestKept && s.Millis <= r.Slowest[slowestKept-1].Millis {
		return
	}
	if i := slices.IndexFunc(r.Slowest, func(o Slow) bool { return o.Query.Expr == s.Query.Expr }); i < 0 {
		r.Slowest = append(r.Slowest, s)
	} else if s.Millis > r.Slowest[i].Millis {
		r.Slowest[i] = s
	}
	slices.SortFunc(r.Slowest, func(a, b Slow) int { return cmp.Compare(b.Millis, a.Millis) })
	r.Slowest = r.Slowest[:min(len(r.Slowest), slowestKept)]
}

// AddError counts n failures by their message.
func (r *Report) AddError(message string, n int) {
	if r.Errors[message] == 0 && len(r.Errors) >= messagesKept {
		message = "others"
	}
	r.Errors[message] += n
}

// AddMismatch keeps the description of a wrong answer, if there is room.
func (c *Check) AddMismatch(m Mismatch) {
	if len(c.Mismatches) < messagesKept {
		c.Mismatches = append(c.Mismatches, m)
	}
}

// Usage sums the processes of a role. The role "" stands for the whole system under test.
func (r *Report) Usage(role string) (cores float64, rss uint64, processes int) {
	for _, p := range r.Processes {
		if p.Role == role || (role == "" && p.Role != SelfRole) {
			cores += p.CPUSeconds / r.Setup.Seconds()
			rss += p.PeakRSS
			processes++
		}
	}
	return cores, rss, processes
}

// Verdict returns an error if the check found a wrong answer.
func (r *Report) Verdict() error {
	if r.Check.Wrong == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d checked answers differ from Prometheus' engine", r.Check.Wrong, r.Check.Answers)
}

// MaxLag is how far a sender may fall behind.
const MaxLag = 5 * time.Second

// Pace returns an error if a sender fell too far behind, so that queries were timed over stale data.
func (r *Report) Pace() error {
	if r.Writes.LagMillis <= MaxLag.Milliseconds() {
		return nil
	}
	return fmt.Errorf("a sender fell %.1f s behind, and the limit is %v", float64(r.Writes.LagMillis)/1000, MaxLag)
}

// Merge adds other parts of the same run.
func (r *Report) Merge(o *Report) error {
	if r.Setup != o.Setup {
		return errors.New("the reports are of different runs")
	}
	if slices.ContainsFunc(o.Parts, func(part int) bool { return slices.Contains(r.Parts, part) }) {
		return errors.New("a part is given twice")
	}
	r.Parts = append(r.Parts, o.Parts...)
	r.Writes.merge(o.Writes)
	r.Check.merge(o.Check)
	for name, l := range o.Classes {
		r.Class(name).Merge(l)
	}
	for name, l := range o.Shapes {
		r.Shape(name).Merge(l)
	}
	r.mergeTimeline(o)
	r.Stages.merge(o.Stages)
	r.Nodes.merge(o.Nodes)
	for _, s := range o.Slowest {
		r.AddSlow(s)
	}
	for message, n := range o.Errors {
		r.AddError(message, n)
	}
	for _, p := range o.Processes {
		if !slices.ContainsFunc(r.Processes, p.isSame) {
			r.Processes = append(r.Processes, p)
		}
	}
	r.DiskBytes += o.DiskBytes
	r.Rules = cmp.Or(r.Rules, o.Rules)
	r.Ramp = append(r.Ramp, o.Ramp...)
	return nil
}

func (w *Writes) merge(o Writes) {
	w.History = w.History + o.History
	w.Timed = w.Timed + o.Timed
	w.Stored = w.Stored + o.Stored
	w.HistorySeconds = max(w.HistorySeconds, o.HistorySeconds)
	w.Loaded = min(w.Loaded, o.Loaded)
	w.WorstMillis = max(w.WorstMillis, o.WorstMillis)
	w.LagMillis = max(w.LagMillis, o.LagMillis)
	w.CatchUpMillis = max(w.CatchUpMillis, o.CatchUpMillis)
}

func (c *Check) merge(o Check) {
	c.Answers = c.Answers + o.Answers
	c.Edge = c.Edge + o.Edge
	c.Empty = c.Empty + o.Empty
	c.Wrong = c.Wrong + o.Wrong
	c.Points = c.Points + o.Points
	c.Steps = c.Steps + o.Steps
	c.Unsettled = c.Unsettled + o.Unsettled
	c.TooLarge += o.TooLarge
	addCounts(c.Paths, o.Paths)
	addCounts(c.Forms, o.Forms)
	for _, m := range o.Mismatches {
		c.AddMismatch(m)
	}
}

// Read reads a report's JSON from a file. A scenario's results have it as their member "run".
func Read(path string) (*Report, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r, err := decode(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return r, nil
}

func decode(data []byte) (*Report, error) {
	var file struct {
		Report
		Run *Report
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return nil, err
	}
	stored := cmp.Or(file.Run, &file.Report)
	if stored.Version != Version {
		return nil, fmt.Errorf("it is not a report of version %d", Version)
	}
	for _, all := range []map[string]*Latency{stored.Classes, stored.Shapes} {
		for name := range all {
			entry(all, name) // in place of a null
		}
	}
	r := New(stored.Setup, 0)
	r.System = stored.System
	r.Parts = nil
	r.Writes.Loaded = stored.Writes.Loaded
	return r, r.Merge(stored)
}
