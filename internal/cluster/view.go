package cluster

import (
	"encoding/json"
	"slices"

	"harborline.example/tidemark/internal/wire"
)

// View says who serves a shard under one epoch. Nodes propose views, and the controller only compares and sets them.
type View struct {
	Unknown wire.Unknown `json:"-"` // see JSON

	Epoch   uint32 `json:"epoch"` // 0: the shard has never been led, so nothing has been acknowledged
	Primary ID     `json:"primary,omitempty"`
	InSync  []ID   `json:"in_sync,omitempty"` // includes Primary; no write is acknowledged until each of them has it

	// Tokens is parallel to InSync, and names the copy that was seen to be whole. A replica changes its token whenever
	// it may have lost data, as at every restart, so a member with another token is waited for but not trusted.
	Tokens []uint64 `json:"tokens,omitempty"`
	// Dropped are the former members that may still hold read leases.
	Dropped IDs `json:"dropped,omitempty"`
	// Slack is how many more members may be dropped together before something commits under this view.
	Slack int `json:"slack,omitempty"`
	// Cut is the Minority of the view from which all of Dropped went at once, if that had committed and no member has come or
	// gone since. They need as many leases, so as they learn that they are out, others may be dropped in their place.
	Cut int `json:"cut,omitempty"`
	// Zones lists the members of each zone that may be dropped whole, beyond the Slack, before something commits under a view
	// that has grown. Both that view and the committed one before it could drop them, and no other member has been dropped since.
	Zones []IDs `json:"zones!,omitempty"`
	// Base has committed, and the controller raises it within an epoch too. A log that ends before it has lost data.
	Base Position `json:"base,omitzero"`
	// Fresh says that no write that must be kept has been logged yet, nor will be under this view. Otherwise an empty log has lost data.
	Fresh bool `json:"fresh,omitempty"`
	// LastFresh is the epoch of the last view that was, or that an operator gave up. No entry up to it is waited for.
	LastFresh uint32 `json:"last_fresh,omitempty"`
	// Resumed is the end of the log from which the shard went on after a loss, until the deletions that came later have been done again.
	Resumed Position `json:"resumed,omitzero"`
	// Seed is set only in the first view of a restore.
	Seed *Seed `json:"seed,omitempty"`
	// Fallback is what the members of a view that GivesUp load instead of the bucket's head, which is damaged.
	Fallback *Seed `json:"fallback!,omitempty"`
	// Prior is the members of the last view that the proposer knew to have opened, unless they are those of InSync.
	Prior []ID `json:"prior,omitempty"`
	// Twins are two members of one zone that have not granted each other leases since one of them joined. If they are
	// Parting, they do once this view has opened.
	Twins   IDs  `json:"twins,omitempty"`
	Parting bool `json:"parting,omitempty"`
	// Tiebreak is that of a view of two. Its successors keep it until one has committed, or has dropped one of the two.
	// Only the controller reads or sets it.
	Tiebreak *Tiebreak `json:"tiebreak!,omitempty"`
	// Ballot is the count of the ballot that accepted it. Only the controller reads or sets it.
	Ballot uint32 `json:"reign,omitempty"`
}

// Minority is how many of a view's members can be dropped at once. As many grant each read lease, so that those who are
// dropped cannot keep each other's alive.
func Minority(members int) int { return max(1, (members-1)/2) }

// OnlyTwins reports whether some members are all twins, which can be dropped together although they are no Minority.
func (v *View) OnlyTwins(ids []ID) bool {
	return !v.Parting && v.Twins.HasAll(ids)
}

// InOneZone reports whether one of Zones has all of some members.
func (v *View) InOneZone(ids []ID) bool {
	return slices.ContainsFunc(v.Zones, func(zone IDs) bool { return zone.HasAll(ids) })
}

// Quorate reports whether those of some members that are present include one of any set that could go on without the
// rest. The members are the view's, or those of an earlier one that it names.
func (v *View) Quorate(members []ID, present func(ID) bool) bool {
	absent := slices.DeleteFunc(slices.Clone(members), present)
	areMinority := len(members) > 2 && len(absent) <= Minority(len(members))
	areTwins := len(members) == 4 && v.Twins.HasAll(absent) && (!v.Parting || v.InOneZone(absent))
	return len(absent) == 0 || areMinority || areTwins
}

// IDs is a list of members. In JSON a list of one is a plain string.
type IDs []ID

// Has reports whether a member is listed.
func (l IDs) Has(id ID) bool { return slices.Contains(l, id) }

// HasAll reports whether some members are all listed.
func (l IDs) HasAll(ids []ID) bool {
	return !slices.ContainsFunc(ids, func(id ID) bool { return !l.Has(id) })
}

// MarshalJSON implements json.Marshaler.
func (l IDs) MarshalJSON() ([]byte, error) {
	if len(l) == 1 {
		return json.Marshal(l[0])
	}
	return json.Marshal([]ID(l))
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *IDs) UnmarshalJSON(data []byte) error {
	if len(data) > 0 && data[0] == '"' {
		*l = make(IDs, 1)
		return json.Unmarshal(data, &(*l)[0])
	}
	return json.Unmarshal(data, (*[]ID)(l))
}

// PriorMembers returns Prior, or what it stands for.
func (v *View) PriorMembers() []ID {
	if v.Prior == nil {
		return v.InSync
	}
	return v.Prior
}

// Has reports whether a node is in the in-sync set.
func (v *View) Has(id ID) bool { return slices.Contains(v.InSync, id) }

// Token returns a member's token, or 0.
func (v *View) Token(id ID) uint64 {
	if i := slices.Index(v.InSync, id); i >= 0 && i < len(v.Tokens) {
		return v.Tokens[i]
	}
	return 0
}

// Proposal is accepted only if View.Epoch is one above the shard's current epoch. The controller may store it under a
// higher epoch, to pass over numbers that a lost view could have.
type Proposal struct {
	Shard ShardID `json:"shard"`
	View  View    `json:"view"`
	// Resumes is where the proposer's log ends, if every member has restarted and the shard is to go on from that.
	Resumes *Position `json:"resumes,omitempty"`
	// Witnessed is the latest epoch in which a gateway saw the shard commit. Only the controller sets it, for a view that GivesUp.
	// That is stored under a higher epoch, since Forgets would bar all views after it otherwise.
	Witnessed uint32 `json:"-"`
}

// RaiseBase records that a position has committed. A shard with one copy has no better disk to wait for, so it records none.
func (v *View) RaiseBase(committed Position) {
	if len(v.InSync) > 1 && v.LastFresh < committed.Epoch && committed.Epoch <= v.Epoch && committed.Compare(v.Base) > 0 {
		v.Base = committed
	}
	if v.Tiebreak != nil && v.Tiebreak.Outlived(v.Base) {
		v.Tiebreak = nil
	}
}

// Loses reports whether a proposal would resume a shard without something that has committed, and must be refused.
func (m *Map) Loses(p Proposal) bool {
	return p.Resumes != nil && p.Resumes.Compare(m.Shards[p.Shard].View.Base) < 0
}

// Forgets reports whether a proposal would go on without a write that was acknowledged at a position: it changes a view
// that the write's had already replaced, or resumes from a log that ends before it. One copy has no better disk to wait for.
func (p Proposal) Forgets(acked Position) bool {
	return acked.Epoch >= p.View.Epoch || (acked.Epoch > p.View.LastFresh && p.Resumes != nil && len(p.View.InSync) > 1 && p.Resumes.Compare(acked) < 0)
}

// Thins reports whether a proposal would take a shard down to one copy, although the cluster now keeps more. Its
// proposer had an older map, and it must be refused.
func (m *Map) Thins(p Proposal) bool {
	return len(p.View.InSync) < min(2, m.Copies, len(m.Shards[p.Shard].View.InSync))
}
