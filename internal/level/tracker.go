package level

import (
	"fmt"
	"path/filepath"
	"sync/atomic"

	"harborline.example/tidemark/internal/wire"
)

const (
	fileName    = "level"
	fileMagic   = "TMLV"
	fileVersion = 1

	levelField wire.Field = 1
)

// Tracker holds one process's view of its cluster's level, and keeps the record in its data folder. A nil Tracker records nothing.
type Tracker struct {
	path    string
	folder  atomic.Uint32
	cluster atomic.Uint32
}

// Open reads a folder's level, and fails if this release must leave the folder alone.
func Open(dir string) (*Tracker, error) {
	t := &Tracker{path: filepath.Join(dir, fileName)}
	recorded, err := readFile(t.path)
	switch {
	case wire.IsDamage(err): // A folder at the first level has no file. The next map replaces a lost one.
		recorded = Tagged
	case err != nil:
		return nil, err
	case recorded > Newest:
		return nil, fmt.Errorf("`tidemark upgrade finalize` has raised %s to feature level %d, and this release works only up to level %d; "+
			"the folder is unchanged, so start the later release again", dir, recorded, Newest)
	}
	t.folder.Store(uint32(recorded))
	return t, t.record(Oldest)
}

func readFile(path string) (recorded Level, _ error) {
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
	if err := wire.WriteFile(t.path, fileMagic, fileVersion, levelField.AppendUint(nil, uint64(l))); err != nil {
		return fmt.Errorf("recording feature level %d: %w", l, err)
	}
	t.folder.Store(uint32(l))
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
