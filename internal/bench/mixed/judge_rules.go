package mixed

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	countSeries   = `{__name__="depth:count"}`
	doubledSeries = `{__name__="depth:doubled"}`
)

// alertID tells the alerts of one tenant apart.
type alertID struct{ name, period string }

func (id alertID) place(alertState string, t int64) place {
	lset := labels.FromStrings("__name__", "ALERTS", "alertname", id.name, "alertstate", alertState)
	return place{series: withLabel(lset, "period", id.period).String(), t: t}
}

// firing has the evaluation at which an alert began to fire, and the one that ended it.
type firing struct{ from, to int64 }

// checkRules requires one result at each of a group's times, which never changes, and alerts that follow from those times.
// It returns all results that any read has shown.
func (j *judge) checkRules(tenant string) points {
	seen := points{}
	audits := map[*Read]points{}
	first := int64(math.MaxInt64)
	for i := range j.Reads {
		r := &j.Reads[i]
		if r.Route != resultsRoute || r.Tenant != tenant || !r.OK() {
			continue
		}
		j.count(rules)
		got, err := r.points()
		if err != nil {
			j.find(rules, "%v: %v", r, err)
		}
		for at, values := range got {
			if seen[at] != nil && seen[at][0] != values[0] {
				j.find(rules, "%v: %v is %v, and was %v", r, at, values, seen[at])
			}
			first = min(first, at.t)
		}
		maps.Copy(seen, got)
		if r.Audit {
			audits[r] = got
		}
	}
	if first > j.RulesTo || len(audits) == 0 {
		j.find(rules, "no result of the rules of tenant %q was read back", tenant)
		return nil
	}
	want, firings := j.evaluate(first, seen)
	for r, got := range audits {
		if at, differs := got.differenceFrom(want, j.floorAt(r.Ended)); differs {
			j.find(rules, "%v: %v is %v, not %v; the first evaluation was at %d", r, at, got[at], want[at], first)
		}
	}
	j.checkNotifications(tenant, firings)
	return seen
}

// evaluate returns what ruleFile gives from its first evaluation on. It takes the counts from seen.
func (j *judge) evaluate(first int64, seen points) (points, map[alertID]firing) {
	want := points{}
	firings := map[alertID]firing{}
	for t := first; t <= j.RulesTo; t += ruleInterval {
		count := math.NaN()
		if values := seen[place{series: countSeries, t: t}]; values != nil {
			count = values[0]
		}
		want[place{series: countSeries, t: t}] = []float64{count}
		want[place{series: doubledSeries, t: t}] = []float64{2 * count}

		isActive := func(id alertID, end int64) {
			if _, was := firings[id]; !was {
				firings[id] = firing{t + pendingFor, end}
			}
			alertState := "pending"
			if t >= firings[id].from {
				alertState = "firing"
			}
			want[id.place(alertState, t)] = []float64{1}
		}
		isActive(alertID{name: "Lasting"}, math.MaxInt64)
		periodic := alertID{"Periodic", strconv.FormatInt(t/alertPeriod, 10)}
		end := t - t%alertPeriod + activeFor + t%ruleInterval
		isKept := t < end+keptInOutage && seen[periodic.place("firing", t)] != nil && j.writesStalledNear(t)
		if t < end || isKept {
			isActive(periodic, end)
		}
	}
	return want, firings
}

// keptInOutage is how long an alert may outlast its cause when an outage begins, in milliseconds. Only after two scrape
// intervals can the rules tell that no sample is missing.
const keptInOutage = 2 * scrapeInterval

// writesStalledNear reports whether a write failed or took over a second, within 5 s of a time.
func (r *Record) writesStalledNear(t int64) bool {
	near := &Exchange{Sent: time.UnixMilli(t - 5000), Ended: time.UnixMilli(t + 5000)}
	return slices.ContainsFunc(r.Writes, func(w Write) bool {
		return w.overlaps(near) && w.stalled()
	})
}

// checkNotifications requires each firing to be announced with its start and then ended, and neither too early.
func (j *judge) checkNotifications(tenant string, firings map[alertID]firing) {
	announced, ended := map[alertID]bool{}, map[alertID]bool{}
	for _, n := range j.Notifications {
		id := alertID{n.Labels["alertname"], n.Labels["period"]}
		isOurs := n.Labels[tenantLabel] == tenant && (id.name == "Periodic" || id.name == "Lasting")
		f, isKnown := firings[id]
		if !isOurs || (!isKnown && n.StartsAt.UnixMilli() > j.RulesTo) {
			continue
		}
		j.count(alerts)
		received := n.Received.UnixMilli()
		isResolved := n.EndsAt.UnixMilli() <= received
		switch {
		case f.from >= f.to || received < f.from:
			j.find(alerts, "%+v was sent, but had not fired", n)
		case n.StartsAt.UnixMilli() != f.from:
			j.find(alerts, "%+v began to fire at %d", n, f.from)
		case isResolved && received < f.to:
			j.find(alerts, "%+v is a false all-clear", n)
		}
		ended[id] = isResolved
		announced[id] = announced[id] || !ended[id]
	}
	for id, f := range firings {
		switch {
		case f.from >= f.to || f.from > j.RulesTo:
		case !announced[id]:
			j.find(alerts, "%v of tenant %q fired at %d, and was never sent as firing", id, tenant, f.from)
		case f.to <= j.RulesTo && !ended[id]:
			j.find(alerts, "%v of tenant %q ended at %d, but was last sent as firing", id, tenant, f.to)
		}
	}
}

// checkCounts requires each recorded count to have the samples that were acknowledged before its time, and none but those sent.
func (j *judge) checkCounts(tenant string, results points) {
	for at, values := range results {
		if at.series != countSeries {
			continue
		}
		evaluation := &Exchange{Sent: time.UnixMilli(at.t), Ended: time.UnixMilli(j.RulesTo).Add(time.Hour)}
		var least, most float64
		for _, s := range j.model[tenant] {
			if metricOf(s.Labels) != "depth" {
				continue
			}
			for _, x := range s.sightings(evaluation, window{at.t - countWindow + 1, at.t, j.floorAt(evaluation.Ended)}) {
				if x.V == staleMarker {
					continue
				}
				most++
				if x.state == required {
					least++
				}
			}
		}
		if values[0] < least || values[0] > most {
			j.find(rules, "%v of tenant %q is %v, not %v to %v", at, tenant, values[0], least, most)
		}
	}
}
