package route

import (
	"errors"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/fault"
)

const (
	// spoolBytes bounds the files of all bodies.
	spoolBytes = 1 << 30
	// spoolChunks are written at a time.
	spoolChunks = 16
	// diskTimeout is how long a body waits for the disk to make room, and how long a call may take before the disk counts as hung.
	diskTimeout = time.Second
)

var (
	errSpoolFull = errors.New("their files have reached the limit")
	errSpoolHung = errors.New("the disk does not answer")
)

type spoolFile interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// spool keeps the beginnings of the upload queue's slowest bodies in files. Requests leave all calls to the disk to other goroutines,
// which hold next to no memory and which Close does not wait for, since the calls may never return.
type spool struct {
	create    func() (spoolFile, error)
	capacity  int64
	logger    *slog.Logger
	hungReads atomic.Int32

	// Under the upload queue's lock.
	used           int64
	moved          chan struct{} // nil unless the mover runs; closed after each of its steps
	began          time.Time     // the mover's step
	failed, logged time.Time
}

// unnamedFile returns a file that is gone once it is closed, or the process has ended.
func unnamedFile(dir string) (spoolFile, error) {
	f, err := os.CreateTemp(dir, "body")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// spoolLocked starts the mover, the goroutine that writes bodies to files, once over half of the upload queue is taken.
func (l *uploadQueue) spoolLocked() {
	if s := &l.spool; s.moved == nil && l.countedLocked() > l.capacity/2 && time.Since(s.failed) >= stallCheck {
		s.moved, s.began = make(chan struct{}), time.Now()
		go l.move()
	}
}

func (l *uploadQueue) move() {
	s, buffer := &l.spool, make([]byte, 0, spoolChunks*chunkBytes)
	l.mu.Lock()
	var err error
	for err == nil && l.countedLocked() > l.capacity/2 {
		err = l.moveLocked(l.slowestLocked(1, func(a *arrival) bool { return a.held() > 0 }), buffer)
		close(s.moved)
		s.moved, s.began = make(chan struct{}), time.Now()
	}
	close(s.moved)
	s.moved = nil
	report := err != nil && time.Since(s.logged) >= time.Minute
	if report {
		s.logged = time.Now()
	}
	if err != nil {
		s.failed = time.Now()
		l.cutStalledLocked()
	}
	l.mu.Unlock()
	if report {
		s.logger.Warn("the bodies of slow writes cannot wait on disk, so some may be refused", "err", err)
	}
}

// moveLocked moves a body's first chunks to its file. It gives up the lock meanwhile, so the body may leave.
func (l *uploadQueue) moveLocked(a *arrival, buffer []byte) (err error) {
	s, n := &l.spool, min(len(a.chunks), spoolChunks)
	for _, c := range a.chunks[:n] {
		buffer = append(buffer, c[:]...)
	}
	size, file, at := int64(len(buffer)), a.file, a.filed
	if s.used+size > s.capacity {
		return errSpoolFull
	}
	isNew := file == nil
	l.mu.Unlock()
	if isNew {
		file, err = s.create()
	}
	if err == nil {
		_, err = file.WriteAt(buffer, at)
	}
	l.mu.Lock()
	if !l.bodies[a] {
		if isNew {
			closeSoon(file)
		}
		return nil
	}
	a.file = file
	if err == nil {
		a.filed = at + size
		s.used = s.used + size
		l.freeLocked(a, n)
	}
	return err
}

// awaitDiskLocked gives up the lock until the mover has made a step. It returns false if that is not worth waiting for.
func (a *arrival) awaitDiskLocked() bool {
	l, began := a.uploadQueue, time.Now()
	l.spoolLocked()
	moved, wait := l.spool.moved, min(a.timeout, diskTimeout-began.Sub(l.spool.began))
	if moved == nil || wait <= 0 {
		return false
	}
	l.mu.Unlock()
	defer l.mu.Lock()
	select {
	case <-moved:
	case <-time.After(wait):
	}
	a.timeout -= time.Since(began)
	return true
}

// appendFile reads a body's file. Its request holds a share by now, so it does not wait for a disk that hangs.
func (s *spool) appendFile(dst []byte, file spoolFile, size int64) ([]byte, error) {
	err := errSpoolHung
	if s.hungReads.Load() == 0 {
		from, to := io.Pipe()
		done := make(chan struct{})
		go func() {
			defer close(done)
			_, err := io.Copy(to, io.NewSectionReader(file, 0, size))
			to.CloseWithError(err)
		}()
		timer := time.AfterFunc(diskTimeout+time.Duration(size)*time.Second/(16<<20), func() {
			s.hungReads.Add(1)
			defer s.hungReads.Add(-1)
			to.CloseWithError(errSpoolHung)
			<-done
		})
		defer timer.Stop()
		dst = append(dst, make([]byte, size)...)
		_, err = io.ReadFull(from, dst[int64(len(dst))-size:])
	}
	if err != nil {
		return dst, fault.Refused("reading the body back from the gateway's folder: %v", err)
	}
	return dst, nil
}

// discard needs the upload queue's lock.
func (s *spool) discard(a *arrival) {
	closeSoon(a.file)
	a.file, a.filed, s.used = nil, 0, s.used-a.filed
}

func closeSoon(file spoolFile) {
	if file != nil {
		go func() { _ = file.Close() }()
	}
}
