// Package usage measures the CPU, memory and disk that processes use: from outside them on this machine, and by their
// own metrics on others.
package usage

import (
	"context"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
)

// Roles names processes by their pid.
type Roles map[int]string

// Members returns the members of a Tidemark cluster, by whether they run on this machine. Other systems have none.
func Members(ctx context.Context, c *client.Client) (here, elsewhere []client.Member) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	members, _ := c.Members(ctx)
	for _, m := range members {
		switch {
		case m.PID == 0:
		case isLocal(ctx, m.Address):
			here = append(here, m)
		default:
			elsewhere = append(elsewhere, m)
		}
	}
	return here, elsewhere
}

// LocalMembers returns the roles of the members on this machine.
func LocalMembers(ctx context.Context, c *client.Client) Roles {
	here, _ := Members(ctx, c)
	roles := Roles{}
	for _, m := range here {
		roles[m.PID] = m.Role
	}
	return roles
}

func isLocal(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ips, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(ips, func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool {
			network, ok := a.(*net.IPNet)
			return ok && network.IP.Equal(ip)
		})
	})
}

// watched is a process, with its counters when the watch began.
type watched struct {
	report.Process
	cpuBefore  float64
	readBefore uint64
}

// Watch measures processes until ctx ends. It calls find at the start and every ten seconds, to learn of restarts.
// A process that dies keeps its last reading, which is at most a second old.
func Watch(ctx context.Context, find func() Roles) []report.Process {
	host, _ := os.Hostname()
	all := map[int]*watched{}
	roles := find()
	began := time.Now()
	for tick := 1; ; tick++ {
		for pid, role := range roles {
			if all[pid] == nil {
				all[pid] = &watched{Process: report.Process{Host: host, PID: pid, Role: role}}
				all[pid].begin(began)
			}
		}
		more := client.SleepUntil(ctx, time.Now().Add(time.Second))
		for _, w := range all {
			w.read()
		}
		if !more {
			break
		}
		if tick%10 == 0 {
			roles = find()
		}
	}
	var processes []report.Process
	for _, w := range all {
		if w.PeakRSS > 0 {
			processes = append(processes, w.Process)
		}
	}
	slices.SortFunc(processes, func(a, b report.Process) int { return a.PID - b.PID })
	return processes
}

// begin sets aside what the process used before the watch.
func (w *watched) begin(began time.Time) {
	if created, err := w.handle().CreateTime(); err == nil && created <= began.UnixMilli() {
		w.read()
		w.cpuBefore = w.CPUSeconds
		w.readBefore = w.ReadBytes
		w.CPUSeconds = 0
		w.ReadBytes = 0
	}
}

func (w *watched) handle() *process.Process { return &process.Process{Pid: int32(w.PID)} }

func (w *watched) read() {
	p := w.handle()
	if times, err := p.Times(); err == nil {
		w.CPUSeconds = times.User + times.System - w.cpuBefore
	}
	if memory, err := p.MemoryInfo(); err == nil {
		w.PeakRSS = max(w.PeakRSS, memory.RSS)
	}
	if counters, err := p.IOCounters(); err == nil {
		w.ReadBytes = counters.ReadBytes - w.readBefore
	}
}

// Disk returns the size of the files under dir. Files that vanish meanwhile count as nothing.
func Disk(dir string) int64 {
	var total int64
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
