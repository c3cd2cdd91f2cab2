package store

import (
	"fmt"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

// manifest is the content of a shard's checkpoint file.
type manifest struct {
	files []listedFile
	state []byte // compressed, and empty for the empty log
}

// listedFile names one of a checkpoint's segments.
type listedFile struct {
	number       uint64
	level        byte
	checksum     uint32
	after, index uint64 // only of a remote file, which outlives many losses of the holdings
}

// The sections of a manifest, and the fields of a file in it.
const (
	manifestFile  wire.Field = 1 // repeated
	manifestState wire.Field = 2

	fileNumber   wire.Field = 1
	fileLevel    wire.Field = 2
	fileChecksum wire.Field = 3
	fileAfter    wire.Field = 5
	fileIndex    wire.Field = 6
)

// manifest returns the payload of the checkpoint file.
func (p *published) manifest(files []*shardfile.File) (dst []byte) {
	for _, f := range p.covered(files) {
		dst = manifestFile.Append(dst, func(dst []byte) []byte { return appendListing(dst, f) })
	}
	return manifestState.AppendBytes(dst, p.state)
}

func appendListing(dst []byte, f *shardfile.File) []byte {
	dst = fileNumber.AppendUint(dst, f.Number)
	dst = fileLevel.AppendUint(dst, uint64(f.Level))
	dst = fileChecksum.AppendUint(dst, uint64(f.Checksum))
	if f.Remote() {
		dst = fileIndex.AppendUint(fileAfter.AppendUint(dst, f.After), f.Index)
	}
	return dst
}

func readManifest(dir string) (manifest, error) {
	path := filepath.Join(dir, manifestName)
	payload, version, err := wire.ReadFileOfVersions(path, manifestMagic, untaggedManifest, manifestVersion)
	if err != nil {
		return manifest{}, err
	}
	decode := decodeManifest
	if version == untaggedManifest {
		decode = decodeUntaggedManifest
	}
	m, err := decode(payload)
	if err != nil {
		return manifest{}, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

func decodeManifest(payload []byte) (m manifest, err error) {
	r := wire.NewReader(payload)
	for f := range r.Fields() {
		switch f {
		case manifestFile:
			m.files = append(m.files, readListedFile(r))
		case manifestState:
			m.state = r.Rest()
		default:
			r.Skip(f)
		}
	}
	return m, r.Err()
}

func readListedFile(r *wire.Reader) (listed listedFile) {
	for f := range r.Fields() {
		switch f {
		case fileNumber:
			listed.number = r.Uvarint()
		case fileAfter:
			listed.after = r.Uvarint()
		case fileIndex:
			listed.index = r.Uvarint()
		case fileLevel:
			listed.level = byte(r.Uvarint())
		case fileChecksum:
			listed.checksum = uint32(r.Uvarint())
		default:
			r.Skip(f)
		}
	}
	return listed
}

func decodeUntaggedManifest(payload []byte) (m manifest, err error) {
	r := wire.NewReader(payload)
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		m.files = append(m.files, listedFile{number: r.Uvarint(), level: r.Byte(), checksum: uint32(r.Uvarint())})
	}
	m.state = r.Bytes()
	return m, r.Done()
}

// CheckpointBytes returns the size of a shard's checkpoint on disk, or 0. Open reports what is wrong with one that cannot be read.
func (s *Store) CheckpointBytes(id cluster.ShardID) int64 {
	info, err := os.Stat(filepath.Join(s.shardDir(id), manifestName))
	if err != nil {
		return 0
	}
	return info.Size()
}
