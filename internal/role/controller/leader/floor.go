package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
)

// moveFloor moves the retention floor, about once a minute.
func (l *Leader) moveFloor(now time.Time, m *cluster.Map) {
	old := l.state.Map
	m.SettleRetention(old)
	elapsed := now.Sub(l.lastFloor)
	retention := time.Duration(m.Retention) * time.Millisecond
	every := min(max(retention/100, time.Second), time.Minute)
	if m.Clock != 0 && elapsed < every && m.Retention == old.Retention {
		return
	}
	machines := l.clocks(now)
	if len(machines) == 0 || l.holdsFloor(m) {
		return
	}
	l.keeper.MoveFloor(m, l.readings(m, machines, elapsed), retention)
	l.lastFloor = now
}

// holdsFloor reports whether no sample may expire for now.
func (l *Leader) holdsFloor(m *cluster.Map) bool {
	return l.mayLackRetention(m) && !l.hearing.orders(m.Keeping)
}

// settleDate finds the date from which a retention that applies at once counts back. Machines that are far ahead of the cluster's
// clock have been off or have a wrong date, and only the operator knows which. To go by them unasked could delete every sample.
func (l *Leader) settleDate(now time.Time, m *cluster.Map, req controlapi.Retain) error {
	lag := l.readings(m, l.clocks(now), 0).Lag(m)
	asked := req.Retention.Milliseconds()
	today, named := m.Clock+lag.Milliseconds(), req.Before.UnixMilli()
	text := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }
	switch {
	case req.Before.IsZero() && (lag <= assign.ShortLag || asked > m.Retention):
	case req.Before.IsZero():
		return fault.Invalid("nothing has changed: the machines' clocks show %s and the cluster's %s, as after downtime or under a wrong date. "+
			"If the machines are right, add --before %s, which deletes every sample before that time", text(today), text(m.Clock), text(today-asked))
	case named > today-asked:
		return fault.Invalid("nothing has changed: this retention keeps the samples from %s on, so --before must be no later", text(today-asked))
	case named < m.Clock-asked:
		return fault.Invalid("nothing has changed: this retention deletes the samples up to %s, which is later than --before", text(m.Clock-asked))
	default:
		m.Clock = max(m.Clock, named+asked)
	}
	return nil
}

func (l *Leader) readings(m *cluster.Map, machines map[string]int64, elapsed time.Duration) assign.Readings {
	r := assign.Readings{Machines: slices.Collect(maps.Values(machines)), All: true, Elapsed: elapsed}
	for _, mb := range m.Members {
		_, heard := machines[clock.MachineOf(mb.Address)]
		r.All = r.All && (heard || mb.Role == cluster.Controller)
	}
	for _, s := range l.sessions {
		r.Expiring = r.Expiring || s.expiring
		r.SendersLag = max(r.SendersLag, s.sendersLag)
	}
	return r
}

// clocks returns the time on each machine that has a node or a gateway. Its processes share a clock, so they share a vote.
func (l *Leader) clocks(now time.Time) map[string]int64 {
	machines := map[string]int64{}
	for _, s := range l.sessions {
		if s.member.Role == cluster.Controller || !s.fresh(now) {
			continue
		}
		host := clock.MachineOf(s.member.Address)
		reading := s.clock + now.Sub(s.heard).Milliseconds()
		if earlier, ok := machines[host]; !ok || reading < earlier {
			machines[host] = reading
		}
	}
	return machines
}

// clockTrouble says what is wrong with the machines' clocks. A warning loses nothing, and a trouble has cost samples.
func (l *Leader) clockTrouble(now time.Time) (warning, trouble string) {
	machines, m := l.clocks(now), l.state.Map
	if len(machines) == 0 || m == nil {
		return "", ""
	}
	hosts := slices.SortedFunc(maps.Keys(machines), func(a, b string) int { return cmp.Or(cmp.Compare(machines[a], machines[b]), cmp.Compare(a, b)) })
	first, last := hosts[0], hosts[len(hosts)-1]
	span := func(ms int64) time.Duration { return (time.Duration(ms) * time.Millisecond).Round(time.Minute) }
	if apart := machines[last] - machines[first]; apart > assign.ClocksAgree.Milliseconds() {
		warning = fmt.Sprintf("the clock of %s is %s behind that of %s, and retention goes by the earlier", first, span(apart), last)
	}
	if m.Floor > machines[last] {
		trouble = fmt.Sprintf("the retention floor is %s ahead of every machine's clock, so new samples are refused. Set the clocks right. "+
			"If they were wrong when the cluster was founded, it follows them within minutes; one that ran so for half its retention, or until samples expired, must be founded anew", span(m.Floor-machines[last]))
	}
	return warning, trouble
}
