package gather

import (
	"fmt"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func (l *leaves) giveUp(j *job, shard cluster.ShardID, why outcome) *job {
	a := &l.answers[j.id]
	id, at := a.Summary.ID, why.attest
	miss := Miss{Next: "it answers as soon as every shard has warmed it over the whole range, newest times first"}
	switch {
	case at.Status == shardapi.NotCovered && at.From <= at.To:
		miss.Why = fmt.Sprintf("on shard %d summary %d covers %s, not all of %s", shard, id, interval(at.From, at.To), interval(a.Cover.Start, a.Cover.End()))
	case at.Status == shardapi.NotCovered:
		miss.Why = fmt.Sprintf("on shard %d summary %d covers nothing yet", shard, id)
	case at.Status == shardapi.OverBudget:
		miss.Why = fmt.Sprintf("the summary budget is full on a node of shard %d, which has given up summary %d", shard, id)
		miss.Next = "it answers once that node has room for it again"
	case at.Status == shardapi.NoSummary:
		miss.Why = fmt.Sprintf("shard %d does not hold summary %d yet", shard, id)
		miss.Next = fmt.Sprintf("it answers once that shard's nodes have applied plan version %d and warmed it", a.Summary.Since)
	default:
		miss.Why = fmt.Sprintf("no replica that keeps summary %d for shard %d answers", id, shard)
		miss.Next = "it answers once one of them is back, or another replica has warmed it"
	}
	return l.restart(j.id, miss)
}

func brokenRule(e Evidence, w uint64) Miss {
	if e.Summary.Since > w {
		return Miss{
			Why:  fmt.Sprintf("summary %d came with plan version %d, and a shard of this query is still at %d", e.Summary.ID, e.Summary.Since, w),
			Next: "it answers once that version has reached all the query's shards",
		}
	}
	return Miss{
		Why:  fmt.Sprintf("the shards of summary %d do not all cover %s", e.Summary.ID, interval(e.Cover.Start, e.Cover.End())),
		Next: "it answers as soon as they do",
	}
}

func interval(from, to int64) string {
	text := func(t int64) string {
		return time.UnixMilli(min(max(t, 0), 253402300799000)).UTC().Format("2006-01-02T15:04:05.999Z")
	}
	return text(from) + " to " + text(to)
}
