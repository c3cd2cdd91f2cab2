package ruler

import (
	"cmp"
	"context"
	"math"
	"slices"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/schedule"
)

// From level.Grown, each Replay leaves a Bookmark where it began. If samples come for times that it has passed, the rule replays
// from there again. So a Replay need not foresee which senders are behind: a pod's first `crashes` sample may be anywhere in a backlog.

// joinWithin is how long after a bookmark's start a further Replay shares it, in milliseconds. So a rule keeps at most three.
const joinWithin = 60 * 60_000

// rewind carries a rule's bookmarks through a task, before its Replay moves. It begins a Replay at one whose times have got late samples.
func (r *round) rewind(ctx context.Context, t *task) {
	state := &t.result.State
	for _, b := range t.state.Bookmarks {
		if b.Query == t.state.Text.Query && r.now-b.Silence.Until <= schedule.MaxBuffered {
			b.From = b.From.withSent(t.result.Resolved)
			state.Bookmarks = append(state.Bookmarks, b)
		}
	}
	if state.Replay != nil && state.Replay.Held.End == 0 && len(t.Rule.Selectors) > 0 {
		r.extendBookmark(t)
	}
	if r.uptime.Down(r.now) {
		return
	}
	for i := range state.Bookmarks {
		if b := &state.Bookmarks[i]; state.Replay != nil || r.now >= b.LookAt {
			r.lookBehind(ctx, t, b)
		}
	}
	state.Bookmarks = slices.DeleteFunc(state.Bookmarks, func(b Bookmark) bool { return b.From == nil })
	for i, b := range state.Bookmarks {
		if b.LateFrom != 0 && state.Replay == nil {
			again := *b.From
			again.Held = schedule.Outage{Start: b.LateFrom, End: r.now}
			state.Replay = &again
			state.Bookmarks[i].LateFrom = 0
		}
	}
}

// extendBookmark makes the last bookmark cover the times of a Replay that a fault has begun.
func (r *round) extendBookmark(t *task) {
	state := &t.result.State
	since := state.Replay.Done - r.group.Offset
	last := len(state.Bookmarks) - 1
	if last < 0 || (t.state.Replay == nil && since-state.Bookmarks[last].Silence.Since > joinWithin) {
		from := &Replay{Done: state.Replay.Done, Alerts: alert.OnlyPending(state.Replay.Alerts), Sent: state.Replay.Sent}
		state.Bookmarks = append(state.Bookmarks, Bookmark{Silence: schedule.Silence{Since: since}, From: from, Query: t.state.Text.Query})
		last++
	}
	b := &state.Bookmarks[last]
	b.Silence.Until = r.now
	b.IsOpen = b.IsOpen || slices.ContainsFunc(r.silences, func(s schedule.Silence) bool { return s.Until > since && s.MayBeGivenUp() })
}

// lookBehind asks the shards for the samples that have come since a bookmark's last look, for those of its times that have been
// replayed. After a deletion it clears the bookmark's From, since a replay would take the deleted samples for absent.
func (r *round) lookBehind(ctx context.Context, t *task, b *Bookmark) {
	replayed := t.state.Done
	if replay := t.result.State.Replay; replay != nil {
		replayed = replay.Done
	}
	watch := repair.Watch{Cursor: b.Cursor, Until: replayed - r.group.Offset}
	if !b.IsOpen {
		watch.Until = min(watch.Until, b.Silence.Until)
	}
	if b.LookedAt != 0 { // A sample with the usual lag is none that a fault has held up.
		watch.Until = min(watch.Until, b.LookedAt-eval.UsualLag)
	}
	upstream, _ := r.index().UpstreamRules(t.Rule, maxUpstream)
	for _, rule := range upstream {
		for _, w := range rule.Windows() {
			watch.Selectors = append(watch.Selectors, w.Matchers)
		}
	}
	b.LookAt = r.now + max(eval.UsualLag, (r.now-b.Silence.Until)/20)
	answers := r.askShards(ctx, []repair.Watch{watch})
	if answers == nil || answers[0].Err != nil {
		return
	}
	changes := answers[0]
	b.Cursor = changes.Cursor
	b.LookedAt = r.now
	hasReplayed := replayed > b.From.Done
	if len(changes.Deleted) > 0 && (hasReplayed || len(watch.Cursor) > 0) {
		b.From = nil
		return
	}
	oldest := slices.Min(append(changes.Oldest, math.MaxInt64))
	if oldest == math.MaxInt64 || !hasReplayed {
		return
	}
	b.LateFrom = max(min(oldest, cmp.Or(b.LateFrom, oldest)), b.Silence.Since)
	if b.IsOpen {
		b.IsOpen = false
		b.Silence.Until = r.now
	}
}
