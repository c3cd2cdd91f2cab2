package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
	"github.com/prometheus/prometheus/util/compression"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

func TestKnownZeroedLastRecordsOfAClosedSegmentPassForPadding(t *testing.T) {
	dir := t.TempDir()
	log, err := wlog.New(nil, nil, filepath.Join(dir, "wal"), compression.None)
	require.NoError(t, err)
	path := wlog.SegmentName(log.Dir(), 0)
	require.NoError(t, log.Log(new(record.Encoder).Samples([]record.RefSample{{Ref: 1, T: 1, V: 0.1}}, nil)))
	first, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, log.Log(new(record.Encoder).Samples([]record.RefSample{{Ref: 1, T: 2, V: 0.2}}, nil)))
	require.NoError(t, log.Close())

	segment, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotZero(t, segment[len(first)], "the second record begins here")
	clear(segment[len(first):])
	require.NoError(t, os.WriteFile(path, segment, 0o600))
	var broken error
	if _, err := copyLogs(t.TempDir(), dir); err == nil {
		broken = errors.New("the log passes without its second record")
	}
	knownbug.Limit(t, "import-passes-zeroed-end", broken)
}
