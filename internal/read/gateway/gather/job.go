package gather

import (
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// A job is one read from one source, which needs one reply for each of its shards. It has no I/O and no clock.
type job struct {
	id      int // the protocol's own
	shards  []cluster.ShardID
	summary bool // only warm replicas can answer, and there is something else to try if they will not
	inUse   bool // the summary has answered lately, so a replica that lacks it is behind the others
	wide    bool
	spread  bool   // over all the holders
	seed    uint64 // if not 0, it takes the place of the round's in choosing among replicas
	sticky  bool   // it keeps to the one that the seed ranks highest
	// witnessed says that the gateway confirms its replies by witnesses.
	witnessed bool
	bundled   bool // the shards of a bundle should go to one node

	keptBy cluster.Affinity // of the summary

	givenUp bool
	state   []shardState
	left    int // shards with no accepted reply; 0 also once the job has been given up
	// tried holds the replicas that need not be asked for a shard again for now, with what they said.
	tried map[attempt]outcome
	// waits has, by index, the latest wait for each shard that has had no replica to ask.
	waits map[int]shardWait
}

type shardState uint8

const (
	wanted   shardState = iota
	asked               // in a call that is not overdue
	answered            // in an accepted reply
)

type attempt struct {
	shard int
	peer  *peer
}

// An outcome is why an attempt has not answered.
type outcome struct {
	pending bool // the call is overdue, and may yet answer
	attest  shardapi.Attest
	err     error
}

func newJob(id int, shards []cluster.ShardID) *job {
	return &job{id: id, shards: shards, state: make([]shardState, len(shards)), left: len(shards)}
}

// An item is the part of a job that one frame carries.
type item struct {
	call   *call
	job    *job
	shards []int // indexes into job.shards
	spread bool  // as the job was when the item was sent
}

func (it item) ids() []cluster.ShardID {
	ids := make([]cluster.ShardID, len(it.shards))
	for k, i := range it.shards {
		ids[k] = it.job.shards[i]
	}
	return ids
}

// miss records that c has not answered for a shard.
func (j *job) miss(c *call, shard int, o outcome) {
	if j.tried == nil {
		j.tried = map[attempt]outcome{}
	}
	j.tried[attempt{shard, c.peer}] = o
	j.release(c, shard)
}

// release lets a shard that c was asked for be asked for again. An overdue call has already let go of its shards.
func (j *job) release(c *call, shard int) {
	if !c.overdue && j.state[shard] == asked {
		j.state[shard] = wanted
	}
}

func (it item) missAll(c *call, o outcome) {
	for _, i := range it.shards {
		it.job.miss(c, i, o)
	}
}

// spreadOut follows a reply that the item is too large for one node. If its shards were sent together only to save frames, it has
// them asked of all their holders. Otherwise a query would get 422 or not by the size of the last one that looked like it.
func (it item) spreadOut() bool {
	j := it.job
	if it.spread || j.summary || j.bundled || len(it.shards) == 1 {
		return false
	}
	j.spread = true
	j.wide = true
	for _, i := range it.shards {
		delete(j.tried, attempt{i, it.call.peer}) // An overdue call is noted there as one that may yet answer.
		j.release(it.call, i)
	}
	return true
}

var errWrongShards = errors.New("the reply is not about the shards that were asked for")

// settle takes c's attestations for an item, and reports whether the data that came with them counts. That data is
// merged over all the shards that are OK, so it counts for all of them or, if another reply has already answered for
// any, for none.
func (it item) settle(c *call, attests []shardapi.Attest) bool {
	j := it.job
	if !slices.EqualFunc(it.shards, attests, func(i int, a shardapi.Attest) bool { return a.ID == j.shards[i] }) {
		it.missAll(c, outcome{err: errWrongShards})
		return false
	}
	fresh, repeated := 0, false
	for k, i := range it.shards {
		if attests[k].Status == shardapi.OK {
			fresh++
			repeated = repeated || j.state[i] == answered
		}
	}
	for k, i := range it.shards {
		switch {
		case attests[k].Status != shardapi.OK:
			j.miss(c, i, outcome{attest: attests[k]})
		case repeated:
			delete(j.tried, attempt{i, c.peer})
			j.release(c, i)
		default:
			j.state[i] = answered
			j.left--
		}
	}
	return fresh > 0 && !repeated
}

// noteCold remembers the replicas that lacked a summary in use, for shards that another has now answered for.
func (it item) noteCold(now time.Duration) {
	if !it.job.inUse {
		return
	}
	for a, o := range it.job.tried {
		if s := o.attest.Status; s != shardapi.OK && s != shardapi.Unavailable && it.job.state[a.shard] == answered {
			a.peer.coldUntil.Store(int64(now + coldFor))
		}
	}
}

// forget lets every replica be asked again, except those that may yet answer.
func (j *job) forget() {
	for a, o := range j.tried {
		if !o.pending {
			delete(j.tried, a)
		}
	}
}
