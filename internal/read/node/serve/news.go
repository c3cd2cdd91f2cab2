package serve

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// newsTimeout is longer than any gateway waits for news.
const newsTimeout = time.Second

var errNoLease = fault.Refused("this replica is not in sync, or has no read lease")

// news answers shardapi.NewsMethod. Nearly every query waits for that, so it runs on the connection's reader unless it must wait itself.
func (s *Service) news(b []byte, answer func([]byte, error)) {
	var req shardapi.NewsRequest
	if err := req.Decode(b); err != nil {
		answer(nil, fault.Refused("%w", err))
		return
	}
	if s.cfg.Lags != nil && s.cfg.Lags(req.Shard) {
		go s.tellNews(req, answer)
	} else {
		s.tellNews(req, answer)
	}
}

func (s *Service) tellNews(req shardapi.NewsRequest, answer func([]byte, error)) {
	sh, ticket, ok := s.cfg.Shards.BeginRead(req.Shard)
	if !ok {
		answer(nil, errNoLease)
		return
	}
	var news shardapi.News
	news.Epoch, news.Quorum = s.cfg.Peers.Epoch(req.Shard)
	finish := func(confirmed bool) {
		if confirmed && s.cfg.Shards.EndRead(req.Shard, ticket) {
			answer(news.Append(make([]byte, 0, 32)), nil)
		} else {
			answer(nil, errNoLease)
		}
	}
	since := req.Since
	news.Uptime = s.trust(&since, req.Age)
	if news.Quorum > 0 {
		news.Pods, news.Position, ok = sh.NewsAtOnce(since)
		if ok {
			finish(true)
			return
		}
	}
	arrived := s.cfg.Peers.Now()
	go func() {
		if news.Quorum == 0 {
			ctx, cancel := context.WithTimeout(context.Background(), newsTimeout)
			defer cancel()
			s.cfg.Peers.Ask(arrived, req.Shard)
			s.cfg.Peers.Await(ctx, arrived, req.Shard)
		}
		var whole bool
		news.Pods, news.Position, whole = sh.News(since)
		news.Gap = !whole
		finish(news.Quorum > 0 || s.cfg.Peers.Confirmed(arrived, req.Shard))
	}()
}
