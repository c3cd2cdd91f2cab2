package store

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

var (
	// ErrBucket means that an object could not be read. This copy of the shard is sound, and a later try may succeed.
	ErrBucket = errors.New("cannot read from the bucket")
	// ErrDamagedObject comes with ErrBucket if the bucket has given other bytes than the object's.
	ErrDamagedObject = errors.New("it is damaged")
)

// Object names some bytes that never change.
type Object struct {
	Hash [sha256.Size]byte
	Size int64
}

// Name is the hash in hexadecimal.
func (o Object) Name() string { return hex.EncodeToString(o.Hash[:]) }

func (o Object) append(dst []byte) []byte {
	return binary.AppendUvarint(append(dst, o.Hash[:]...), uint64(o.Size))
}

func readObject(r *wire.Reader) (o Object) {
	copy(o.Hash[:], r.Take(len(o.Hash)))
	o.Size = int64(r.Uvarint() & math.MaxInt64)
	return o
}

func objectOf(data []byte) Object { return Object{sha256.Sum256(data), int64(len(data))} }

// unreadable names the object in an ErrBucket.
func (o Object) unreadable(cause error) error {
	return fmt.Errorf("%w: object %s: %w", ErrBucket, o.Name(), cause)
}

// Objects reads the objects that snapshots have named.
type Objects interface {
	// Open reads a range of an object. A missing object gives fs.ErrNotExist.
	Open(ctx context.Context, shard cluster.ShardID, o Object, offset, length int64) (io.ReadCloser, error)
}

// shardObjects is the objects of one shard.
type shardObjects struct {
	objects Objects
	shard   cluster.ShardID
}

// download writes all of an object, and checks its hash.
func (b shardObjects) download(ctx context.Context, o Object, out io.Writer) error {
	hash := sha256.New()
	if err := b.copyRange(ctx, o, 0, o.Size, io.MultiWriter(hash, out)); err != nil {
		return err
	}
	if [sha256.Size]byte(hash.Sum(nil)) != o.Hash {
		return o.unreadable(ErrDamagedObject)
	}
	return nil
}

// copyRange writes a range of an object. Only the errors of out are not ErrBucket.
func (b shardObjects) copyRange(ctx context.Context, o Object, offset, length int64, out io.Writer) error {
	body, err := b.objects.Open(ctx, b.shard, o, offset, length)
	if err != nil {
		return o.unreadable(err)
	}
	defer body.Close()
	buf := make([]byte, min(length, ChunkBytes))
	for length > 0 {
		n, err := io.ReadFull(body, buf[:min(length, ChunkBytes)])
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			err = errors.New("it is cut short")
		}
		if err != nil {
			return o.unreadable(err)
		}
		if _, err := out.Write(buf[:n]); err != nil {
			return err
		}
		length -= int64(n)
	}
	return nil
}
