package gather

import (
	"context"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/gateway/timing"
)

// A leaf may count on the news for two things: that the shards which it skips have nothing for it, and that its replicas need
// no confirmation by their peers. The news is asked for beside the reads. A leaf that it does not bear out is read again with neither.
// A query with no news has witnesses confirm its replies instead, as witness.go describes.

// queryNews is one query's use of the news.
type queryNews struct {
	before *hint.Epochs // nil if the query does without news
	round  *newsRound   // nil then too, and once it has failed
	after  *hint.Epochs // once that is heard
}

// joinNews must come before any read is sent.
func (l *leaves) joinNews(ctx context.Context) {
	if !l.q.Hints || !l.g.mayHint() {
		return
	}
	// A pattern on metric names would have to ask every shard, which is slower than any news.
	hasPattern := slices.ContainsFunc(l.q.Reads, func(rd Read) bool { return rd.Leaf.Metric() == "" })
	if l.g.newsIsSlow() && !hasPattern {
		l.g.retryNews()
		return
	}
	l.news.before = l.g.hints.Epochs()
	round, first := l.g.joinNews()
	l.news.round = round
	if first {
		timing.Of(ctx).Explain(timing.RoundTiming{Frames: usualNewsFrames})
	}
}

// chooseConfirmation decides who shows that the replies to a leaf's job are current.
func (l *leaves) chooseConfirmation(j *job) {
	state := &l.reads[j.id]
	state.shards = j.shards
	if l.news.before == nil {
		// A wide read outlasts its replicas' round trip to their peers, and is costly to repeat.
		j.witnessed = l.hearing.query != 0 && !state.doubted && !j.wide
		state.witnessed = j.witnessed
		if j.witnessed {
			state.claims = make([]claim, 0, j.left)
		}
		return
	}
	known := true
	for i, id := range j.shards {
		if j.state[i] != answered && !l.news.before.WouldAdmit(id, l.m.Shards[id].View.Epoch) {
			known = false
		}
	}
	state.byNews = known && l.news.round != nil && !state.doubted
	state.teaches = !known
	if state.byNews {
		state.unconfirmed = make([]shardReply, 0, j.left)
	}
}

// confirm returns jobs for the leaves that the news or the witnesses do not bear out.
func (l *leaves) confirm(ctx context.Context) (again []*job) {
	for i := range l.reads {
		state := &l.reads[i]
		if state.teaches {
			l.g.hints.Learn(l.news.before, state.shards, l.answers[i].Positions)
			state.teaches = false
		}
		if l.newsBearsOut(ctx, i) && l.witnessesBearOut(ctx, i) {
			state.guess = nil
			state.byNews = false
			state.witnessed = false
			continue
		}
		state.doubted = true
		if l.answers[i].Summary != nil {
			state.candidates = slices.Insert(slices.Clone(state.candidates), 0, l.answers[i].Summary)
		}
		again = appendJob(again, l.start(i))
	}
	return again
}

func (l *leaves) newsBearsOut(ctx context.Context, i int) bool {
	if state := &l.reads[i]; state.guess == nil && !state.byNews {
		return true
	}
	l.awaitNews(ctx)
	held, current := l.guessHolds(i), l.isCurrent(i)
	return held && current
}

func (l *leaves) witnessesBearOut(ctx context.Context, i int) bool {
	state := &l.reads[i]
	if !state.witnessed {
		return true
	}
	current := l.hearing.confirms(ctx, state.claims)
	l.g.witnessed.count(current)
	return current
}

func (l *leaves) awaitNews(ctx context.Context) {
	if l.news.round == nil || l.news.after != nil {
		return
	}
	l.news.after = l.news.round.heard(ctx)
	if l.news.after == nil {
		l.news.round = nil
	}
	timing.Of(ctx).Lap(timing.Confirm)
}

// guessHolds reports whether leaf i has asked all the shards that it needs.
func (l *leaves) guessHolds(i int) bool {
	guess := l.reads[i].guess
	if guess == nil {
		return true
	}
	holds := l.news.after != nil && l.g.hints.Holds(guess)
	l.g.hinted.count(holds)
	return holds
}

// isCurrent reports whether the replies of leaf i have all that was acknowledged before the query arrived.
func (l *leaves) isCurrent(i int) bool {
	state := &l.reads[i]
	if !state.byNews {
		return true
	}
	current := l.news.after != nil && !slices.ContainsFunc(state.unconfirmed, func(r shardReply) bool {
		return !l.news.after.Admits(l.news.before, r.shard, r.position)
	})
	l.g.byNews.count(current)
	return current
}

// A shardReply is where a shard's log stood for an accepted reply.
type shardReply struct {
	shard    cluster.ShardID
	position cluster.Position
}
