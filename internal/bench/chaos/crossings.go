package chaos

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
)

// crossings are faults that are partial, or that meet an operator's action. They come only when named.
func crossings() []fault {
	return []fault{
		{"cut-link", node, timeOnly, (*scene).cutLink},
		{"cut-gateway-link", node, timeOnly, cutFromAnother(gateway)},
		{"cut-node-link", node, timeOnly, cutFromAnother(node)},
		{"reset-node", node, timeOnly, partition(func(c *cut) { c.resets = true })},
		{"stop-node", node, timeOnly, (*scene).stopCleanly},
		{"move-node", node, timeOnly, (*scene).moveNode},
		{"swap-nodes", node, outage, (*scene).swapNodes},
		{"deaf-zone", node, timeOnly, (*scene).deafZone},
		{"dead-disk", node, timeOnly, (*scene).deadDisk},
		{"unmounted", node, outage, (*scene).unmounted},
		{"kill-zone-in-move", node, timeOnly, (*scene).killZoneInMove},
		{"kill-all-in-decommission", node, outage, inDecommission(killRoles())},
		{"split-in-decommission", node, outage, inDecommission((*scene).split)},
	}
}

func (s *scene) zone() []*member {
	return slices.DeleteFunc(s.all(node), func(m *member) bool { return m.zone != s.victim.zone })
}

// cutLink cuts a node off from the leading controller alone.
func (s *scene) cutLink(ctx context.Context) error {
	st, err := s.status(ctx)
	if err != nil {
		return err
	}
	leading := slices.DeleteFunc(s.all(controller), func(m *member) bool { return m.id != st.Leader })
	return s.impose(ctx, &cut{side: []*member{s.victim}, from: &cut{side: leading}, deaf: true, mute: true})
}

// cutFromAnother cuts the victim's link to one member of a role, in one direction or both.
func cutFromAnother(role string) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		way := s.rng.IntN(3)
		return s.impose(ctx, &cut{side: []*member{s.victim}, from: &cut{side: []*member{s.another(role)}}, deaf: way != 0, mute: way != 1})
	}
}

func (s *scene) stopCleanly(ctx context.Context) error {
	stop(syscall.SIGTERM, s.victim)
	return s.hold(ctx)
}

// moveNode restarts a node at a new address.
func (s *scene) moveNode(ctx context.Context) error {
	stop(syscall.SIGKILL, s.victim)
	address, err := newProxy(ctx, s.victim, &s.network)
	if err == nil {
		s.victim.cluster = address
	}
	return err
}

// swapNodes restarts two nodes, each at the other's address.
func (s *scene) swapNodes(context.Context) error {
	a, b := s.victim, s.another(node)
	stop(syscall.SIGKILL, a, b)
	a.cluster, b.cluster = b.cluster, a.cluster
	a.cluster.owner.Store(a)
	b.cluster.owner.Store(b)
	return nil
}

func (s *scene) deafZone(ctx context.Context) error {
	s.episode.Victims = []string{"zone " + s.victim.zone}
	return s.impose(ctx, &cut{side: s.zone(), deaf: true})
}

// deadDisk fails a running node's writes for good. Its shards must be rebuilt elsewhere before it is taken away.
func (s *scene) deadDisk(ctx context.Context) error {
	if err := errors.Join(s.spare(ctx), fillDisk(s.victim.pid(), true)); err != nil {
		return err
	}
	rebuilt := await(ctx, func(ctx context.Context) error {
		st, err := s.status(ctx)
		if err == nil && slices.ContainsFunc(st.Shards, func(sh shard) bool { return slices.Contains(sh.Replicas, s.victim.id) }) {
			return errors.New("the node with a dead disk still has shards")
		}
		return err
	})
	return errors.Join(rebuilt, s.destroy(s.victim))
}

// unmounted starts every node once without its volume.
func (s *scene) unmounted(ctx context.Context) (err error) {
	s.episode.Victims = nil
	nodes := s.all(node)
	stop(syscall.SIGKILL, nodes...)
	for _, m := range nodes {
		err = errors.Join(err, os.Rename(m.dir, m.dir+".volume"))
	}
	err = errors.Join(err, s.startStopped(), s.hold(ctx))
	stop(syscall.SIGKILL, nodes...)
	for _, m := range nodes {
		err = errors.Join(err, os.RemoveAll(m.dir), os.Rename(m.dir+".volume", m.dir))
	}
	return err
}

// killZoneInMove kills a zone just as shards begin to move to a new node.
func (s *scene) killZoneInMove(ctx context.Context) error {
	if _, err := s.add(ctx, node); err != nil {
		return err
	}
	return errors.Join(s.startStopped(), await(ctx, func(ctx context.Context) error {
		st, err := s.status(ctx)
		if err == nil && !slices.ContainsFunc(st.Shards, func(sh shard) bool { return len(sh.Target) > 0 }) {
			return errors.New("no shard moves to the new node")
		}
		return err
	}), s.killZone(ctx))
}

// inDecommission strikes while the victim is leaving. It must leave all the same.
func inDecommission(strike func(*scene, context.Context) error) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		if err := s.beginDecommission(ctx); err != nil {
			return err
		}
		if err := errors.Join(strike(s, ctx), s.startStopped()); err != nil {
			return err
		}
		return s.awaitDeparture(ctx)
	}
}
