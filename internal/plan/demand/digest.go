package demand

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// maxDashboards is how many users of one shape or summary are named.
const maxDashboards = 5

// Use is a number of requests and who sent them.
type Use struct {
	Requests   int64
	Dashboards []string
}

// Add merges o into u.
func (u *Use) Add(o Use) {
	u.Requests += o.Requests
	for _, d := range o.Dashboards {
		if d != "" && len(u.Dashboards) < maxDashboards && !slices.Contains(u.Dashboards, d) {
			u.Dashboards = append(u.Dashboards, d)
		}
	}
}

// Need is the demand for one summary that the plan lacks, since the gateway last reported it.
type Need struct {
	Key    string // the same for repeats; it starts with the leaf's key
	Leaf   int    // the length of the leaf's key
	Window plan.Window
	Use
	Misses         int64 // the other requests were answered by a summary that suits them badly, or soon will not reach
	Seen           int64 // requests in the last five minutes, even those that a full digest left out
	First, Last    int64 // the oldest and newest end of the requests; if they differ, the range slides
	Series, Groups int64 // the size of the leaf's input and output
	Work           int64 // what the requests would cost on the exact path, in samples
	Lifted         bool  // it stands for many texts that differ in their matchers
	Costly         bool  // one miss is enough
	Proven         bool  // so is one request, since it is a loaded rule or its summary is ceasing to serve it
	Doubtful       bool  // the window slides, and is wanted only if the requests do
}

// Add merges a later report of the same Key into n.
func (n *Need) Add(o *Need) {
	n.Use.Add(o.Use)
	n.Costly = n.Costly || o.Costly
	n.Proven = n.Proven || o.Proven
	n.Doubtful = n.Doubtful && o.Doubtful
	n.Window = Refine(n.Window, o.Window)
	n.Misses = n.Misses + o.Misses
	n.Work = n.Work + o.Work
	n.Seen = max(n.Seen, o.Seen)
	n.First = min(n.First, o.First)
	n.Last = max(n.Last, o.Last)
	n.Series = max(n.Series, o.Series)
	n.Groups = max(n.Groups, o.Groups)
	n.Lifted = n.Lifted || o.Lifted
}

// Verbatim returns the need of a fixed window, for an n whose requests have all been for the same time, or nil unless
// it is for instants with no span. Such a window would stop reaching them within a minute or so, perhaps before the next request can say so.
func (n *Need) Verbatim() *Need {
	if n.Window.Step != 0 || n.Window.Span != 0 {
		return nil
	}
	fixed := *n
	fixed.Window, fixed.Dashboards, fixed.Proven, fixed.Doubtful = fixedWindow(leaf.Instant(n.First)), slices.Clone(n.Dashboards), true, false
	fixed.Key = string(fixed.Window.Append([]byte(n.Key[:n.Leaf])))
	return &fixed
}

// Hit is the use of one summary since the gateway last reported it.
type Hit struct {
	ID plan.ID
	Use
	Work int64 // what the summary has saved the requests, in samples
	Breadth
}

// Breadth is how much of a summary its queries use.
type Breadth struct {
	Variants uint64 // each leaf that narrows the summary sets one bit, by its hash; the summary's own leaf sets all
	Series   int64  // the most that one of them selected
}

// Widen merges o into b.
func (b *Breadth) Widen(o Breadth) {
	b.Variants = b.Variants | o.Variants
	b.Series = max(b.Series, o.Series)
}

// Digest is what one gateway tells the controller each second.
type Digest struct {
	At       int64 // by the gateway's clock; no two of its digests have the same
	Needs    []*Need
	Glimpses []Glimpse
	Hits     []*Hit
	Earlier  []Earlier
}

// Empty reports whether there is nothing to tell.
func (d Digest) Empty() bool { return !d.hasMisses() && len(d.Hits)+len(d.Earlier) == 0 }

func (d Digest) hasMisses() bool { return len(d.Needs)+len(d.Glimpses) > 0 }

// appendMisses encodes what Earlier.Misses decodes.
func (d Digest) appendMisses(b []byte) []byte {
	return appendGlimpses(appendNeeds(b, d.Needs), d.Glimpses)
}

func appendNeeds(b []byte, needs []*Need) []byte {
	b = binary.AppendUvarint(b, uint64(len(needs)))
	for _, n := range needs {
		b = wire.AppendString(b, n.Key)
		for _, flag := range [...]bool{n.Lifted, n.Costly, n.Proven, n.Doubtful} {
			b = wire.AppendBool(b, flag)
		}
		b = n.append(n.Window.Append(b))
		for _, v := range [...]int64{int64(n.Leaf), n.Misses, n.Seen, n.First, n.Last, n.Series, n.Groups, n.Work} {
			b = binary.AppendVarint(b, v)
		}
	}
	return b
}

// Append encodes d.
func (d Digest) Append(b []byte) []byte {
	b = appendEarlier(appendNeeds(binary.AppendVarint(b, d.At), d.Needs), d.Earlier)
	b = binary.AppendUvarint(b, uint64(len(d.Hits)))
	for _, h := range d.Hits {
		b = binary.AppendVarint(h.append(binary.AppendUvarint(b, uint64(h.ID))), h.Work)
		b = binary.AppendVarint(binary.AppendUvarint(b, h.Variants), h.Series)
	}
	return wire.AppendBytes(b, appendGlimpses(nil, d.Glimpses))
}

func readNeeds(r *wire.Reader) (needs []*Need) {
	for i := r.Count(); i > 0 && r.Err() == nil; i-- {
		n := &Need{
			Key: r.String(), Lifted: r.Bool(), Costly: r.Bool(), Proven: r.Bool(), Doubtful: r.Bool(),
			Window: plan.ReadWindow(r), Use: readUse(r), Leaf: int(r.Varint()),
			Misses: r.Varint(), Seen: r.Varint(), First: r.Varint(), Last: r.Varint(), Series: r.Varint(), Groups: r.Varint(), Work: r.Varint(),
		}
		if n.Leaf < 0 || n.Leaf > len(n.Key) {
			r.Failf("a leaf of %d bytes in a key of %d", n.Leaf, len(n.Key))
		}
		needs = append(needs, n)
	}
	return needs
}

// ReadDigest decodes what Digest.Append wrote.
func ReadDigest(r *wire.Reader) Digest {
	d := Digest{At: r.Varint(), Needs: readNeeds(r), Earlier: readEarlier(r)}
	for i := r.Count(); i > 0 && r.Err() == nil; i-- {
		d.Hits = append(d.Hits, &Hit{ID: plan.ID(r.Uvarint()), Use: readUse(r), Work: r.Varint(), Breadth: Breadth{r.Uvarint(), r.Varint()}})
	}
	glimpses := wire.NewReader(r.Bytes())
	d.Glimpses = readGlimpses(glimpses)
	r.Fail(glimpses.Err())
	return d
}

func (u Use) append(b []byte) []byte {
	return wire.AppendStrings(binary.AppendVarint(b, u.Requests), u.Dashboards)
}

func readUse(r *wire.Reader) Use { return Use{Requests: r.Varint(), Dashboards: r.Strings()} }
