package route

import (
	"sync"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// A primary resolves a new series by key only once a gateway has taught it, which that does after the news has told of the
// series. Otherwise a gateway could die between the two, and the sender's retry be acknowledged by another with no news at all.
//
// A new primary recalls its keys from the store, where such a series may be. So before a keyed write to it is acknowledged, the
// news must say that the shard may have any pod. The primary asks for that in each outcome until it is told that it has been done.

// lessons wait for the next keyed frame to their shards' primaries. One that is lost costs its series another trip with their labels.
type lessons struct {
	mu      sync.Mutex
	byShard map[cluster.ShardID]*batch.Lesson
}

// recall is an Outcome.Recall that a request has met.
type recall struct {
	shard    cluster.ShardID
	id       uint32
	unlisted bool // the shard needs no news
}

func (l *lessons) ofLocked(id cluster.ShardID) *batch.Lesson {
	lesson := l.byShard[id]
	if lesson == nil {
		lesson = &batch.Lesson{Shard: id}
		l.byShard = withEntry(l.byShard, id, lesson)
	}
	return lesson
}

// take appends the lessons of the shards that a node leads, and forgets them.
func (l *lessons) take(dst []batch.Lesson, m *cluster.Map, primary cluster.ID) []batch.Lesson {
	l.mu.Lock()
	defer l.mu.Unlock()
	for id, lesson := range l.byShard {
		if m.Shards[id].View.Primary == primary {
			dst = append(dst, *lesson)
			delete(l.byShard, id)
		}
	}
	return dst
}

// teach follows announce. The series that the request has defined go by key from then on.
func (r *Request) teach() {
	if len(r.defines)+len(r.recalls) == 0 {
		return
	}
	l := &r.w.lessons
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, d := range r.defines {
		if s := &r.series[d.series]; !s.ref.Provisional() {
			lesson := l.ofLocked(s.shard)
			lesson.Series = append(lesson.Series, batch.KnownSeries{Key: s.key.Series(), Ref: s.ref})
			s.ref = byKey
		}
	}
	for _, x := range r.recalls {
		l.ofLocked(x.shard).Recall = x.id
	}
	r.recalls = nil
}

func (r *Request) newsOfRecalls() (news []placement.Pod) {
	for _, x := range r.recalls {
		if !x.unlisted {
			news = append(news, placement.NewsOfRecall(x.shard))
		}
	}
	return news
}

// noteRecall comes before the shard's commit.
func (r *writeBatch) noteRecall(id cluster.ShardID, o *batch.Outcome) {
	for i, p := range r.parts {
		if req := p.Request; req != nil && r.touchedBy(i).has(id) {
			req.mu.Lock()
			req.recalls = append(req.recalls, recall{id, o.Recall, o.Result.Unlisted})
			req.mu.Unlock()
		}
	}
}
