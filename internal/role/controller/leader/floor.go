package leader

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/assign"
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
	if len(machines) == 0 {
		return
	}
	l.keeper.MoveFloor(m, l.readings(m, machines, elapsed), retention)
	l.lastFloor = now
}

func (l *Leader) readings(m *cluster.Map, machines map[string]int64, elapsed time.Duration) assign.Readings {
	r := assign.Readings{Machines: slices.Collect(maps.Values(machines)), All: true, Elapsed: elapsed}
	for _, mb := range m.Members {
		_, heard := machines[machineOf(mb.Address)]
		r.All = r.All && (heard || mb.Role == cluster.Controller)
	}
	for _, s := range l.sessions {
		r.Expiring = r.Expiring || s.expiring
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
		host := machineOf(s.member.Address)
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

// machineOf returns the host of an address, and the same for all that are loopback.
func machineOf(address string) string {
	host := address[:max(strings.LastIndexByte(address, ':'), 0)]
	if host == "localhost" || host == "[::1]" || strings.HasPrefix(host, "127.") {
		return "localhost"
	}
	return host
}
