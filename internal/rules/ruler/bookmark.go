package ruler

import (
	"context"
	"math"
	"slices"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/schedule"
)

// Bookmark is where a Replay began that may have gone on without some samples. If they come after all, through any gateway,
// the rule replays those times once more.
//
// From level.Grown the shards tell of such samples (rewind.go). Before, a rule keeps a bookmark only if series have stopped with
// a gateway that was given up, and counts those.
type Bookmark struct {
	Silence schedule.Silence `json:"silence"`
	From    *Replay          `json:"from"`  // with only the pending alerts, since the others have been sent
	Query   uint32           `json:"query"` // as in ruleText. An edited rule did not exist at those times.
	// Stopped is how many series lacked the samples of the silence at the last look. Only level.Mended uses it.
	Stopped int   `json:"stopped"`
	LookAt  int64 `json:"look_at"`

	// The rest needs level.Grown.
	Cursor   []byte `json:"cursor,omitempty"` // as of LookedAt
	LookedAt int64  `json:"looked_at,omitempty"`
	// LateFrom is the oldest sample that has come for a time that was replayed, until the next Replay begins.
	LateFrom int64 `json:"late_from,omitempty"`
	// IsOpen says that a silent gateway was given up. Nobody knows when its senders are back, so Silence lasts until a late sample comes.
	IsOpen bool `json:"is_open,omitempty"`
}

// keepBookmarks carries a rule's bookmarks through a task, before its Replay moves. It begins a Replay at one whose samples have come.
func (r *round) keepBookmarks(ctx context.Context, t *task) {
	if r.rules.level >= level.Grown {
		r.rewind(ctx, t)
		return
	}
	state := &t.result.State
	for _, b := range t.state.Bookmarks {
		if b.Query != t.state.Text.Query || r.now-b.Silence.Since > schedule.MaxBuffered {
			continue
		}
		b.From = b.From.withSent(t.result.Resolved)
		if state.Replay == nil && r.now >= b.LookAt && r.look(ctx, t, &b) {
			again := *b.From
			again.Held = schedule.Outage{Start: b.Silence.Since, End: r.now}
			state.Replay = &again
			t.memory.unrepaired = nil
		}
		if b.Stopped > 0 {
			state.Bookmarks = append(state.Bookmarks, b)
		}
	}
	if state.Replay != nil {
		r.addBookmarks(ctx, t)
	}
}

// addBookmarks does so for the silences that have run out since the rule's last evaluation.
func (r *round) addBookmarks(ctx context.Context, t *task) {
	state := &t.result.State
	var looked []schedule.Silence
	for _, b := range state.Bookmarks {
		looked = append(looked, b.Silence)
	}
	for _, s := range r.silences {
		hasRunOut := t.state.Done < s.Until && s.Until <= r.now
		isShort := s.Until-s.Since < maxSilence.Milliseconds() // Its gateway is back, and its senders have had their time.
		if !hasRunOut || isShort || slices.ContainsFunc(looked, s.Resembles) {
			continue
		}
		looked = append(looked, s)
		from := &Replay{Done: state.Replay.Done, Alerts: alert.OnlyPending(state.Replay.Alerts), Sent: state.Replay.Sent}
		b := Bookmark{Silence: s, From: from, Query: t.state.Text.Query, Stopped: math.MaxInt32}
		r.look(ctx, t, &b)
		if b.Stopped > 0 {
			state.Bookmarks = append(state.Bookmarks, b)
		}
	}
	state.Bookmarks = state.Bookmarks[max(len(state.Bookmarks)-maxSilences, 0):]
}

// look reports whether some of a bookmark's series have got their samples. Looks get rarer as it ages.
func (r *round) look(ctx context.Context, t *task, b *Bookmark) bool {
	b.LookAt = r.now + max(eval.UsualLag, (r.now-b.Silence.Since)/20)
	selectors := r.index().Unrecorded(r.withUpstream(t.Rule))
	stopped, err := r.cfg.CountStopped(ctx, &r.looks, r.group, selectors, b.Silence.Since, r.now)
	if err != nil {
		return false
	}
	hasFallen := stopped < b.Stopped
	b.Stopped = stopped
	return hasFallen
}
