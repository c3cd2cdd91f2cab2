// Package objects reads a shard's objects from the bucket: whole, or in the parts that a query needs of a remote file.
//
// An Object is named by its hash, and every read checks the bytes. A Fetcher caches parts on the disk, reads ahead, and fails
// reads at once while the bucket is down.
package objects

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
)

var (
	// ErrBucket means that an object could not be read. This copy of the shard is sound, and a later try may succeed.
	ErrBucket = fault.Refused("cannot read from the bucket")
	// ErrDamaged comes with ErrBucket if the bucket has given other bytes than the object's.
	ErrDamaged = errors.New("it is damaged")
)

// Object names some bytes that never change.
type Object struct {
	Hash [sha256.Size]byte
	Size int64
}

// Name is the hash in hexadecimal.
func (o Object) Name() string { return hex.EncodeToString(o.Hash[:]) }

// Append encodes o for Read.
func (o Object) Append(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, o.Hash[:]...), uint64(o.Size))
}

// Read decodes an Object.
func Read(r *wire.Reader) (o Object) {
	copy(o.Hash[:], r.Take(len(o.Hash)))
	o.Size = int64(r.Uvarint() & math.MaxInt64)
	return o
}

// Of returns the name of some bytes.
func Of(data []byte) Object { return Object{sha256.Sum256(data), int64(len(data))} }

// Error is an ErrBucket that names its object.
type Error struct {
	Object Object
	Cause  error
}

func (e *Error) Error() string {
	return fmt.Sprintf("%v: object %s: %v", ErrBucket, e.Object.Name(), e.Cause)
}

func (e *Error) Unwrap() []error { return []error{ErrBucket, e.Cause} }

// Lasting reports whether the object is missing or damaged, so that another try would fail too.
func (e *Error) Lasting() bool {
	return errors.Is(e.Cause, fs.ErrNotExist) || errors.Is(e.Cause, ErrDamaged)
}

// Unreadable returns the Error for o.
func (o Object) Unreadable(cause error) error { return &Error{o, cause} }

// Reader reads the objects that snapshots have named.
type Reader interface {
	// Open reads a range of an object. A missing object gives fs.ErrNotExist.
	Open(ctx context.Context, shard cluster.ShardID, o Object, offset, length int64) (io.ReadCloser, error)
}

// OfShard is the objects of one shard.
type OfShard struct {
	Reader Reader
	Shard  cluster.ShardID
}

// Download writes all of an object, and checks its hash.
func (b OfShard) Download(ctx context.Context, o Object, out io.Writer) error {
	hash := sha256.New()
	if err := b.copyRange(ctx, o, 0, o.Size, io.MultiWriter(hash, out)); err != nil {
		return err
	}
	if [sha256.Size]byte(hash.Sum(nil)) != o.Hash {
		return o.Unreadable(ErrDamaged)
	}
	return nil
}

// copyRange writes a range of an object. Only the errors of out are not ErrBucket.
func (b OfShard) copyRange(ctx context.Context, o Object, offset, length int64, out io.Writer) error {
	if b.Reader == nil {
		return o.Unreadable(errors.New("the cluster has no bucket"))
	}
	body, err := b.Reader.Open(ctx, b.Shard, o, offset, length)
	if err != nil {
		return o.Unreadable(err)
	}
	defer body.Close()
	buf := make([]byte, min(length, 256<<10))
	for length > 0 {
		n, err := body.Read(buf[:min(length, int64(len(buf)))])
		if _, err := out.Write(buf[:n]); err != nil {
			return err
		}
		length -= int64(n)
		if err == io.EOF { //nolint:errorlint // A broken connection may wrap it.
			err = fmt.Errorf("%w: it ends early", ErrDamaged)
		}
		if err != nil && length > 0 {
			return o.Unreadable(err)
		}
	}
	return nil
}

// A KeyCache is a Reader that remembers where each object lies. A damaged one may since have been saved again under another key.
type KeyCache interface{ ForgetKeys(cluster.ShardID) }

// forgetKeys reports whether the next read may find another copy of an object.
func (b OfShard) forgetKeys() bool {
	cache, ok := b.Reader.(KeyCache)
	if ok {
		cache.ForgetKeys(b.Shard)
	}
	return ok
}
