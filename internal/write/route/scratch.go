package route

import (
	"bytes"
	"time"
)

// scratchTimeout is how long a call to a Scratch may take. It is long, since its request fails with it.
const scratchTimeout = 5 * time.Second

// Scratch is a file that lasts as long as one request, for use by one goroutine. It is made at the first Store. No call waits
// long for a disk that hangs, and after one has failed, all do.
type Scratch struct {
	w    *Writer
	file spoolFile
	err  error
}

// Scratch returns a file that the caller must Close.
func (w *Writer) Scratch() *Scratch { return &Scratch{w: w} }

// Store writes p at an offset.
func (s *Scratch) Store(p []byte, at int64) error {
	p = bytes.Clone(p)
	return s.call(func(file spoolFile) error {
		_, err := file.WriteAt(p, at)
		return err
	})
}

// Load reads what has been stored.
func (s *Scratch) Load(at, size int64) ([]byte, error) {
	p := make([]byte, size)
	if err := s.call(func(file spoolFile) error {
		_, err := file.ReadAt(p, at)
		return err
	}); err != nil {
		return nil, err
	}
	return p, nil
}

// Close does not wait.
func (s *Scratch) Close() { closeSoon(s.file) }

func (s *Scratch) call(do func(spoolFile) error) error {
	if s.err == nil && s.w.hungCalls.Load() > 0 {
		s.err = errSpoolHung
	}
	if s.err != nil {
		return s.err
	}
	var err error
	file, done := s.file, make(chan struct{})
	s.file = nil // the call owns it
	go func() {
		defer close(done)
		if file == nil {
			file, err = s.w.uploadQueue.spool.create()
		}
		if err == nil {
			err = do(file)
		}
	}()
	select {
	case <-done:
		s.file = file
		s.err = err
	case <-time.After(scratchTimeout):
		s.err = errSpoolHung
		s.w.hungCalls.Add(1)
		go func() {
			<-done
			s.w.hungCalls.Add(-1)
			closeSoon(file)
		}()
	}
	return s.err
}
