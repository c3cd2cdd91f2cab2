package ruler

import (
	"sync"
	"time"
)

const (
	// A rule whose alerts take up to smallRuleBytes may pass the budget by a quarter. That is about 200 alerts.
	smallRuleBytes = 128 << 10
	// peerAlertsFor is how long a silent gateway's alerts count. By then others have taken its groups.
	peerAlertsFor = 10 * time.Second
)

// alertBudget bounds the memory of active and lately resolved alerts. It counts those of the whole cluster, since any gateway may
// have to list them all, or take them all over.
type alertBudget struct {
	limit int64

	mu    sync.Mutex
	used  int64
	peers map[string]peerAlerts
}

type peerAlerts struct {
	bytes   int64
	heardAt time.Duration
}

// alertAccount is what the rules of one group have been charged, by their IDs. The budget's lock guards it.
type alertAccount map[uint64]int64

// newAlertBudget leaves room for the copies that evaluating and saving make.
func newAlertBudget(memory int64) *alertBudget {
	return &alertBudget{limit: memory / 16, peers: map[string]peerAlerts{}}
}

func (b *alertBudget) reserve(account alertAccount, rule uint64, bytes int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	limit := b.limit
	if account[rule]+bytes <= smallRuleBytes {
		limit += limit / 4
	}
	if b.used+bytes > limit {
		return false
	}
	b.used += bytes
	account[rule] += bytes
	return true
}

// settle charges an account for exactly what a State holds, whether that fits or not.
func (b *alertBudget) settle(account alertAccount, s *State) {
	held := s.alertBytes()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, bytes := range account {
		b.used -= bytes
	}
	clear(account)
	for rule, bytes := range held {
		b.used += bytes
		account[rule] = bytes
	}
}

func (s *State) alertBytes() map[uint64]int64 {
	held := map[uint64]int64{}
	for id, rule := range s.Rules {
		for _, a := range rule.Alerts {
			held[id] += a.Bytes()
		}
		for _, b := range rule.Bookmarks {
			for _, a := range b.From.Alerts {
				held[id] += a.Bytes()
			}
		}
		for _, d := range rule.Dropped {
			for _, a := range d.Alerts {
				held[id] += a.Bytes()
			}
		}
		if rule.Replay == nil {
			continue
		}
		for _, a := range rule.Replay.Alerts {
			held[id] += a.Bytes()
		}
	}
	for _, n := range s.Resolved {
		held[n.Rule] += n.Bytes()
	}
	for _, e := range s.Earlier {
		held[e.Rule] += e.Bytes()
	}
	return held
}

func (b *alertBudget) heard(now time.Duration, peer string, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used += bytes - b.peers[peer].bytes
	b.peers[peer] = peerAlerts{bytes, now}
}

func (b *alertBudget) forgetSilent(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for id, p := range b.peers {
		if now-p.heardAt > peerAlertsFor {
			b.used -= p.bytes
			delete(b.peers, id)
		}
	}
}

// own returns what this gateway's groups use.
func (b *alertBudget) own() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	own := b.used
	for _, p := range b.peers {
		own -= p.bytes
	}
	return own
}
