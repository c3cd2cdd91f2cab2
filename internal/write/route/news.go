package route

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
)

// newsroom sends the pods and the metrics of new series to both of placement.NewsShards, and waits for the first. Queries rely on that to
// skip shards, as package read/gateway/hint explains. One entry is under way at a time, and the requests that wait for it share the next.
type newsroom struct {
	mu   sync.Mutex
	next *bulletin // not sent yet
	last *bulletin // that was opened
}

type bulletin struct {
	pods     map[placement.Pod]bool
	deadline time.Time // the latest of its requests'
	done     chan struct{}
	err      error
}

// announce must follow the commit of the request's entries. Until it has succeeded, no other request may use the refs of its defines.
func (r *Request) announce() error {
	epochs, noted := r.untoldEpochs()
	milestones := slices.Concat(epochs, r.untoldMoves())
	news := slices.Concat(r.newsOfSeries(), r.newsOfRecalls(), milestones)
	if len(news) == 0 {
		return nil
	}
	if err := r.w.announce(news, r.deadline, "the write"); err != nil {
		return err
	}
	r.w.milestones.noteTold(milestones, noted)
	return nil
}

func (r *Request) newsOfSeries() (pods []placement.Pod) {
	var last [2]placement.Pod
	var metrics map[string]bool
	lastName := ""
	for _, d := range r.defines {
		if s := &r.series[d.series]; s.ref == batch.NoRef || s.unlisted {
			continue
		}
		for i, p := range d.news {
			if p.Name != 0 && p != last[i] {
				pods, last[i] = append(pods, p), p
			}
		}
		name := d.lset.Get(model.MetricNameLabel)
		if name != lastName && !metrics[name] {
			metrics = withEntry(metrics, name, true)
			pods = append(pods, placement.NewsOfMetric(name))
		}
		lastName = name
	}
	return pods
}

// announce returns once either news shard has some news, which is of what is named.
func (w *Writer) announce(pods []placement.Pod, deadline time.Time, of string) error {
	n := &w.news
	n.mu.Lock()
	b := n.next
	if b == nil {
		b = &bulletin{pods: map[placement.Pod]bool{}, done: make(chan struct{})}
		go w.publish(b, n.last) // which ends when the Writer closes
		n.next = b
		n.last = b
	}
	for _, p := range pods {
		b.pods[p] = true
	}
	if deadline.After(b.deadline) {
		b.deadline = deadline
	}
	n.mu.Unlock()
	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	select {
	case <-b.done:
		return b.err
	case <-timeout.C:
		return fault.Refused("neither of the shards %d took the news of %s in time", placement.NewsShards[cluster.ShardID](w.cfg.Source.Map().Layout), of)
	}
}

func (w *Writer) publish(b, before *bulletin) {
	defer close(b.done)
	if before != nil {
		<-before.done
	}
	w.news.mu.Lock()
	w.news.next = nil
	w.news.mu.Unlock()

	carrier := &Request{layout: w.cfg.Source.Map(), began: time.Now(), deadline: b.deadline, parts: 1, done: make(chan error, 1)}
	r := w.rounds.Get().(*writeBatch)
	defer w.rounds.Put(r)
	r.build([]part{{Request: carrier}}, nil)
	r.anyOne = true
	entry := batch.News(slices.Collect(maps.Keys(b.pods)))
	for _, id := range placement.NewsShards[cluster.ShardID](carrier.layout.Layout) {
		r.touchedBy(0).add(id)
		r.pending.add(id)
		p := r.parcel(id)
		p.entry, p.fence = entry, w.fences.current().of(id)
	}
	w.deliver(r, false)
	b.err = <-carrier.done
}
