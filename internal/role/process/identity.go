package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// The identity file's version is that of the whole folder. An earlier release would take its files for damaged, and
// delete them, so a start raises it before anything else is written. That of 0.1.0 and 0.2.0 has the same payload.
const identityFile, identityMagic, identityVersion, releasedIdentity = "identity", "TMID", 4, 3

// settleIdentity takes the member's id from its folder, or records it there. One member's data under another's id would be served
// as that other's. No peer can repair the file, so it is kept twice.
func (p *Process) settleIdentity() error {
	path := filepath.Join(p.Dir, identityFile)
	stored, err := wire.ReadFile(path, identityMagic, identityVersion)
	if errors.Is(err, wire.ErrVersion) {
		if stored, released := wire.ReadFile(path, identityMagic, releasedIdentity); released == nil {
			return p.recordIdentity(path, stored, true, nil)
		}
	}
	spare, spareErr := wire.ReadFile(path+".copy", identityMagic, identityVersion)
	switch blank := errors.Is(err, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist); {
	case err == nil:
	case !blank && !wire.IsDamage(err):
		return err
	case spareErr == nil:
		stored = spare
	case blank || p.ID != "":
		stored = fmt.Appendf(nil, "%s %s", p.Self.Role, cmp.Or(p.ID, cluster.ID(p.Self.Address)))
	default:
		return fmt.Errorf("%w; if it is damaged, give --id to write it again", err)
	}
	return p.recordIdentity(path, stored, err != nil, spare)
}

// recordIdentity takes an identity for the member's, and writes the files that lack it.
func (p *Process) recordIdentity(path string, stored []byte, lacking bool, spare []byte) error {
	role, id, _ := strings.Cut(string(stored), " ")
	p.Self.ID = cluster.ID(id)
	if cluster.Role(role) != p.Self.Role || (p.ID != "" && p.ID != p.Self.ID) {
		return fmt.Errorf("%s belongs to the %s %q", p.Dir, role, id)
	}
	if lacking {
		if err := errors.Join(wire.WriteFile(path, identityMagic, identityVersion, stored), wire.SyncDir(filepath.Dir(p.Dir))); err != nil {
			return err
		}
	}
	if string(spare) != string(stored) {
		_ = wire.WriteFile(path+".copy", identityMagic, identityVersion, stored) // A full disk must not stop a start, and the next one tries again.
	}
	if made, err := madeAt(path); p.Self.Role == cluster.Node && err == nil {
		p.Self.Folder = made.UnixMicro()
	}
	if name := networkName(); p.Self.Role == cluster.Node && name != "" {
		p.Self.Network = fmt.Sprintf("%016x", xxhash.Sum64String(name))
	}
	return nil
}
