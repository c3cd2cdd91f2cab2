// Package controlapi holds the messages between members and controllers. Each is a JSON header and a binary body;
// see docs/internals/formats/control-messages.md.
//
// Begin with Beat and BeatReply in methods.go. A comment like "Beat; BeatReply" beside a method names its request and then its
// reply. An update is a change of the map or the plan (package feed), and travels in the body.
package controlapi

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// The fields of a message.
const (
	headerField wire.Field = 1
	bodyField   wire.Field = 2
)

// Encode builds a message. The header must be a value that JSON can hold.
func Encode(header any, body []byte) []byte {
	text := cluster.JSON.Encode(header)
	b := make([]byte, 0, len(text)+len(body)+12)
	b = headerField.AppendBytes(b, text)
	return bodyField.AppendBytes(b, body)
}

// Decode fills header, and returns the body without copying it. Its errors are refusals, since a member exits when told that its
// heartbeat is invalid.
func Decode(msg []byte, header any) ([]byte, error) {
	var text, body []byte
	r := wire.NewReader(msg)
	for f := range r.Fields() {
		switch f {
		case headerField:
			text = r.Rest()
		case bodyField:
			body = r.Rest()
		default:
			r.Skip(f)
		}
	}
	r.Fail(cluster.JSON.Decode(text, header))
	if err := r.Err(); err != nil {
		return nil, fault.Refused("control message: %w", err)
	}
	return body, nil
}

// DecodeUntagged is Decode for the messages that releases up to 0.3.0 stored, in the controllers' log and in members' folders.
func DecodeUntagged(msg []byte, header any) ([]byte, error) {
	r := wire.NewReader(msg)
	r.Version(1)
	r.Fail(cluster.JSON.Decode(r.Bytes(), header))
	return r.Rest(), r.Err()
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

// CallAll calls some members side by side, and returns the replies that come in time.
func CallAll[Reply any](ctx context.Context, pool *rpc.Pool, members []cluster.Member, method rpc.Method, request any, timeout time.Duration) map[cluster.ID]Reply {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	msg := Encode(request, nil)
	replies := map[cluster.ID]Reply{}
	var mu sync.Mutex
	var calls sync.WaitGroup
	for _, mb := range members {
		calls.Go(func() {
			reply, _, err := Call[Reply](ctx, pool, mb.Address, method, msg)
			if err != nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			replies[mb.ID] = reply
		})
	}
	calls.Wait()
	return replies
}
