package objecttest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bucket/object"
)

// Memory is an object.Store.
type Memory struct {
	now     func() time.Time
	mu      sync.Mutex
	objects map[string]stored
}

type stored struct {
	content  []byte
	modified time.Time
}

// NewMemory returns an empty store with a clock.
func NewMemory(now func() time.Time) *Memory {
	return &Memory{now: now, objects: map[string]stored{}}
}

// Get implements object.Store.
func (m *Memory) Get(_ context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	o, ok := m.objects[key]
	if !ok {
		return nil, fmt.Errorf("%s: %w", key, fs.ErrNotExist)
	}
	if length == object.ToEnd {
		length = int64(len(o.content))
	}
	return io.NopCloser(io.NewSectionReader(bytes.NewReader(o.content), offset, length)), nil
}

// Put implements object.Store.
func (m *Memory) Put(_ context.Context, key string, r io.Reader) error {
	content, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.objects[key] = stored{content, m.now()}
	return nil
}

// Create implements object.Store.
func (m *Memory) Create(_ context.Context, key string, content []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, taken := m.objects[key]; taken {
		return fmt.Errorf("%s: %w", key, fs.ErrExist)
	}
	m.objects[key] = stored{slices.Clone(content), m.now()}
	return nil
}

// List implements object.Store.
func (m *Memory) List(_ context.Context, folder string) (infos []object.Info, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, o := range m.objects {
		if strings.HasPrefix(key, folder) {
			infos = append(infos, object.Info{Key: key, Size: int64(len(o.content)), Modified: o.modified})
		}
	}
	slices.SortFunc(infos, func(a, b object.Info) int { return strings.Compare(a.Key, b.Key) })
	return infos, nil
}

// Delete implements object.Store.
func (m *Memory) Delete(_ context.Context, key string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.objects, key)
	return nil
}
