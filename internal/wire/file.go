package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Checksum is CRC-32C.
func Checksum(p []byte) uint32 { return crc32.Checksum(p, castagnoli) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli) // never changed

// AppendChecksum ends b with the checksum of all of b.
func AppendChecksum(b []byte) []byte { return binary.LittleEndian.AppendUint32(b, Checksum(b)) }

// NewCheckedReader reads what AppendChecksum was given. It has failed already if the checksum is wrong.
func NewCheckedReader(b []byte) *Reader {
	end := len(b) - 4
	if end < 0 || binary.LittleEndian.Uint32(b[end:]) != Checksum(b[:end]) {
		return &Reader{err: fmt.Errorf("%w: wrong checksum", ErrMalformed)}
	}
	return NewReader(b[:end])
}

// Seal returns the bytes of a small file: magic, version, payload and a checksum of the three.
func Seal(magic string, version byte, payload []byte) []byte {
	b := make([]byte, 0, len(magic)+len(payload)+5)
	b = append(append(append(b, magic...), version), payload...)
	return AppendChecksum(b)
}

// syncBytes is how much of a large file may wait in the page cache. A checkpoint of 300 MB that was flushed at once held up the
// log's fsyncs, and so every write, for 130 to 200 ms.
const syncBytes = 2 << 20

// SyncingWriter syncs its file after every syncBytes.
type SyncingWriter struct {
	File     *os.File
	unsynced int
}

func (w *SyncingWriter) Write(data []byte) (written int, _ error) {
	for chunk := range slices.Chunk(data, syncBytes) {
		n, err := w.File.Write(chunk)
		written += n
		w.unsynced += n
		if err == nil && w.unsynced >= syncBytes {
			w.unsynced = 0
			err = w.File.Sync()
		}
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// WriteFile replaces path with what Seal returns. After a crash the file is the old one or the new one; once WriteFile
// returns it is the new one. Calls for one path must not overlap.
func WriteFile(path, magic string, version byte, payload []byte) error {
	f, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = (&SyncingWriter{File: f}).Write(Seal(magic, version, payload))
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(path))
}

// ErrVersion means that a file or a message is whole, but has a version or a required field that this build does not know. It is
// neither damage nor bad input: the file must be left alone, and another member may understand the message.
var ErrVersion = errors.New("unknown format version")

// ReadFile returns the payload that WriteFile stored. A missing file gives fs.ErrNotExist, and a damaged one ErrMalformed.
func ReadFile(path, magic string, version byte) ([]byte, error) {
	payload, _, err := ReadFileOfVersions(path, magic, version, version)
	return payload, err
}

// ReadFileOfVersions is ReadFile for a caller that also reads earlier versions.
func ReadFileOfVersions(path, magic string, oldest, newest byte) (payload []byte, version byte, err error) {
	b, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	return Unseal(path, b, magic, oldest, newest)
}

// Unseal is ReadFileOfVersions for the bytes of a file.
func Unseal(path string, b []byte, magic string, oldest, newest byte) (payload []byte, version byte, err error) {
	r := NewCheckedReader(b)
	found := string(r.Take(len(magic)))
	version = r.Byte()
	if r.Err() != nil || found != magic {
		return nil, 0, fmt.Errorf("%s: %w: bad magic or checksum", path, ErrMalformed)
	}
	if version < oldest || version > newest {
		return nil, 0, fmt.Errorf("%s: %w %d (this release writes %d)", path, ErrVersion, version, newest)
	}
	return r.Rest(), version, nil
}

// IsDamage reports whether an error of reading a file means that its contents are lost.
func IsDamage(err error) bool {
	return errors.Is(err, ErrMalformed) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// SyncDir makes the creates, renames and removals in dir durable. Given a file, it makes its contents so.
func SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
