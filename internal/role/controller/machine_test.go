package controller

import (
	"log/slog"
	"testing"

	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
)

func FuzzLogEntry(f *testing.F) {
	f.Add(restate(feed.Empty(), &notes{Clock: 1, Planner: []byte{1}}))
	f.Add(entry{}.with(feed.Update{Plan: adopt.Update{Deltas: [][]byte{plan.Empty().Next(1).Encode()}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := newMachine(slog.New(slog.DiscardHandler))
		if before := m.state(); m.apply(data) != nil && m.state() != before {
			t.Fatal("an entry that was refused changed the state")
		}
	})
}
