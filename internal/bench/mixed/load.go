// Package mixed is a small load that uses every way into and out of a cluster, a record of its requests and replies, and a
// judge of that record. It injects no faults: package chaos does.
//
// The judge rests on one rule. For a given read, each sample is required, absent or optional, by the times of the writes that
// carried it and of the deletions that covered it (model.go). Every kind of read is compared with that.
package mixed

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/bench/client"
)

// The tenants use the same names for their series, with other samples.
const (
	defaultTenant = ""
	shop          = "shop"
	billing       = "billing"
	bothTenants   = shop + "|" + billing
)

func tenants() []string { return []string{defaultTenant, shop, billing} }

// history is how far the first samples lie before the start, in milliseconds.
const history = 4 * 60_000

// Gateway is where requests can go.
type Gateway struct {
	ID     string
	Client *client.Client
}

// Load is the clients. Call Start, then RulesCaughtUp until it succeeds, Stop, Audit as often as wanted, and last Record.
type Load struct {
	alertmanager net.Listener
	gateways     []Gateway
	origin       int64 // the time of the start, in milliseconds
	stopped      int64
	stop         context.CancelFunc
	clients      sync.WaitGroup

	mu     sync.Mutex
	record Record
	pods   map[string]int // how many each tenant has had
	// deletable holds each tenant's recent samples that a deletion may aim at. One attempt stored each.
	deletable map[string][]Sample
}

// New returns a load for a cluster with a retention, or 0 for one that outlasts the run. It takes alerts until ctx ends.
func New(ctx context.Context, retention time.Duration) (*Load, error) {
	l := &Load{record: Record{Retention: retention}, pods: map[string]int{}, deletable: map[string][]Sample{}}
	return l, l.listenForAlerts(ctx)
}

// Start writes the history, loads the rules, and leaves every client running. Stop must follow, also after an error.
func (l *Load) Start(ctx context.Context, gateways []Gateway, seed uint64) error {
	ctx, l.stop = context.WithCancel(ctx)
	l.gateways = gateways
	l.origin = now()
	seeds := rand.New(rand.NewPCG(seed, 5))
	start := func(run func(context.Context, *rand.Rand)) {
		rng := fork(seeds)
		l.clients.Go(func() { run(ctx, rng) })
	}

	var histories sync.WaitGroup
	for _, tenant := range tenants() {
		for _, s := range l.scrapers(tenant) {
			histories.Add(1)
			start(func(ctx context.Context, rng *rand.Rand) { s.run(ctx, rng, histories.Done) })
		}
		for _, r := range l.pair(tenant) {
			start(r.run)
		}
		start(l.exporter(tenant).run)
		for number := range int64(3) {
			start(sharer{l, tenant, number}.run)
		}
	}
	histories.Wait()
	for _, tenant := range append(tenants(), shop) { // The deletions of shop also meet each other.
		start(deleter{l, tenant}.run)
	}
	start(l.ask)
	start(l.steer)
	return l.loadRules(ctx)
}

// Stop returns once no request is in flight.
func (l *Load) Stop() {
	l.stop()
	l.clients.Wait()
	l.stopped = now()
}

// Record returns what has been recorded so far.
func (l *Load) Record() *Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	snapshot := l.record // whose lists only grow
	return &snapshot
}

func (l *Load) locked(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (l *Load) addSeries(s Series) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.record.Series = append(l.record.Series, s)
	return len(l.record.Series) - 1
}

func (l *Load) series(id int) Series { return l.Record().Series[id] }

// exchange makes one request. It ends early only with ctx, so most callers pass one that cannot end.
func (g Gateway) exchange(ctx context.Context, tenant, method, path string, header http.Header, body []byte) Exchange {
	if tenant != defaultTenant {
		header.Set("X-Scope-OrgID", tenant)
	}
	e := Exchange{Gateway: g.ID, Sent: time.Now()}
	reply, content, err := g.Client.Send(ctx, method, path, header, body)
	e.Ended = time.Now()
	e.Header = reply
	var refusal *client.StatusError
	switch {
	case errors.As(err, &refusal):
		e.Status = refusal.Code
		e.Body = refusal.Text
	case err != nil:
		e.Body = err.Error()
	default:
		e.Status = http.StatusOK
		e.Body = string(content)
	}
	return e
}

func now() int64 { return time.Now().UnixMilli() }

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, millis int64) bool {
	return client.SleepUntil(ctx, time.Now().Add(time.Duration(millis)*time.Millisecond))
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func oneIn(rng *rand.Rand, n int) bool { return rng.IntN(n) == 0 }

// fork returns a source for another goroutine.
func fork(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), 0)) }

func withLabel(lset labels.Labels, name, value string) labels.Labels {
	return labels.NewBuilder(lset).Set(name, value).Labels()
}

func metricOf(lset labels.Labels) string { return lset.Get("__name__") }
