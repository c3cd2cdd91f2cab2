package api

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/sched"
)

// slowEngine takes ten minutes for each query. One with the text "displaced" has lost its summary.
type slowEngine struct {
	Engine
	admission *sched.Admission
}

func (e slowEngine) Query(ctx context.Context, req engine.Request) (*engine.Result, error) {
	ticket, err := e.admission.Admit(ctx, sched.Query{
		History: new(sched.History), Displaced: req.Query == "displaced", Delay: func(sched.Class, time.Duration) time.Duration { return 0 },
	})
	if err != nil {
		return nil, err
	}
	defer ticket.Done(0)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(10 * time.Minute):
		return e.Engine.Query(ctx, req)
	}
}

func TestOnlyItsClientTimesOutAQueryThatHasLostItsSummary(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, e := newServer(Config{})
		s := New(Config{Engine: slowEngine{e, sched.NewAdmission(sched.New(1), 100, time.Now)}})
		for params, want := range map[string]time.Duration{
			"query=other": 2 * time.Minute, "query=other&timeout=1h": 2 * time.Minute, "query=other&timeout=5s": 5 * time.Second,
			"query=displaced": 10 * time.Minute, "query=displaced&timeout=3m": 3 * time.Minute, "query=displaced&timeout=5s": 5 * time.Second,
		} {
			began := time.Now()
			w := get(s, "query?"+params)
			require.Equal(t, want, time.Since(began), params)
			if want == 10*time.Minute {
				require.Equal(t, http.StatusOK, w.Code)
			} else {
				require.Equal(t, http.StatusServiceUnavailable, w.Code, params)
				require.Contains(t, w.Body.String(), `"timeout","error":"query timed out`)
			}
		}
	})
}

// The test above requires the opposite, for the promise that a plan change fails no query.
func TestKnownAQueryThatHasLostItsSummaryOutlastsTheLimitOnARead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, e := newServer(Config{})
		s, began := New(Config{Engine: slowEngine{e, sched.NewAdmission(sched.New(1), 100, time.Now)}}), time.Now()
		var broken error
		w := get(s, "query?query=displaced")
		if time.Since(began) > sched.MaxTimeout {
			broken = fmt.Errorf("it got %d after %v of a fake clock", w.Code, time.Since(began))
		}
		knownbug.Limit(t, "displaced-query-has-no-time-limit", broken)
	})
}
