// Package notify keeps Alertmanagers told of the alerts of a gateway's groups.
//
// It has no queue. It keeps asking what the alerts are now, and sends each one that an Alertmanager has not confirmed lately.
// So a failed request is made up within seconds, and a gateway that was cut off never delivers what has gone out of date.
// Prometheus' notifier does neither: it drops a failed batch, and sends the rest of its queue however old that is.
package notify

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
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
	freshFor       = 250 * time.Millisecond // how long after a look at the batches a request may begin
)

// Alert is an item of Alertmanager's POST /api/v2/alerts.
type Alert struct {
	Labels       labels.Labels `json:"labels"`
	Annotations  labels.Labels `json:"annotations"`
	StartsAt     time.Time     `json:"startsAt"`
	EndsAt       time.Time     `json:"endsAt"`
	GeneratorURL string        `json:"generatorURL,omitempty"`
}

// Batch is some alerts that take their turns as one, such as those of a rule.
type Batch struct {
	Tenant string
	// Digests names each alert and its state. An alert with a new digest is sent at once.
	Digests []uint64
	// Alert is called just before a request, with an index of Digests. It returns false if the alert is not to be sent for now.
	Alert func(i int) (Alert, bool)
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
	deliveries   deliveries
	suspect      *request // the last request, if it failed and an empty one has yet to show why
	failing      bool
	unreachable  atomic.Bool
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
		t := &target{url: base.JoinPath("api/v2/alerts"), wake: make(chan struct{}, 1), deliveries: deliveries{byDigest: map[uint64]*delivery{}}}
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
		if t.suspect != nil && !n.probe(ctx, t) {
			pulse.Sleep(ctx, checkEvery)
			continue
		}
		began := time.Now()
		due := t.deliveries.due(n.cfg.Batches(), began)
		if len(due) == 0 {
			select {
			case <-t.wake:
				pulse.Sleep(ctx, gatherFor)
			case <-time.After(checkEvery):
			case <-ctx.Done():
			}
			continue
		}
		// In a storm, looking must not take longer than sending.
		until := time.Now().Add(min(max(freshFor, time.Since(began)), checkEvery))
		if !n.deliver(ctx, t, due, until) {
			pulse.Sleep(ctx, checkEvery)
		}
	}
}

// probe sends an empty request after a failure, and reports whether the Alertmanager takes it. If it takes the first such
// request, the fault lay with the alerts.
func (n *Notifier) probe(ctx context.Context, t *target) bool {
	reachable := n.send(ctx, t, request{}).taken
	t.unreachable.Store(!reachable)
	if !reachable {
		t.suspect = &request{}
		return false
	}
	t.suspect.blame(time.Now())
	t.suspect = nil
	return true
}

// deliver sends alerts until some time. It returns false if the Alertmanager may be down.
func (n *Notifier) deliver(ctx context.Context, t *target, due []dueAlert, until time.Time) bool {
	for len(due) > 0 && time.Now().Before(until) {
		var r request
		r, due = nextRequest(due, time.Now())
		if len(r.alerts) == 0 {
			break
		}
		got := n.send(ctx, t, r)
		switch {
		case got.taken:
			r.confirm(time.Now())
		case got.status == http.StatusRequestEntityTooLarge:
			r.blame(time.Now())
		default:
			t.suspect = &r
			t.unreachable.Store(got.status == 0)
			return false
		}
	}
	return true
}

// reply is the outcome of a request.
type reply struct {
	status int // 0 if none came
	taken  bool
}

// isPartlyTaken reports whether a reply is Alertmanager's own list of invalid alerts, which is one JSON string. It has then taken
// the valid alerts, and will never take the others. Any other 400, such as a proxy's page, means that no alert has arrived.
func isPartlyTaken(resp *http.Response, body []byte) bool {
	isJSON := strings.HasPrefix(resp.Header.Get("Content-Type"), "application/json")
	return resp.StatusCode == http.StatusBadRequest && isJSON && bytes.HasPrefix(body, []byte(`"`))
}

func (n *Notifier) send(ctx context.Context, t *target, r request) reply {
	got, err := n.post(ctx, t.url, r.body())
	if err == nil {
		t.sent.Add(float64(len(r.alerts)))
		t.failing = t.failing && len(r.alerts) == 0
	} else if ctx.Err() == nil {
		t.failed.Inc()
		if !t.failing {
			n.cfg.Logger.Warn("cannot send alerts", "alertmanager", t.name(), "err", err)
		}
		t.failing = true
	}
	return got
}

func (n *Notifier) post(ctx context.Context, to *url.URL, body string) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, to.String(), strings.NewReader(body))
	if err != nil {
		return reply{}, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := n.cfg.Client.Do(req)
	if err != nil {
		return reply{}, err
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 1024)) // Its start says enough.
	if resp.StatusCode/100 != 2 {
		return reply{resp.StatusCode, isPartlyTaken(resp, text)}, fmt.Errorf("%s: %s", resp.Status, bytes.TrimSpace(text))
	}
	return reply{resp.StatusCode, true}, nil
}
