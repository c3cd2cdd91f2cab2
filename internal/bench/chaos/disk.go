package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

var errNoFile = errors.New("there is no such file to damage yet")

// damage calls harm on at most n of the files that match a pattern, newest name first unless rng shuffles them.
// harm gets the file's bytes without the zeros at their end, which were never written.
func damage(pattern string, n int, rng *rand.Rand, harm func(f *os.File, content []byte) error) error {
	paths, err := filepath.Glob(pattern)
	if err != nil {
		return err
	}
	slices.Reverse(paths)
	if rng != nil {
		rng.Shuffle(len(paths), func(i, j int) { paths[i], paths[j] = paths[j], paths[i] })
	}
	result := errNoFile
	for _, path := range paths {
		content, _ := os.ReadFile(path) // a folder, or a file that its node has just deleted, is passed over
		content = bytes.TrimRight(content, "\x00")
		if len(content) < 16 {
			continue
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		result, n = errors.Join(harm(f, content), f.Close()), n-1
		if result != nil || n == 0 {
			break
		}
	}
	return result
}

// flips holds the contents of damaged files, by path.
type flips map[string][]byte

// flip flips one bit in each of at most n files.
func (done flips) flip(rng *rand.Rand, pattern string, n int) error {
	return damage(pattern, n, rng, func(f *os.File, content []byte) error {
		at := rng.IntN(len(content))
		content[at] ^= 1 << rng.IntN(8)
		done[f.Name()] = content
		_, err := f.WriteAt(content[at:at+1], int64(at))
		return err
	})
}

// repaired holds once each file has been replaced or deleted.
func (done flips) repaired(context.Context) error {
	for path, damaged := range done {
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, damaged) {
			return fmt.Errorf("%s is still damaged", path)
		}
	}
	return nil
}

// tearTail cuts up to 64 KiB from the newest file, which takes acknowledged entries with it.
func tearTail(rng *rand.Rand, pattern string) error {
	return damage(pattern, 1, nil, func(f *os.File, content []byte) error {
		return f.Truncate(int64(len(content) - 1 - rng.IntN(min(len(content), 64<<10))))
	})
}
