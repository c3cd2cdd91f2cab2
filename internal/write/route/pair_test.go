package route_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// pair is two replicas, 0 and 1, by default each with a gateway of its own. A sample's value is its replica.
type pair struct {
	*routetest.Cluster
	t       *testing.T
	epoch   time.Time
	gateway func(replica int) *route.Writer // for the next attempt
	ledger  route.Ledger
	senders sync.WaitGroup
}

func withPair(t *testing.T, test func(*testing.T, *pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := &pair{Cluster: routetest.New(3), t: t, epoch: time.Now()}
		gateways := []*route.Writer{p.Writer(t, route.Config{}), p.Writer(t, route.Config{})}
		p.gateway = func(replica int) *route.Writer { return gateways[replica] }
		p.ledger = func(_ context.Context, name string, from, to int64) (map[int64]float64, error) {
			claims := p.values(fmt.Sprintf("{__name__=%q, pair=%q}", route.PairMetric, name))
			maps.DeleteFunc(claims, func(at int64, _ float64) bool { return at < from || at > to })
			return claims, nil
		}
		test(t, p)
	})
}

func (p *pair) values(series string) map[int64]float64 {
	values := map[int64]float64{}
	for s, text := range p.Samples() {
		if s.Series == series {
			var v float64
			_, _ = fmt.Sscan(text, &v)
			values[s.T] = v
		}
	}
	return values
}

// send repeats a write until it is answered, as a sender does. Series i is stamped at[i].
func (p *pair) send(replica int, at ...time.Time) {
	for err := fault.Refused("not sent"); err != nil && assert.Equal(p.t, fault.KindRefused, fault.KindOf(err)); {
		w := p.gateway(replica)
		req, _ := w.Begin(p.t.Context(), 1000)
		for i, t := range at {
			req.Series(w.Hasher().Sum(fmt.Append(nil, i)), uint32(i))
			req.Float(t.UnixMilli(), float64(replica))
		}
		if err = req.Resolve(span(0, len(at))); err == nil {
			_, _, err = req.CommitFrom(p.t.Context(), route.Replica{Pair: "p", Name: fmt.Sprint(replica)}, p.ledger)
		}
		req.Release()
	}
}

// scrape runs a replica over the given seconds. Besides series 0, it has one for each skew, stamped that far ahead.
func (p *pair) scrape(replica, from, to, every int, skews ...time.Duration) {
	p.senders.Go(func() {
		for s := from; s <= to; s += every {
			at := []time.Time{p.epoch.Add(time.Duration(s) * time.Second)}
			time.Sleep(time.Until(at[0]))
			for _, skew := range skews {
				at = append(at, at[0].Add(skew))
			}
			p.send(replica, at...)
		}
	})
}

// stored returns the seconds of series 0, by the replica that they came from.
func (p *pair) stored() (seconds [2][]int) {
	p.senders.Wait()
	values := p.values(lset(0).String())
	for _, at := range slices.Sorted(maps.Keys(values)) {
		replica := int(values[at])
		seconds[replica] = append(seconds[replica], int(at-p.epoch.UnixMilli())/1000)
	}
	return seconds
}

func seconds(from, to, every int) (list []int) {
	for s := from; s <= to; s += every {
		list = append(list, s)
	}
	return list
}

func TestALiveWriterKeepsEveryTurn(t *testing.T) {
	for _, every := range []int{5, 15, 30} {
		for _, offset := range []int{1, every / 2, every - 1} {
			withPair(t, func(t *testing.T, p *pair) {
				p.scrape(0, 0, 300, every)
				p.scrape(1, offset, 300, every)
				require.Equal(t, [2][]int{seconds(0, 300, every)}, p.stored(), "every %d s, %d s apart", every, offset)
			})
		}
	}
}

func TestTheStandbyHasEveryTurnAfterTheWritersLast(t *testing.T) {
	for name, skews := range map[string][]time.Duration{"plain": nil, "a target's clock is ahead": {9 * time.Minute}} {
		withPair(t, func(t *testing.T, p *pair) {
			p.scrape(0, 0, 600, 5, skews...)
			p.scrape(1, 2, 900, 5, skews...)
			p.scrape(0, 700, 890, 5, skews...) // back, as the standby
			require.Equal(t, [2][]int{seconds(0, 600, 5), seconds(612, 900, 5)}, p.stored(), name)
		})
	}
}

func TestTheStandbyFillsWhatARestartedWriterNeverSent(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.scrape(0, 0, 15, 5)
		p.scrape(0, 200, 295, 5)
		time.Sleep(300 * time.Second)
		p.scrape(1, 2, 300, 5) // its backlog
		require.Equal(t, [2][]int{append(seconds(0, 15, 5), seconds(200, 295, 5)...), seconds(22, 200, 5)}, p.stored())
	})
}

func TestPairsOutliveTheReadPath(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.ledger = func(context.Context, string, int64, int64) (map[int64]float64, error) { return nil, errors.New("down") }
		p.scrape(0, 0, 95, 5)
		p.scrape(1, 2, 200, 5)
		require.Equal(t, [2][]int{seconds(0, 95, 5), seconds(102, 200, 5)}, p.stored())
	})
}

func TestTheWaitIsTheSameThroughAnyGateways(t *testing.T) {
	for _, gateways := range []int{1, 2, 3, 10} { // of 10, each is new to the standby, as after a restart
		for _, queues := range []int{1, 4} {
			withPair(t, func(t *testing.T, p *pair) {
				var all []*route.Writer
				for range gateways {
					all = append(all, p.Writer(t, route.Config{}))
				}
				var attempts atomic.Int64
				p.gateway = func(int) *route.Writer { return all[int(attempts.Add(1))%gateways] }
				p.scrape(0, 0, 5, 5)
				for queue := range queues {
					p.scrape(1, 10+queue, 10+queue, 1)
				}
				require.Equal(t, [2][]int{{0, 5}, seconds(10, 9+queues, 1)}, p.stored())
				require.InDelta(t, 10+31.5, time.Since(p.epoch).Seconds(), 1.5, "%d gateways, %d queues", gateways, queues)
				marks := slices.Sorted(maps.Values(p.values(`{__name__="tidemark_pair_writer", pair="p"}`)))
				require.Len(t, slices.Compact(marks), 2, "a wait adds no value to the series")
			})
		}
	}
}

func TestAStandbyWhoseClockIsAheadTakesOverInTime(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.scrape(0, 0, 5, 5)
		time.Sleep(10 * time.Second)
		p.send(1, time.Now().Add(5*time.Minute))
		require.InDelta(t, 10+31.5, time.Since(p.epoch).Seconds(), 1.5)
	})
}

func TestAnOutageIsNoPartOfTheWait(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.Before = func(context.Context, string) error {
			if s := time.Since(p.epoch).Seconds(); s > 14 && s < 300 {
				return fault.Refused("down")
			}
			return nil
		}
		p.scrape(0, 0, 5, 5)
		p.scrape(1, 12, 12, 1)
		time.Sleep(315 * time.Second) // the writer is the slower to come back
		p.scrape(0, 15, 15, 1)
		require.Equal(t, [2][]int{{0, 5, 15}}, p.stored())
	})
}

func TestAGatewayWithASlowClockStoresNothingOfTheStandby(t *testing.T) {
	for _, slow := range []time.Duration{40 * time.Second, 72 * time.Hour} {
		withPair(t, func(t *testing.T, p *pair) {
			p.Map().Clock = p.epoch.UnixMilli() // and it is not updated
			w := p.Writer(t, route.Config{Now: func() time.Time { return time.Now().Add(-slow) }})
			writers := p.gateway(0)
			p.gateway = func(replica int) *route.Writer { return []*route.Writer{writers, w}[replica] }
			p.scrape(1, 0, 0, 1) // so the turn of the map's clock is the standby's
			p.scrape(0, 11, 61, 5)
			p.scrape(1, 47, 57, 5)
			stored := p.stored()
			require.Equal(t, seconds(11, 61, 5), stored[0], slow)
			require.Equal(t, []int{0}, stored[1], slow)
		})
	}
}

func TestAGatewayThatCannotTellThePresentRefusesAPairsSamples(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		p.Map().Clock = p.epoch.Add(-time.Minute).UnixMilli()
		w := p.Writer(t, route.Config{Now: func() time.Time { return time.Now().Add(-time.Hour) }})
		req, err := w.Begin(t.Context(), 1000)
		require.NoError(t, err)
		defer req.Release()
		req.Series(w.Hasher().Sum(nil), 0)
		req.Float(p.epoch.UnixMilli(), 1)
		require.NoError(t, req.Resolve(span(0, 1)))
		_, _, err = req.CommitFrom(t.Context(), route.Replica{Pair: "p", Name: "1"}, p.ledger)
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
		require.Empty(t, p.Samples())
	})
}
