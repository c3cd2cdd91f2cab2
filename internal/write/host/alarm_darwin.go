package host

import (
	"context"
	"time"
)

// alarm is described in alarm_linux.go.
type alarm struct {
	timer *time.Timer
	open  context.Context
	close func()
}

func newAlarm() (*alarm, error) {
	a := &alarm{timer: time.NewTimer(time.Hour)}
	a.open, a.close = context.WithCancel(context.Background())
	a.set(0)
	return a, nil
}

func (a *alarm) set(d time.Duration) {
	if d == 0 {
		a.timer.Stop()
	} else {
		a.timer.Reset(d)
	}
}

func (a *alarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.open.Done():
		return false
	}
}
