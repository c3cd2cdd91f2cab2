package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/wire"
)

const (
	// A folder has unfinishedFile while it is written, and manifestFile once it is whole.
	manifestFile, unfinishedFile = "manifest", "unfinished"
	// originFile is what unfinishedFile becomes. It says whose the backup is if the manifest is lost.
	originFile                     = "origin"
	manifestMagic, manifestVersion = "TMBK", 1

	maxParts = 1 << 20
)

// Manifest describes a backup.
type Manifest struct {
	Cluster string    `json:"cluster"`
	Began   time.Time `json:"began"` // by the gateway's clock
	Parts   []Part    `json:"parts"`
	Listed  bool      `json:"listed,omitempty"` // as in export.Description
	// Generations are those at its beginning. A metric that has moved since has a part of its own, after those of the shards.
	Generations map[string]uint64 `json:"generations,omitempty"`
	// Namespaces is how many namespaces of rules it holds.
	Namespaces int `json:"namespaces,omitempty"`
	// Quotas has no default quota, which 0.5.0 would take for a tenant's: see spelledOut. Only a backup of 0.6.0 has it here.
	Quotas tenantSettings `json:"quotas,omitempty"`
	// Settings takes the place of Quotas if the cluster had a default quota.
	Settings tenantSettings `json:"settings,omitempty"`
	// Tenants says whose it is. A backup of one tenant has that tenant's own names, and any other has stored names.
	Tenants export.Tenants `json:"tenants,omitzero"`

	lost      error // why this only stands in for the real one
	ownerLost bool  // originFile is damaged too
}

// Part describes one file of frames.
type Part struct {
	Samples int64  `json:"samples"`
	Bytes   int64  `json:"bytes"`
	SHA256  string `json:"sha256"`
}

// Size sums the parts.
func (m *Manifest) Size() (samples, bytes int64) {
	for _, p := range m.Parts {
		samples, bytes = samples+p.Samples, bytes+p.Bytes
	}
	return samples, bytes
}

func partPath(dir string, i int) string { return filepath.Join(dir, fmt.Sprintf("%05d.part", i)) }

func (m *Manifest) write(path string) error {
	payload, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return wire.WriteFile(path, manifestMagic, manifestVersion, payload)
}

func readManifest(path string) (*Manifest, error) {
	payload, err := wire.ReadFile(path, manifestMagic, manifestVersion)
	if errors.Is(err, wire.ErrVersion) {
		return nil, fmt.Errorf("%w; a later release of Tidemark made this backup", err)
	} else if err != nil {
		return nil, err
	}
	m := new(Manifest)
	if err := wire.DecodeJSON(payload, m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

// Open returns the manifest of a finished backup.
func Open(dir string) (*Manifest, error) {
	m, err := readManifest(filepath.Join(dir, manifestFile))
	if !errors.Is(err, fs.ErrNotExist) {
		return m, err
	}
	if _, err := os.Stat(filepath.Join(dir, unfinishedFile)); err == nil {
		return nil, fmt.Errorf("the backup in %s is unfinished; run `tidemark backup` on it again", dir)
	}
	return nil, fmt.Errorf("%s is not a backup: it has no manifest", dir)
}

// salvage stands in for the manifest of a finished backup that has lost it, or returns nil if dir is no such thing. Each
// frame has a checksum of its own, but nothing then tells whether a part has lost its end, or the backup its last parts.
func salvage(ctx context.Context, dir string) *Manifest {
	_, lost := readManifest(filepath.Join(dir, manifestFile))
	if _, err := os.Stat(filepath.Join(dir, unfinishedFile)); err == nil || !wire.IsDamage(lost) {
		return nil
	}
	entries, _ := os.ReadDir(dir) // what cannot be listed cannot be salvaged
	parts := 0
	for _, e := range entries {
		if number, ok := strings.CutSuffix(e.Name(), ".part"); ok {
			if i, err := strconv.Atoi(number); err == nil && i < maxParts {
				parts = max(parts, i+1)
			}
		}
	}
	if parts == 0 {
		return nil
	}
	m, err := readManifest(filepath.Join(dir, originFile))
	if err != nil {
		m = &Manifest{ownerLost: !errors.Is(err, fs.ErrNotExist)}
	}
	m.Parts = make([]Part, max(parts, len(m.Parts)))
	m.lost = fmt.Errorf("%w; without it, nothing tells whether the parts are complete", lost)
	for i := range m.Parts {
		m.Parts[i], _ = scan(ctx, partPath(dir, i), nil) // reading it gives that error again
	}
	return m
}

// scan checks the frames of a file, passes each to do if that is not nil, and describes the file.
func scan(ctx context.Context, path string, do func(frame.Frame) error) (p Part, err error) {
	file, err := os.Open(path)
	if err != nil {
		return p, err
	}
	defer file.Close()
	hash := sha256.New()
	err = frame.Each(bufio.NewReader(io.TeeReader(file, hash)), func(f frame.Frame) error {
		p.Samples, p.Bytes = p.Samples+int64(f.Samples()), p.Bytes+int64(len(f))
		if do == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return do(f)
	})
	p.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return p, err
}
