package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"harborline.example/tidemark/internal/backup/tsblock"
)

// open returns the block for reading, until release is called.
func (b Block) open(ctx context.Context) (_ *tsblock.Block, release func(), _ error) {
	if b.remote != nil {
		block, err := tsblock.Open(ctx, b.Dir, b.remote)
		return block, func() {}, err
	}
	files, err := openFolderFiles(b.Dir)
	if err != nil {
		return nil, nil, fmt.Errorf("block %s: %w", b.Dir, err)
	}
	block, err := tsblock.Open(ctx, b.Dir, files)
	if err != nil {
		files.close()
		return nil, nil, err
	}
	return block, files.close, nil
}

// checkFiles fails if the block lacks a file, or has one of another size than its meta.json says. Otherwise a copy that was cut short
// would be found out only after hours.
func (b Block) checkFiles() (err error) {
	var sizes map[string]int64
	if b.remote != nil {
		sizes = b.remote.sizes
	} else if sizes, err = folderSizes(b.Dir); err != nil {
		return fmt.Errorf("block %s: %w", b.Dir, err)
	}
	if sizes[tsblock.IndexFile] == 0 {
		return fmt.Errorf("block %s: its index is missing or empty", b.Dir)
	}
	for _, f := range b.Thanos.Files {
		isRead := f.Name == tsblock.IndexFile || filepath.Dir(f.Name)+"/" == tsblock.ChunksFolder
		if isRead && f.Size > 0 && f.Size != sizes[f.Name] {
			return fmt.Errorf("block %s: its file %s has %d bytes, where its meta.json says %d", b.Dir, f.Name, sizes[f.Name], f.Size)
		}
	}
	return nil
}

// folderFiles keeps a block's files open, so that a running Prometheus may delete the block meanwhile.
type folderFiles struct {
	sizes map[string]int64
	files map[string]*os.File
}

func folderSizes(dir string) (map[string]int64, error) {
	names := []string{tsblock.IndexFile, tsblock.TombstonesFile}
	segments, err := os.ReadDir(filepath.Join(dir, tsblock.ChunksFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, segment := range segments {
		names = append(names, tsblock.ChunksFolder+segment.Name())
	}
	sizes := map[string]int64{}
	for _, name := range names {
		info, err := os.Stat(filepath.Join(dir, name))
		if err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, nil
}

func openFolderFiles(dir string) (*folderFiles, error) {
	sizes, err := folderSizes(dir)
	if err != nil {
		return nil, err
	}
	f := &folderFiles{sizes, map[string]*os.File{}}
	for name := range sizes {
		file, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			f.close()
			return nil, err
		}
		f.files[name] = file
	}
	return f, nil
}

func (f *folderFiles) close() {
	for _, file := range f.files {
		_ = file.Close() // It was only read.
	}
}

func (f *folderFiles) Sizes() map[string]int64 { return f.sizes }

func (f *folderFiles) ReadAt(_ context.Context, name string, dst []byte, offset int64) error {
	_, err := f.files[name].ReadAt(dst, offset)
	return err
}
