package wal

import (
	"os"
	"path/filepath"
)

// A blank is a file of zeros that is written and synced ahead of time, and becomes the next segment.
//
// When an append makes a file grow, fsync must also save the file's new size and blocks. Overwriting zeros that are already on
// the disk takes two fifths less CPU, and needs no commit of the file system's journal. A log that fills its segments gets no
// blanks: its appends are large, so it would only write everything twice. journal/write-ticks.md has the figures.

// minBlank is the size of the smallest segment that is worth a blank.
const minBlank = 256 << 10

func (l *Log) blankPath() string { return filepath.Join(l.dir, "blank") }

// blankFor returns the size of the blank that should follow a segment, or 0 for none.
func (l *Log) blankFor(size int64) int64 {
	if size < minBlank || size >= l.opts.SegmentBytes {
		return 0
	}
	return size + size/16
}

// makeBlank tries once for each segment. Without a blank, a segment simply grows.
func (l *Log) makeBlank() {
	l.writing.Lock()
	size := l.blankBytes
	if l.blank != nil || size == 0 {
		l.writing.Unlock()
		return
	}
	l.blankBytes = 0
	l.writing.Unlock()

	f, err := os.OpenFile(l.blankPath(), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return
	}
	zeros := make([]byte, 64<<10)
	for ; size > 0 && err == nil; size -= int64(len(zeros)) {
		_, err = f.Write(zeros)
	}
	if err != nil || f.Sync() != nil {
		_, _ = f.Close(), os.Remove(l.blankPath()) // If the disk is failing, Append says so.
		return
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	l.blank = f
}

// createLocked returns a new file that is empty or all zeros.
func (l *Log) createLocked(path string) (*os.File, error) {
	f := l.blank
	if f == nil {
		return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	}
	l.blank = nil
	if err := os.Rename(l.blankPath(), path); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}
