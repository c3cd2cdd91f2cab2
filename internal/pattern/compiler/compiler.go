// Package compiler compiles costly regular expressions ahead of their use, as work of the tenant that needs them.
//
// A tenant has one compiled at a time, in a turn on its cores and with room in the process' memory. Whoever waits for that gives up
// at its deadline. Only the expression that has begun then goes on, which pattern.MaxExcess bounds.
package compiler

import (
	"cmp"
	"context"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// peakPerByte is about what compiling takes for each byte that it leaves.
	peakPerByte = 4
	// mostBytes is for all tenants together, and sureBytes what they have however full the process is.
	mostBytes, sureBytes = 256 << 20, 32 << 20
)

// A Compiler is safe for concurrent use. A nil one compiles on the caller's goroutine.
type Compiler struct {
	cores *sched.Cores
	pool  *memory.Pool

	mu   sync.Mutex
	busy map[tenant.Scope]chan struct{} // closed when the tenant's expression is done
}

// New returns the Compiler of a process. The budget may be nil.
func New(cores *sched.Cores, budget *memory.Budget) *Compiler {
	pool := budget.Pool("patterns", memory.Limits{Most: mostBytes, Sure: sureBytes})
	return &Compiler{cores: cores, pool: pool, busy: map[tenant.Scope]chan struct{}{}}
}

// Ready returns when some selectors can be matched with no compiling. It fails with ctx, or with fault.KindInvalid if one
// cannot be compiled. The caller must hold no lock, and no turn unless ctx has its worker.
func (c *Compiler) Ready(ctx context.Context, owner tenant.Scope, class sched.Class, selectors ...[]*labels.Matcher) (err error) {
	isCostly := c != nil && pattern.IsCostly(selectors...)
	for i := 0; i < len(selectors) && err == nil; i++ {
		if isCostly {
			sched.Block(ctx, func() { err = c.compileInTurns(ctx, owner, class, selectors[i]) })
		}
		if err == nil {
			err = invalid(pattern.Compile(selectors[i]...))
		}
	}
	return err
}

func invalid(err error) error {
	if err == nil {
		return nil
	}
	return fault.Invalid("%v", err)
}

func (c *Compiler) compileInTurns(ctx context.Context, owner tenant.Scope, class sched.Class, ms []*labels.Matcher) error {
	for !pattern.IsCompiled(ms) {
		var refusal error
		done, isOurs := c.claim(owner)
		if isOurs {
			go func() {
				defer c.release(owner)
				refusal = c.compile(ctx, owner, class, ms)
			}()
		}
		select {
		case <-done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if refusal != nil {
			return refusal
		}
	}
	return nil
}

func (c *Compiler) claim(owner tenant.Scope) (done <-chan struct{}, isOurs bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if done := c.busy[owner]; done != nil {
		return done, false
	}
	c.busy[owner] = make(chan struct{})
	return c.busy[owner], true
}

func (c *Compiler) release(owner tenant.Scope) {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.busy[owner])
	delete(c.busy, owner)
}

// compile stops between two expressions once ctx has ended.
func (c *Compiler) compile(ctx context.Context, owner tenant.Scope, class sched.Class, ms []*labels.Matcher) error {
	worker := c.cores.BeginFor(owner, class)
	defer worker.End()
	if err := cmp.Or(ctx.Err(), worker.Wait(ctx)); err != nil {
		return err
	}
	if err := pattern.Check(ms); err != nil {
		return invalid(err)
	}
	bytes := min(peakPerByte*int64(pattern.Bytes(ms)), mostBytes)
	if !c.pool.TryAcquire(bytes) {
		bytes = min(bytes, sureBytes) // A small process could never spare more. It then has one compiled at a time.
		worker.End()
		if err := c.pool.Acquire(ctx, bytes); err != nil {
			return err
		}
	}
	defer c.pool.Release(bytes)
	for _, m := range ms {
		if err := cmp.Or(ctx.Err(), worker.Pause(ctx)); err != nil {
			return err
		}
		if err := pattern.Compile(m); err != nil {
			return invalid(err)
		}
	}
	return nil
}
