// Package notify keeps Alertmanagers told of the alerts of a gateway's groups.
//
// It has no queue. Before each request it asks what the alerts are now, and sends what that Alertmanager has not confirmed.
// So a failed request is made up within seconds, and a gateway that was cut off never delivers what has gone out of date.
// Prometheus' notifier does neither: it drops a failed batch, and sends the rest of its queue however old that is.
package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// ResendEvery is how often unchanged alerts are sent again, since an Alertmanager forgets them when it restarts.
	ResendEvery = 30 * time.Second

	checkEvery     = time.Second
	gatherFor      = 50 * time.Millisecond // so that many groups' news share a request
	requestTimeout = 10 * time.Second
	// MaxBatch is the most alerts in one Batch.
	MaxBatch = 256
)

// Alert is an item of Alertmanager's POST /api/v2/alerts.
type Alert struct {
	Labels       labels.Labels `json:"labels"`
	Annotations  labels.Labels `json:"annotations"`
	StartsAt     time.Time     `json:"startsAt"`
	EndsAt       time.Time     `json:"endsAt"`
	GeneratorURL string        `json:"generatorURL,omitempty"`
}

// Batch is some alerts that are sent together.
type Batch struct {
	// Digest names the alerts and their states. A batch with a new digest is sent at once.
	Digest uint64
	Len    int // the most that Alerts returns
	// Alerts is called just before each request.
	Alerts func() []Alert
}

// Config is what a Notifier needs.
type Config struct {
	URLs []*url.URL // of the Alertmanagers. A user and password in one are sent as basic authentication.
	// Batches returns all that this gateway should be sending at this moment.
	Batches    func() []Batch
	Client     *http.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Notifier sends to each Alertmanager by itself, so that one which hangs delays no other.
type Notifier struct {
	cfg     Config
	targets []*target
}

type target struct {
	url          *url.URL
	wake         chan struct{}
	confirmed    map[uint64]time.Time // by digest
	failing      bool
	unreachable  atomic.Bool // the last request got neither a 2xx nor a 400
	sent, failed prometheus.Counter
}

// New returns a Notifier that is not running yet.
func New(cfg Config) *Notifier {
	counter := func(name, help string) *prometheus.CounterVec {
		return promauto.With(cfg.Registerer).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"alertmanager"})
	}
	sent := counter("tidemark_alertmanager_alerts_sent_total", "Alerts that an Alertmanager has taken, repeats included.")
	failed := counter("tidemark_alertmanager_errors_total", "Requests to an Alertmanager that failed.")
	n := &Notifier{cfg: cfg}
	for _, base := range cfg.URLs {
		t := &target{url: base.JoinPath("api/v2/alerts"), wake: make(chan struct{}, 1), confirmed: map[uint64]time.Time{}}
		t.sent = sent.WithLabelValues(t.name())
		t.failed = failed.WithLabelValues(t.name())
		n.targets = append(n.targets, t)
	}
	return n
}

// name is the target's URL without credentials.
func (t *target) name() string {
	public := *t.url
	public.User = nil
	return public.String()
}

// URLs returns where alerts go, without credentials.
func (n *Notifier) URLs() (urls []string) {
	for _, t := range n.targets {
		urls = append(urls, t.name())
	}
	return urls
}

// Reachable returns how many Alertmanagers are not known to be out of reach.
func (n *Notifier) Reachable() (count int) {
	for _, t := range n.targets {
		if !t.unreachable.Load() {
			count++
		}
	}
	return count
}

// Wake says that the batches have changed.
func (n *Notifier) Wake() {
	for _, t := range n.targets {
		pulse.Wake(t.wake)
	}
}

// Run sends until ctx ends.
func (n *Notifier) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, t := range n.targets {
		loops.Go(func() { n.serve(ctx, t) })
	}
	loops.Wait()
}

func (n *Notifier) serve(ctx context.Context, t *target) {
	for ctx.Err() == nil {
		due := t.due(n.cfg.Batches())
		if len(due) == 0 && !t.unreachable.Load() { // An empty request finds out when it is back.
			select {
			case <-t.wake:
				pulse.Sleep(ctx, gatherFor)
			case <-time.After(checkEvery):
			case <-ctx.Done():
			}
		} else if !n.deliver(ctx, t, due) {
			pulse.Sleep(ctx, checkEvery)
		}
	}
}

// due returns the batches for one request: news first, and then the oldest repeats.
func (t *target) due(all []Batch) (due []Batch) {
	confirmed := make(map[uint64]time.Time, len(all))
	for _, b := range all {
		confirmed[b.Digest] = t.confirmed[b.Digest]
		if time.Since(confirmed[b.Digest]) >= ResendEvery {
			due = append(due, b)
		}
	}
	t.confirmed = confirmed
	slices.SortStableFunc(due, func(a, b Batch) int { return confirmed[a.Digest].Compare(confirmed[b.Digest]) })
	alerts := 0
	for i, b := range due {
		alerts += b.Len
		if alerts >= MaxBatch {
			return due[:i+1]
		}
	}
	return due
}

// deliver reports whether the batches are done with for now.
func (n *Notifier) deliver(ctx context.Context, t *target, batches []Batch) bool {
	alerts := []Alert{}
	for _, b := range batches {
		alerts = append(alerts, b.Alerts()...)
	}
	status, err := n.post(ctx, t.url, alerts)
	if err == nil {
		t.sent.Add(float64(len(alerts)))
	} else if ctx.Err() == nil {
		t.failed.Inc()
		if !t.failing {
			n.cfg.Logger.Warn("cannot send alerts", "alertmanager", t.name(), "err", err)
		}
	}
	t.failing = err != nil
	// With a 400, Alertmanager has taken the valid alerts. Repeating the others at once would hold up all that follow.
	t.unreachable.Store(err != nil && status != http.StatusBadRequest)
	if t.unreachable.Load() {
		return false
	}
	for _, b := range batches {
		t.confirmed[b.Digest] = time.Now()
	}
	return true
}

func (n *Notifier) post(ctx context.Context, to *url.URL, alerts []Alert) (status int, _ error) {
	body, err := json.Marshal(alerts)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, to.String(), bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := n.cfg.Client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024)) // The status says enough.
	if resp.StatusCode/100 != 2 {
		return resp.StatusCode, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(text))
	}
	return resp.StatusCode, nil
}
