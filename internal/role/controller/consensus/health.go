package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/pulse"
)

const (
	retestEvery = time.Second
	// A disk has recovered once it takes spareBytes more than the write that failed.
	spareBytes = 1 << 20
	// hungAfter is how long a write may take before the disk counts as failed.
	hungAfter = 2 * maxElectionTimeout
	// stalledAfter is how long a write may take before a member with a prompt disk should lead.
	stalledAfter = 2 * time.Second

	probeEvery = time.Second
	probeKey   = "TidemarkProbe"
)

// guardedDisk keeps a member whose disk has failed out of the way until the disk works again.
//
// Raft panics if it cannot save a term. So such a write waits instead, and meanwhile the member neither votes nor
// stands for election. That goes for a disk which only lacks room for entries too, or it would win and fail over and over.
type guardedDisk struct {
	disk
	ctx    context.Context
	stop   context.CancelCauseFunc
	logger *slog.Logger
	test   func(bytes int) error

	failure atomic.Pointer[failure]
	turn    sync.Mutex                // held for a write, so that those behind one that hangs do not hide its age
	writing atomic.Pointer[time.Time] // since when
}

type failure struct {
	err   error
	bytes int
}

// trouble returns why the disk cannot be relied on now, or nil.
func (d *guardedDisk) trouble() error {
	if f := d.failure.Load(); f != nil {
		return fmt.Errorf("it cannot write its data folder, and stays out of elections until it can: %w", f.err)
	}
	if waited := d.waited(); waited > hungAfter {
		return fmt.Errorf("a write to its data folder has taken %s so far", waited.Round(time.Second))
	}
	return nil
}

// waited returns the age of the write that is under way, or 0.
func (d *guardedDisk) waited() time.Duration {
	if since := d.writing.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// probeDisk keeps a leader writing. Otherwise it would find its disk hung only when it must commit, as when the node on
// that disk is to be dropped, and writes would wait for both in turn. If the others' disks are slow too, it would only delay commits.
func (g *Group) probeDisk() {
	for pulse.Sleep(g.ctx, probeEvery) {
		if g.State() != raft.Leader || !g.othersAreMajority() || g.patience() > stalledAfter {
			continue
		}
		g.writeProbe()
	}
}

func (g *Group) writeProbe() {
	_ = g.guard.try(0, func() error {
		_ = g.disk.SetUint64([]byte(probeKey), 0) // Only the time counts. The next entry finds a disk that is full.
		return nil
	})
}

func (g *Group) othersAreMajority() bool { return len(g.voters()) >= 3 }

func (g *Group) voters() (voters []raft.Server) {
	for _, s := range g.Servers() {
		if s.Suffrage == raft.Voter {
			voters = append(voters, s)
		}
	}
	return voters
}

func (d *guardedDisk) try(bytes int, write func() error) error {
	d.turn.Lock()
	defer d.turn.Unlock()
	d.writing.Store(new(time.Now()))
	defer d.writing.Store(nil)
	err := unlessDamaged(write)
	if errors.Is(err, errDamaged) {
		d.stop(fmt.Errorf("%w: %w", errUnwritable, err))
	}
	if err != nil && d.failure.Swap(&failure{err, bytes}) == nil {
		d.logger.Error("cannot write the log; stepping aside until the disk works again", "err", err)
	}
	return err
}

// insist returns once a write has succeeded. If the member stops first, it ends the calling goroutine, which is the
// only way out that Raft neither panics at nor takes for success.
func (d *guardedDisk) insist(write func() error) error {
	for d.failure.Load() != nil || d.try(0, write) != nil {
		if !pulse.Sleep(d.ctx, retestEvery/10) {
			runtime.Goexit()
		}
	}
	return nil
}

func (d *guardedDisk) Set(key, value []byte) error {
	return d.insist(func() error { return d.disk.Set(key, value) })
}

func (d *guardedDisk) SetUint64(key []byte, value uint64) error {
	if old, err := d.GetUint64(key); old == value && (err == nil || value == 0) { // as at every start, which needs no room
		return nil
	}
	return d.insist(func() error { return d.disk.SetUint64(key, value) })
}

func (d *guardedDisk) StoreLogs(logs []*raft.Log) error {
	if f := d.failure.Load(); f != nil {
		return f.err
	}
	bytes := 0
	for _, l := range logs {
		bytes += len(l.Data)
	}
	return d.try(bytes, func() error { return d.disk.StoreLogs(logs) })
}

func (d *guardedDisk) DeleteRange(first, last uint64) error {
	return d.try(0, func() error { return d.disk.DeleteRange(first, last) })
}

// retest clears a failure once there is room again.
func (d *guardedDisk) retest() {
	for pulse.Sleep(d.ctx, retestEvery) {
		if f := d.failure.Load(); f != nil && d.test(f.bytes+spareBytes) == nil {
			d.failure.Store(nil)
			d.logger.Info("trying the disk again, since it has room")
		}
	}
}

// testCapacity writes and deletes a file of some size.
func testCapacity(path string, size int) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(bytes.Repeat([]byte{1}, size))
	return errors.Join(err, f.Sync(), f.Close(), os.Remove(path))
}
