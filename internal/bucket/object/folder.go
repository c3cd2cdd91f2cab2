package object

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"gocloud.dev/blob/fileblob"

	"harborline.example/tidemark/internal/wire"
)

// folder does its own writes, since the library's are neither synced nor exclusive between processes. It also does its own
// listings, since the library's pass over what they cannot read, so that a failing disk would look like an empty bucket.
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
	target := filepath.Join(f.dir, key)
	dir := filepath.Dir(target)
	if err := makeDurableDir(dir); err != nil {
		return err
	}
	temp, err := os.CreateTemp(dir, filepath.Base(target)+".*.tmp")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = io.Copy(temp, content)
	if err := errors.Join(err, temp.Sync(), temp.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := publish(temp.Name(), target); err != nil {
		return err
	}
	return wire.SyncDir(dir)
}

// Device tells on which file system a file:// URL's folder is, or would be made. The number may change when that is mounted again.
func Device(url string) (uint64, error) {
	u, err := parseURL(url)
	if err != nil {
		return 0, err
	}
	for dir := u.Path; ; dir = filepath.Dir(dir) {
		var stat syscall.Stat_t
		if err := syscall.Stat(dir, &stat); !errors.Is(err, fs.ErrNotExist) || dir == filepath.Dir(dir) {
			return uint64(stat.Dev), err //nolint:unconvert // The type depends on the platform.
		}
	}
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

func (f folder) List(_ context.Context, below string) (infos []Info, _ error) {
	err := fs.WalkDir(os.DirFS(f.dir), path.Clean(below), func(key string, entry fs.DirEntry, err error) error {
		var stat fs.FileInfo
		if err == nil {
			stat, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err == nil && !stat.IsDir() {
			infos = append(infos, Info{key, stat.Size(), stat.ModTime()})
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("in %s: %w", f.dir, err)
	}
	slices.SortFunc(infos, func(a, b Info) int { return strings.Compare(a.Key, b.Key) })
	return infos, nil
}
