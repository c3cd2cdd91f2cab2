package notify

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// slowAlertmanager takes 150 ms for a request, and notes when each alert came.
type slowAlertmanager struct {
	status func(body string) int

	mu   sync.Mutex
	came map[string][]time.Time
}

func (a *slowAlertmanager) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(150 * time.Millisecond)
	body, _ := io.ReadAll(r.Body)
	resp := &http.Response{StatusCode: a.status(string(body)), Body: http.NoBody}
	if resp.StatusCode != http.StatusOK {
		return resp, nil
	}
	var alerts []Alert
	if err := json.Unmarshal(body, &alerts); err != nil {
		return nil, err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, alert := range alerts {
		name := alert.Labels.Get("alertname")
		a.came[name] = append(a.came[name], time.Now())
	}
	return resp, nil
}

// receive runs a Notifier for 70 s, and returns when each alert came.
func receive(t *testing.T, status func(string) int, batches func() []Batch) map[string][]time.Time {
	far := &slowAlertmanager{status: status, came: map[string][]time.Time{}}
	ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
	defer cancel()
	New(Config{
		URLs: []*url.URL{{Scheme: "http", Host: "alertmanager.invalid"}}, Batches: batches,
		Client: &http.Client{Transport: far}, Logger: slog.New(slog.DiscardHandler),
	}).Run(ctx)
	return far.came
}

// batchOf has alerts whose names are a prefix and a number.
func batchOf(tenant, prefix string, n int, annotation string) Batch {
	b := Batch{Tenant: tenant, Alert: func(i int) (Alert, bool) {
		return Alert{Labels: labels.FromStrings("alertname", fmt.Sprint(prefix, i)), Annotations: labels.FromStrings("text", annotation)}, true
	}}
	for i := range n {
		b.Digests = append(b.Digests, xxhash.Sum64String(prefix)+uint64(i))
	}
	return b
}

func requireOnTime(t *testing.T, began time.Time, came []time.Time, delay time.Duration) {
	require.GreaterOrEqual(t, len(came), 2)
	require.WithinDuration(t, began, came[0], delay)
	require.WithinDuration(t, came[0].Add(ResendEvery), came[1], delay)
}

func takeAll(string) int { return http.StatusOK }

func TestEachAlertOfAGrowingStormIsSentAndRepeated(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		came := receive(t, takeAll, func() []Batch {
			return []Batch{batchOf("", "pod", 10_000+int(time.Since(began).Seconds()), ""), batchOf("", "other", 1, "")}
		})
		requireOnTime(t, began, came["other0"], 2*time.Second)
		for i := range 10_000 {
			requireOnTime(t, began, came[fmt.Sprint("pod", i)], 8*time.Second)
		}
	})
}

func TestFlappingAlertsHoldUpNoOtherTenant(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		came := receive(t, takeAll, func() (all []Batch) {
			for rule := range 1000 {
				all = append(all, batchOf("ads", fmt.Sprint(rule, time.Now().Unix()/5, "-"), 15, ""))
			}
			return append(all, batchOf("billing", "Watchdog", 1, ""))
		})
		requireOnTime(t, began, came["Watchdog0"], time.Second)
	})
}

func TestAlertsThatAreRefusedHoldUpNoOthers(t *testing.T) {
	for _, refusal := range []int{http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusForbidden, http.StatusBadGateway} {
		bubble.Test(t, func(t *testing.T) {
			began := time.Now()
			proxy := func(body string) int {
				if len(body) > 300_000 {
					return refusal
				}
				return http.StatusOK
			}
			all := []Batch{batchOf("", "huge", 3, strings.Repeat("x", 310_000)), batchOf("", "large", 300, strings.Repeat("x", 5000)), batchOf("", "small", 1, "")}
			came := receive(t, proxy, func() []Batch { return all })
			requireOnTime(t, began, came["small0"], 6*time.Second)
			for i := range 300 {
				requireOnTime(t, began, came[fmt.Sprint("large", i)], 25*time.Second)
			}
		})
	}
}

func TestAnAlertIsSentAsSoonAsAProxyStopsRefusingIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		mendedAt := time.Now().Add(5 * time.Second)
		proxy := func(string) int {
			if time.Now().Before(mendedAt) {
				return http.StatusBadRequest
			}
			return http.StatusOK
		}
		came := receive(t, proxy, func() []Batch { return []Batch{batchOf("", "page", 1, "")} })
		requireOnTime(t, mendedAt, came["page0"], 2*time.Second)
	})
}
