package chaos

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"harborline.example/tidemark/internal/bench/client"
)

// meter returns the most memory that any member held until ctx ended, and whose it was. Mapped files do not count,
// since the kernel can take them back. Where there is no /proc, it returns 0.
func (f *fleet) meter(ctx context.Context) (peak uint64, id string) {
	for client.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)) {
		f.eachProcess(func(m *member, p procfs.Proc) {
			if status, err := p.NewStatus(); err == nil && status.RssAnon > peak {
				peak, id = status.RssAnon, m.id
			}
		})
	}
	return peak, id
}

// rest waits, and returns the cores that the members used meanwhile.
func (f *fleet) rest(ctx context.Context, d time.Duration) float64 {
	used := func() (seconds float64) {
		f.eachProcess(func(_ *member, p procfs.Proc) {
			if stat, err := p.Stat(); err == nil {
				seconds += stat.CPUTime()
			}
		})
		return seconds
	}
	before := used()
	began := time.Now()
	client.SleepUntil(ctx, began.Add(d))
	return (used() - before) / time.Since(began).Seconds()
}

func (f *fleet) eachProcess(visit func(*member, procfs.Proc)) {
	for _, m := range f.all() {
		if !m.running() {
			continue
		}
		if p, err := procfs.NewProc(m.pid()); err == nil {
			visit(m, p)
		}
	}
}
