package backup

import (
	"errors"
	"os"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
)

func wholeLog(dir string) wlog.SegmentRange { return wlog.SegmentRange{Dir: dir, First: -1, Last: -1} }

func eachRecord(part wlog.SegmentRange, visit func([]byte) error) error {
	segments, err := wlog.NewSegmentsRangeReader(part)
	if err != nil {
		return err
	}
	defer segments.Close()
	records := wlog.NewReader(segments)
	for err == nil && records.Next() {
		err = visit(records.Record())
	}
	return errors.Join(err, records.Err())
}

// eachReplayed visits the records that Prometheus replays after a memory snapshot that covers the segments up to savedUntil,
// which is -1 if there is none. It returns the log's checkpoint, if that is among them.
func eachReplayed(wal string, savedUntil int, visit func([]byte) error) (checkpoint string, _ error) {
	checkpoint, last, err := wlog.LastCheckpoint(wal)
	if err != nil && !errors.Is(err, record.ErrNotFound) {
		return "", err
	}
	if err != nil || last < savedUntil {
		return "", eachRecord(wlog.SegmentRange{Dir: wal, First: savedUntil + 1, Last: -1}, visit)
	}
	if err := eachRecord(wholeLog(checkpoint), visit); err != nil {
		return "", err
	}
	return checkpoint, eachRecord(wlog.SegmentRange{Dir: wal, First: last + 1, Last: -1}, visit)
}

// rewriteLog replaces each record of a log by what edit returns, and leaves it out if that is nil.
func rewriteLog(dir string, edit func([]byte) ([]byte, error)) error {
	old := dir + ".old"
	if err := os.Rename(dir, old); err != nil {
		return err
	}
	defer os.RemoveAll(old)
	log, err := wlog.New(nil, nil, dir, compression.Snappy)
	if err != nil {
		return err
	}
	err = eachRecord(wholeLog(old), func(data []byte) error {
		edited, err := edit(data)
		if err != nil || edited == nil {
			return err
		}
		return log.Log(edited)
	})
	return errors.Join(err, log.Close())
}
