package object

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"gocloud.dev/blob/fileblob"

	"harborline.example/tidemark/internal/wire"
)

// folder does its own writes, since the library's are neither synced nor exclusive between processes.
// A write that a crash cuts short leaves an object named KEY.RANDOM.tmp.
type folder struct {
	cloud
	dir string
}

func openFolder(dir string) (Store, error) {
	// The library wants a folder that exists, and only a write may make ours.
	root, err := fileblob.OpenBucket("/", &fileblob.Options{Metadata: fileblob.MetadataDontWrite})
	if err != nil {
		return nil, err
	}
	return folder{below(root, dir), dir}, nil
}

func (f folder) Put(ctx context.Context, key string, content io.Reader) error {
	return f.write(ctx, key, content, os.Rename)
}

func (f folder) Create(ctx context.Context, key string, content []byte) error {
	return f.write(ctx, key, bytes.NewReader(content), os.Link)
}

func (f folder) write(ctx context.Context, key string, content io.Reader, publish func(from, to string) error) error {
	path := filepath.Join(f.dir, key)
	dir := filepath.Dir(path)
	if err := makeDurableDir(dir); err != nil {
		return err
	}
	temp, err := os.CreateTemp(dir, filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = io.Copy(temp, content)
	if err := errors.Join(err, temp.Sync(), temp.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := publish(temp.Name(), path); err != nil {
		return err
	}
	return wire.SyncDir(dir)
}

func makeDurableDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(dir)
	if err := makeDurableDir(parent); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return wire.SyncDir(parent)
}
