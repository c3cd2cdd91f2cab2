package backup

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestARecordThatLostItsCompressionFlagIsDamage(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.Snappy)
	require.NoError(t, err)
	for range 2 {
		require.NoError(t, log.Log(new(record.Encoder).Samples(make([]record.RefSample, 100), nil)))
		_, err = log.NextSegmentSync()
		require.NoError(t, err)
	}
	require.NoError(t, log.Close())
	require.NoError(t, os.Remove(wlog.SegmentName(log.Dir(), 2)))

	const snappyFlag = 1 << 3
	for segment := range 2 {
		_, err = copyLogs(t.TempDir(), dir)
		require.NoError(t, err)

		path := wlog.SegmentName(log.Dir(), segment)
		whole, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte{whole[0] ^ snappyFlag}, whole[1:]...), 0o600))
		_, err = copyLogs(t.TempDir(), dir)
		require.ErrorContains(t, err, path+" is damaged")
		require.NoError(t, os.WriteFile(path, whole, 0o600))
	}
}

func TestAWrongHeaderIsNotTakenForATornRecord(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.None)
	require.NoError(t, err)
	one := new(record.Encoder).Samples(make([]record.RefSample, 10), nil)
	require.NoError(t, log.Log(one, one, one))
	path, size := wlog.SegmentName(log.Dir(), 0), fragmentHeader+len(one)
	whole, err := os.ReadFile(path) // as a running Prometheus has it, with no padding
	require.NoError(t, err)
	require.NoError(t, log.Close())

	for at, header := range map[int][]byte{1: {0x10}, size + 1: {0x10}, 2*size + 1: {0x10}, size: {0}, 2 * size: {0}, 0: {1, 0x10, 0, 1, 2, 3, 4}} {
		damaged := slices.Clone(whole)
		copy(damaged[at:], header)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err = copyLogs(t.TempDir(), dir)
		require.ErrorContains(t, err, path+" is damaged")
	}
	for end := 2 * size; end <= 3*size; end++ {
		require.NoError(t, os.WriteFile(path, whole[:end], 0o600))
		_, err = copyLogs(t.TempDir(), dir)
		require.NoError(t, err)
	}
}

func TestPagesOfZerosAreNotTakenForPadding(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.None)
	require.NoError(t, err)
	for range 100 {
		require.NoError(t, log.Log(new(record.Encoder).Samples(make([]record.RefSample, 100), nil)))
	}
	require.NoError(t, log.Close())
	_, err = copyLogs(t.TempDir(), dir)
	require.NoError(t, err)

	path := wlog.SegmentName(log.Dir(), 0)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, data, 4*logPage)
	for kept := 3; kept >= 0; kept-- {
		clear(data[kept*logPage:])
		require.NoError(t, os.WriteFile(path, data, 0o600))
		_, err = copyLogs(t.TempDir(), dir)
		require.ErrorContains(t, err, path+" is damaged", "with %d whole pages", kept)
	}
	require.NoError(t, os.WriteFile(wlog.SegmentName(log.Dir(), 1), nil, 0o600))
	_, err = copyLogs(t.TempDir(), dir)
	require.ErrorContains(t, err, path+" is damaged", "before another segment")
}

// The log of a Prometheus that runs or has crashed ends within a page, and padding always reaches the page's end.
func TestZerosThatFillNoPageAreNotTakenForPadding(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.None)
	require.NoError(t, err)
	one := new(record.Encoder).Samples([]record.RefSample{{Ref: 1, T: 1, V: 0.1}}, nil)
	require.NoError(t, log.Log(one, one, one))
	path := wlog.SegmentName(log.Dir(), 0)
	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, log.Close())

	for _, isLast := range []bool{true, false} {
		if !isLast {
			require.NoError(t, os.WriteFile(wlog.SegmentName(log.Dir(), 1), nil, 0o600))
		}
		require.NoError(t, os.WriteFile(path, whole, 0o600))
		_, err = copyLogs(t.TempDir(), dir)
		require.NoError(t, err)
		for kept := range whole {
			require.NoError(t, os.WriteFile(path, slices.Concat(whole[:kept], make([]byte, len(whole)-kept)), 0o600))
			found, err := copyLogs(t.TempDir(), dir)
			if kept%(fragmentHeader+len(one)) == 0 {
				require.NoError(t, err)
				require.Equal(t, []zeroedEnd{{path, int64(len(whole) - kept)}}, found.zeroed)
				continue
			}
			require.ErrorContains(t, err, path+" is damaged", "%d bytes are left, last segment: %t", kept, isLast)
		}
	}
}

func TestALogThatPrometheusHasGoneOnWithIsSound(t *testing.T) {
	one := new(record.Encoder).Samples([]record.RefSample{{Ref: 1, T: 1, V: 1}}, nil)
	for _, left := range []int{20, fragmentHeader + len(one) - 5} { // The value ends with zeros, which its reader puts back.
		dir := t.TempDir()
		open := func() *wlog.WL {
			log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.None)
			require.NoError(t, err)
			return log
		}
		log := open()
		require.NoError(t, errors.Join(log.Log(one), log.Close(), os.Truncate(wlog.SegmentName(log.Dir(), 0), int64(left))))

		log = open()
		segments, err := wlog.NewSegmentsReader(log.Dir())
		require.NoError(t, err)
		if records := wlog.NewReader(segments); !records.Next() {
			require.NoError(t, log.Repair(records.Err()))
		}
		require.NoError(t, errors.Join(segments.Close(), log.Log(one), log.Close()))
		_, err = copyLogs(t.TempDir(), dir)
		assert.NoError(t, err, "%d bytes were left", left)
	}
}
