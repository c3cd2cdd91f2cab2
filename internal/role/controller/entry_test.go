package controller

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func TestTheNotesOfALaterReleaseOutlastASnapshotAndATerm(t *testing.T) {
	withNote := func(f wire.Field, text string) entry {
		return entry{Unknown: map[wire.Field]wire.Unknown{f: wire.Unknown(f.AppendText(nil, text))}}
	}
	logger := slog.New(slog.DiscardHandler)
	follower, restarted := newMachine(logger, nil), newMachine(logger, nil)
	last := withNote(wiretest.Optional, "second")
	for _, e := range []entry{withNote(wiretest.Optional, "first"), last, {}} {
		require.NoError(t, follower.apply(e.with(feed.Update{})))
	}
	restoreSnapshot(t, follower, restarted)
	restated, _, err := decodeEntry(restate(restarted.state(), restarted.notes.Load()))
	require.NoError(t, err)
	require.Equal(t, last.Unknown, restated.Unknown)

	require.ErrorIs(t, follower.apply(withNote(wiretest.Required, "x").with(feed.Update{})), wire.ErrVersion)
}

func TestNoDamageToAnEntryGoesUnnoticed(t *testing.T) {
	data := restate(feed.Empty(), &notes{Clock: 1, Planner: []byte{1}})
	for bit := range 8 * len(data) {
		data[bit/8] ^= 1 << (bit % 8)
		_, _, err := decodeEntry(data)
		require.ErrorIs(t, err, wire.ErrMalformed, "bit %d", bit)
		data[bit/8] ^= 1 << (bit % 8)
	}
}
