package traffic

import (
	"math/rand/v2"
	"strings"
	"time"
)

type dashboard struct {
	uid string
	// variables returns the values that a viewer picks at a moment, and lookup, if set, fills the list to pick from.
	variables func(rng *rand.Rand, now int64) *strings.Replacer
	lookup    Request
	panels    []panel
	span      time.Duration
	refresh   time.Duration // 0 is off
	dead      bool
}

type panel struct {
	expression
	instant bool
	// width is the share of the screen that the panel takes.
	width float64
}

// newView returns a dashboard without panels, whose range and refresh are those of a popularity rank.
func newView(rank int) *dashboard {
	const m, h = time.Minute, time.Hour
	spans := []time.Duration{h, h, 5 * m, h, 30 * m, 5 * m, h, 24 * h, h, 6 * h, 5 * m, h, 15 * m}
	refreshes := []time.Duration{30 * time.Second, m, 10 * time.Second, m, 10 * time.Second, 0, m, 10 * time.Second, m, 10 * time.Second, 15 * time.Second}
	d := &dashboard{span: spans[rank%len(spans)], refresh: refreshes[rank%len(refreshes)]}
	if d.span > h && d.refresh != 0 {
		d.refresh = m
	}
	return d
}

// viewer is a browser tab that shows a dashboard.
type viewer struct {
	dashboard *dashboard
	variables *strings.Replacer
	span      time.Duration
	pixels    float64
	// loads is how many more times the tab loads the dashboard, and every the time from one to the next.
	loads        int
	every        time.Duration
	loaded, gone bool
}

const meanVisit = 10 * time.Minute

func newViewer(rng *rand.Rand, d *dashboard, now time.Time) *viewer {
	v := &viewer{
		dashboard: d, variables: d.variables(rng, now.UnixMilli()), span: d.span,
		pixels: oneOf(rng, 1400.0, 1850, 1850, 2500), loads: 1, every: time.Minute,
	}
	if rng.IntN(100) < 15 {
		v.span = oneOf(rng, 15*time.Minute, 30*time.Minute, time.Hour, 3*time.Hour, 6*time.Hour, 24*time.Hour)
	}
	if d.refresh != 0 {
		v.every = d.refresh
		v.loads += int(rng.ExpFloat64() * float64(meanVisit/d.refresh))
	}
	return v
}

// perMinute returns the viewer's rate of queries.
func (v *viewer) perMinute() float64 { return float64(len(v.dashboard.panels)) / v.every.Minutes() }

// load returns the requests of one load or refresh.
func (v *viewer) load(now time.Time) Event {
	d := v.dashboard
	e := Event{At: now, Dashboard: true, First: !v.loaded}
	for _, p := range d.panels {
		text := v.variables.Replace(p.text)
		step := Step(v.span, int(v.pixels*p.width))
		r := Request{Class: Panel, Form: p.form, Scope: p.scope, Query: Range(text, now, v.span, step)}
		if p.instant {
			r.Class, r.Query = InstantPanel, Instant(r.Query.Expr, now, 0)
		}
		r.Query.Dashboard = d.uid
		e.Requests = append(e.Requests, r)
	}
	if e.First && d.lookup.Query.Label != "" {
		r := d.lookup
		r.Query.Start = now.Add(-v.span).UnixMilli()
		r.Query.End = now.UnixMilli()
		r.Query.Dashboard = d.uid
		e.Requests = append(e.Requests, r)
	}
	v.loaded = true
	v.loads--
	return e
}
