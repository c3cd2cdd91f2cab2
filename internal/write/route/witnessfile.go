package route

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/wire"
)

// A request is answered once the kernel has its positions, which then outlast the process. The file is synced a little later.
// Writes go on without a disk that fails, or that has hung for keepTimeout.
const keepTimeout, syncEvery = 250 * time.Millisecond, time.Second

// witnessFile keeps a witness's slots for its next start. See docs/internals/formats/member-state.md.
type witnessFile struct {
	path     string
	logger   *slog.Logger
	warnings rate.Sometimes
	wanted   chan struct{}
	unsynced atomic.Bool
	stopped  chan struct{}

	// Under witness.mu. Each is closed when a write has ended.
	writing chan struct{} // the one under way, or nil
	next    chan struct{}
	hung    chan struct{} // the last that was waited for in vain
}

// open loads the slots, and keeps the file up to date until ctx ends.
func (w *witness) open(ctx context.Context, path string, logger *slog.Logger) {
	f := &witnessFile{path: path, logger: logger, wanted: make(chan struct{}, 1), stopped: make(chan struct{}), next: make(chan struct{})}
	f.warnings.Interval = time.Minute
	slots, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		f.warn(err)
	}
	w.slots = slots
	w.file = f
	go func() {
		defer close(f.stopped)
		defer f.sync()
		var syncing sync.WaitGroup
		defer syncing.Wait()
		syncing.Go(func() {
			for pulse.Sleep(ctx, syncEvery) {
				f.sync()
			}
		})
		for buf := []byte(nil); ; {
			select {
			case <-f.wanted:
				buf = w.write(buf[:0])
			case <-ctx.Done():
				return
			}
		}
	}()
}

// keep returns once the file has all that has been noted, unless the disk fails or hangs.
func (w *witness) keep() {
	f := w.file
	if f == nil {
		return
	}
	w.mu.Lock()
	done, hung := f.writing, f.writing != nil && f.writing == f.hung
	if w.to > 0 {
		done = f.next
		pulse.Wake(f.wanted)
	}
	w.mu.Unlock()
	if done == nil || hung {
		return
	}
	select {
	case <-done:
	case <-f.stopped:
	case <-time.After(keepTimeout):
		w.mu.Lock()
		f.hung = f.writing
		w.mu.Unlock()
	}
}

// write gives the file what it lacks, by way of buf.
func (w *witness) write(buf []byte) []byte {
	f := w.file
	w.mu.Lock()
	from, to, done := min(w.from, w.to), w.to, f.next
	buf = append(buf, w.slots[from:to]...)
	w.to = 0
	f.writing = done
	f.next = make(chan struct{})
	w.mu.Unlock()

	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_, err = file.WriteAt(buf, int64(from))
		err = errors.Join(err, file.Close())
		f.unsynced.Store(true)
	}
	f.warn(err)

	w.mu.Lock()
	defer w.mu.Unlock()
	f.writing = nil
	if err != nil {
		w.markLocked(from, to)
	}
	close(done)
	return buf
}

func (f *witnessFile) sync() {
	if f.unsynced.Swap(false) {
		f.warn(errors.Join(wire.SyncDir(f.path), wire.SyncDir(filepath.Dir(f.path))))
	}
}

func (f *witnessFile) warn(err error) {
	if err != nil {
		f.warnings.Do(func() {
			f.logger.Warn("cannot keep on disk how far writes were acknowledged; going on with that in memory", "err", err)
		})
	}
}

// close waits for the last sync, once open's context has ended, unless the disk hangs.
func (w *witness) close() {
	if w.file != nil {
		select {
		case <-w.file.stopped:
		case <-time.After(syncEvery):
		}
	}
}
