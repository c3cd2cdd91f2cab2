package serve

import (
	"context"
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// commitTimeout outlasts the delay with which a backup learns of a commit.
const commitTimeout = 600 * time.Millisecond

// registers answers shardapi.RegistersMethod. It is too little work to take a turn.
//
// It says if the versions are not known to have committed, because a gateway writes again whatever it has seen and the shard lacks.
func (s *Service) registers(ctx context.Context, b []byte) ([]byte, error) {
	var req shardapi.RegistersRequest
	if err := req.Decode(b); err != nil {
		return nil, fault.Refused("request for registers: %w", err)
	}
	arrived := s.cfg.Peers.Now()
	s.cfg.Peers.Ask(arrived, req.Shard)
	s.cfg.Peers.Await(ctx, arrived, req.Shard)
	sh, ticket, ok := s.cfg.Shards.BeginRead(req.Shard)
	if !ok {
		return nil, errNoLease
	}
	changes, err := sh.Registers(req.Since)
	if err != nil || !s.endRead(arrived, req.Shard, ticket) {
		return nil, errNoLease
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	changes.InDoubt = len(changes.Registers) > 0 && !s.cfg.Peers.AwaitCommit(ctx, req.Shard, ticket, sh.LastPut())
	return changes.Append(nil), nil
}

func tellTime(context.Context, []byte) ([]byte, error) {
	return binary.AppendVarint(nil, time.Now().UnixMicro()), nil
}
