package store_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/wire"
)

// onDisk returns a shard with one segment, which holds samples and retired series, and that segment's path.
func onDisk(t *testing.T) (*storetest.Shard, string) {
	dir := t.TempDir()
	sh := storetest.Open(t, newReplica(t, dir).store, 7)
	for i := range 20 {
		sh.AppendAll(fleetLabels(0, i%10, 100), []int64{int64(i), 100 + int64(i)}, []float64{0.5, float64(i)})
		if i == 14 {
			sh.RetireAll()
		}
	}
	sh.Flush()
	return sh, filepath.Join(dir, "0007", "00000001.seg")
}

// dump reads everything in the shard, both by scanning the catalog and by searching it.
func dump(sh *store.Shard) (map[string][]any, error) {
	out := map[string][]any{}
	for _, ms := range [][]*labels.Matcher{nil, {labels.MustNewMatcher(labels.MatchEqual, "__name__", "harbor_http_requests_total_1")}} {
		found, err := sh.Select(nil, ms, math.MinInt64, math.MaxInt64)
		for i := 0; i < len(found) && err == nil; i++ {
			var samples store.Samples
			var stats store.Stats
			if err = sh.Load(found[i], math.MinInt64, math.MaxInt64, &samples); err == nil {
				stats, _, err = sh.StatsWith(store.WantSum|store.WantDrops, found[i], math.MinInt64, math.MaxInt64)
				stats.Skipped = 0 // a cost, which depends on where the samples lie
			}
			name := sh.Labels(found[i]).String()
			out[name] = append(out[name], samples.T, samples.V, stats)
		}
		if err != nil {
			return nil, err
		}
	}
	return out, nil
}

// dumpStrips reads the series that dump found through a StripReader: the times and the values of every row.
func dumpStrips(sh *store.Shard, series []store.Series, edges store.Edges) (out [][]any, err error) {
	all := store.Range{MinT: math.MinInt64, MaxT: math.MaxInt64}
	var list store.StripList
	sh.Strips(&list, series, 0, all)
	r := store.StripReader{Edges: edges, DropsStale: true}
	err = sh.EachStrip(&r, list.Strips, all, func(int) error {
		falls, err := r.Falls()
		if err != nil {
			return err
		}
		out = append(out, []any{r.Mask, slices.Clone(r.T), fmt.Sprint(r.Absent, falls)})
		for row := range int32(len(r.T)) {
			var values [1]lane.Row
			if err := r.Pick(values[:], []int32{row}, r.Mask); err != nil {
				return err
			}
			for l := range r.Mask.All {
				if len(r.Absent) == 0 || !r.Absent[row].Has(l) {
					out = append(out, []any{values[0][l]})
				}
			}
		}
		return nil
	})
	return out, err
}

// dumpTogether reads every time.
func dumpTogether(sh *store.Shard, series []store.Series) ([][]any, error) {
	return dumpStrips(sh, series, store.Edges{})
}

// dumpSpared is dumpTogether for a window that spares the times of every block.
func dumpSpared(sh *store.Shard, series []store.Series) ([][]any, error) {
	return dumpStrips(sh, series, store.Edges{Start: math.MaxInt64, N: 1})
}

// flip changes one bit in place, as a disk would under a running process.
func flip(t *testing.T, path string, at int64, bit int) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer f.Close()
	var b [1]byte
	_, err = f.ReadAt(b[:], at)
	require.NoError(t, err)
	_, err = f.WriteAt([]byte{b[0] ^ 1<<bit}, at)
	require.NoError(t, err)
}

func sizeOf(t *testing.T, path string) int64 {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Size()
}

func TestAFlippedBitIsNeverServed(t *testing.T) {
	sh, seg := onDisk(t)
	want, err := dump(sh.Shard)
	require.NoError(t, err)
	require.Len(t, want, 10)
	series, _ := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	together, err := dumpTogether(sh.Shard, series)
	require.NoError(t, err)
	spared, err := dumpSpared(sh.Shard, series)
	require.NoError(t, err)
	require.NotEmpty(t, spared)
	rightOrRefused := func(s *store.Shard) {
		if got, err := dumpSpared(s, series); err != nil {
			require.ErrorIs(t, err, store.ErrCorrupt)
		} else {
			require.Equal(t, spared, got)
		}
		if got, err := dumpTogether(s, series); err != nil {
			require.ErrorIs(t, err, store.ErrCorrupt)
		} else {
			require.Equal(t, together, got)
		}
		if got, err := dump(s); err != nil {
			require.ErrorIs(t, err, store.ErrCorrupt)
		} else {
			require.Equal(t, want, got)
		}
	}
	r := rand.New(rand.NewPCG(1, 6))
	for _, path := range []string{seg, filepath.Join(filepath.Dir(seg), "checkpoint")} {
		for at := range sizeOf(t, path) {
			bit := r.IntN(8)
			flip(t, path, at, bit)
			rightOrRefused(sh.Shard)
			require.ErrorIs(t, sh.Verify(), store.ErrCorrupt, "byte %d of %s", at, path)
			if reopened, err := sh.Store.Open(7); err == nil {
				rightOrRefused(reopened)
			} else {
				require.ErrorIs(t, err, store.ErrCorrupt)
			}
			flip(t, path, at, bit)
			sh = storetest.Open(t, sh.Store, 7)
		}
	}
}

func TestAFileCutShortUnderAReaderIsAnErrorNotACrash(t *testing.T) {
	sh, seg := onDisk(t)
	series, _ := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, os.Truncate(seg, 0))
	_, err := dump(sh.Shard)
	require.ErrorIs(t, err, store.ErrCorrupt)
	_, err = dumpTogether(sh.Shard, series)
	require.ErrorIs(t, err, store.ErrCorrupt)
}

func TestAMissingFileIsDamageAndTheOthersStay(t *testing.T) {
	for gone, stays := range map[string]string{"checkpoint": "00000001.seg", "00000001.seg": "checkpoint"} {
		sh, seg := onDisk(t)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(seg), gone)))
		_, err := sh.Store.Open(7)
		require.ErrorIs(t, err, store.ErrCorrupt)
		require.FileExists(t, filepath.Join(filepath.Dir(seg), stays))
	}
}

func TestANewerFormatIsNotDamage(t *testing.T) {
	sh, seg := onDisk(t)
	require.NoError(t, wire.WriteFile(filepath.Join(filepath.Dir(seg), "checkpoint"), "TMCKP", 200, []byte{1}))
	_, err := sh.Store.Open(7)
	require.ErrorIs(t, err, wire.ErrVersion)
	require.NotErrorIs(t, err, store.ErrCorrupt)
}

func TestTheScrubReportsDamageThatNobodyReads(t *testing.T) {
	sh, seg := onDisk(t)
	require.NoError(t, sh.Store.Close())
	flip(t, seg, 40, 0)
	found := make(chan cluster.ShardID, 1)
	s, err := store.Open(filepath.Dir(filepath.Dir(seg)), store.Options{OnDamage: func(id cluster.ShardID, _ error) { found <- id }})
	require.NoError(t, err)
	defer s.Close()
	storetest.Open(t, s, 7)
	require.EqualValues(t, 7, <-found)
}

func TestAConflictCheckAgainstDamageStopsTheShard(t *testing.T) {
	sh, seg := onDisk(t)
	require.NoError(t, os.Truncate(seg, 0))
	other := storetest.New(t)
	entry := entryOf(fleetLabels(0, 5, 100), 5, 9)
	require.Empty(t, other.Entry(entry).Rejects)
	require.ErrorIs(t, sh.Apply(cluster.Position{Epoch: 1, Index: 1000}, entry, nil), store.ErrCorrupt)
	_, err := sh.Checkpoint()
	require.ErrorIs(t, err, store.ErrCorrupt)
}

// The entry's first sample could not be checked or stored, so no later one may make the entry look applied.
func TestABacklogSentOverDamageStopsTheShard(t *testing.T) {
	sh, seg := onDisk(t)
	require.NoError(t, os.Truncate(seg, 0))
	var backlog batch.Builder
	ref := backlog.Define(fleetLabels(0, 5, 100))
	for at := int64(6); at < 12; at++ {
		backlog.Float(ref, at, 9)
	}
	require.ErrorIs(t, sh.Apply(cluster.Position{Epoch: 1, Index: 1000}, backlog.Append(nil), nil), store.ErrCorrupt)
	_, err := sh.Checkpoint()
	require.ErrorIs(t, err, store.ErrCorrupt)
}

func TestABadImportLeavesTheOldCopy(t *testing.T) {
	source, _ := onDisk(t)
	e, err := source.Export()
	require.NoError(t, err)
	target := storetest.Open(t, storetest.NewStore(t), 7)
	target.Epoch = 2 // another history
	target.Append(fleetLabels(1, 1, 100), 1, 1)
	target.Flush()
	for victim := range 2 { // the state and the segment
		for _, spoil := range []func([]byte) []byte{
			func([]byte) []byte { return nil },
			func(p []byte) []byte { return p[:len(p)-1] },
			func(p []byte) []byte { return append(p, 0) },
			func(p []byte) []byte { p[len(p)/3]++; return p },
		} {
			replies := 0
			_, err := copyShard(t, e, target.Store, func(reply []byte) ([]byte, error) {
				replies++
				if replies-1 == victim {
					return spoil(bytes.Clone(reply)), nil
				}
				return reply, nil
			})
			require.ErrorIs(t, err, store.ErrCorrupt)
			require.NoError(t, target.Verify())
		}
	}
}

func TestAFailedCheckpointLosesNothing(t *testing.T) {
	sh, seg := onDisk(t)
	sh.Append(fleetLabels(1, 1, 100), 1, 1)
	want, err := dump(sh.Shard)
	require.NoError(t, err)
	tmp := filepath.Join(filepath.Dir(seg), "..", "tmp")
	require.NoError(t, os.Remove(tmp))
	require.NoError(t, os.WriteFile(tmp, nil, 0o600))
	_, err = sh.Checkpoint()
	require.Error(t, err)
	require.NoError(t, os.Remove(tmp))
	for range 2 {
		got, err := dump(sh.Shard)
		require.NoError(t, err)
		require.Equal(t, want, got)
		sh.Reopen()
	}
}
