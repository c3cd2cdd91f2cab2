package consensus

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
)

// Entries and snapshots can be megabytes, so they keep off the lane that elections depend on.
var (
	heartbeatMethod = rpc.Method{Name: "raft.heartbeat", Lane: rpc.Control}
	voteMethod      = rpc.Method{Name: "raft.vote", Lane: rpc.Control}
	preVoteMethod   = rpc.Method{Name: "raft.prevote", Lane: rpc.Control}
	timeoutMethod   = rpc.Method{Name: "raft.timeout", Lane: rpc.Control}
	appendMethod    = rpc.Method{Name: "raft.append", Lane: rpc.Bulk}
	snapshotMethod  = rpc.Method{Name: "raft.snapshot", Lane: rpc.Bulk}
)

var errStandsAside = fault.Refused("this controller makes way for another")

// envelope keeps a request from acting on another cluster, or on another member that has taken over an address.
type envelope[T any] struct {
	Cluster string        `json:"cluster"`
	To      raft.ServerID `json:"to"`
	Request *T            `json:"request"`
}

// transport is a raft.Transport over rpc, which also holds back votes that the gate forbids.
type transport struct {
	ctx       context.Context
	group     *Group
	inbox     chan raft.RPC
	gate      atomic.Pointer[gate] // nil until this member may vote
	heartbeat atomic.Pointer[func(raft.RPC)]
	sending   atomic.Int64 // the bytes of the requests that have no reply yet
	addresses sync.Map     // raft.ServerID to the address at which it last answered, in case all have moved at once
	callers   sync.Map     // raft.ServerID to the address, other than its seat's, from which it has lately said hello
}

func newTransport(ctx context.Context, g *Group) *transport {
	return &transport{ctx: ctx, group: g, inbox: make(chan raft.RPC)}
}

func (t *transport) resolve(id raft.ServerID, addr raft.ServerAddress) string {
	if found, ok := t.addresses.Load(id); ok {
		return found.(string)
	}
	return string(addr)
}

func send[Request, Reply any](t *transport, id raft.ServerID, addr raft.ServerAddress, m rpc.Method, req *Request, body []byte, reply *Reply) error {
	timeout := 2 * electionTimeout
	if m.Lane == rpc.Bulk {
		timeout = 30 * time.Second
	} else if m == voteMethod || m == preVoteMethod {
		timeout = 2 * t.group.disk.electionTimeout()
	}
	ctx, cancel := context.WithTimeout(t.ctx, timeout)
	defer cancel()
	msg := controlapi.Encode(envelope[Request]{t.group.Cluster(), id, req}, body)
	t.sending.Add(int64(len(msg)))
	defer t.sending.Add(-int64(len(msg)))
	var err error
	*reply, _, err = controlapi.Call[Reply](ctx, t.group.cfg.Pool, t.resolve(id, addr), m, msg)
	return err
}

// receive serves one kind of request. If intercept returns a reply, Raft never sees the request.
func receive[Request any](t *transport, s *rpc.Server, m rpc.Method, intercept func(*Request) any) {
	controlapi.Handle(s, m, func(ctx context.Context, e envelope[Request], body []byte) (any, []byte, error) {
		if self := t.group.cfg.Self.ID; e.Request == nil || e.To != raft.ServerID(self) {
			return nil, nil, fault.Invalid("this is controller %s, not %s", self, e.To)
		}
		if err := t.group.checkCluster(e.Cluster); err != nil {
			return nil, nil, err
		}
		if err := t.group.claimed(); err != nil {
			return nil, nil, err
		}
		if intercept != nil {
			if reply := intercept(e.Request); reply != nil {
				return reply, nil, nil
			}
		}
		reply, err := t.deliver(ctx, m, e.Request, body)
		return reply, nil, err
	})
}

func (t *transport) deliver(ctx context.Context, m rpc.Method, req any, body []byte) (any, error) {
	done := make(chan raft.RPCResponse, 1)
	call, inbox := raft.RPC{Command: req, Reader: bytes.NewReader(body), RespChan: done}, t.inbox
	if fast := t.heartbeat.Load(); m == heartbeatMethod && fast != nil && t.ctx.Err() == nil {
		(*fast)(call)
		inbox = nil
	}
	for {
		select {
		case inbox <- call:
			inbox = nil
		case r := <-done:
			return r.Response, r.Error
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-t.ctx.Done():
			return nil, fault.Refused("the controller is shutting down")
		}
	}
}

func (t *transport) serve(s *rpc.Server) {
	receive[raft.AppendEntriesRequest](t, s, heartbeatMethod, nil)
	receive(t, s, appendMethod, func(r *raft.AppendEntriesRequest) any {
		if !t.group.checkEntries(r) {
			return raft.AppendEntriesResponse{}
		}
		return nil
	})
	receive[raft.InstallSnapshotRequest](t, s, snapshotMethod, nil)
	receive[raft.TimeoutNowRequest](t, s, timeoutMethod, nil)
	receive(t, s, voteMethod, func(r *raft.RequestVoteRequest) any {
		if term, ok := t.gate.Load().admits(r.Term, logEnd{r.LastLogTerm, r.LastLogIndex}); !ok {
			return raft.RequestVoteResponse{Term: term}
		}
		return nil
	})
	receive(t, s, preVoteMethod, func(r *raft.RequestPreVoteRequest) any {
		if term, ok := t.gate.Load().admits(r.Term, logEnd{r.LastLogTerm, r.LastLogIndex}); !ok {
			return raft.RequestPreVoteResponse{Term: term}
		}
		return nil
	})
}

// RequestVote passes the gate too, because a candidate votes for itself.
func (t *transport) RequestVote(id raft.ServerID, addr raft.ServerAddress, r *raft.RequestVoteRequest, reply *raft.RequestVoteResponse) error {
	if term, ok := t.gate.Load().admits(r.Term, logEnd{r.LastLogTerm, r.LastLogIndex}); !ok {
		reply.Term = term
		return nil
	}
	if t.group.resigned() {
		return errStandsAside
	}
	return send(t, id, addr, voteMethod, r, nil, reply)
}

func (t *transport) RequestPreVote(id raft.ServerID, addr raft.ServerAddress, r *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse) error {
	if term, ok := t.gate.Load().admits(r.Term, logEnd{r.LastLogTerm, r.LastLogIndex}); !ok {
		reply.Term = term
		return nil
	}
	if t.group.resigned() {
		return errStandsAside
	}
	return send(t, id, addr, preVoteMethod, r, nil, reply)
}

func (t *transport) AppendEntries(id raft.ServerID, addr raft.ServerAddress, r *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	if err := t.group.guard.trouble(); err != nil {
		return err
	}
	if t.group.StandsAside() { // Raft's heartbeats would go on beside a write that hangs, or entries that never arrive
		return errStandsAside
	}
	if r.PrevLogEntry == 0 && len(r.Entries) == 0 && r.LeaderCommitIndex == 0 {
		return send(t, id, addr, heartbeatMethod, r, nil, reply)
	}
	return send(t, id, addr, appendMethod, r, nil, reply)
}

func (t *transport) InstallSnapshot(id raft.ServerID, addr raft.ServerAddress, r *raft.InstallSnapshotRequest, reply *raft.InstallSnapshotResponse, data io.Reader) error {
	body, err := io.ReadAll(data)
	if err != nil {
		return fmt.Errorf("reading a snapshot: %w", err)
	}
	return send(t, id, addr, snapshotMethod, r, body, reply)
}

func (t *transport) TimeoutNow(id raft.ServerID, addr raft.ServerAddress, r *raft.TimeoutNowRequest, reply *raft.TimeoutNowResponse) error {
	return send(t, id, addr, timeoutMethod, r, nil, reply)
}

func (t *transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

func (t *transport) Consumer() <-chan raft.RPC { return t.inbox }

func (t *transport) LocalAddr() raft.ServerAddress {
	return raft.ServerAddress(t.group.cfg.Self.Address)
}

func (t *transport) EncodePeer(_ raft.ServerID, addr raft.ServerAddress) []byte { return []byte(addr) }

func (t *transport) DecodePeer(b []byte) raft.ServerAddress { return raft.ServerAddress(b) }

func (t *transport) SetHeartbeatHandler(h func(raft.RPC)) { t.heartbeat.Store(&h) }
