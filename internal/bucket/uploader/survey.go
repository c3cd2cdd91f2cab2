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

// A restore with the old cluster's flags takes its prefix over. If that cluster still runs, the restore is a drill gone wrong.
// So the primaries of a few shards keep writing the time to one object, and a prefix is taken over only if that has stopped.
const (
	beatKey     = "alive"
	silentAfter = 3 // tick periods
	// beatingShards are enough to have several primaries, and few enough that a large cluster makes few requests.
	beatingShards = 8
)

func (u *Uploader) runBeats(ctx context.Context, p *place) {
	for pulse.Sleep(ctx, pulse.Until(u.tickPeriod())) {
		m := u.cfg.Control.Map()
		if u.beats() && !m.Restore.Closed() { // During a takeover, this cluster's beats would hide the old one's.
			_ = p.Put(ctx, beatKey, strings.NewReader(beatOf(m.Cluster, time.Now()))) // Saves report a bucket that fails.
		}
	}
}

func (u *Uploader) beats() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id := range cluster.ShardID(beatingShards) {
		if sh := u.shards[id]; sh != nil && sh.head != nil {
			return true
		}
	}
	return false
}

func beatOf(clusterName string, now time.Time) string {
	return now.UTC().Format(time.RFC3339Nano) + " " + clusterName
}

// requireAbandoned fails at any new beat but the heir's own, one of which may still be on its way. It ignores what time a beat
// tells, since either clock may be wrong.
func requireAbandoned(ctx context.Context, p object.Store, owner, heir string, tick time.Duration) error {
	var last string
	for look := 0; look <= silentAfter; look++ {
		if look > 0 && !pulse.Sleep(ctx, max(tick, time.Second)) {
			return ctx.Err()
		}
		content, err := object.Read(ctx, p, beatKey)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		beat := string(content)
		if look > 0 && beat != last {
			if !strings.HasSuffix(beat, " "+heir) {
				return fault.Invalid("cluster %s still writes to this bucket; stop that cluster, or start the new one with another --bucket or none", owner)
			}
			look = 0 // It may have replaced one of the owner's, so the watch begins again.
		}
		last = beat
	}
	return nil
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
	if ask.TakeOver && p.isFolder() {
		if s.Folder, err = p.ensureIdentity(ctx); err != nil {
			return none, nil, err
		}
	}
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
		if err := requireAbandoned(ctx, p, head.Owner.Cluster, m.Cluster, u.tickPeriod()); err != nil {
			return err
		}
	}
	return chain.TakeOver(ctx, p, m.Cluster, len(m.Shards))
}
