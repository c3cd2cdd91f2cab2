package store_test

import (
	"compress/gzip"
	"encoding/base64"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

var legacyLogs = flag.String("legacy-logs", "testdata/legacy-*.txt.gz", "the logs of 0.3.0 to replay")

// The store of 0.3.0 recorded these logs: replicas with faults, loads, releases, sweeps and deletions, some after entries of 0.2.0.
// Each line is an entry, and digestOfAnswers as that release gave it.
func TestThePairsInALogOfAReleaseReplayAsTheyDid(t *testing.T) {
	paths, err := filepath.Glob(*legacyLogs)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			sh, restarting := storetest.New(t), storetest.New(t)
			for line := range strings.Lines(unzip(t, path)) {
				encoded, want, _ := strings.Cut(strings.TrimSpace(line), " ")
				entry, err := base64.StdEncoding.DecodeString(encoded)
				require.NoError(t, err)
				require.Equal(t, want, digestOfAnswers(t, sh, sh.Entry(entry)), "entry %d", sh.Position().Index)
				restarting.Entry(entry)
				if sh.Position().Index%37 == 0 {
					restarting.Reopen()
				}
			}
			first := (&batch.Upkeep{}).Append(nil)
			require.Equal(t, digestOfAnswers(t, sh, sh.Entry(first)), digestOfAnswers(t, restarting, restarting.Entry(first)))
			require.False(t, sh.HasLegacyPairs(), "the first entry of this release ends the old rule")
		})
	}
}

func unzip(t *testing.T, path string) string {
	f, err := os.Open(path)
	require.NoError(t, err)
	defer f.Close()
	z, err := gzip.NewReader(f)
	require.NoError(t, err)
	text, err := io.ReadAll(z)
	require.NoError(t, err)
	return string(text)
}

// digestOfAnswers covers an entry's refs, and every sample that reads then give.
func digestOfAnswers(t *testing.T, sh *storetest.Shard, res batch.Result) string {
	found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	var facts []string
	for _, s := range found {
		var got store.Samples
		require.NoError(t, sh.Load(s, math.MinInt64, math.MaxInt64, &got))
		if len(got.T) > 0 {
			facts = append(facts, fmt.Sprint(sh.Labels(s), got.T, got.V))
		}
	}
	slices.Sort(facts)
	return fmt.Sprintf("%08x", crc32.ChecksumIEEE(fmt.Append(nil, res.Refs, facts)))
}
