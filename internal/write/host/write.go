package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/keys"
	"harborline.example/tidemark/internal/write/replica"
)

// call is one gateway frame on its way to a reply.
type call struct {
	frame      batch.Frame
	keys       *batch.Keys // if the frame is keyed
	size       int         // of the frame
	resolver   *keys.Resolver
	phased     bool
	isSteps    bool        // its entries are steps of moves
	adoptions  batch.Frame // to log before its entries
	memory     *callMemory
	growth     growth
	writes     []pending
	unresolved int // under Host.mu
	arrived    time.Time
	submitted  time.Time
	answer     func([]byte, error)
}

// callMemory is kept for later calls. Its items are zero meanwhile.
type callMemory struct {
	writes []pending
	reply  batch.Reply
}

// pending is one entry of a call.
type pending struct {
	reserved  *[2]string // the tenants' names that its new series were vetted for, if it has any
	isEmpty   bool       // once its unknown keys are taken out, so it is answered with no position and is not logged
	describes bool       // it has metadata

	// merged is the number of its floats, if those are to share an entry with the next write's. They are in floats until then.
	merged int
	floats []batch.Float
	next   *pending

	call     *call
	status   batch.Status
	cause    string
	epoch    uint32 // as in batch.Outcome
	fence    uint64 // that it is stamped with
	barred   bool   // as in batch.Outcome
	oldest   uint64 // likewise
	oldestAt time.Time
	room     *reservation     // of its new series, or nil
	recall   uint32           // as in batch.Outcome
	keyCut   *batch.Cut       // if resolving its keys has rebuilt it
	cut      *batch.Cut       // if the series limit took anything out
	result   batch.Result     // written by the apply, so it may be read only once the entry has committed
	pos      cluster.Position // likewise
}

// resolveLocked ends a write, and those that share its entry.
func (h *Host) resolveLocked(w *pending, status batch.Status, cause string) {
	h.series.release(w.room)
	if status == batch.Committed && w.next != nil {
		shareResult(w)
	}
	for epoch := w.epoch; w != nil; w = w.next {
		w.epoch = epoch
		w.status = status
		w.cause = cause
		w.call.unresolved--
		if w.call.unresolved == 0 {
			h.resolved = append(h.resolved, w.call)
		}
	}
}

// write serves batch.WriteMethod and batch.PhasedMethod.
func (h *Host) write(req []byte, phased bool, answer func([]byte, error)) {
	c := &call{size: len(req), phased: phased, answer: answer, arrived: time.Now()}
	var err error
	if c.keys, err = c.frame.DecodeKeyed(req); err != nil {
		answer(nil, fault.Refused("%w", err))
		return
	}
	if len(c.frame) == 0 && c.keys != nil && c.keys.Lookup != nil {
		answer(h.answerLookup(c.keys), nil)
		return
	}
	if len(c.frame) == 0 {
		answer(batch.Reply{}.Append(nil), nil)
		return
	}
	// This is the connection's reader. If it were held up, the gateway's next frames would be, and its probes of the link.
	mayDefine := slices.ContainsFunc(c.frame, func(e batch.Entry) bool { return batch.MayDefine(e.Data) })
	h.beginGrowth(c)
	if len(req) > quickFrame || mayDefine || c.growth.isReckoned || (c.keys != nil && h.mustRecall(c.frame)) {
		go h.admit(c)
	} else {
		h.admit(c)
	}
}

// quickFrame bytes are checked in a fraction of a millisecond. New series and reckoning can wait for their shard's lock.
const quickFrame = 128 << 10

func (h *Host) admit(c *call) {
	c.memory = h.memories.Get().(*callMemory)
	c.memory.writes = slices.Grow(wire.Reuse(c.memory.writes), len(c.frame))[:len(c.frame)]
	c.writes = c.memory.writes
	c.unresolved = len(c.frame)
	c.isSteps = batch.IsStep(c.frame[0].Data)
	isNews := batch.IsNews(c.frame[0].Data)
	logFull := h.log.Size() > refuseLimit*h.limit.Load()
	var stamped []byte
	if c.keys == nil {
		stamped = make([]byte, 0, c.size+len(c.frame)*batch.MaxStampBytes)
	} else if err := h.resolveKeys(c, logFull); err != nil {
		h.finish(c, nil, err)
		return
	}
	if c.unresolved == 0 { // At a cluster's first scrape, the labels need not wait behind other requests' for a commit.
		h.finish(c, h.encodeReply(c), nil)
		return
	}
	for i := range c.frame {
		c.writes[i].call = c
		if c.writes[i].merged == 0 && !c.writes[i].isEmpty {
			c.adoptions = h.appendAdoptions(c.adoptions, c.frame[i].Shard)
			prepare := func() { stamped = h.prepareEntry(stamped, &c.frame[i], &c.writes[i], logFull) }
			if panicked := h.guard.Run(h.cfg.Logger, prepare); panicked != nil {
				c.writes[i].cause = panicked.Error()
			}
		}
	}
	if c.isSteps || isNews { // Writes wait for these, after they have waited for a tick.
		h.submit([]*call{c})
		return
	}
	h.gatherer.offer(c, c.size, h.cfg.Control.Map())
}

// prepareEntry vets an entry. Unless that refuses it, it gives it its form for the log, which it appends to stamped.
func (h *Host) prepareEntry(stamped []byte, sent *batch.Entry, w *pending, logFull bool) []byte {
	e := *sent
	data, hasExemplars := h.vet(e, w, logFull)
	if data == nil {
		return stamped
	}
	if sh := h.Held(e.Shard); sh != nil && !batch.IsStep(data) {
		var spared bool
		e.Fence, spared = sh.Spares(data, e.Fence)
		w.fence = e.Fence
		w.barred = !spared
		if w.barred {
			w.oldest, w.oldestAt = sh.OldestFence(data)
		}
	}
	start := len(stamped)
	stamped = h.stamp(e).Append(stamped, data)
	if hasExemplars {
		stamped = h.exemplarRoom(e.Shard).Append(stamped)
	} else if w.describes {
		stamped = batch.ExemplarRoom{ByTenant: h.exemplarRoom(e.Shard).ByTenant}.Append(stamped)
	}
	stamped = batch.AppendEvidence(stamped, h.evidence(e.Shard, data, w))
	sent.Data = slices.Clip(stamped[start:])
	return stamped
}

func (h *Host) stamp(e batch.Entry) batch.Stamp {
	stamp := batch.Stamp{Fence: e.Fence, MetadataCapacity: h.cfg.Store.MetadataCapacity()}
	if batch.MayDefine(e.Data) {
		stamp.Salt = h.salt
		if s := h.slots.find(e.Shard); s != nil {
			stamp.Salt += s.copies.Load() * golden
		}
	}
	return stamp
}

func (h *Host) submit(calls []*call) {
	now, m := time.Now(), h.mergers.Get().(*merger)
	defer h.mergers.Put(m)
	chains, adoptions := h.merge(m, calls)
	defer clear(chains)
	open := h.step(func(n *replica.Node) {
		for _, e := range adoptions {
			n.Submit(e.Shard, e.Data, nil)
		}
		for _, c := range calls {
			c.submitted = now
			for _, e := range c.adoptions {
				n.Submit(e.Shard, e.Data, nil)
			}
			for i, e := range c.frame {
				if w := &c.writes[i]; w.merged > 0 || w.isEmpty {
					continue
				} else if w.cause != "" {
					h.resolveLocked(w, batch.Refused, w.cause)
				} else if h.closedLocked() {
					h.resolveLocked(w, batch.Refused, causeClosed)
				} else if h.renamedLocked(w) {
					h.resolveLocked(w, batch.Refused, causeRenamed)
				} else if h.expired(e) {
					h.resolveLocked(w, batch.Refused, batch.TicketExpired)
				} else {
					n.Submit(e.Shard, e.Data, w)
				}
			}
		}
		for i, c := range chains {
			n.Warm(i, len(chains), func(k int) cluster.ShardID { return chains[k].shard })
			if h.closedLocked() {
				h.resolveLocked(c.first, batch.Refused, causeClosed)
			} else {
				n.Submit(c.shard, c.data, c.first)
			}
		}
	})
	for i := 0; !open && i < len(calls); i++ {
		h.finish(calls[i], nil, fault.Refused("node %s is stopping", h.cfg.ID))
	}
}

// relay serves batch.RelayMethod. It calls only members of its map.
func (h *Host) relay(ctx context.Context, req []byte) ([]byte, error) {
	var r batch.Relay
	if err := r.Decode(req); err != nil {
		return nil, fault.Refused("relayed frame: %w", err)
	}
	m := h.cfg.Control.Map()
	if m == nil || m.Members[r.To].Address == "" {
		return nil, fault.Refused("node %s knows of no %s", h.cfg.ID, r.To)
	}
	return h.cfg.Pool.Call(ctx, m.Members[r.To].Address, batch.WriteMethod, r.Frame)
}

// encodeReply ends a call.
func (h *Host) encodeReply(c *call) (encoded []byte) {
	m := c.memory
	m.reply = slices.Grow(wire.Reuse(m.reply), len(c.writes))[:len(c.writes)]
	h.fillReply(m.reply, c.writes)
	if c.keys != nil {
		encoded = m.reply.AppendPacked(nil)
	} else {
		encoded = m.reply.Append(nil)
	}
	// An entry that has not committed may yet be applied, and write its result.
	if !slices.ContainsFunc(m.reply, func(o batch.Outcome) bool { return o.Status != batch.Committed }) {
		clear(m.writes)
		clear(m.reply)
		h.memories.Put(m)
	}
	return encoded
}

func (h *Host) fillReply(reply batch.Reply, writes []pending) {
	for i := range writes {
		w := &writes[i]
		reply[i] = batch.Outcome{Status: w.status, Cause: w.cause}
		switch w.status {
		case batch.Committed:
			reply[i].Epoch = w.epoch
			reply[i].Fence = w.fence
			reply[i].Barred = w.barred
			if w.barred {
				reply[i].Oldest, reply[i].OldestAge = w.oldest, time.Since(w.oldestAt)
			}
			reply[i].Position, reply[i].Result = w.pos, w.result
			if w.cut != nil {
				reply[i].Result = w.cut.Restore(w.result, h.series.max.Load())
			}
			if w.keyCut != nil {
				reply[i].Result = w.keyCut.Restore(reply[i].Result, reply[i].Result.Limit)
			}
			reply[i].Recall = w.recall
		case batch.Refused:
			h.metrics.refused.Inc()
		}
	}
	h.askForNews(reply)
	reply[0].Sent = time.Now().UnixMicro()
}

// askForNews overrules the shards that say that they need no news, unless the cluster has always been small. A shard that
// has gone on after a loss may have forgotten that it gave lists, which gateways still use.
func (h *Host) askForNews(reply batch.Reply) {
	isUnlisted := func(o batch.Outcome) bool { return o.Result.Unlisted }
	if !slices.ContainsFunc(reply, isUnlisted) || !h.cfg.Control.Map().MayHaveHints() {
		return
	}
	for i := range reply {
		reply[i].Result.Unlisted = false
	}
}

// vet returns an entry as it may be logged, or sets the cause of its refusal. Whatever it lets into the log, every
// replica must be able to apply.
func (h *Host) vet(e batch.Entry, w *pending, logFull bool) (data []byte, hasExemplars bool) {
	outline, err := batch.Inspect(e.Data)
	switch {
	case err != nil:
		w.cause = fmt.Sprintf("malformed entry: %v", err)
	case batch.PrimaryOnly(e.Data):
		w.cause = "only a shard's primary may stamp an entry or move its retention floor"
	case batch.IsStep(e.Data):
		return h.vetStep(e, w, logFull)
	case h.cramped(e.Shard) && hasSamples(e.Data):
		w.cause = noRoom
	case h.awaitsBucket(e.Data):
		w.cause = causeAwaitsBucket
	case logFull:
		w.cause = h.causeLogFull()
	default:
		if w.cause = h.vetGrowth(w.call, e); w.cause != "" {
			break
		}
		w.describes = outline.HasMetadata
		data = h.vetDefines(e, w, outline)
	}
	return data, outline.HasExemplars
}

func (h *Host) causeLogFull() string {
	return fmt.Sprintf("node %s is behind with its checkpoints; retry shortly", h.cfg.ID)
}
