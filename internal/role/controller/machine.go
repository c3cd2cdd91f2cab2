package controller

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
)

// entry is the header of a log entry or a snapshot. The body is a feed.Update.
type entry struct {
	// Whole, if set, names the state that the update makes from nothing, and that replaces the present one. Each term
	// begins with such an entry, so members agree again even after old disks have made Raft forget a committed entry.
	Whole *feed.Stamp `json:"whole,omitempty"`
}

func step(u feed.Update) []byte { return controlapi.Encode(entry{}, u.Encode()) }

func restate(s *feed.State) []byte {
	return controlapi.Encode(entry{Whole: new(s.Stamp())}, s.Whole().Encode())
}

// machine is the state that Raft replicates. The leader makes every decision, so applying one is only a swap.
type machine struct {
	logger  *slog.Logger
	current atomic.Pointer[feed.State]
}

func newMachine(logger *slog.Logger) *machine {
	m := &machine{logger: logger}
	m.current.Store(feed.Empty())
	return m
}

func (m *machine) state() *feed.State { return m.current.Load() }

func (m *machine) progress() (string, uint64) {
	stamp := m.state().Stamp()
	return stamp.Cluster, stamp.Plan
}

func (m *machine) apply(data []byte) error {
	var e entry
	update, err := controlapi.Decode(data, &e)
	if err != nil {
		return err
	}
	state := m.state()
	if e.Whole != nil {
		if e.Whole.Equal(state.Stamp()) {
			return nil // and keep the history, which members that are a little behind need
		}
		state = feed.Empty()
	}
	if state, err = state.Apply(update); err != nil {
		return err
	}
	m.current.Store(state)
	return nil
}

func (m *machine) Apply(l *raft.Log) any {
	err := m.apply(l.Data)
	if err != nil {
		m.logger.Warn("passing over a log entry", "index", l.Index, "err", err)
	}
	return err
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) { return snapshot{m.state()}, nil }

func (m *machine) Restore(r io.ReadCloser) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return fmt.Errorf("reading a snapshot: %w", err)
	}
	return m.apply(data)
}

type snapshot struct{ state *feed.State }

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(restate(s.state)); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
