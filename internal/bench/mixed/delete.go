package mixed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	// deletionBeat is between the moments near which deletions begin, so that those of several deleters meet. In milliseconds.
	deletionBeat = 5000
	// interruptedFor is how long a deletion may go on after its connection has ended.
	interruptedFor = 3 * time.Second
)

func (l *Load) offerForDeletion(tenant string, x Sample) {
	const kept = 100
	l.locked(func() {
		offered := append(l.deletable[tenant], x)
		l.deletable[tenant] = offered[max(0, len(offered)-kept):]
	})
}

// A deleter deletes around a stored sample, reads that range at once, and writes into it.
type deleter struct {
	*Load
	tenant string
}

func (d deleter) run(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, deletionBeat-now()%deletionBeat+rng.Int64N(pick[int64](rng, 10, 600))) {
		aim, ok := d.takeAim(rng)
		isRest := now()/deletionBeat%6 >= 4 // in which summaries must be warm
		if !ok || isRest || oneIn(rng, 4) {
			continue
		}
		deletion := d.delete(ctx, rng, d.gateways, d.around(rng, aim))
		for _, g := range d.gateways {
			d.read(ctx, g, Request{Route: samplesRoute, Tenant: d.tenant, Query: client.Query{Expr: deletion.Selector, Start: aim.T - 60_000, End: now()}})
			d.read(ctx, g, pick(rng, doomedPanels()...).request(d.tenant, now()))
		}
		if d.series(aim.Series).Replica != "" {
			continue // A sample between its scrapes would change what a pair shows.
		}
		if deletion.Status == 0 {
			client.SleepUntil(ctx, deletion.Ended.Add(interruptedFor))
		}
		samples := []Sample{{Series: aim.Series, T: aim.T + 1, V: 777, Exemplar: true}}
		if deletion.OK() {
			samples = append(samples, Sample{Series: aim.Series, T: aim.T, V: aim.V + 1000})
		}
		d.write(ctx, rng, Write{Protocol: remoteWrite1, Samples: samples})
	}
}

// chase deletes the times of a write that has stalled, through another gateway. A copy of that write may still be on its way
// to a node, and must not bring the samples back.
func (d deleter) chase(ctx context.Context, rng *rand.Rand, w Write) {
	others := slices.DeleteFunc(slices.Clone(d.gateways), func(g Gateway) bool { return g.ID == w.Gateway })
	if len(w.Samples) == 0 || len(others) == 0 {
		return
	}
	round := w.Samples[0].T / scrapeInterval * scrapeInterval
	deletion := Deletion{Tenant: d.tenant, Selector: `{__name__=~"doomed_.+"}`, From: round, To: round + scrapeInterval - 1}
	d.clients.Go(func() { d.delete(ctx, rng, others, deletion) })
}

// takeAim returns a sample that no other deletion is aimed at.
func (d deleter) takeAim(rng *rand.Rand) (aim Sample, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	offered := d.deletable[d.tenant]
	if len(offered) == 0 {
		return aim, false
	}
	i := pick(rng, len(offered)-1, rng.IntN(len(offered)))
	aim = offered[i]
	d.deletable[d.tenant] = slices.Delete(offered, i, i+1)
	return aim, true
}

// around returns a deletion that covers a sample. Some reach the samples that are on their way.
func (d deleter) around(rng *rand.Rand, aim Sample) Deletion {
	s := d.series(aim.Series)
	metric := metricOf(s.Labels)
	ofPod := fmt.Sprintf("%s{pod=%q}", metric, s.Labels.Get("pod"))
	deletion := Deletion{Tenant: d.tenant, Selector: ofPod, From: aim.T - pick[int64](rng, 0, 5000, 20_000), To: aim.T + pick[int64](rng, 0, 1, 10_000)}
	if s.Replica != "" {
		return deletion
	}
	switch rng.IntN(5) {
	case 0:
		deletion.Selector = metric
	case 1:
		deletion.Selector = fmt.Sprintf("%s{job=%q}", metric, s.Labels.Get("job"))
	case 2:
		deletion.Selector = fmt.Sprintf(`{__name__=~"doomed_.+",pod=%q}`, s.Labels.Get("pod"))
	case 3:
		deletion.From = 0
	}
	return deletion
}

// delete returns the last attempt. It hangs up on some, and repeats most of those that fail.
func (d deleter) delete(ctx context.Context, rng *rand.Rand, gateways []Gateway, deletion Deletion) Deletion {
	form := url.Values{"match[]": {deletion.Selector}, "start": {client.Seconds(deletion.From)}, "end": {client.Seconds(deletion.To)}}
	path := "/api/v1/admin/tsdb/delete_series?" + form.Encode()
	for {
		wait := client.Timeout
		deletion.HungUp = oneIn(rng, 8)
		if deletion.HungUp {
			wait = time.Duration(1+rng.IntN(50)) * time.Millisecond
		}
		attempt, hangUp := context.WithTimeout(context.WithoutCancel(ctx), wait)
		deletion.Exchange = pick(rng, gateways...).exchange(attempt, d.tenant, http.MethodPost, path, http.Header{}, nil)
		hangUp()
		d.locked(func() { d.record.Deletions = append(d.record.Deletions, deletion) })
		if !deletion.failed() || oneIn(rng, 3) || !sleep(ctx, 300) {
			return deletion
		}
	}
}
