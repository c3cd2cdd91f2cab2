package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
)

func TestReportedCommitsOutlastARestartOfEveryController(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3, 3)
	n := f.members[0]
	f.setView(n, 1)
	view := n.Map().Shards[0].View
	committed := cluster.Position{Epoch: view.Epoch, Index: 100}
	n.SetHooks(member.Hooks{
		Loads:   func() map[cluster.ShardID]int64 { return nil },
		Commits: func() map[cluster.ShardID]cluster.Position { return map[cluster.ShardID]cluster.Position{0: committed} },
	})
	f.until("the report to be logged", func() bool { return f.leader().control.LoggedCommits() == 1 })
	n.SetHooks(member.Hooks{})
	f.kill(f.controllers...)
	f.start(f.controllers...)

	view.Epoch++
	resume := func(index uint64) bool {
		from := cluster.Position{Epoch: committed.Epoch, Index: index}
		return n.Propose(t.Context(), []cluster.Proposal{{View: view, Resumes: &from}}) == nil
	}
	f.until("an answer", func() bool { return resume(99) })
	require.Equal(t, cluster.View{Epoch: committed.Epoch, Base: committed}, cluster.View{Epoch: n.Map().Shards[0].View.Epoch, Base: n.Map().Shards[0].View.Base})
	f.until("the shard to resume from a log that has it", func() bool { return resume(100) && views(n.Map()) == 2 })
}
