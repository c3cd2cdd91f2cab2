package usage

import (
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
)

// readEvery is seldom enough that a member's /metrics costs it next to nothing.
const readEvery = 10 * time.Second

// WatchRemote measures members until ctx ends, by what their /metrics say. The error
// names a member that never answered, and is therefore left out.
func WatchRemote(ctx context.Context, target client.Config, members []client.Member) (processes []report.Process, err error) {
	scheme, _, _ := strings.Cut(target.QueryURLs[0], "://")
	var mu sync.Mutex
	var watching sync.WaitGroup
	for _, m := range members {
		watching.Go(func() {
			p, failure := watchMember(ctx, client.Config{QueryURLs: []string{scheme + "://" + m.HTTP}, Token: target.Token}, m)
			mu.Lock()
			defer mu.Unlock()
			if failure != nil {
				err = fmt.Errorf("the use of %s is unknown: %w", m.ID, failure)
			} else {
				processes = append(processes, p)
			}
		})
	}
	watching.Wait()
	slices.SortFunc(processes, func(a, b report.Process) int { return strings.Compare(a.Member, b.Member) })
	return processes, err
}

func watchMember(ctx context.Context, target client.Config, m client.Member) (report.Process, error) {
	p := report.Process{Member: m.ID, PID: m.PID, Role: m.Role}
	p.Host, _, _ = net.SplitHostPort(m.HTTP)
	c, err := client.New(target)
	if err != nil {
		return p, err
	}
	defer c.Close()
	var last client.Metrics
	read := func() {
		reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
		defer cancel()
		var now client.Metrics
		if now, err = c.Metrics(reading); err != nil {
			return
		}
		const cpu, started = "process_cpu_seconds_total", "process_start_time_seconds"
		if last != nil && math.Abs(now[started]-last[started]) < 2 {
			p.CPUSeconds += now[cpu] - last[cpu]
		} else if last != nil {
			p.CPUSeconds += now[cpu] // It has restarted.
		}
		p.PeakRSS = max(p.PeakRSS, uint64(now["process_resident_memory_bytes"]))
		last = now
	}
	read()
	for more := true; more; {
		more = client.SleepUntil(ctx, time.Now().Add(readEvery))
		read()
	}
	if last == nil {
		return p, err
	}
	return p, nil
}
