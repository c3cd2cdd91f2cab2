package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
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
)

// guardedDisk keeps a member whose disk has failed out of the way until the disk works again.
//
// Raft panics if it cannot save a term. So such a write waits instead, and meanwhile the member neither votes nor
// stands for election. That goes for a disk which only lacks room for entries too, or it would win and fail over and over.
type guardedDisk struct {
	disk
	ctx    context.Context
	logger *slog.Logger
	test   func(bytes int) error

	failure atomic.Pointer[failure]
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
	if since := d.writing.Load(); since != nil && time.Since(*since) > hungAfter {
		return fmt.Errorf("a write to its data folder has taken %s so far", time.Since(*since).Round(time.Second))
	}
	return nil
}

func (d *guardedDisk) try(bytes int, write func() error) error {
	d.writing.Store(new(time.Now()))
	defer d.writing.Store(nil)
	err := write()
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
