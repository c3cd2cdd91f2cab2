// Package controlapi holds the messages between members and controllers. Each is a version byte, a JSON header and a
// binary body; see docs/internals/formats/control-messages.md.
package controlapi

import (
	"context"
	"encoding/json"
	"fmt"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

const version = 1

// Encode builds a message. The header must be a value that JSON can hold.
func Encode(header any, body []byte) []byte {
	text, err := json.Marshal(header)
	if err != nil {
		panic(fmt.Sprintf("controlapi: a %T cannot be encoded: %v", header, err))
	}
	b := append(make([]byte, 0, len(text)+len(body)+8), version)
	return append(wire.AppendBytes(b, text), body...)
}

// Decode fills header, and returns the body without copying it.
func Decode(msg []byte, header any) ([]byte, error) {
	r := wire.NewReader(msg)
	r.Version(version)
	text := r.Bytes()
	if err := r.Err(); err != nil {
		return nil, fault.Invalid("control message: %w", err)
	}
	if err := json.Unmarshal(text, header); err != nil {
		return nil, fault.Invalid("control message: %w", err)
	}
	return r.Take(r.Len()), nil
}

// Call sends an encoded message, and returns the header and the body of the reply.
func Call[Reply any](ctx context.Context, p *rpc.Pool, addr string, m rpc.Method, msg []byte) (Reply, []byte, error) {
	var reply Reply
	raw, err := p.Call(ctx, addr, m, msg)
	if err != nil {
		return reply, nil, err
	}
	body, err := Decode(raw, &reply)
	return reply, body, err
}

// Handle serves a method whose requests and replies are messages.
func Handle[Request, Reply any](s *rpc.Server, m rpc.Method, h func(context.Context, Request, []byte) (Reply, []byte, error)) {
	s.Handle(m, func(ctx context.Context, msg []byte) ([]byte, error) {
		var req Request
		body, err := Decode(msg, &req)
		if err != nil {
			return nil, err
		}
		reply, body, err := h(ctx, req, body)
		if err != nil {
			return nil, err
		}
		return Encode(reply, body), nil
	})
}
