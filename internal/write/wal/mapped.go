package wal

import (
	"errors"
	"fmt"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// Mapped calls replay with the log mapped into memory. A restart reads millions of short entries, and a system call for each would
// take half as long as applying them. Meanwhile only Read may be called, and not beyond replay's end.
func (l *Log) Mapped(replay func() error) (err error) {
	defer func() {
		for _, s := range l.segments {
			if s.mapped != nil {
				err = errors.Join(err, unix.Munmap(s.mapped))
				s.mapped = nil
			}
		}
	}()
	for _, s := range l.segments {
		if s.end == s.start {
			continue
		}
		if s.mapped, err = unix.Mmap(int(s.file.Fd()), 0, int(s.end-s.start), unix.PROT_READ, unix.MAP_SHARED); err != nil {
			return fmt.Errorf("map %s: %w", l.path(s.start), err)
		}
	}
	return replay()
}

// readAt fills buf with bytes before the segment's end.
func (s *segment) readAt(buf []byte, at int64) (err error) {
	if s.mapped == nil {
		_, err = s.file.ReadAt(buf, at)
		return err
	}
	defer func(was bool) {
		debug.SetPanicOnFault(was)
		if fault := recover(); fault != nil { // A sector cannot be read, or the file has been cut short.
			err = fmt.Errorf("read %s: %v", s.file.Name(), fault)
		}
	}(debug.SetPanicOnFault(true))
	copy(buf, s.mapped[at:])
	return nil
}
