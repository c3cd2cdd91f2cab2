package cluster

import (
	"cmp"
	"fmt"
	"slices"
)

// Bucket is the object storage into which a cluster saves itself.
type Bucket struct {
	URL string `json:"url,omitempty"`
	// LocalRetention is how long samples stay on the nodes too, in milliseconds. 0 is for ever.
	LocalRetention int64 `json:"local_retention_ms,omitempty"`
	// Needed says that LocalRetention has been set at some time, so the bucket may have the only copy of some samples.
	Needed bool `json:"needed,omitempty"`
}

// The values of a controller's flags that turn a setting off. A flag that is left out changes nothing.
const (
	NoBucket         = "none"
	NoLocalRetention = -1
)

// agreedFlag returns the value that the controllers have for a flag, up or down. It is zero if none has one, or if two differ.
func agreedFlag[V comparable](m *Map, flag func(Member) V) (agreed V) {
	var none V
	for _, mb := range m.Members {
		v := flag(mb)
		if v != none && agreed != none && v != agreed {
			return none
		}
		agreed = cmp.Or(agreed, v)
	}
	return agreed
}

// SettleBucket follows the controllers' flags where they agree, and opens a cluster again whose restore has never begun.
func (m *Map) SettleBucket() {
	b, former := &m.Bucket, m.Bucket.URL
	url := agreedFlag(m, func(mb Member) string { return mb.BucketFlag })
	if url != NoBucket {
		b.URL = cmp.Or(url, b.URL)
	} else if !b.Needed {
		b.URL = ""
	}
	if b.URL != former {
		m.BucketFolder = ""
		m.rememberBuckets(former)
	}
	local := agreedFlag(m, func(mb Member) int64 { return mb.LocalRetentionFlag })
	if local != 0 && b.URL != "" {
		b.LocalRetention = max(local, 0)
		b.Needed = b.Needed || local > 0
	}
	if b.URL != "" {
		m.rememberBallots(m.Ballot)
	}
	if m.Restore.Closed() && m.Clock > m.Restore.ClosedUntil {
		m.Restore = Restore{}
	}
}

const keptBuckets = 16

// rememberBuckets adds to FormerBuckets, and takes the present one out.
func (m *Map) rememberBuckets(urls ...string) {
	if !m.Bucket.Needed {
		return
	}
	var all []string
	for _, url := range slices.Concat(m.FormerBuckets, urls) {
		if url != "" && url != m.Bucket.URL && !slices.Contains(all, url) {
			all = append(all, url)
		}
	}
	m.FormerBuckets = all[max(0, len(all)-keptBuckets):]
}

// BucketMayMove reports whether a controller names another bucket than the one in use. The cluster may then be about to move to
// that copy, which would lack whatever left the nodes meanwhile.
func (m *Map) BucketMayMove() bool {
	for _, mb := range m.Members {
		if !slices.Contains([]string{"", NoBucket, m.Bucket.URL}, mb.BucketFlag) {
			return true
		}
	}
	return false
}

func (m *Map) ignoredBucketFlags(c Member) (sentences []string) {
	switch {
	case c.BucketFlag == "" || c.BucketFlag == cmp.Or(m.Bucket.URL, NoBucket):
	case c.BucketFlag == NoBucket && m.Bucket.Needed:
		sentences = append(sentences, fmt.Sprintf("The --bucket of %s, none, has no effect: old samples may be only in the bucket.", c.ID))
	default:
		sentences = append(sentences, fmt.Sprintf("The --bucket of %s, %s, has no effect while another controller's differs.", c.ID, c.BucketFlag))
	}
	if c.LocalRetentionFlag != 0 && max(c.LocalRetentionFlag, 0) != m.Bucket.LocalRetention {
		sentences = append(sentences, fmt.Sprintf("The --local-retention of %s has no effect without a bucket, or while another controller's differs.", c.ID))
	}
	return sentences
}

// A cluster whose folders are all put back uses its epochs a second time, while the bucket still has their first use. Ballots
// have random bits, so they tell the two apart.
const keptBallots = 32

func (m *Map) rememberBallots(ballots ...Ballot) {
	for _, b := range ballots {
		if !m.HasHad(b) {
			all := append(slices.Clone(m.Ballots), b)
			slices.Sort(all)
			m.Ballots = all[max(0, len(all)-keptBallots):]
		}
	}
}

// HasHad reports whether a ballot is known to be in the map's past.
func (m *Map) HasHad(b Ballot) bool { return slices.Contains(m.Ballots, b) }

// NeverHad reports whether a ballot is known not to be. Of a very old one, neither is known.
func (m *Map) NeverHad(b Ballot) bool {
	return !m.HasHad(b) && len(m.Ballots) > 0 && b.Count() >= m.Ballots[0].Count()
}
