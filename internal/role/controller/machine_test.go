package controller

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/plan/planner"
)

func FuzzLogEntry(f *testing.F) {
	f.Add(restate(feed.Empty(), &notes{Clock: 1, Planner: []byte{1}}))
	f.Add(entry{}.with(feed.Update{Plan: adopt.Update{Deltas: [][]byte{plan.Empty().Next(1).Encode()}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := newMachine(slog.New(slog.DiscardHandler), nil)
		if before := m.state(); m.apply(data) != nil && m.state() != before {
			t.Fatal("an entry that was refused changed the state")
		}
	})
}

func TestAFollowerAndItsSnapshotKnowAllOfAVersionsChanges(t *testing.T) {
	const summaries = 30
	logger := slog.New(slog.DiscardHandler)
	p := plan.Empty()
	adds := p.Next(1)
	var ids []plan.ID
	for i := range summaries {
		l := leaf.OfSamples([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprint("m", i))}, time.Minute)
		ids = append(ids, adds.Add(p, l, plan.Window{Step: 60_000, Span: 3600_000}, "test"))
	}
	deltas := [][]byte{adds.Encode()}
	for d, kind := adds, plan.Drain; len(deltas) < 3; kind = plan.Delete {
		var err error
		p, err = p.Apply(d)
		require.NoError(t, err)
		d = p.Next(d.Time + 1)
		for _, id := range ids {
			d.Changes = append(d.Changes, plan.Change{Kind: kind, ID: id})
		}
		deltas = append(deltas, d.Encode())
	}
	follower, restarted := newMachine(logger, nil), newMachine(logger, nil)
	for _, some := range [][][]byte{deltas[:1], deltas[1:]} {
		require.NoError(t, follower.apply(entry{}.with(feed.Update{Plan: adopt.Update{Deltas: some}})))
	}
	restoreSnapshot(t, follower, restarted)

	for _, m := range []*machine{follower, restarted} {
		pl := planner.New(planner.Config{Now: time.Now, Archive: m.archive, Logger: logger})
		for version := range uint64(3) {
			ask, err := json.Marshal(planner.Command{Op: planner.OpChanges, Version: version + 1})
			require.NoError(t, err)
			reply, err := pl.Ask(ask, m.state().Plan(), plan.Fleet{})
			require.NoError(t, err)
			var got planner.Changes
			require.NoError(t, json.Unmarshal(reply, &got))
			require.Len(t, got.Changes, summaries)
			require.Contains(t, got.Changes[summaries-1].Expr, "m29")
		}
	}
}

func TestASnapshotHasTheReportedCommits(t *testing.T) {
	logger, reported := slog.New(slog.DiscardHandler), commits{3: {Epoch: 2, Index: 100}}
	follower, restarted := newMachine(logger, nil), newMachine(logger, nil)
	require.NoError(t, follower.apply(entry{Commits: reported.encode()}.with(feed.Update{})))
	restoreSnapshot(t, follower, restarted)
	require.Equal(t, reported, restarted.notes.Load().Commits)
}

func TestASnapshotLeavesNothingOfTheStateBeforeIt(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	leader, follower := newMachine(logger, nil), newMachine(logger, nil)
	require.NoError(t, leader.apply(entry{Clock: time.Second}.with(feed.Update{})))
	other := entry{Clock: time.Hour, Planner: []byte{1}, Commits: commits{3: {Epoch: 2, Index: 100}}.encode()}
	require.NoError(t, follower.apply(other.with(feed.Update{Plan: adopt.Update{Deltas: [][]byte{plan.Empty().Next(1).Encode()}}})))
	restoreSnapshot(t, leader, follower)
	require.Equal(t, restate(leader.state(), leader.notes.Load()), restate(follower.state(), follower.notes.Load()))
	require.Equal(t, leader.archive.Encode(), follower.archive.Encode())
}

func restoreSnapshot(t *testing.T, from, to *machine) {
	store := raft.NewInmemSnapshotStore()
	sink, err := store.Create(raft.SnapshotVersionMax, 1, 1, raft.Configuration{}, 1, nil)
	require.NoError(t, err)
	taken, err := from.Snapshot()
	require.NoError(t, err)
	require.NoError(t, taken.Persist(sink))
	_, saved, err := store.Open(sink.ID())
	require.NoError(t, err)
	require.NoError(t, to.Restore(saved))
}
