// Package fan spreads a loop of one large query over idle cores.
//
// A loop is cut into chunks by its guessed cost alone, so results do not depend on the machine. The caller works too, and
// waits only for chunks that a helper has begun. So a small loop starts no goroutine, and a large one loses nothing when
// every core is busy. Loops take turns on the process' cores, so small work passes them.
package fan

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/tidemark/internal/sched"
)

const (
	// chunkNanos of work are worth waking another core.
	chunkNanos = 250_000
	maxWorkers = 16
)

// Map calls f for the chunks [lo, hi) of n items, of which each takes about nanos, and returns the results in order.
// There is always at least one chunk. If f panics, so does the caller.
func Map[T any](n, nanos int, f func(lo, hi int) T) []T {
	size := max(chunkNanos/max(nanos, 1), 1)
	if n < 2*size {
		return []T{f(0, n)}
	}
	out := make([]T, (n+size-1)/size)
	l := loop{n: len(out), chunk: func(i int) { out[i] = f(i*size, min((i+1)*size, n)) }}
	l.run()
	return out
}

// A loop is the chunks of one call.
type loop struct {
	n     int
	chunk func(i int)

	next       atomic.Int64
	unfinished sync.WaitGroup
	panicked   atomic.Pointer[any]
}

func (l *loop) run() {
	l.unfinished.Add(l.n)
	var own Serial
	cores := sched.Process()
	for helpers := int64(0); l.left() > 0; l.step() {
		own.Work()
		for range min(int64(cores.Free()), min(l.left(), maxWorkers, int64(cores.Count()))-1-helpers) {
			helpers++
			go l.help(own.worker.Helper())
		}
	}
	own.Rest()
	l.unfinished.Wait()
	if l.panicked.Load() != nil {
		panic(*l.panicked.Load())
	}
}

func (l *loop) left() int64 { return int64(l.n) - l.next.Load() }

func (l *loop) help(w *sched.Worker) {
	defer w.End()
	for l.left() > 0 && w.Pause(context.Background()) == nil {
		l.step()
	}
}

// step does the next chunk, if one is left.
func (l *loop) step() {
	i := int(l.next.Add(1)) - 1
	if i >= l.n {
		return
	}
	defer l.unfinished.Done()
	defer func() {
		if r := recover(); r != nil {
			l.panicked.Store(&r)
		}
	}()
	l.chunk(i)
}

// Each is Map with no results.
func Each(n, nanos int, f func(lo, hi int)) {
	Map(n, nanos, func(lo, hi int) struct{} { f(lo, hi); return struct{}{} })
}

// All reports whether f holds for every chunk.
func All(n, nanos int, f func(lo, hi int) bool) bool {
	return !slices.Contains(Map(n, nanos, f), false)
}

// Concat joins the results of Map.
func Concat[S ~[]T, T any](n, nanos int, f func(lo, hi int) S) S {
	chunks := Map(n, nanos, f)
	if len(chunks) == 1 {
		return chunks[0]
	}
	return slices.Concat(chunks...)
}

// Sort is slices.SortFunc for a comparison that costs about what that of label sets does.
func Sort[S ~[]T, T any](s S, compare func(a, b T) int) {
	const compareNanos, perBucket, oversample = 30, 1024, 8
	buckets := min(len(s)/perBucket, 64)
	if buckets < 2 {
		slices.SortFunc(s, compare)
		return
	}
	if slices.IsSortedFunc(s, compare) {
		return
	}
	sample := make([]T, buckets*oversample)
	for i := range sample {
		sample[i] = s[i*len(s)/len(sample)]
	}
	slices.SortFunc(sample, compare)
	bounds := make([]T, buckets-1)
	for i := range bounds {
		bounds[i] = sample[(i+1)*oversample]
	}
	of := make([]int32, len(s))
	Each(len(s), 6*compareNanos, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			bucket, _ := slices.BinarySearchFunc(bounds, s[i], compare)
			of[i] = int32(bucket)
		}
	})
	parts := Deal(s, of, buckets)
	at := make([]int, buckets+1)
	for i, part := range parts {
		at[i+1] = at[i] + len(part)
	}
	Each(buckets, chunkNanos, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			slices.SortFunc(parts[i], compare)
			copy(s[at[i]:], parts[i])
		}
	})
}

// Deal copies each s[i] to part of[i] of n, and keeps their order. It leaves out those whose part is negative.
func Deal[S ~[]T, T any](s S, of []int32, n int) []S {
	sizes := make([]int32, n)
	for _, part := range of {
		if part >= 0 {
			sizes[part]++
		}
	}
	parts, capacity := make([]S, n), make(S, len(s))
	for i, size := range sizes {
		parts[i], capacity = capacity[:0:size], capacity[size:]
	}
	for i, part := range of {
		if part >= 0 {
			parts[part] = append(parts[part], s[i])
		}
	}
	return parts
}
