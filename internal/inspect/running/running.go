// Package running lists the queries that a gateway is answering, stops one on request, and remembers the costly ones.
//
// A query that turns out cheap pays for one entry in a map. Its text is not copied, and nothing is formatted until
// somebody asks.
package running

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// A query is costly from this much time or work, or this many raw samples.
	costlyTime, costlySamples = 100 * time.Millisecond, 10_000_000
	// Remember is how long a costly query is listed after its last run.
	Remember = 15 * time.Minute
	// MaxListed bounds each list.
	MaxListed = 200
	maxText   = 2000
)

// ErrStopped is the cause with which Stop ends a query's context.
var ErrStopped = fmt.Errorf("an operator has stopped this query: %w", context.Canceled)

// Query describes one request.
type Query struct {
	ID        string       `json:"id"`
	Gateway   string       `json:"gateway"`
	Tenants   tenant.Scope `json:"tenant,omitempty"` // Begin takes it from the context
	Route     string       `json:"route"`
	Text      string       `json:"query"` // of a look-up, its selectors
	Dashboard string       `json:"dashboard"`
	Rule      bool         `json:"rule"`
	Client    string       `json:"client"`
	Range     int64        `json:"range_ms"`
	Step      int64        `json:"step_ms"`
	Began     int64        `json:"began_ms"`

	Seconds float64 `json:"seconds"`
	// NodeSeconds is the work of the slowest node in each round of reads that has ended, and Bytes is the size of all replies.
	NodeSeconds float64 `json:"node_seconds"`
	Bytes       int64   `json:"bytes"`

	// These are known once it has been evaluated.
	Path    string `json:"path,omitempty"`
	Series  int64  `json:"series"`
	Samples int64  `json:"samples"`
	Error   string `json:"error,omitempty"`
}

// isFor reports whether a request of some scope may see and stop the query.
func (q *Query) isFor(asker tenant.Scope) bool { return asker.Covers(q.Tenants) }

// Costly is the costly runs of one text from one dashboard, and the latest of them.
type Costly struct {
	Query
	Runs         int64   `json:"runs"`
	TotalSeconds float64 `json:"total_seconds"`
	// TotalWorkSeconds is the time of cores, on the nodes and the gateway. See Entry.work.
	TotalWorkSeconds float64 `json:"total_work_seconds"`
}

// List is the JSON of GET /api/v1/queries.
type List struct {
	Total   int      `json:"total_running"`
	Running []Query  `json:"running"` // the oldest first
	Recent  []Costly `json:"recent"`  // in the Order asked for
	Silent  []string `json:"silent_gateways"`
}

type key struct {
	tenants                tenant.Scope
	route, text, dashboard string
}

func keyOf(q *Query) key { return key{q.Tenants, q.Route, q.Text, q.Dashboard} }

// Table is one gateway's queries. It is safe for concurrent use.
type Table struct {
	// Ended, if it is set before the first Begin, is told of each query.
	Ended func(tenants tenant.Scope, dashboard string, took time.Duration)

	gateway, prefix string
	now             func() time.Time

	mu      sync.Mutex
	last    uint64
	entries map[uint64]*Entry

	costlyMu sync.Mutex
	costly   map[key]*Costly
}

// NewTable returns an empty table, whose ids differ from those of any other.
func NewTable(gateway string, now func() time.Time) *Table {
	return &Table{gateway: gateway, prefix: strings.ToLower(rand.Text()[:6]) + "-", now: now, entries: map[uint64]*Entry{}, costly: map[key]*Costly{}}
}

// Entry is a query in a table.
type Entry struct {
	table  *Table
	number uint64
	began  time.Time
	watch  *timing.Watch
	cancel context.CancelCauseFunc
	query  Query // guarded by the table's mu
}

// Begin lists a query, which must run in the context returned, until End.
func (t *Table) Begin(ctx context.Context, q Query) (context.Context, *Entry) {
	var err error
	if q.Tenants, err = tenant.Of(ctx); err != nil {
		q.Tenants = tenant.All // so only operators see it
	}
	e := &Entry{table: t, began: t.now(), watch: timing.Of(ctx), query: q}
	ctx, e.cancel = context.WithCancelCause(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.last++
	e.number, t.entries[t.last] = t.last, e
	return ctx, e
}

// Evaluated records what the answer took. It is too late to stop the query then.
func (e *Entry) Evaluated(path string, series, samples int64) {
	e.table.mu.Lock()
	defer e.table.mu.Unlock()
	e.query.Path = path
	e.query.Series = series
	e.query.Samples = samples
}

// End takes the query off the list, and ends its context.
func (e *Entry) End(err error) {
	t := e.table
	t.mu.Lock()
	delete(t.entries, e.number)
	t.mu.Unlock()
	e.cancel(nil)
	now := t.now()
	if t.Ended != nil {
		t.Ended(e.query.Tenants, e.query.Dashboard, now.Sub(e.began))
	}
	work := e.work(err)
	if max(now.Sub(e.began), work) >= costlyTime || e.query.Samples >= costlySamples {
		q := e.describe(now)
		if err != nil {
			q.Error = shorten(err.Error())
		}
		t.remember(Costly{Query: q, Runs: 1, TotalSeconds: q.Seconds, TotalWorkSeconds: work.Seconds()}, now)
	}
}

// work is the time that cores spent on a query that has ended, without its time in queues.
// Nodes report none for a look-up or for a read that was cut short, so there the wait for the nodes stands in.
func (e *Entry) work(err error) time.Duration {
	b := e.watch.Breakdown()
	work := b.AllNodes + b.Spent[timing.Merge] + b.Spent[timing.Evaluate] + b.Spent[timing.Encode]
	evaluated := e.query.Path != ""
	if !evaluated && fault.KindOf(err) != fault.KindRefused {
		work += b.Spent[timing.Network]
	}
	return work
}

func shorten(text string) string {
	if len(text) > maxText {
		text = text[:maxText] + "…"
	}
	return strings.Clone(strings.ToValidUTF8(text, "?"))
}

func (e *Entry) describe(now time.Time) Query {
	q, b := e.query, e.watch.Breakdown()
	q.ID, q.Gateway, q.Text = e.table.prefix+strconv.FormatUint(e.number, 10), e.table.gateway, shorten(q.Text)
	q.Began, q.Seconds, q.NodeSeconds, q.Bytes = e.began.UnixMilli(), now.Sub(e.began).Seconds(), b.Spent[timing.NodeWork].Seconds(), b.Bytes
	return q
}

func (c *Costly) expired(now time.Time) bool {
	return now.UnixMilli()-c.Began-int64(1000*c.Seconds) > Remember.Milliseconds()
}

// add counts further runs of the same query.
func (c *Costly) add(more Costly) {
	c.Runs += more.Runs
	c.TotalSeconds += more.TotalSeconds
	c.TotalWorkSeconds += more.TotalWorkSeconds
	if more.Began >= c.Began {
		c.Query = more.Query
	}
}

// remember makes room by forgetting what has expired, or else the cheapest.
func (t *Table) remember(run Costly, now time.Time) {
	t.costlyMu.Lock()
	defer t.costlyMu.Unlock()
	if c := t.costly[keyOf(&run.Query)]; c != nil && !c.expired(now) {
		c.add(run)
		return
	}
	if len(t.costly) >= MaxListed {
		var least *Costly
		for _, c := range t.costly {
			if c.expired(now) {
				least = c
				break
			} else if least == nil || c.TotalWorkSeconds < least.TotalWorkSeconds {
				least = c
			}
		}
		delete(t.costly, keyOf(&least.Query))
	}
	t.costly[keyOf(&run.Query)] = &run
}

// Stop cancels a query, and describes it with its whole text. It returns false if that is not here, or has been evaluated.
func (t *Table) Stop(asker tenant.Scope, id string) (Query, bool) {
	text, ours := strings.CutPrefix(id, t.prefix)
	number, err := strconv.ParseUint(text, 10, 64)
	t.mu.Lock()
	defer t.mu.Unlock()
	e := t.entries[number]
	found := ours && err == nil && e != nil
	if !found || !e.query.isFor(asker) || e.query.Path != "" {
		return Query{}, false
	}
	e.cancel(ErrStopped)
	q := e.describe(t.now())
	q.Text = e.query.Text
	return q, true
}

// List returns this gateway's part of the list, for Merge.
func (t *Table) List(asker tenant.Scope) (l List) {
	now := t.now()
	t.mu.Lock()
	numbers := slices.Sorted(maps.Keys(t.entries))
	numbers = slices.DeleteFunc(numbers, func(n uint64) bool { return !t.entries[n].query.isFor(asker) })
	oldest := make([]Entry, min(len(numbers), MaxListed))
	for i := range oldest {
		oldest[i] = *t.entries[numbers[i]]
	}
	t.mu.Unlock()
	l.Total = len(numbers)
	for i := range oldest {
		l.Running = append(l.Running, oldest[i].describe(now))
	}
	t.costlyMu.Lock()
	defer t.costlyMu.Unlock()
	for _, c := range t.costly {
		if !c.expired(now) && c.isFor(asker) {
			l.Recent = append(l.Recent, *c)
		}
	}
	return l
}

// Merge joins the gateways' lists, and keeps at most limit of each kind.
func Merge(lists []List, order Order, limit int) List {
	all, places := List{Running: []Query{}, Recent: []Costly{}, Silent: []string{}}, map[key]int{}
	for _, l := range lists {
		all.Total = all.Total + l.Total
		all.Running = append(all.Running, l.Running...)
		all.Silent = append(all.Silent, l.Silent...)
		for _, c := range l.Recent {
			i, seen := places[keyOf(&c.Query)]
			if !seen {
				i, places[keyOf(&c.Query)], all.Recent = len(all.Recent), len(all.Recent), append(all.Recent, Costly{Query: c.Query})
			}
			all.Recent[i].add(c)
		}
	}
	slices.SortFunc(all.Running, func(a, b Query) int { return cmp.Compare(b.Seconds, a.Seconds) })
	slices.SortFunc(all.Recent, order.compare)
	all.Running = all.Running[:min(len(all.Running), limit)]
	all.Recent = all.Recent[:min(len(all.Recent), limit)]
	return all
}
