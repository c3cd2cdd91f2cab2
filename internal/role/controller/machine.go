package controller

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/wire"
)

// notes is what one leader leaves to the next besides the map and the plan.
type notes struct {
	Clock   time.Duration
	Planner []byte
	Commits commits
	Unknown map[wire.Field]wire.Unknown // the notes of a later release
}

func restate(s *feed.State, n *notes) []byte { return headerOf(s, n).with(s.Whole()) }

func headerOf(s *feed.State, n *notes) entry {
	return entry{Whole: new(s.Stamp()), Clock: n.Clock, Planner: n.Planner, Commits: n.Commits.encode(), Unknown: n.Unknown}
}

// machine is the state that Raft replicates. The leader makes every decision, so applying one is only a swap.
type machine struct {
	logger  *slog.Logger
	current atomic.Pointer[feed.State]
	notes   atomic.Pointer[notes]
	archive *planner.Archive
	level   *level.Tracker
}

func newMachine(logger *slog.Logger, archive *planner.Archive) *machine {
	m := &machine{logger: logger, archive: cmp.Or(archive, new(planner.Archive))}
	m.current.Store(feed.Empty())
	m.notes.Store(&notes{})
	return m
}

func (m *machine) state() *feed.State { return m.current.Load() }

func (m *machine) progress() (string, uint64) {
	stamp := m.state().Stamp()
	return stamp.Cluster, stamp.Plan
}

// recordLevel follows every entry. The leader logs its clock every few seconds, so a failure is soon tried again.
func (m *machine) recordLevel() {
	if err := m.state().Map.ShowLevels(m.level); err != nil {
		m.logger.Error("the upgrade waits for this controller's disk", "err", err)
	}
}

func (m *machine) apply(data []byte) error {
	defer m.recordLevel()
	e, update, err := decodeEntry(data)
	if err != nil {
		return err
	}
	n := *m.notes.Load()
	n.Clock = max(n.Clock, e.Clock)
	if e.Planner != nil {
		n.Planner = e.Planner
	}
	if e.Commits != nil {
		if reported, err := decodeCommits(e.Commits); err != nil {
			m.logger.Warn("ignoring a log entry's list of commits", "err", err)
		} else {
			n.Commits = reported
		}
	}
	if e.Unknown != nil {
		merged := map[wire.Field]wire.Unknown{}
		maps.Copy(merged, n.Unknown)
		maps.Copy(merged, e.Unknown)
		n.Unknown = merged
	}
	m.notes.Store(&n)
	if e.Changes != nil {
		if err := m.archive.Restore(e.Changes); err != nil {
			m.logger.Warn("ignoring a snapshot's list of plan changes", "err", err)
		}
	}
	state := m.state()
	if e.Whole != nil {
		if e.Whole.Equal(state.Stamp()) {
			return nil // and keep the history, which members that are a little behind need
		}
		state = feed.Empty()
	}
	if e.Packed {
		if update, err = feed.Unpack(update); err != nil {
			return err
		}
	}
	next, err := state.Apply(update)
	if err != nil {
		return err
	}
	if next.Plan() != state.Plan() {
		m.archiveVersions(state.Plan(), next.Plans.Since(state.Plan().Version).Deltas)
	}
	m.current.Store(next)
	return nil
}

// archiveVersions takes the deltas that have been applied to p.
func (m *machine) archiveVersions(p *plan.Plan, deltas [][]byte) {
	for i, raw := range deltas {
		d, err := plan.DecodeDelta(raw)
		if err != nil {
			return
		}
		m.archive.Add(d, p)
		if i+1 < len(deltas) {
			if p, err = p.Apply(d); err != nil {
				return
			}
		}
	}
}

// Apply passes over an entry that is damaged or does not fit. That leaves this member with an old state, which the next
// term replaces, or makes up for from the fleet if this member leads it.
func (m *machine) Apply(l *raft.Log) any {
	err := m.apply(l.Data)
	if err != nil {
		m.logger.Warn("passing over a log entry", "index", l.Index, "err", err)
	}
	return err
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	return snapshot{m.state(), m.notes.Load(), m.archive}, nil
}

func (m *machine) Restore(r io.ReadCloser) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return fmt.Errorf("reading a snapshot: %w", err)
	}
	return m.apply(data)
}

type snapshot struct {
	state   *feed.State
	notes   *notes
	archive *planner.Archive // It may get later versions meanwhile, which the log then brings again.
}

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	e := headerOf(s.state, s.notes)
	e.Changes = s.archive.Encode()
	if _, err := sink.Write(e.with(s.state.Whole())); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
