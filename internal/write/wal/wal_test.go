package wal

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

func record(shard cluster.ShardID, index uint64, size int) Record {
	return Record{Shard: shard, Pos: cluster.Position{Epoch: 3, Index: index}, PrevEpoch: 2, Commit: index - 1, Data: bytes.Repeat([]byte{byte(index)}, size)}
}

func noSync(*os.File) error { return nil }

// open returns the log and the records that it found.
func open(t *testing.T, dir string, opts Options) (*Log, []Record) {
	var found []Record
	opts.Visit = func(r *Record) bool {
		found = append(found, *r)
		return true
	}
	l, err := Open(dir, opts)
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	return l, found
}

func read(l *Log, shard cluster.ShardID, from, to uint64) (out []Record, err error) {
	err = l.Read(shard, from, to, func(r *Record) bool {
		r.Data = slices.Clone(r.Data)
		out = append(out, *r)
		return true
	})
	return out, err
}

// threeGroups returns a segment of three groups of two records, the records, and where each group ends.
func threeGroups() (b []byte, records []Record, ends []int) {
	b = appendSegmentHeader(nil)
	for i := range uint64(3) {
		group := []Record{record(1, i+1, 5), record(2, i+1, 9)}
		b, _ = appendGroup(b, nil, int64(len(b)), group)
		records, ends = append(records, group...), append(ends, len(b))
	}
	return b, records, ends
}

func segmentDir(t *testing.T, b []byte) string {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, "0000000000000000.wal"), b, 0o600))
	return dir
}

func TestTornTailAtEveryByte(t *testing.T) {
	b, records, ends := threeGroups()
	for size := range len(b) {
		whole, _ := slices.BinarySearch(ends, size+1)
		dir := segmentDir(t, append(b[:size:size], make([]byte, size%3*20)...))
		l, found := open(t, dir, Options{Sync: noSync})
		require.False(t, l.Damaged(), "cut at %d", size)
		require.Equal(t, records[:2*whole], append([]Record{}, found...))

		require.NoError(t, l.Append([]Record{record(7, 1, 1)}))
		l, found = open(t, dir, Options{Sync: noSync})
		require.False(t, l.Damaged())
		require.Len(t, found, 2*whole+1)
	}
}

func TestFlippedBitAtEveryByte(t *testing.T) {
	b, records, ends := threeGroups()
	for i := segmentHeader; i < len(b); i++ {
		bad := slices.Clone(b)
		bad[i] ^= 1 << (i % 8)
		group, _ := slices.BinarySearch(ends, i+1)
		l, found := open(t, segmentDir(t, bad), Options{Sync: noSync})
		require.Equal(t, group < 2, l.Damaged(), "byte %d", i)
		require.Equal(t, slices.Delete(slices.Clone(records), 2*group, 2*group+2), found)
	}
}

func TestDamageAfterOpenIsNeverRead(t *testing.T) {
	b, _, ends := threeGroups()
	dir := segmentDir(t, b)
	l, _ := open(t, dir, Options{})
	b[ends[1]-1] ^= 1
	require.NoError(t, os.WriteFile(l.path(0), b, 0o600))
	got, err := read(l, 2, 1, 3)
	require.ErrorIs(t, err, ErrGone)
	require.Len(t, got, 1)
}

func TestMissingSegmentIsDamage(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir, Options{SegmentBytes: 1})
	for i := range uint64(3) {
		require.NoError(t, l.Append([]Record{record(1, i+1, 1)}))
	}
	require.NoError(t, os.Remove(l.segments[1].file.Name()))
	l, _ = open(t, dir, Options{})
	require.True(t, l.Damaged())
}

func TestAnotherVersionIsLeftAlone(t *testing.T) {
	b := append([]byte(magic), version+1)
	dir := segmentDir(t, binary.LittleEndian.AppendUint32(b, wire.Checksum(b)))
	_, err := Open(dir, Options{})
	require.ErrorIs(t, err, wire.ErrVersion)
	require.FileExists(t, filepath.Join(dir, "0000000000000000.wal"))
}

func TestFailedSyncAddsNothing(t *testing.T) {
	dir := t.TempDir()
	var failure error
	l, _ := open(t, dir, Options{Sync: func(*os.File) error { return failure }})
	require.NoError(t, l.Append([]Record{record(1, 1, 10)}))
	failure = syscall.EIO
	require.ErrorIs(t, l.Append([]Record{record(1, 2, 500)}), syscall.EIO)
	_, err := read(l, 1, 2, 2)
	require.ErrorIs(t, err, ErrGone)

	failure = nil
	require.NoError(t, l.Append([]Record{record(1, 2, 3)}))
	l, found := open(t, dir, Options{})
	require.False(t, l.Damaged())
	require.Equal(t, []Record{record(1, 1, 10), record(1, 2, 3)}, found)
}

func TestTrimWaitsForEveryShardAndCarryFreesIt(t *testing.T) {
	now := time.Unix(0, 0)
	l, _ := open(t, t.TempDir(), Options{SegmentBytes: 100, Sync: noSync, Now: func() time.Time { return now }})
	require.NoError(t, l.Append([]Record{record(0, 1, 100)}))
	for i := range uint64(20) {
		require.NoError(t, l.Append([]Record{record(1, i+1, 100)}))
	}
	full := l.Size()
	trim := func(keepFor time.Duration) int64 {
		require.NoError(t, l.Trim(func(id cluster.ShardID) uint64 { return 20 * uint64(id) }, keepFor, 1<<30))
		return l.Size()
	}
	require.Equal(t, full, trim(0), "shard 0 needs the first segment")
	now = now.Add(time.Minute)
	require.NoError(t, l.Carry(0, 0))
	require.Greater(t, trim(time.Hour), full, "young segments are kept for peers")
	require.Less(t, trim(0), int64(200))
	got, err := read(l, 0, 1, 1)
	require.NoError(t, err)
	require.Equal(t, []Record{record(0, 1, 100)}, got)
}

// The slow twin is a slice for each shard.
func TestAgainstSlices(t *testing.T) {
	for seed := range uint64(10) {
		rng, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		opts := Options{SegmentBytes: 8 << 10, Sync: noSync}
		l, _ := open(t, dir, opts)
		var model [4][]Record
		var durable [4]uint64
		for range 200 {
			id := cluster.ShardID(rng.IntN(len(model)))
			between := durable[id] + rng.Uint64N(uint64(len(model[id]))-durable[id]+1)
			switch rng.IntN(20) {
			case 0:
				require.NoError(t, l.Close())
				l, _ = open(t, dir, opts)
			case 1, 2, 3:
				durable[id] = between
				require.NoError(t, l.Trim(func(id cluster.ShardID) uint64 { return durable[id] }, 0, 0))
			case 4:
				require.NoError(t, l.Carry(id, durable[id]))
			case 5:
				model[id] = model[id][:between]
				fallthrough
			default:
				model[id] = append(model[id], record(id, uint64(len(model[id])+1), rng.IntN(3*probe)))
				require.NoError(t, l.Append(model[id][len(model[id])-1:]))
			}
			got, err := read(l, id, durable[id]+1, uint64(len(model[id])))
			require.NoError(t, err, "seed %d", seed)
			require.True(t, slices.EqualFunc(model[id][durable[id]:], got, func(a, b Record) bool {
				return a.Pos == b.Pos && bytes.Equal(a.Data, b.Data)
			}), "seed %d", seed)
			require.Equal(t, len(got), l.Backlog(id, durable[id]).Entries, "seed %d", seed)
			require.False(t, l.Damaged(), "seed %d", seed)
		}
	}
}

func FuzzScan(f *testing.F) {
	b, _, _ := threeGroups()
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		end, _ := scan(b, 0, func(r *Record, offset int64) {
			again, ok := maybeRecord(b[offset:])
			require.True(t, ok)
			require.Equal(t, *r, again)
		})
		require.LessOrEqual(t, end, len(b))
	})
}

// FuzzRecord supplies the checksum, which a fuzzer cannot guess.
func FuzzRecord(f *testing.F) {
	f.Add([]byte{1, 2, 3, 1, 1, 'x'})
	f.Fuzz(func(t *testing.T, body []byte) {
		b := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), wire.Checksum(body))
		if r, ok := maybeRecord(append(b, body...)); ok {
			again, _ := maybeRecord(r.append(nil))
			require.Equal(t, r, again)
		}
	})
}

func TestASlowLogWritesOverZerosAndStillFindsDamage(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	l, _ := open(t, dir, Options{Now: func() time.Time { return now }})
	var want []Record
	for i := range uint64(4) {
		want = append(want, record(1, i+1, minBlank))
		require.NoError(t, l.Append(want[i:]))
		now = now.Add(segmentAge)
		require.NoError(t, l.Trim(func(cluster.ShardID) uint64 { return 0 }, 0, 0))
	}
	third := l.segments[2]
	path := l.path(third.start)
	b, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Greater(t, int64(len(b)), third.end-third.start, "it was made ahead")

	// reopen copies the files as a crash would leave them.
	reopen := func() (*Log, []Record) {
		crashed := t.TempDir()
		require.NoError(t, os.CopyFS(crashed, os.DirFS(dir)))
		return open(t, crashed, Options{})
	}
	require.NoError(t, os.Rename(l.blankPath(), l.path(l.end)), "just before the next append")
	again, found := reopen()
	require.False(t, again.Damaged())
	require.Len(t, found, len(want))
	require.NoError(t, again.Append([]Record{record(1, 5, 1)}))
	got, err := read(again, 1, 1, 5)
	require.NoError(t, err)
	require.Equal(t, want, got[:4])

	clear(b[segmentHeader:])
	require.NoError(t, os.WriteFile(path, b, 0o600))
	again, found = reopen()
	require.True(t, again.Damaged(), "a group that has turned to zeros is no blank")
	require.Len(t, found, len(want)-1)
}

func TestALogOfManySegmentsReadsTheSameWhenMapped(t *testing.T) {
	const entries = 10 * maxScans
	dir, opts := t.TempDir(), Options{SegmentBytes: 2 * sectorBytes, Sync: noSync}
	l, _ := open(t, dir, opts)
	var written []Record
	for i := range uint64(entries) {
		written = append(written, record(1, i+1, 100*int(i)))
		require.NoError(t, l.Append(written[i:]))
	}
	require.NoError(t, l.Close())

	l, found := open(t, dir, opts)
	require.Len(t, found, entries)
	require.Greater(t, len(l.segments), 2*maxScans)
	require.NoError(t, l.Mapped(func() error {
		got, err := read(l, 1, 1, entries)
		require.NoError(t, err)
		require.Equal(t, written, got)

		require.NoError(t, os.Truncate(l.path(l.segments[0].start), 0))
		_, err = read(l, 1, 1, entries)
		require.ErrorIs(t, err, ErrGone)
		return nil
	}))
	got, err := read(l, 1, entries, entries)
	require.NoError(t, err)
	require.Equal(t, written[entries-1:], got)
}
