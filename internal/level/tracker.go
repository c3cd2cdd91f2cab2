package level

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"harborline.example/tidemark/internal/wire"
)

const (
	fileName = "level"
	// copyName repeats the record. A folder below Mended has no record, so one that had lost its only file would be refused as too old.
	copyName    = "level.copy"
	fileMagic   = "TMLV"
	fileVersion = 1

	levelField wire.Field = 1
)

// Tracker holds one process's view of its cluster's level, and keeps the record in its data folder. A nil Tracker records nothing.
type Tracker struct {
	dir     string
	folder  atomic.Uint32
	cluster atomic.Uint32
}

// Check fails if this release must leave a folder alone. It writes nothing.
//
// To work in a folder below Oldest would end its way back to an earlier release, without anybody having asked for that.
// So mayRaise must be true for such a folder: because it is new, or on an operator's word.
func Check(dir string, mayRaise bool) error {
	_, err := readChecked(dir, mayRaise)
	return err
}

// Open is Check, and then brings the folder to at least Oldest.
func Open(dir string, mayRaise bool) (*Tracker, error) {
	found, err := readChecked(dir, mayRaise)
	if err != nil {
		return nil, err
	}
	t := &Tracker{dir: dir}
	t.folder.Store(uint32(found.main))
	if found.level() < Oldest {
		return t, t.record(Oldest)
	}
	// The folder has its level already, so a full disk must not stop the start. The next map tries again.
	_ = t.record(found.level())
	if found.spare < found.level() {
		_ = write(filepath.Join(dir, copyName), found.level())
	}
	return t, nil
}

// records is what a folder's two files say, or 0 for a file that is missing or damaged.
type records struct {
	main, spare Level
	damaged     bool
}

func (r records) level() Level {
	if r.damaged { // No folder below Mended has either file.
		return max(r.main, r.spare, Mended)
	}
	return max(r.main, r.spare)
}

func readChecked(dir string, mayRaise bool) (records, error) {
	var found records
	for name, l := range map[string]*Level{fileName: &found.main, copyName: &found.spare} {
		recorded, err := read(filepath.Join(dir, name))
		switch {
		case err == nil:
			*l = recorded
		case errors.Is(err, fs.ErrNotExist):
		case wire.IsDamage(err):
			found.damaged = true
		default:
			return found, err
		}
	}
	switch {
	case found.level() > Newest:
		return found, fmt.Errorf("`tidemark upgrade finalize` has raised %s to feature level %d, and this release works only up to level %d; "+
			"the folder is unchanged, so start the later release again", dir, found.level(), Newest)
	case found.level() < Oldest && !mayRaise:
		return found, fmt.Errorf("%s is below feature level %d, which this release needs; the folder is unchanged. %s", dir, Oldest, HowToReachOldest())
	}
	return found, nil
}

func read(path string) (recorded Level, _ error) {
	payload, err := wire.ReadFile(path, fileMagic, fileVersion)
	if err != nil {
		return 0, err
	}
	r := wire.NewReader(payload)
	for f := range r.Fields() {
		if f == levelField {
			recorded = Level(r.Uvarint())
		} else {
			r.Skip(f)
		}
	}
	return recorded, r.Err()
}

func write(path string, l Level) error {
	return wire.WriteFile(path, fileMagic, fileVersion, levelField.AppendUint(nil, uint64(l)))
}

// Follow takes a map's level and target level, before the process acts on that map. Calls must not overlap.
// A target beyond this release is ignored, so the cluster stays at its level until the member is upgraded again.
func (t *Tracker) Follow(current, target Level) error {
	if t == nil {
		return nil
	}
	t.cluster.Store(uint32(max(current, t.Cluster())))
	return t.record(min(max(current, target), Newest))
}

func (t *Tracker) record(l Level) error {
	if l <= t.Folder() {
		return nil
	}
	if err := write(filepath.Join(t.dir, fileName), l); err != nil {
		return fmt.Errorf("recording feature level %d: %w", l, err)
	}
	t.folder.Store(uint32(l))
	_ = write(filepath.Join(t.dir, copyName), l) // The next start tries again.
	return nil
}

// Folder returns the level that is on disk.
func (t *Tracker) Folder() Level {
	if t == nil {
		return Oldest
	}
	return Level(t.folder.Load())
}

// Cluster returns the cluster's level, or 0 if the process has seen no map.
func (t *Tracker) Cluster() Level {
	if t == nil {
		return 0
	}
	return Level(t.cluster.Load())
}
