package level

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFinalizedFolderIsRefusedAndLeftAlone(t *testing.T) {
	dir := t.TempDir()
	tracker, err := Open(dir, true)
	require.NoError(t, err)
	require.NoError(t, tracker.record(Newest+1))
	for range 2 {
		_, err = Open(dir, false)
		require.ErrorContains(t, err, "start the later release again")
	}
}

func TestATargetBeyondThisReleaseIsNotRecorded(t *testing.T) {
	dir := t.TempDir()
	tracker, err := Open(dir, true)
	require.NoError(t, err)
	require.Zero(t, tracker.Cluster())
	require.NoError(t, tracker.Follow(Newest, Newest+1))
	require.Equal(t, Newest, tracker.Cluster())

	tracker, err = Open(dir, false)
	require.NoError(t, err)
	require.Equal(t, Newest, tracker.Folder())
}

func TestADamagedRecordStopsNoStart(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, fileName), []byte("junk"), 0o600))
	tracker, err := Open(dir, false)
	require.NoError(t, err)
	require.Equal(t, Oldest, tracker.Folder())
}

func TestAFolderBelowOldestOpensOnlyOnceItIsRaised(t *testing.T) {
	dir := t.TempDir()
	_, err := Open(dir, false)
	require.ErrorContains(t, err, "--raise-level=2")
	require.NoError(t, Check(dir, true))
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	require.Empty(t, entries)

	for _, mayRaise := range []bool{true, false} {
		tracker, err := Open(dir, mayRaise)
		require.NoError(t, err)
		require.Equal(t, Oldest, tracker.Folder())
	}
}

func TestEitherRecordReplacesTheOther(t *testing.T) {
	dir := t.TempDir()
	tracker, err := Open(dir, true)
	require.NoError(t, err)
	require.NoError(t, tracker.Follow(Newest, Newest))
	for _, lost := range []string{fileName, copyName, fileName} {
		require.NoError(t, os.Remove(filepath.Join(dir, lost)))
		tracker, err = Open(dir, false)
		require.NoError(t, err)
		require.Equal(t, Newest, tracker.Folder())
		require.FileExists(t, filepath.Join(dir, lost))
	}
}
