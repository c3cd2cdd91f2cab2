package serve

import (
	"context"
	"encoding/binary"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// registers answers shardapi.RegistersMethod. It is too little work to take a turn.
func (s *Service) registers(ctx context.Context, b []byte) ([]byte, error) {
	var req shardapi.RegistersRequest
	if err := req.Decode(b); err != nil {
		return nil, fault.Refused("request for registers: %w", err)
	}
	arrived := s.cfg.Peers.Now()
	s.cfg.Peers.Ask(arrived, req.Shard)
	s.cfg.Peers.Await(ctx, arrived, req.Shard)
	if sh, ticket, ok := s.cfg.Shards.BeginRead(req.Shard); ok {
		changes, err := sh.Registers(req.Since)
		confirmed := s.endRead(arrived, req.Shard, ticket)
		if confirmed && err == nil {
			return changes.Append(nil), nil
		}
	}
	return nil, fault.Refused("this replica is not in sync, or has no read lease")
}

func tellTime(context.Context, []byte) ([]byte, error) {
	return binary.AppendVarint(nil, time.Now().UnixMicro()), nil
}
