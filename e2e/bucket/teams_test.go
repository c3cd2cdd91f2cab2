package bucket

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/pulse"
)

// A team writes, deletes and reads one metric at random, and checks every answer against its ledger.
type team struct {
	ledger
	isPair, hasExemplars bool
	// Scrape n is at start + n*interval.
	start, interval int64
	scrapes         int64
	rng             *rand.Rand

	answers, refusals int
}

func newTeams(seed uint64, live bool) []*team {
	teams := []*team{
		{ledger: ledger{metric: "plain"}},
		{ledger: ledger{metric: "plain", tenant: "shop"}, hasExemplars: true},
		{ledger: ledger{metric: "latency", hasHistograms: true}, hasExemplars: true},
		{ledger: ledger{metric: "paired"}, isPair: true},
	}
	for i, tm := range teams {
		tm.rng = rand.New(rand.NewPCG(seed, uint64(i)))
		tm.start, tm.interval = rig.Now(hour)-300*day, 30*second
		if live {
			tm.start, tm.interval = rig.Now(minute)-minute, second
		}
	}
	return teams
}

func (tm *team) storedName() string {
	if tm.tenant == "" {
		return tm.metric
	}
	return "__tenant__/" + tm.tenant + "/" + tm.metric
}

// scrape returns most of a scrape, so that a later call for it has both repeated and late samples. Pods come and go.
func (tm *team) scrape(n int64) (some []fact) {
	const pods, scrapesPerPod = 12, 10
	t := tm.start + n*tm.interval
	for i := range pods {
		pod := int(n/scrapesPerPod) + i
		if tm.isPair {
			some = append(some, fact{pod: pod, replica: "a", t: t}, fact{pod: pod, replica: "b", t: t + tm.interval/4})
		} else {
			some = append(some, fact{pod: pod, t: t})
		}
		if tm.hasExemplars && i%6 == 0 {
			some = append(some, fact{pod: pod, t: t, isExemplar: true})
		}
	}
	return slices.DeleteFunc(some, func(fact) bool { return tm.rng.IntN(5) == 0 })
}

func (tm *team) run(ctx context.Context, c rig.Client) (err error) {
	for err == nil && pulse.Sleep(ctx, 100*time.Millisecond) {
		isDue := tm.start+tm.scrapes*tm.interval < rig.Now(1)
		switch draw := tm.rng.IntN(100); {
		case tm.scrapes == 0 || (draw < 60 && isDue):
			tm.scrapes++
			err = tm.write(ctx, c, tm.scrape(tm.scrapes-1))
		case draw < 88:
			err = tm.write(ctx, c, tm.scrape(tm.rng.Int64N(tm.scrapes)))
		case draw < 89 && tm.rng.IntN(*calm) == 0:
			err = tm.deleteSome(ctx, c)
		case draw < 96:
			err = tm.count(tm.checkPanel(c))
		default:
			err = tm.count(tm.checkAll(c))
		}
	}
	return err
}

func (tm *team) count(err error) error {
	if errors.As(err, new(refusal)) {
		tm.refusals++
		return nil
	}
	tm.answers++
	return err
}

func (tm *team) write(ctx context.Context, c rig.Client, some []fact) error {
	return tm.insist(ctx, request{adds: some}, func() rig.Reply { return tm.send(c, some) })
}

func (tm *team) deleteSome(ctx context.Context, c rig.Client) error {
	digit := tm.rng.IntN(10)
	from := tm.start + tm.rng.Int64N(tm.scrapes)*tm.interval
	to := from + tm.rng.Int64N(200)*tm.interval
	form := url.Values{"match[]": {fmt.Sprintf(`%s{pod=~".*%d"}`, tm.metric, digit)}, "start": {fmt.Sprint(from / 1000)}, "end": {fmt.Sprint(to / 1000)}}
	deletes := func(f fact) bool { return f.pod%10 == digit && from <= f.t && f.t <= to }
	c.Tenant = tm.tenant
	return tm.insist(ctx, request{deletes: deletes}, func() rig.Reply { return c.Post("/api/v1/admin/tsdb/delete_series", form) })
}

// insist records a request, and sends it until it is acknowledged.
func (tm *team) insist(ctx context.Context, r request, send func() rig.Reply) error {
	tm.requests = append(tm.requests, r)
	for {
		reply := send()
		switch {
		case reply.Code == http.StatusNoContent:
			tm.requests[len(tm.requests)-1].ackedAt = time.Now()
			return nil
		case reply.Code != 0 && reply.Code != http.StatusServiceUnavailable:
			return fmt.Errorf("HTTP %d: %s", reply.Code, reply.Body)
		case !pulse.Sleep(ctx, 200*time.Millisecond):
			return nil
		}
	}
}

func (tm *team) checkAll(c rig.Client) error {
	found, err := tm.read(c)
	if err != nil {
		return err
	}
	return tm.compare(found, time.Now())
}

// panel may come from a summary and from the gateway's cache, unless it is a pair's.
func (tm *team) panel() rig.Query {
	end := (tm.start + tm.scrapes*tm.interval + minute) / minute * minute
	return rig.Query{Expr: "sum(sum_over_time(" + tm.metric + "[1m]))", Start: tm.start, End: end, Step: minute, EveryReplica: tm.isPair}
}

func (tm *team) checkPanel(c rig.Client) error {
	c.Tenant = tm.tenant
	var answer struct{ Data struct{ Result model.Matrix } }
	reply := c.Post("/api/v1/query_range", tm.panel().Form())
	if err := decodeReply(reply, &answer); err != nil {
		return err
	}
	excess := map[int64]float64{}
	for _, s := range answer.Data.Result {
		for _, p := range s.Values {
			excess[int64(p.Timestamp)] += float64(p.Value)
		}
		for _, p := range s.Histograms {
			excess[int64(p.Timestamp)] += float64(p.Histogram.Sum)
		}
	}
	must, _ := tm.bounds(time.Now())
	for f := range must {
		if !f.isExemplar {
			excess[(f.t+minute-1)/minute*minute] -= f.value()
		}
	}
	maps.DeleteFunc(excess, func(_ int64, v float64) bool { return v == 0 })
	if len(excess) > 0 {
		return fmt.Errorf("on the path %q, the panel is off by %v", reply.Header.Get("Tidemark-Path"), excess)
	}
	return nil
}

// inherit checks a restored cluster. Whatever that has beyond what it must have, it must keep from then on.
func (tm *team) inherit(c rig.Client, through time.Time) error {
	found, err := tm.read(c)
	if err == nil {
		err = tm.compare(found, through)
	}
	if err != nil {
		return err
	}
	must, _ := tm.bounds(through)
	c.T.Logf("%s: %d were reported as saved, and %d are back; so far %d answers and %d refusals", tm.storedName(), len(must), len(found), tm.answers, tm.refusals)
	tm.requests = []request{{adds: slices.Collect(maps.Keys(found)), ackedAt: time.UnixMilli(1)}}
	return nil
}
