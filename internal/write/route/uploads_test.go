package route

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
)

// sender gives a piece of its body at each pause, and stops for good at stallAt if that is set.
type sender struct {
	body               []byte
	piece, at, stallAt int
	pause              time.Duration
	began              time.Time
	ended              chan struct{}
	end                sync.Once
}

func (s *sender) Read(p []byte) (int, error) {
	if s.at == len(s.body) {
		return 0, io.EOF
	}
	k := s.at / s.piece
	wait := time.Until(s.began.Add(time.Duration(k) * s.pause))
	if s.stallAt > 0 && s.at >= s.stallAt {
		wait = time.Until(s.began.Add(time.Minute)) // the server's limit
		defer s.Interrupt()
	}
	if wait > 0 {
		select {
		case <-time.After(wait):
		case <-s.ended:
		}
	}
	select {
	case <-s.ended:
		return 0, io.ErrClosedPipe
	default:
	}
	n := copy(p, s.body[s.at:min(len(s.body), (k+1)*s.piece)])
	s.at += n
	return n, nil
}

func (s *sender) Interrupt() { s.end.Do(func() { close(s.ended) }) }

// faultyFile calls before ahead of each read and write.
type faultyFile struct {
	spoolFile
	before func() error
	open   *atomic.Int32
}

func (f faultyFile) ReadAt(p []byte, at int64) (int, error) {
	if err := f.before(); err != nil {
		return 0, err
	}
	return f.spoolFile.ReadAt(p, at)
}

func (f faultyFile) WriteAt(p []byte, at int64) (int, error) {
	if err := f.before(); err != nil {
		return 0, err
	}
	return f.spoolFile.WriteAt(p, at)
}

func (f faultyFile) Close() error {
	f.open.Add(-1)
	return f.spoolFile.Close()
}

type oneShard struct{ Source }

func (oneShard) Map() *cluster.Map        { return &cluster.Map{Shards: make([]cluster.Shard, 1)} }
func (oneShard) Changed() <-chan struct{} { return nil }

// Prompt, steady and stalling senders share a upload queue that holds a small part of their bodies. The disk fails after 4 s.
func TestTheUploadQueueKeepsItsRulesAmongMixedSenders(t *testing.T) {
	for _, disk := range []string{"sound", "full", "hung", "slow", "at its limit"} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(disk, ", seed ", seed), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) { mixSenders(t, disk, seed) })
			})
		}
	}
}

func mixSenders(t *testing.T, disk string, seed uint64) {
	const memory, largest = 8 << 20, 5 << 20
	w := New(Config{Source: oneShard{}, Memory: memory, ScratchDir: t.TempDir()})
	defer w.Close()
	l, start, thaw, open := &w.uploadQueue, time.Now(), make(chan struct{}), new(atomic.Int32)
	create := l.spool.create
	l.spool.create = func() (spoolFile, error) {
		f, err := create()
		open.Add(1)
		return faultyFile{f, func() error {
			switch {
			case time.Since(start) < 4*time.Second:
			case disk == "full":
				return syscall.ENOSPC
			case disk == "hung":
				<-thaw
			case disk == "slow":
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		}, open}, err
	}
	if disk == "at its limit" {
		l.spool.capacity = memory
	}

	noise := make([]byte, 2*largest)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(noise)
	send := func(random *rand.Rand, size int, over time.Duration, stalls bool) error {
		s := &sender{body: noise[random.IntN(largest):][:size], piece: size/50 + 1, pause: over / 50, began: time.Now(), ended: make(chan struct{})}
		if stalls {
			s.stallAt = 1 + random.IntN(size/2)
		}
		r, err := w.Begin(t.Context(), 0)
		if err != nil {
			return err
		}
		defer r.Release()
		got, err := r.Receive(t.Context(), nil, s, largest+1, int64(size))
		assert.True(t, err != nil || bytes.Equal(s.body, got), "a body has changed")
		l.mu.Lock()
		defer l.mu.Unlock()
		assert.LessOrEqual(t, l.used, l.capacity+largest)
		assert.LessOrEqual(t, l.countedLocked(), l.capacity)
		assert.LessOrEqual(t, l.spool.used, l.spool.capacity)
		return err
	}
	var (
		all            sync.WaitGroup
		streams        uint64
		steadyAccepted atomic.Int32
	)
	repeat := func(senders int, once func(*rand.Rand)) {
		for range senders {
			streams++
			random := rand.New(rand.NewPCG(seed, streams))
			all.Go(func() {
				for time.Sleep(time.Duration(random.IntN(1e9))); time.Since(start) < 20*time.Second; time.Sleep(time.Duration(random.IntN(2e9))) {
					once(random)
				}
			})
		}
	}
	repeat(30, func(random *rand.Rand) { _ = send(random, 1<<10+random.IntN(2<<20), 0, true) })
	repeat(40, func(random *rand.Rand) {
		err := send(random, 1+random.IntN(1<<20), time.Duration(1+random.IntN(50))*time.Second, false)
		if err == nil {
			steadyAccepted.Add(1)
		}
		assert.True(t, err == nil || disk != "sound", "a steady sender: %v", err)
	})
	for _, size := range []int{chunkBytes, 60_000, 400_000, largest} {
		repeat(1, func(random *rand.Rand) {
			began, over := time.Now(), time.Duration(random.IntN(100))*time.Millisecond
			err := send(random, size, over, false)
			assert.NoError(t, err, "a prompt sender of %d bytes", size)
			if disk != "sound" {
				over += 3 * diskTimeout // for room, and behind a body that is being read back
			}
			assert.LessOrEqual(t, time.Since(began), over)
		})
	}
	all.Wait()
	close(thaw)
	time.Sleep(time.Minute)
	require.Positive(t, steadyAccepted.Load())
	require.Empty(t, l.bodies)
	require.Zero(t, l.used)
	require.Zero(t, l.spool.used)
	require.Zero(t, open.Load())
}
