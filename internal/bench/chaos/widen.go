package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	// strikeWithin is about how long one of the ledger's metrics takes to move, so a fault may meet any step.
	strikeWithin = 600 * time.Millisecond
	// mostShards is few enough that metrics come back to shards that they have left.
	mostShards = 24
	// widenTimeout lets the next request go on, if this one has met a gateway that is paused.
	widenTimeout = 2 * time.Second
)

// widenFault only moves metrics.
var widenFault = inWidening(fault{"widen", node, timeOnly, (*scene).hold})

// inWidening strikes just after a metric of the ledger has begun to move. Other moves follow while the fault lasts, and
// one more must succeed once the cluster is whole.
func inWidening(f fault) fault {
	strike := f.inject
	f.inject = func(s *scene, ctx context.Context) error {
		w := &widener{s.fleet, rand.New(rand.NewPCG(s.rng.Uint64(), 4))}
		if _, err := w.awaitBeginning(ctx); err != nil {
			return err
		}
		client.SleepUntil(ctx, time.Now().Add(time.Duration(s.rng.Int64N(int64(strikeWithin)))))

		moving, stop := context.WithCancel(ctx)
		var mover sync.WaitGroup
		mover.Go(func() { w.keepMoving(moving) })
		err := strike(s, ctx)
		stop()
		mover.Wait()

		own := s.whenWhole
		s.whenWhole = func(ctx context.Context) error {
			if own != nil {
				if err := own(ctx); err != nil {
					return err
				}
			}
			return w.moveOnce(ctx)
		}
		return err
	}
	return f
}

// A widener asks for moves to random numbers of shards.
type widener struct {
	*fleet
	rng *rand.Rand
}

// metricMove is a move that has begun, or in status.Widened the last that has switched.
type metricMove struct {
	Metric     string
	Generation int
	Shards     []int
}

func (w *widener) anyGateway() *client.Client {
	gateways := w.all(gateway)
	return gateways[w.rng.IntN(len(gateways))].client
}

func (w *widener) begin(ctx context.Context, metric string) (move metricMove, _ error) {
	ctx, cancel := context.WithTimeout(ctx, widenTimeout)
	defer cancel()
	shards := 2 + w.rng.IntN(min(mostShards, w.cfg.Shards/2)-1)
	form := url.Values{"metric": {metric}, "shards": {strconv.Itoa(shards)}}
	body, err := w.anyGateway().Do(ctx, http.MethodPost, "/api/v1/admin/widen?"+form.Encode())
	if err != nil {
		return move, fmt.Errorf("%s does not begin to move: %w", metric, err)
	}
	return move, json.Unmarshal(body, &move)
}

func (w *widener) awaitBeginning(ctx context.Context) (move metricMove, _ error) {
	err := await(ctx, func(ctx context.Context) (err error) {
		move, err = w.begin(ctx, ledgerMetric(w.rng.IntN(metrics)))
		return err
	})
	return move, err
}

// keepMoving asks for moves of any metrics, Harborline's too, until ctx ends. The cluster may refuse or cancel them.
func (w *widener) keepMoving(ctx context.Context) {
	var names struct{ Data []string }
	for client.SleepUntil(ctx, time.Now().Add(250*time.Millisecond)) {
		if len(names.Data) > 0 {
			_, _ = w.begin(ctx, names.Data[w.rng.IntN(len(names.Data))])
		} else if body, err := w.anyGateway().Get(ctx, "/api/v1/label/__name__/values"); err == nil {
			_ = json.Unmarshal(body, &names) // It asks again.
		}
	}
}

// moveOnce shows that a fault has left no move stuck.
func (w *widener) moveOnce(ctx context.Context) error {
	var move metricMove
	return await(ctx, func(ctx context.Context) error {
		st, err := w.status(ctx)
		switch {
		case err != nil:
			return err
		case len(st.Widening) > 0:
			return fmt.Errorf("the move of %s does not end", st.Widening[0].Metric)
		case move.Generation > 0 && st.gridOf(move.Metric).Generation >= move.Generation:
			return nil
		}
		next, err := w.begin(ctx, ledgerMetric(w.rng.IntN(metrics)))
		if err != nil {
			return err
		}
		move = next
		return errors.New("every move is cancelled")
	})
}

// gridOf returns the zero value for a metric that has not moved.
func (st status) gridOf(metric string) metricMove {
	for _, grid := range st.Widened {
		if grid.Metric == metric {
			return grid
		}
	}
	return metricMove{}
}
