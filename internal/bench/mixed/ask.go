package mixed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	askEvery = 30 // milliseconds
	// mostOpen bounds the reads that wait for a cluster in trouble.
	mostOpen = 200
)

// read makes a request and records it.
func (l *Load) read(ctx context.Context, g Gateway, req Request) Read {
	r := Read{req.send(context.WithoutCancel(ctx), g), req}
	l.locked(func() { l.record.Reads = append(l.record.Reads, r) })
	return r
}

func (r Request) send(ctx context.Context, g Gateway) Exchange {
	path := "/api/v1/" + string(r.Route)
	form := url.Values{"start": {client.Seconds(r.Start)}, "end": {client.Seconds(r.End)}}
	switch r.Route {
	case queryRoute:
		path, form = r.Form()
	case samplesRoute, resultsRoute:
		path, form = client.Query{Expr: fmt.Sprintf("%s[%dms]", r.Expr, r.End-r.Start+1), End: r.End, Exact: r.Exact}.Form()
	case exemplarsRoute:
		form.Set("query", r.Expr)
	case metadataRoute, remoteSamplesRoute, remoteChunksRoute:
		form = url.Values{}
	case federateRoute:
		path, form = "/federate", url.Values{"match[]": {r.Expr}}
	default:
		form.Set("match[]", r.Expr)
	}
	if r.EveryReplica {
		form.Set("dedup", "false")
	}
	if r.Route.isRemoteRead() {
		return r.sendRemoteRead(ctx, g, form)
	}
	header := http.Header{}
	if r.Dashboard != "" {
		header.Set("X-Dashboard-Uid", r.Dashboard)
	}
	return g.exchange(ctx, r.Tenant, http.MethodGet, path+"?"+form.Encode(), header, nil)
}

// ask sends reads open loop until ctx ends.
func (l *Load) ask(ctx context.Context, rng *rand.Rand) {
	open := make(chan struct{}, mostOpen)
	for sleep(ctx, rng.Int64N(2*askEvery)) {
		tenant := pick(rng, defaultTenant, defaultTenant, shop, billing, bothTenants)
		req := anyPanel(rng, tenant)
		if oneIn(rng, 3) {
			req = l.anyOtherRead(rng, tenant)
		}
		g := pick(rng, l.gateways...)
		select {
		case open <- struct{}{}:
			l.clients.Go(func() {
				l.read(ctx, g, req)
				<-open
			})
		default:
		}
	}
}

// anyPanel returns a panel's query, which is sometimes exact or zoomed.
func anyPanel(rng *rand.Rand, tenant string) Request {
	p := pick(rng, allPanels()...)
	req := p.request(tenant, now())
	switch rng.IntN(10) {
	case 0:
		req.Exact = true
	case 1:
		p.step *= pick[int64](rng, 1, 2)
		p.span = 4 * p.step
		req = p.request(tenant, now()-rng.Int64N(60_000))
	default:
		req.Panel = !slices.Contains(steeredPanels(), p)
	}
	return req
}

func (l *Load) anyOtherRead(rng *rand.Rand, tenant string) Request {
	req := Request{Tenant: tenant}
	req.Route = pick(rng, samplesRoute, samplesRoute, remoteSamplesRoute, remoteChunksRoute, federateRoute,
		exemplarsRoute, seriesRoute, labelsRoute, podsRoute, metadataRoute, resultsRoute)
	req.Expr = pick(rng, pick(rng, metrics()...), pick(rng, pairMetric, "doomed_depth", "late_depth"))
	req.End = now() - pick(rng, 0, rng.Int64N(now()-l.origin+history))
	req.Start = req.End - pick[int64](rng, 1000, 20_000, 40_000)
	switch req.Route {
	case federateRoute:
		req.Expr = pick(rng, "requests_total", pairMetric, "doomed_depth", "late_depth", otlpDelta)
	case samplesRoute, seriesRoute, remoteSamplesRoute, remoteChunksRoute:
		req.EveryReplica = req.Expr == pairMetric && oneIn(rng, 2)
	case resultsRoute:
		return resultsRequest(pick(rng, tenants()...), now()-20_000, now())
	}
	return req
}

// askAboutPod reads a pod that has just begun, which every gateway must find at once.
func (l *Load) askAboutPod(ctx context.Context, rng *rand.Rand, tenant, selector string) {
	t := now()
	for _, req := range []Request{
		{Route: queryRoute, Tenant: tenant, Query: client.Query{Expr: "count_over_time(" + selector + "[1m])", Start: t, End: t}},
		{Route: seriesRoute, Tenant: tenant, Query: client.Query{Expr: selector, Start: t - 60_000, End: t}},
	} {
		g := pick(rng, l.gateways...)
		l.clients.Go(func() { l.read(ctx, g, req) })
	}
}

// steer drains summaries that are in use, and allows them again. It only stirs the plan, so the cluster may refuse.
func (l *Load) steer(ctx context.Context, rng *rand.Rand) {
	for sleep(ctx, 20_000) {
		form := url.Values{"query": {pick(rng, steeredPanels()...).expr}}
		for _, command := range []string{"forbid", "allow"} {
			_, _ = pick(rng, l.gateways...).Client.Do(ctx, http.MethodPost, "/api/v1/admin/plan/"+command+"?"+form.Encode())
			sleep(ctx, 5000)
		}
	}
}

// Audit reads back every sample, exemplar and result of a rule, and asks for every panel. All audits must agree.
func (l *Load) Audit(ctx context.Context, g Gateway) error {
	sleep(ctx, l.stopped+interruptedFor.Milliseconds()-now())
	for _, tenant := range tenants() {
		requests := []Request{resultsRequest(tenant, l.origin, l.Record().RulesTo), {Route: metadataRoute, Tenant: tenant}}
		for _, metric := range metrics() {
			everything := client.Query{Expr: metric, Start: l.origin - 2*history, End: l.stopped + 2*tooFarAhead, Exact: true}
			for _, r := range []route{samplesRoute, remoteChunksRoute, exemplarsRoute, seriesRoute} {
				requests = append(requests, Request{Route: r, Tenant: tenant, Query: everything})
			}
			if metric == pairMetric {
				requests = append(requests, Request{Route: samplesRoute, Tenant: tenant, Query: everything, EveryReplica: true})
			}
		}
		for _, p := range allPanels() {
			requests = append(requests, p.request(tenant, l.stopped))
		}
		for _, req := range requests {
			req.Audit = true
			if r := l.read(ctx, g, req); !r.OK() {
				return fmt.Errorf("%v: %s", &r, r.Body)
			}
		}
	}
	return nil
}
