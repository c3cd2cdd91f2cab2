package summary

import (
	"cmp"
	"errors"

	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/read/node/serve"
)

// A tick evicts summaries, but it comes only after the last tick's upkeep, and a rollout can double them meanwhile. So work on a part
// counts its bytes as it goes. If the summaries are far over their budget, or the process is full, the part that is growing stops
// and loses its coverage. The tick then ends early, and the next one chooses what to evict.

// growthStep is how much a part or a read may grow before that is counted and checked. Less than that never stops one.
const growthStep = 128 << 10

var errOutgrown = errors.New("the summaries have outgrown the node's memory")

// account counts the bytes of all summaries.
type account struct {
	keeper *Keeper
	pool   *memory.Pool
	// Tests change these, to stop small parts at any point.
	step   int64       // growthStep
	isFull func() bool // the process is
}

func newAccount(k *Keeper) account {
	pool := k.cfg.Process.Pool("summaries", memory.Limits{Sure: k.cfg.Budget / 8})
	return account{keeper: k, pool: pool, step: growthStep, isFull: func() bool { return pool.Overdraws(true) }}
}

func (a *account) Add(bytes int64) { a.pool.Add(bytes) }
func (a *account) Load() int64     { return a.pool.Used() }

// isOverrun reports whether parts must stop growing. A summary that was started within the budget gets some slack to finish.
func (a *account) isOverrun() bool {
	a.keeper.followSpare() // New series can take a tenth of a small node between two ticks.
	budget := a.keeper.Budget()
	if a.Load()-budget > max(budget/8, leastRunBytes) {
		return true
	}
	return a.isFull()
}

// stopsRunOf reports whether a backfill whose table has so many bytes must be put off.
func (a *account) stopsRunOf(bytes int) bool {
	const steps = leastRunBytes / growthStep
	return int64(bytes) > steps*a.step && a.isFull()
}

// mayGrowLocked counts what the part has now. If the part must stop, it is blind afterwards.
func (p *part) mayGrowLocked() bool {
	had := p.charged.bytes
	p.accountLocked()
	if p.charged.bytes > had && p.summary.total.isOverrun() {
		p.makeBlind()
		return false
	}
	return true
}

func (p *part) paneBytesLocked() (bytes int) {
	for _, pn := range p.panes {
		bytes += pn.table.Bytes()
	}
	return bytes
}

// charge counts the growth of the read's table against its query. Once it has failed, it always does.
func (v *visit) charge() error {
	grown := int64(v.out.Bytes()) - v.bytesBefore - v.charged
	if grown >= growthStep {
		v.charged += grown
		v.chargeErr = cmp.Or(v.chargeErr, serve.ChargeOf(v.ctx)(grown))
	}
	return v.chargeErr
}

func (v *visit) uncharge() {
	if v.charged > 0 {
		_ = serve.ChargeOf(v.ctx)(-v.charged) // The caller charges the table anew.
	}
}
