package member

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/wire"
)

const (
	baseFile    = "member.base"
	logFile     = "member.log"
	baseMagic   = "TMKM"
	baseVersion = 1
	// The log is folded into the base by the time that it is twice as large as the base, the packed plan and this, or has this many plan versions,
	// each of which costs a copy of the plan to replay.
	minLogBytes = 256 << 10
	maxLogPlans = 256
)

// record is all that a member keeps on disk.
type record struct {
	state *feed.State
	facts adopt.Facts
	// anchor is the last circle of witnesses to which a handover is complete (see adopt.Member.Anchor). If it is empty, it is the
	// map's circle.
	anchor []cluster.ID
	// history counts the forks that this process has left. No delta leads from one history to the next.
	history int
}

// disk holds a record as a base file and a log of updates to it, so that a new version costs a write of its delta and
// not of the whole plan. See docs/internals/formats/member-state.md.
type disk struct {
	basePath, logPath string

	log                 *os.File // nil if the next save must write a base
	baseBytes, logBytes int
	basePlan            uint64
	// share is the part of its limits at which this log is folded into the base. It is random for a large base, since all members
	// log the same updates and would otherwise all rewrite a large plan at the same moment.
	share float64
}

// openDisk returns as much as can be read. Damage only makes that older, which a restarted member assumes anyway.
func openDisk(dir string, logger *slog.Logger) (*disk, record, error) {
	d := &disk{basePath: filepath.Join(dir, baseFile), logPath: filepath.Join(dir, logFile)}
	r := record{state: feed.Empty()}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, r, err
	}
	base, err := wire.ReadFile(d.basePath, baseMagic, baseVersion)
	if err == nil {
		r, err = r.apply(base)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return d, r, nil
	case wire.IsDamage(err):
		logger.Warn("ignoring a damaged file; its content comes back from the cluster", "file", d.basePath, "err", err)
		return d, r, nil
	case err != nil:
		return nil, r, fmt.Errorf("reading %s: %w", baseFile, err)
	}
	log, readErr := os.ReadFile(d.logPath)
	if readErr != nil && !wire.IsDamage(readErr) {
		return nil, r, readErr
	}
	// A process that was killed may have left writes unsynced, and this one is about to vouch for them.
	if err := errors.Join(wire.SyncDir(dir), wire.SyncDir(d.logPath)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, r, err
	}
	d.noteBase(len(base), r)
	r, err = r.replay(log)
	if errors.Is(err, wire.ErrVersion) {
		return nil, r, fmt.Errorf("%s: %w", d.logPath, err)
	}
	if err != nil {
		logger.Warn("ignoring the end of a file; its content comes back from the cluster", "file", d.logPath, "err", err)
	} else if readErr == nil {
		d.resume(log)
	}
	return d, r, nil
}

// resume goes on with a log that is whole, so that a fleet which restarts does not write every plan again. The log itself
// is written again, in place, because a failed fsync of the last process may have left it only in the page cache. If that
// fails, the first save starts afresh.
func (d *disk) resume(log []byte) {
	f, err := os.OpenFile(d.logPath, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	d.log, d.logBytes = f, len(log)
	if _, err := f.Write(log); err != nil || f.Sync() != nil {
		d.close()
	}
}

// replay applies a log up to its first bad entry.
func (r record) replay(log []byte) (record, error) {
	for rd := wire.NewReader(log); rd.Len() > 0; {
		entry := rd.Bytes()
		sum := rd.Take(4)
		// A crash can leave zeros, which would pass for an empty entry and its checksum.
		if len(entry) == 0 || !bytes.Equal(sum, checksum(entry)) {
			return r, fmt.Errorf("torn or damaged entry: %w", wire.ErrMalformed)
		}
		var err error
		if r, err = r.apply(entry); err != nil {
			return r, err
		}
	}
	return r, nil
}

func checksum(entry []byte) []byte {
	return binary.LittleEndian.AppendUint32(nil, wire.Checksum(entry))
}

// apply returns r after one entry, or r and an error. An entry older than r changes nothing, so a crash between the
// writing of a base and the emptying of the log is harmless.
func (r record) apply(entry []byte) (record, error) {
	head, update, err := decodeEntry(entry)
	if err == nil && head.packed {
		update, err = feed.Unpack(update)
	}
	if err != nil {
		return r, err
	}
	state, err := r.state.Apply(update)
	if err != nil {
		return r, err
	}
	if head.mapVersion >= r.state.Map.Stamp().Version {
		r.anchor = head.anchor
	}
	r.state = state
	for id, version := range head.facts {
		r.facts = r.facts.With(id, version, state.Plan().Version)
	}
	return r, nil
}

// save makes next durable, given that last is.
func (d *disk) save(last, next record) error {
	if d.log == nil || next.history != last.history || d.fullness(next) > 1 {
		return d.rebase(next)
	}
	entry := next.entry(next.state.Since(last.state.Stamp()))
	n, err := d.log.Write(append(wire.AppendBytes(nil, entry), checksum(entry)...))
	if err == nil {
		err = d.log.Sync()
	}
	d.logBytes += n
	if err != nil {
		d.close() // what a failed write or fsync left behind is unknown, so the next save starts afresh
	}
	return err
}

// fullness is the share of its limits that the log has reached with r.
func (d *disk) fullness(r record) float64 {
	versions := float64(r.state.Plan().Version) - float64(d.basePlan)
	base := max(d.baseBytes, r.state.Plan().PackedSize(), minLogBytes) // To fold a log of mostly additions would gain nothing.
	return max(float64(d.logBytes)/float64(2*base), versions/maxLogPlans) / d.share
}

// wantsFolding reports whether a quiet moment should be used for rebase, so that no save has to wait for one.
func (d *disk) wantsFolding(saved record) bool { return d.log != nil && d.fullness(saved) > 0.5 }

func (d *disk) rebase(r record) error {
	d.close()
	base := r.base()
	if err := wire.WriteFile(d.basePath, baseMagic, baseVersion, base); err != nil {
		return err
	}
	log, err := os.OpenFile(d.logPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := wire.SyncDir(filepath.Dir(d.logPath)); err != nil {
		return errors.Join(err, log.Close())
	}
	d.log = log
	d.logBytes = 0
	d.noteBase(len(base), r)
	return nil
}

func (d *disk) noteBase(size int, r record) {
	d.baseBytes, d.basePlan = size, r.state.Plan().Version
	d.share = 1
	if size > minLogBytes {
		d.share -= rand.Float64() / 2
	}
}

func (d *disk) close() {
	if d.log != nil {
		d.log.Close()
		d.log = nil
	}
}

// SavedMap returns the map in the folder of a member, which may be running, or nil if it has none.
func SavedMap(dir string) (*cluster.Map, error) {
	base, err := wire.ReadFile(filepath.Join(dir, baseFile), baseMagic, baseVersion)
	if err != nil {
		return nil, err
	}
	r, err := record{state: feed.Empty()}.apply(base)
	if err != nil {
		return nil, err
	}
	log, err := os.ReadFile(filepath.Join(dir, logFile))
	r, _ = r.replay(log) // its last entry may be half written
	return r.state.Map, err
}
