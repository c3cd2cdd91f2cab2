//go:build !linux || race

package wal

import (
	"os"

	"github.com/prometheus/prometheus/tsdb/fileutil"
)

// writeDurably is writeThenSync with fdatasync.
func writeDurably(f *os.File, b []byte, offset int64) error {
	return writeThenSync(f, b, offset, fileutil.Fdatasync)
}
