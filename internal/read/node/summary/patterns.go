package summary

import (
	"context"
	"errors"
	"sync/atomic"

	patterns "harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/pattern/compiler"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/sched"
)

// A tick serves every tenant's summaries, and a feed matches under its lock. So a summary whose regular expressions are costly is
// kept only once they have been compiled apart. Until then it covers nothing.

var errCompiling = errors.New("its regular expressions are being compiled")

// compilations are those of the summaries that a keeper has yet to start. Only a tick may call their methods.
type compilations struct {
	compiler *compiler.Compiler
	begun    map[plan.ID]*compilation
	anyEnded atomic.Bool
}

type compilation struct {
	leaf    *leaf.Leaf // holds the programs
	stop    context.CancelFunc
	outcome atomic.Pointer[error]
}

// check returns nil if a summary's matchers are ready for use, and errCompiling if they will be.
func (cs *compilations) check(def *plan.Summary) error {
	c := cs.begun[def.ID]
	switch {
	case c == nil && !patterns.IsCostly(def.Leaf.Matchers):
	case c == nil:
		cs.begin(def)
		return errCompiling
	case c.outcome.Load() == nil:
		return errCompiling
	case *c.outcome.Load() != nil:
		return *c.outcome.Load()
	default:
		defer delete(cs.begun, def.ID)
	}
	return patterns.Compile(def.Leaf.Matchers...)
}

func (cs *compilations) begin(def *plan.Summary) {
	ctx, stop := context.WithCancel(context.Background())
	c := &compilation{leaf: def.Leaf, stop: stop}
	if cs.begun == nil {
		cs.begun = map[plan.ID]*compilation{}
	}
	cs.begun[def.ID] = c
	go func() {
		defer stop()
		c.outcome.Store(new(cs.compiler.Ready(ctx, c.leaf.Tenant().Scope(), sched.WarmUp, c.leaf.Matchers)))
		cs.anyEnded.Store(true)
	}()
}

// keepOnly ends those of all summaries but some.
func (cs *compilations) keepOnly(waiting map[plan.ID]refusal) {
	for id, c := range cs.begun {
		if _, isWanted := waiting[id]; !isWanted {
			c.stop()
			delete(cs.begun, id)
		}
	}
}
