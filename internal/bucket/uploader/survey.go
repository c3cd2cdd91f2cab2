package uploader

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

// This file surveys a bucket for a restore: it finds the manifests to load, and may take over the bucket's prefix.
//
// A restore with the old cluster's --bucket takes the prefix over, after which the old cluster cannot save. That must not happen
// to a cluster that is still running, as in a mistaken restore drill. So the primary of shard 0 keeps writing a heartbeat to one
// object, and a prefix is taken over only if the heartbeat has stopped.
const (
	beatKey     = "alive"
	silentAfter = 3 // tick periods
	// A beat that is older than this by our clock needs no second look.
	longAgo = 15 * time.Minute
)

func (u *Uploader) runBeats(ctx context.Context, p *place) {
	for pulse.Sleep(ctx, pulse.Until(u.tickPeriod())) {
		var owns bool
		u.locked(func() { owns = u.shards[0] != nil && u.shards[0].head != nil })
		if owns {
			_ = p.Put(ctx, beatKey, strings.NewReader(time.Now().UTC().Format(time.RFC3339Nano))) // Saves report a bucket that fails.
		}
	}
}

func (u *Uploader) requireAbandoned(ctx context.Context, p *place, owner string) error {
	readBeat := func() (string, error) {
		beat, err := object.Read(ctx, p, beatKey)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		return string(beat), err
	}
	before, err := readBeat()
	if err != nil {
		return err
	}
	if at, err := time.Parse(time.RFC3339Nano, before); err == nil && time.Since(at) > longAgo {
		return nil
	}
	pulse.Sleep(ctx, silentAfter*max(u.tickPeriod(), time.Second))
	after, err := readBeat()
	if err == nil && after != before {
		return fault.Invalid("cluster %s still writes to this bucket; stop that cluster, or start the new one with another --bucket or none", owner)
	}
	return errors.Join(err, ctx.Err())
}

func (u *Uploader) serveSurvey(ctx context.Context, ask controlapi.AskSurvey, _ []byte) (none controlapi.Survey, _ []byte, _ error) {
	m := u.cfg.Control.Map()
	if m == nil {
		return none, nil, fault.Refused("the node has not joined the cluster yet")
	}
	p := u.placeAt(ask.URL)
	if ask.TakeOver {
		if err := u.takeOver(ctx, p, m); err != nil {
			return none, nil, err
		}
	}
	cut, err := chain.ReadCut(ctx, p, ask.SkipDamaged)
	if err != nil {
		return none, nil, err
	}
	s := controlapi.Survey{Settings: cut.Settings, Grids: cut.Grids, Epochs: cut.Epochs}
	s.Origin = cut.Origin(ask.URL)
	s.Origin.TakenOver = ask.TakeOver
	for _, manifest := range cut.Manifests {
		s.Manifests = append(s.Manifests, manifest.Number)
	}
	return s, nil, nil
}

func (u *Uploader) takeOver(ctx context.Context, p *place, m *cluster.Map) error {
	head, err := chain.New(p, 0).Head(ctx)
	if err != nil {
		return err
	}
	if head.Manifest != nil && head.Owner.Cluster != m.Cluster {
		if err := u.requireAbandoned(ctx, p, head.Owner.Cluster); err != nil {
			return err
		}
	}
	return chain.TakeOver(ctx, p, m.Cluster, len(m.Shards))
}
