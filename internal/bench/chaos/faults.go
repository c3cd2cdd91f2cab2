package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// harm says what a fault may cost. No fault may cost a right answer.
type harm int

const (
	timeOnly   harm = iota // no query may fail
	oneGateway             // queries to the victim may fail
	outage                 // any query may fail
	overload               // the same, but no shard may change hands
)

// fault is one kind of trouble. Members that inject leaves stopped are started after it.
type fault struct {
	name   string
	role   string // of the victim
	harm   harm
	inject func(*scene, context.Context) error
}

// leader, as a role, is the controller that leads.
const leader = "leader"

func faults() []fault {
	both := func(c *cut) { c.deaf, c.mute = true, true }
	deaf := func(c *cut) { c.deaf = true }
	mute := func(c *cut) { c.mute = true }
	return []fault{
		{"kill-node", node, timeOnly, (*scene).kill},
		{"kill-controller", leader, timeOnly, (*scene).kill},
		{"kill-gateway", gateway, oneGateway, (*scene).kill},
		{"restart-node", node, timeOnly, stopped(func(*scene) error { return nil })},
		{"kill-zone", node, timeOnly, (*scene).killZone},
		{"kill-two", node, outage, (*scene).killTwo},
		{"kill-all", node, outage, killRoles()},
		{"kill-all-and-tear", node, outage, (*scene).killAllAndTear},
		{"kill-controllers", leader, timeOnly, killRoles(controller)},
		{"restart-alone", node, outage, (*scene).restartAlone},
		{"pause-node", node, timeOnly, (*scene).pause},
		{"pause-controller", leader, timeOnly, (*scene).pause},
		{"pause-gateway", gateway, oneGateway, (*scene).pause},
		{"empty-node", node, timeOnly, stopped((*scene).wipe)},
		{"empty-controller", leader, timeOnly, stopped((*scene).wipe)},
		{"old-node", node, timeOnly, (*scene).oldDisk},
		{"old-controller", leader, timeOnly, (*scene).oldDisk},
		{"old-controllers", leader, timeOnly, func(s *scene, ctx context.Context) error { return s.rollBack(ctx, s.all(controller)...) }},
		{"old-gateway", gateway, oneGateway, (*scene).oldDisk},
		{"torn-log", node, timeOnly, stopped(func(s *scene) error { return tearTail(s.rng, s.files("log/*")) })},
		{"flip-log", node, timeOnly, stopped(flip("log/*", 1))},
		{"flip-checkpoint", node, timeOnly, stopped(flip("shards/*/checkpoint", 8))},
		{"flip-state", node, timeOnly, stopped(flip("*", 8))},
		{"flip-block", node, timeOnly, (*scene).flipBlock},
		{"full-node", node, timeOnly, (*scene).fullDisk},
		{"full-controller", leader, timeOnly, (*scene).fullDisk},
		{"cut-node", node, timeOnly, partition(both)},
		{"deaf-node", node, timeOnly, partition(deaf)},
		{"mute-node", node, timeOnly, partition(mute)},
		{"slow-node", node, timeOnly, partition(func(c *cut) { c.delay = 300 * time.Millisecond })},
		{"cut-controller", leader, timeOnly, partition(both)},
		{"deaf-controller", leader, timeOnly, partition(deaf)},
		{"cut-gateway", gateway, oneGateway, partition(both)},
		{"split", node, outage, (*scene).split},
		{"lose-node", node, timeOnly, (*scene).loseNode},
		{"add-node", node, timeOnly, (*scene).addNode},
		{"decommission", node, timeOnly, (*scene).decommission},
		{"replace-controller", leader, timeOnly, (*scene).replaceController},
		{"rolling-restart", node, oneGateway, (*scene).rollingRestart},
		{"flurry", node, outage, (*scene).flurry},
		{"empty-in-flurry", node, outage, inFlurry(stopped((*scene).wipe))},
		{"old-in-flurry", node, outage, inFlurry((*scene).oldDisk)},
		{"add-in-flurry", node, outage, inFlurry((*scene).addNode)},
		{"lose-in-flurry", node, outage, inFlurry((*scene).loseNode)},
	}
}

// scene is one fault in progress.
type scene struct {
	*fleet
	rng     *rand.Rand
	victim  *member
	episode *Episode
	holdFor time.Duration
	cut     *cut // in force
	// whenWhole, if inject sets it, runs once the cluster has recovered.
	whenWhole func(context.Context) error
}

func (s *scene) hold(ctx context.Context) error {
	client.SleepUntil(ctx, time.Now().Add(s.holdFor))
	return ctx.Err()
}

func (s *scene) files(pattern string) string { return filepath.Join(s.victim.dir, pattern) }

func (s *scene) wipe() error { return os.RemoveAll(s.victim.dir) }

// another returns a member with a role that is not the victim, and names it in the episode.
func (s *scene) another(role string) *member {
	others := slices.DeleteFunc(s.all(role), func(m *member) bool { return m == s.victim })
	m := others[s.rng.IntN(len(others))]
	s.episode.Victims = append(s.episode.Victims, m.id)
	return m
}

func (s *scene) kill(ctx context.Context) error {
	stop(syscall.SIGKILL, s.victim)
	return s.hold(ctx)
}

func (s *scene) killZone(ctx context.Context) error {
	s.episode.Victims = []string{"zone " + s.victim.zone}
	stop(syscall.SIGKILL, s.zone()...)
	return s.hold(ctx)
}

// killTwo kills a second node during the failover from the first, or just after it.
func (s *scene) killTwo(ctx context.Context) error {
	stop(syscall.SIGKILL, s.victim)
	client.SleepUntil(ctx, time.Now().Add(time.Duration(s.rng.Int64N(int64(4*time.Second)))))
	stop(syscall.SIGKILL, s.another(node))
	return s.hold(ctx)
}

func killRoles(roles ...string) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		s.episode.Victims = nil
		stop(syscall.SIGKILL, s.all(roles...)...)
		return s.hold(ctx)
	}
}

// killAllAndTear leaves no trusted copy, and one of those that compare logs has lost acknowledged entries.
func (s *scene) killAllAndTear(context.Context) error {
	stop(syscall.SIGKILL, s.all()...)
	return tearTail(s.rng, s.files("log/*"))
}

// restartAlone restarts a node and a gateway while every controller is down.
func (s *scene) restartAlone(ctx context.Context) error {
	g := s.another(gateway)
	stop(syscall.SIGKILL, append(s.all(controller), s.victim, g)...)
	return errors.Join(s.start(s.victim), s.start(g), s.hold(ctx))
}

func (s *scene) pause(ctx context.Context) error {
	s.victim.signal(syscall.SIGSTOP)
	defer s.victim.signal(syscall.SIGCONT)
	return s.hold(ctx)
}

// stopped kills the victim and changes its disk. It restarts at once, before its peers have given it up.
func stopped(change func(*scene) error) func(*scene, context.Context) error {
	return func(s *scene, _ context.Context) error {
		stop(syscall.SIGKILL, s.victim)
		return change(s)
	}
}

func flip(pattern string, files int) func(*scene) error {
	return func(s *scene) error { return flips{}.flip(s.rng, s.files(pattern), files) }
}

// flipBlock damages files of samples under the running node. Then it restarts the node, whose scrub must find what no
// read has, and waits for the repairs.
func (s *scene) flipBlock(ctx context.Context) error {
	done := flips{}
	err := await(ctx, func(context.Context) error { return done.flip(s.rng, s.files("shards/*/*.seg"), 8) })
	if err := errors.Join(err, s.hold(ctx)); err != nil {
		return err
	}
	stop(syscall.SIGKILL, s.victim)
	return errors.Join(s.start(s.victim), await(ctx, done.repaired))
}

func (s *scene) oldDisk(ctx context.Context) error { return s.rollBack(ctx, s.victim) }

// rollBack copies members' disks, lets them run on, and then kills them and puts the copies back.
func (s *scene) rollBack(ctx context.Context, members ...*member) (err error) {
	for _, m := range members {
		m.signal(syscall.SIGSTOP)
		err = errors.Join(err, await(ctx, func(context.Context) error { // a file may go before the signal has arrived
			return errors.Join(os.RemoveAll(m.dir+".old"), os.CopyFS(m.dir+".old", os.DirFS(m.dir)))
		}))
		m.signal(syscall.SIGCONT)
	}
	if err := errors.Join(err, s.hold(ctx)); err != nil {
		return err
	}
	stop(syscall.SIGKILL, members...)
	for _, m := range members {
		err = errors.Join(err, os.RemoveAll(m.dir), os.Rename(m.dir+".old", m.dir))
	}
	return err
}

func (s *scene) fullDisk(ctx context.Context) error {
	p := s.victim.current.Load()
	p.expected.Store(s.victim.role == controller) // Raft stops a member that cannot save its term
	defer p.expected.Store(false)
	if err := errors.Join(fillDisk(s.victim.pid(), true), s.hold(ctx)); err != nil || !s.victim.running() {
		return err
	}
	return fillDisk(s.victim.pid(), false)
}

func partition(shape func(*cut)) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		c := &cut{side: []*member{s.victim}}
		shape(c)
		return s.impose(ctx, c)
	}
}

// split leaves a node with a gateway and a controller, so that clients can still ask it for what it no longer knows.
func (s *scene) split(ctx context.Context) error {
	return s.impose(ctx, &cut{side: []*member{s.victim, s.another(gateway), s.another(controller)}, deaf: true, mute: true})
}

func (s *scene) impose(ctx context.Context, c *cut) error {
	s.recut(c)
	defer s.recut(nil)
	return s.hold(ctx)
}

// recut ends the scene's current cut, and begins the next unless it is nil.
func (s *scene) recut(next *cut) {
	s.network.replace(s.cut, next)
	s.cut = next
}

// flurry kills, pauses and cuts off any members at random moments, and never waits for a recovery.
func (s *scene) flurry(ctx context.Context) (err error) {
	members := s.all()
	resume := func() {
		for _, m := range members {
			m.signal(syscall.SIGCONT)
		}
	}
	defer resume()
	defer s.recut(nil)
	for range 20 {
		switch m := members[s.rng.IntN(len(members))]; s.rng.IntN(8) {
		case 0, 1, 2:
			stop(syscall.SIGKILL, m)
			err = errors.Join(err, s.start(m))
		case 3:
			m.signal(syscall.SIGSTOP)
		case 4:
			resume()
		case 5:
			s.recut(nil)
		default:
			way := s.rng.IntN(3)
			s.recut(&cut{side: []*member{m, members[s.rng.IntN(len(members))]}, deaf: way != 0, mute: way != 1})
		}
		client.SleepUntil(ctx, time.Now().Add(time.Duration(s.rng.Int64N(1+int64(s.cfg.Hold/4)))))
	}
	return err
}

// inFlurry follows a fault with a flurry, while the cluster is still dealing with it.
func inFlurry(first func(*scene, context.Context) error) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		if err := errors.Join(first(s, ctx), s.startStopped()); err != nil {
			return err
		}
		return s.flurry(ctx)
	}
}

// spare makes sure that the victim's zone has another node.
func (s *scene) spare(ctx context.Context) error {
	for !slices.ContainsFunc(s.all(node), func(m *member) bool { return m != s.victim && m.zone == s.victim.zone }) {
		if _, err := s.add(ctx, node); err != nil {
			return err
		}
	}
	return errors.Join(s.startStopped(), await(ctx, s.whole))
}

func (s *scene) loseNode(ctx context.Context) error {
	return errors.Join(s.spare(ctx), s.destroy(s.victim))
}

func (s *scene) addNode(ctx context.Context) error {
	m, err := s.add(ctx, node)
	if err == nil {
		s.episode.Victims = []string{m.id}
	}
	return err
}

func (s *scene) decommission(ctx context.Context) error {
	if err := s.beginDecommission(ctx); err != nil {
		return err
	}
	return s.awaitDeparture(ctx)
}

func (s *scene) beginDecommission(ctx context.Context) error {
	if err := s.spare(ctx); err != nil {
		return err
	}
	s.victim.leaving.Store(true)
	return s.fleet.decommission(ctx, s.victim)
}

func (s *scene) awaitDeparture(ctx context.Context) error {
	return errors.Join(await(ctx, func(context.Context) error {
		if s.victim.running() {
			return fmt.Errorf("%s has not left", s.victim.id)
		}
		return nil
	}), s.destroy(s.victim))
}

// replaceController gives the seat of a destroyed controller to one with another name and address.
func (s *scene) replaceController(ctx context.Context) error {
	if err := errors.Join(s.destroy(s.victim), s.fleet.decommission(ctx, s.victim)); err != nil {
		return err
	}
	_, err := s.add(ctx, controller)
	return err
}

// rollingRestart stops each member in turn, as soon as the one before says that it is ready.
func (s *scene) rollingRestart(ctx context.Context) error {
	s.episode.Victims = nil
	for _, m := range s.all() {
		began := time.Now()
		stop(syscall.SIGTERM, m)
		if err := errors.Join(s.start(m), await(ctx, s.ready)); err != nil {
			return err
		}
		s.episode.absent = append(s.episode.absent, absence{m.id, span{began, time.Now()}})
	}
	return nil
}
