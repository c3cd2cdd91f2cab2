package serve

import (
	"errors"
	"time"

	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/spare"
)

const (
	// While the brake is on, so many exact reads that are not yet long may run for each core that it allows. Sharing what
	// is left among all that arrive would finish none in time.
	shortReadsPerCore = 32
	// The others wait so long for a place.
	repeatPatience, firstTimePatience = time.Second, 5 * time.Second
)

// enterLobby lets an exact read begin, or refuses it. One that keeps missing goes last, and a displaced one is never refused.
func (q *query) enterLobby() error {
	if !q.cfg.Brake.On() || q.inLobby.Load() {
		return nil
	}
	var patience time.Duration
	var refusal error
	switch q.class {
	case shardapi.Repeat:
		patience, refusal = repeatPatience, errRepeatShed
	case shardapi.FirstTime:
		patience, refusal = firstTimePatience, errFirstTimeShed
	case shardapi.Displaced:
	}
	err := q.lobby.Enter(q.ctx, q.class != shardapi.Repeat, patience)
	if q.inLobby.Store(err == nil); errors.Is(err, spare.ErrCrowded) {
		return refusal
	}
	return err
}

func (q *query) leaveLobby() {
	if q.inLobby.Swap(false) {
		q.lobby.Leave()
	}
}
