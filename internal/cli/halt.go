package cli

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"syscall"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/role/controller"
)

// haltFlags make a controller die in the middle of a push.
type haltFlags struct {
	TestHaltAt      []string          `hidden:"" help:"For tests of a half push: die while pushing a version with one of these changes, such as delete or add:METRIC."`
	TestHaltNodes   int               `hidden:"" default:"1" help:"How many nodes get that version first."`
	TestHaltDivides map[string]string `hidden:"" help:"For each kind of change, a metric of which one shard goes without that version, as in add=METRIC."`
}

func (f haltFlags) halt(logger *slog.Logger) *controller.Halt {
	if len(f.TestHaltAt) == 0 {
		return nil
	}
	chosen := func(c plan.Change) bool {
		return slices.ContainsFunc(f.TestHaltAt, func(at string) bool {
			kind, metric, _ := strings.Cut(at, ":")
			return kind == c.Kind.String() && (metric == "" || (c.Leaf != nil && c.Leaf.Metric() == metric))
		})
	}
	return &controller.Halt{
		Nodes: f.TestHaltNodes,
		At:    func(d plan.Delta) bool { return slices.ContainsFunc(d.Changes, chosen) },
		Divides: func(d plan.Delta) string {
			return f.TestHaltDivides[d.Changes[slices.IndexFunc(d.Changes, chosen)].Kind.String()]
		},
		Reached: func(version uint64) {
			logger.Warn("dying in the middle of a push", "version", version, "nodes", f.TestHaltNodes)
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // it does not return
		},
	}
}
