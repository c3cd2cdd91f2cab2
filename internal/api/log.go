package api

import (
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// sampledLog keeps a storm of bad requests from becoming a storm of log lines.
type sampledLog struct {
	logger  *slog.Logger
	limiter *rate.Limiter
	skipped *atomic.Int64
}

func newSampledLog(logger *slog.Logger) sampledLog {
	return sampledLog{logger, rate.NewLimiter(1, 20), new(atomic.Int64)}
}

func (l sampledLog) warn(msg string, args ...any) {
	if !l.limiter.Allow() {
		l.skipped.Add(1)
		return
	}
	if n := l.skipped.Swap(0); n > 0 {
		args = append(args, "lines_skipped", n)
	}
	l.logger.Warn(msg, args...)
}
