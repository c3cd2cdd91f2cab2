package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// The identity file speaks for the whole folder, since every release reads it before any other. An earlier release could take
// newer files for damaged, and delete them, so a start raises the version before anything else is written.
// A later release keeps this one out with a required field.
const (
	identityFile    = "identity"
	identityMagic   = "TMID"
	identityVersion = 5
	oldestIdentity  = 3 // Versions 3 and 4, of releases up to 0.3.0, hold the role, a space and the id.
)

// The fields of an identity.
const (
	identityRole wire.Field = 1
	identityID   wire.Field = 2
)

// identity is the content of an identity file.
type identity struct {
	role    cluster.Role
	id      cluster.ID
	payload []byte // in the present version, with any fields of a later release
	version byte   // of the file that it was read from
}

func newIdentity(role cluster.Role, id cluster.ID) identity {
	payload := identityRole.AppendText(nil, string(role))
	payload = identityID.AppendText(payload, string(id))
	return identity{role: role, id: id, payload: payload}
}

// readIdentity returns the zero value with any error.
func readIdentity(path string) (identity, error) {
	payload, version, err := wire.ReadFileOfVersions(path, identityMagic, oldestIdentity, identityVersion)
	if err != nil {
		return identity{}, err
	}
	if version < identityVersion {
		role, id, _ := strings.Cut(string(payload), " ")
		stored := newIdentity(cluster.Role(role), cluster.ID(id))
		stored.version = version
		return stored, nil
	}
	stored := identity{payload: payload, version: version}
	r := wire.NewReader(payload)
	for f := range r.Fields() {
		switch f {
		case identityRole:
			stored.role = cluster.Role(r.Text())
		case identityID:
			stored.id = cluster.ID(r.Text())
		default:
			r.Skip(f)
		}
	}
	if err := r.Err(); err != nil {
		return identity{}, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

// hasIdentity reports whether a member of any release has used a folder.
func hasIdentity(dir string) bool {
	for _, name := range []string{identityFile, identityFile + ".copy"} {
		if _, err := os.Stat(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return false
}

// settleIdentity takes the member's id from its folder, or records it there. One member's data under another's id would be served
// as that other's. No peer can repair the file, so it is kept twice.
func (p *Process) settleIdentity() error {
	path := filepath.Join(p.Dir, identityFile)
	main, err := readIdentity(path)
	spare, spareErr := readIdentity(path + ".copy")
	blank := errors.Is(err, fs.ErrNotExist) && errors.Is(spareErr, fs.ErrNotExist)
	var own identity
	switch {
	case err == nil:
		own = main
	case !wire.IsDamage(err):
		return err
	case spareErr == nil:
		own = spare
	case errors.Is(spareErr, wire.ErrVersion):
		return spareErr
	case blank || p.ID != "":
		own = newIdentity(p.Self.Role, cmp.Or(p.ID, cluster.ID(p.Self.Address)))
	default:
		return fmt.Errorf("%w; if it is damaged, give --id to write it again", err)
	}
	if own.role != p.Self.Role || (p.ID != "" && p.ID != own.id) {
		return fmt.Errorf("%s belongs to the %s %q", p.Dir, own.role, own.id)
	}
	p.Self.ID = own.id

	// The copy goes first, since an upgrade can tear the main file. A full disk must not stop a start, and the next one tries again.
	if spare.version != identityVersion || !bytes.Equal(spare.payload, own.payload) {
		_ = wire.WriteFile(path+".copy", identityMagic, identityVersion, own.payload)
	}
	if err := own.replace(path, main); err != nil {
		return err
	}
	if p.Self.Role == cluster.Node {
		p.notePlace(path)
	}
	return nil
}

// replace brings the main file up to date. old is what it held, or the zero value if it was missing or damaged.
func (own identity) replace(path string, old identity) error {
	switch old.version {
	case identityVersion:
		return nil
	case 0:
		err := wire.WriteFile(path, identityMagic, identityVersion, own.payload)
		return errors.Join(err, wire.SyncDir(filepath.Dir(filepath.Dir(path))))
	}
	// An upgrade writes in place, because a new inode would make the folder pass for a copy of itself. The new content is the longer.
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(wire.Seal(identityMagic, identityVersion, own.payload))
	return errors.Join(err, f.Sync(), f.Close())
}

// notePlace sets what tells a node's folder and network from any other.
func (p *Process) notePlace(identityPath string) {
	if made, err := madeAt(identityPath); err == nil {
		p.Self.Folder = made.UnixMicro()
	}
	if name := networkName(); name != "" {
		p.Self.Network = fmt.Sprintf("%016x", xxhash.Sum64String(name))
	}
}
