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
	"harborline.example/tidemark/internal/plan/adopt"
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

// apply changes nothing if it fails.
func (m *machine) apply(data []byte) error {
	defer m.recordLevel()
	e, update, err := decodeEntry(data)
	if err != nil {
		return err
	}
	next, err := m.stateAfter(e, update)
	if err != nil {
		return err
	}
	if old := m.state().Plan(); e.Whole == nil && next.Plan() != old {
		m.archiveVersions(old, next.Plans)
	}
	m.notes.Store(m.notesAfter(*m.notes.Load(), e))
	m.current.Store(next)
	return nil
}

func (m *machine) notesAfter(n notes, e entry) *notes {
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
	return &n
}

func (m *machine) stateAfter(e entry, update []byte) (_ *feed.State, err error) {
	state := m.state()
	if e.Whole != nil {
		if e.Whole.Equal(state.Stamp()) {
			return state, nil // with its history, which members that are a little behind need
		}
		state = feed.Empty()
	}
	if e.Packed {
		if update, err = feed.Unpack(update); err != nil {
			return nil, err
		}
	}
	return state.Apply(update)
}

// archiveVersions takes the versions that have followed p.
func (m *machine) archiveVersions(p *plan.Plan, chain adopt.Chain) {
	for _, raw := range chain.Since(p.Version).Deltas {
		d, err := plan.SkimDelta(raw)
		next := chain.Head
		if err == nil && d.Version < next.Version {
			next, err = p.Apply(d)
		}
		if err != nil {
			return
		}
		m.archive.Add(d, p, next)
		p = next
	}
}

// Apply is given no damaged entry: see consensus.Config.Verify. It rejects one that does not follow from the state, such as a plan
// version whose parent has just been replaced. Every member rejects the same ones, and the leader is told.
func (m *machine) Apply(l *raft.Log) any {
	err := m.apply(l.Data)
	if err != nil {
		m.logger.Warn("rejecting a log entry", "index", l.Index, "err", err)
	}
	return err
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	return snapshot{m.state(), m.notes.Load(), m.archive}, nil
}

// Restore replaces all that the machine has, as Raft requires.
func (m *machine) Restore(r io.ReadCloser) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return fmt.Errorf("reading a snapshot: %w", err)
	}
	defer m.recordLevel()
	e, update, err := decodeEntry(data)
	if err != nil {
		return err
	}
	state, err := m.stateAfter(e, update)
	if err != nil {
		return err
	}
	if err := m.archive.Restore(e.Changes); err != nil {
		m.logger.Warn("ignoring a snapshot's list of plan changes", "err", err)
	}
	m.notes.Store(m.notesAfter(notes{}, e))
	m.current.Store(state)
	return nil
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
