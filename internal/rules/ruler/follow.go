package ruler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
	"harborline.example/tidemark/internal/wire"
)

const (
	syncEvery = time.Second
	// clockSlack is how far a saved time may be ahead, in milliseconds. Beyond that, every clock was wrong when it was saved.
	clockSlack = 60_000
)

// sync brings the mirror up to date.
func (r *Ruler) sync(ctx context.Context) error {
	began := r.elapsed()
	if err := r.mirror.Sync(ctx); err != nil {
		return fmt.Errorf("reading the rules: %w", err)
	}
	if !r.cfg.Clock.Known(ctx) {
		return fault.Refused("too few nodes have told this gateway the time")
	}
	if !r.hasCompiled.Load() { // Until then the other gateways keep the groups.
		r.freshCatalog()
		r.hasCompiled.Store(true)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fleet.Read(began)
	return nil
}

// syncBriefly is sync for a caller that can do with the copy. It does not wait at all while the shard is known to be out of reach.
func (r *Ruler) syncBriefly(ctx context.Context) error {
	if s := r.standing(); s == schedule.Unsynced || s == schedule.Isolated {
		return fault.Refused("the shard that holds the rules does not answer")
	}
	ctx, cancel := context.WithTimeout(ctx, 2*syncEvery)
	defer cancel()
	return r.sync(ctx)
}

func (r *Ruler) keepSynced(ctx context.Context) {
	for ctx.Err() == nil {
		pause := syncEvery
		if err := r.sync(ctx); err != nil {
			r.cfg.Logger.Debug("going on with the gateway's copy of the rules", "err", err)
			pause = schedule.Tick
		}
		select {
		case <-time.After(pulse.Until(pause)):
		case <-r.syncNow:
		case <-ctx.Done():
		}
	}
}

func (r *Ruler) keepBeating(ctx context.Context) {
	for pulse.Sleep(ctx, pulse.Until(schedule.Tick)) {
		if len(r.catalog().groups) > 0 && r.standing() == schedule.Synced {
			_ = r.beat(ctx) // A failure shows as an outage.
		}
	}
}

// beat notes that all shards take writes, unless another gateway has just done so.
func (r *Ruler) beat(ctx context.Context) error {
	if !r.takesWrites() {
		return fault.Refused("some shard takes no writes")
	}
	uptime, version := r.savedUptime()
	now := r.Now()
	if age := now.UnixMilli() - uptime.LastBeat; -clockSlack <= age && age < schedule.BeatEvery {
		return nil
	}
	_, err := r.mirror.Put(ctx, uptimeKey, version, encode(uptime.Beat(now.UnixMilli())), now)
	return err
}

// probeOutage leaves the end of an outage in the mirror, if the cluster takes writes again.
func (r *Ruler) probeOutage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, saveTimeout)
	defer cancel()
	if !r.takesWrites() {
		pulse.Sleep(ctx, 2*schedule.Tick) // for the next probe
	}
	if errors.Is(r.beat(ctx), mirror.ErrLost) {
		_ = r.sync(ctx) // After a failure the outage still counts as under way.
	}
}

type decodedUptime struct {
	version register.Version
	schedule.Uptime
}

func (r *Ruler) savedUptime() (schedule.Uptime, register.Version) {
	reg := r.mirror.Get(uptimeKey)
	d := r.uptimes.Load()
	if d == nil || d.version != reg.Version {
		d = &decodedUptime{version: reg.Version}
		_ = decode(reg.Value, &d.Uptime) // The next beat replaces a record that cannot be read.
		r.uptimes.Store(d)
	}
	uptime := d.Uptime
	uptime.LastBeat = max(uptime.LastBeat, r.catalog().oldest) // Nobody beats while there are no rules.
	return uptime, reg.Version
}

type decodedState struct {
	version register.Version
	*State
	// tooNew says that a later release wrote it. State is empty then, and must not replace the saved one.
	tooNew bool
}

// savedState returns a group's State as the mirror has it. Only the States that this gateway needs are ever decoded.
func (r *Ruler) savedState(key ruleset.Key) *decodedState {
	reg := r.mirror.Get(statePrefix + key.String())
	if cached, ok := r.states.Load(key); ok && cached.(*decodedState).version == reg.Version {
		return cached.(*decodedState)
	}
	d := &decodedState{version: reg.Version, State: &State{}}
	var state State
	err := decode(reg.Value, &state)
	if err == nil && len(state.Parts) > 0 {
		whole, ok := r.joinParts(state.Parts)
		if !ok && r.mirror.Get(reg.Key).Version != reg.Version {
			return r.savedState(key)
		}
		if !ok { // After a loss, a gateway may yet write them back.
			state.Parts = nil
			state.upgrade(key)
			return &decodedState{version: reg.Version, State: &state}
		}
		state = State{}
		err = decode(whole, &state)
	}
	switch {
	case err == nil:
		state.upgrade(key)
		d.State = &state
	case errors.Is(err, wire.ErrVersion):
		r.cfg.Logger.Error("cannot evaluate a group of rules until this gateway is upgraded", "namespace", key.Namespace.Name, "group", key.Name, "err", err)
		d.tooNew = true
	default:
		r.cfg.Logger.Error("cannot read the state of a group of rules, so it starts afresh", "namespace", key.Namespace.Name, "group", key.Name, "err", err)
	}
	r.states.Store(key, d)
	return d
}
