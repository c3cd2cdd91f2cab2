package uploader

import (
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// mostMarks reach back further than a checkpoint is old.
const mostMarks = 512

// shard is what the node knows of one shard's place in the bucket.
type shard struct {
	id cluster.ShardID

	working     sync.Mutex // held by the shard's one job, for the fields below
	chain       *chain.Chain
	chainFolder string // the identity of the folder that chain has read
	savedAt     time.Time
	// collectAt is when garbage is next collected. The backoffs space out failed saves, and rounds for remote files.
	collectAt      time.Time
	retry, offload backoff
	hopeless       recovery           // is not tried again, since each try downloads its donors
	sound          map[chain.Ref]bool // what readBackCopy has read so far

	progress // under Uploader.mu
}

// progress is what a primary reports.
type progress struct {
	ledSince  time.Time // zero unless the node leads the shard
	lastFresh uint32    // of the view. Positions up to that epoch are of a log that has been replaced.
	marks     []controlapi.Mark
	overwrite bool // the next head that is read may be replaced, even if the shard has lost it
	wanted    controlapi.Mark
	checked   controlapi.Mark // was wanted before the head's objects were last looked for
	readBack  bool            // readBackCopy has found them all sound
	remounted bool            // the folder that the last save lacked is there, so the next need not wait

	head     *chain.Manifest // this cluster's last, or nil if that is not known
	hasSpare bool            // head is stored twice
	folder   string          // the identity of the one that has head
	lost     []chain.Ref     // those of head's objects that a listing lacks
	flaws    []flaw          // of head's objects
	err      error           // of the last save
}

func (p *progress) follow(leads bool, v *cluster.View) {
	if !leads || v.LastFresh != p.lastFresh {
		*p = progress{lastFresh: v.LastFresh}
	}
	if leads && p.ledSince.IsZero() {
		p.ledSince = time.Now()
	}
}

func (p *progress) addMark(m controlapi.Mark) {
	p.marks = append(p.marks[max(0, len(p.marks)-mostMarks):], m)
}

func (p *progress) lastMark() (m controlapi.Mark) {
	if len(p.marks) > 0 {
		m = p.marks[len(p.marks)-1]
	}
	return m
}

// through returns the latest time before which a committed position is known to have all writes, or 0.
func (p *progress) through(pos cluster.Position) (t int64) {
	for _, m := range p.marks {
		if pos.Compare(m.Position) >= 0 {
			t = m.Time
		}
	}
	if t == 0 && p.hasHead() && pos.Compare(p.head.Position) >= 0 {
		t = p.head.Through
	}
	return t
}

// hasHead reports whether the bucket is known to have a checkpoint of the present log.
func (p *progress) hasHead() bool { return p.head != nil && p.head.Position.Epoch > p.lastFresh }

// saved returns what a restore is sure to bring back.
func (p *progress) saved() controlapi.Mark {
	switch {
	case !p.hasHead():
		return controlapi.Mark{}
	case len(p.head.Awaits) > 0:
		return controlapi.Mark{Time: p.head.Settled.Through}
	}
	return controlapi.Mark{Position: p.head.Position, Time: p.head.Through}
}

// needsCheckpoint reports whether the head must be followed now, with a later checkpoint than the copy's durable one. That is so if
// a sync wants more than the head has. It is also so if a former primary has left a head that awaits other shards: only a further
// manifest can settle that, and a manifest never goes back to an earlier position.
func (p *progress) needsCheckpoint(durable cluster.Position) bool {
	isAsked := !(controlapi.Mark{Position: p.head.Position, Time: p.head.Through}).Reaches(p.wanted)
	cannotSettle := len(p.head.Awaits) > 0 && durable.Compare(p.head.Position) < 0
	return isAsked || cannotSettle
}

func (p *progress) setHead(m *chain.Manifest, folder string) {
	p.folder = folder
	p.head = m
	p.lost = slices.DeleteFunc(slices.Clone(p.lost), func(ref chain.Ref) bool { return !slices.Contains(p.objects(), ref) })
	p.flaws = slices.DeleteFunc(slices.Clone(p.flaws), func(f flaw) bool { return !slices.Contains(p.objects(), f.ref) })
}

// backoff spaces attempts out ever further. The zero value is due.
type backoff struct {
	at    time.Time
	pause time.Duration
}

func (b *backoff) due() bool { return time.Since(b.at) >= b.pause }

func (b *backoff) delay(least, most time.Duration) {
	b.at = time.Now()
	b.pause = min(max(2*b.pause, least), most)
}
