package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/register"
)

// A gateway that has missed an edit of the quotas may later reach neither their shard nor a gateway that has it. So such an edit
// leaves a notice of its version on every other shard. Whatever shard the gateway can still read, it then learns that its copy is old.
// A notice is a register with no value, which the shard drops after register.TombstoneLife.

const (
	noticePrefix = quotasKey + "@"
	// noticeShards are asked at a time, of which one must answer.
	noticeShards = 32
)

func (q *quotas) otherShards() (ids []cluster.ShardID) {
	for _, i := range rand.Perm(len(q.agent.Map().Shards)) {
		if id := cluster.ShardID(i); id != rulesShard {
			ids = append(ids, id)
		}
	}
	return ids
}

func (q *quotas) postNotice(version register.Version) error {
	ids := q.otherShards()
	if len(ids) == 0 {
		return nil
	}
	notice := register.Put{Register: register.Register{Key: fmt.Sprint(noticePrefix, version), Version: version}}
	if _, err := q.writer.PutRegistersOn(ids, []register.Put{notice}, time.Now().Add(quotasWait)); err != nil {
		return fault.Refused("the change is stored, but may not hold on a gateway that is silent, so give the command again: %v", err)
	}
	return nil
}

// readNotices reports whether any shard has answered, or none can have a notice.
func (q *quotas) readNotices(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, quotasWait)
	defer cancel()
	ids := q.otherShards()
	var reading sync.WaitGroup
	var answered atomic.Bool
	for _, id := range ids[:min(len(ids), noticeShards)] {
		reading.Go(func() {
			found, err := q.shards.Registers(ctx, id, 0)
			if err != nil {
				return
			}
			for _, r := range found.Registers {
				if strings.HasPrefix(r.Key, noticePrefix) {
					q.looks.noteVersion(r.Version)
				}
			}
			answered.Store(true)
			cancel()
		})
	}
	reading.Wait()
	return answered.Load() || len(ids) == 0
}
