// Package object reads and writes the objects under one prefix of an S3 bucket, or in one folder.
//
// An object appears whole or not at all, and is durable once its write has returned. Reads and listings see every write that
// has returned. A write that fails may have taken effect, or may still do so.
package object

import (
	"bytes"
	"context"
	"io"
	"time"
)

// Info describes an object.
type Info struct {
	Key      string
	Size     int64
	Modified time.Time // by the store's clock
}

// ToEnd is the length that reads the rest of an object.
const ToEnd = -1

// Store is safe for concurrent use. Keys are paths with slashes.
type Store interface {
	// Get reads as much of a range as the object has. The error for a missing object is fs.ErrNotExist, and for
	// one that the store refuses to give, fs.ErrPermission.
	Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error)
	// Put writes an object or replaces it. If content fails, nothing is written.
	Put(ctx context.Context, key string, content io.Reader) error
	// Create is Put, but fails with fs.ErrExist if the key is taken. Of two rivals at most one succeeds.
	Create(ctx context.Context, key string, content []byte) error
	// List returns, in order of key, the objects below a folder such as "shards/0007/".
	List(ctx context.Context, folder string) ([]Info, error)
	// Delete succeeds for a missing object too.
	Delete(ctx context.Context, key string) error
}

// Read returns a whole object.
func Read(ctx context.Context, s Store, key string) ([]byte, error) {
	r, err := s.Get(ctx, key, 0, ToEnd)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	var content bytes.Buffer
	_, err = content.ReadFrom(r)
	return content.Bytes(), err
}
