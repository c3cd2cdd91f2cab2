package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/backup/tsblock"
)

// A group is cut into slices of its series. A lane reads one at a time, and a run that resumes passes over those that are stored.
// Their number is a power of two that depends only on the blocks.
const (
	// A group has up to usualSlices, if each then has leastSliceSamples. That keeps all lanes busy until near its end.
	// One of several blocks has fewer, down to importLanes, since each cut is a search in each block.
	usualSlices, leastSliceSamples = 1024, 100_000
	// It has up to mostSlices if they would otherwise have over mostSliceSamples. That bounds what a failure costs.
	mostSlices, mostSliceSamples = 4096, 16 << 20
	// importLanes is how many slices are read at once. Fewer have a write in flight: see window.
	importLanes = 128
	opensAtOnce = 16
)

// group is the blocks of one Prometheus that share times.
type group struct {
	blocks []Block
	extra  labels.Labels
	ledger *ledger
	slices int
	key    string // in the ledger

	opening  sync.Once
	opened   tsblock.Group
	failure  error
	releases []func()
}

func newGroup(blocks []Block, extra labels.Labels, l *ledger) *group {
	var samples uint64
	hash := sha256.New()
	for _, b := range blocks {
		samples += b.Stats.NumSamples
		fmt.Fprintln(hash, b.ULID, b.Stats.NumSamples, b.Stats.NumSeries)
	}
	usual := uint64(max(usualSlices/len(blocks), importLanes))
	slices := max(min(samples/leastSliceSamples, usual), min(samples/mostSliceSamples, mostSlices), 1)
	g := &group{blocks: blocks, extra: extra, ledger: l, slices: 1 << (bits.Len64(slices) - 1)}
	fmt.Fprintln(hash, g.slices)
	g.key = hex.EncodeToString(hash.Sum(nil)[:12])
	return g
}

func (g *group) part() part {
	p := part{span: Span{g.blocks[0].MinTime, math.MinInt64}, external: g.extra, lanes: min(g.slices, importLanes), begin: g.begin}
	for _, b := range g.blocks {
		p.span.To = max(p.span.To, b.MaxTime)
	}
	p.stored, p.resumed = g.ledger.stored(g.key)
	return p
}

// open reads the blocks' indexes when the first lane needs them. A group that is stored already is not opened.
func (g *group) open(ctx context.Context) (tsblock.Group, error) {
	g.opening.Do(func() {
		g.opened = make(tsblock.Group, len(g.blocks))
		g.releases = make([]func(), len(g.blocks))
		var all errgroup.Group
		all.SetLimit(opensAtOnce)
		for i, b := range g.blocks {
			all.Go(func() (err error) {
				g.opened[i], g.releases[i], err = b.open(ctx)
				return err
			})
		}
		g.failure = all.Wait()
	})
	return g.opened, g.failure
}

func (g *group) close() {
	for _, release := range g.releases {
		if release != nil {
			release()
		}
	}
}

// begin deals the slices out so that those in progress lie far apart. Neighbours have the same metrics, and so load the same few shards.
func (g *group) begin(withStored bool) filler {
	var dealt atomic.Uint64
	return func(ctx context.Context, to sink) error {
		for turn := dealt.Add(1) - 1; turn < uint64(g.slices); turn = dealt.Add(1) - 1 {
			number := int(bits.Reverse64(turn) >> (64 - bits.TrailingZeros(uint(g.slices))))
			if !withStored && g.ledger.has(g.key, number) {
				continue
			}
			if err := g.readSlice(ctx, number, to); err != nil {
				return err
			}
		}
		return nil
	}
}

func (g *group) readSlice(ctx context.Context, number int, to sink) error {
	opened, err := g.open(ctx)
	if err != nil {
		return err
	}
	list := g.ledger.begin(g.key, number)
	labeller := newLabeller(g.extra)
	all := tsblock.Selection{From: math.MinInt64, To: math.MaxInt64, Choose: func(own labels.Labels) (labels.Labels, bool) {
		lset := labeller.complete(own)
		return lset, to.wants(lset)
	}}
	if err := opened.Read(ctx, tsblock.Slice{Number: number, Count: g.slices}, all, unpadder{to}.Add); err != nil {
		return err
	}
	outcome, err := to.settle()
	if err == nil && outcome.Stored > 0 && outcome.Rejected == 0 { // The next run must report rejections again.
		list(outcome.Stored)
	}
	return err
}

// enoughExcess is where counting stops. Going on through a large block would hold the refusal up for minutes.
const enoughExcess = 10_000_000

// addBlock reads a block only if its bounds do not settle the count.
func (e *excess) addBlock(ctx context.Context, b Block) error {
	switch {
	case !b.overlaps(e.span):
		return nil
	case e.span.From <= b.MinTime && b.MaxTime <= e.span.To && b.Stats.NumTombstones == 0:
		e.note(int64(b.Stats.NumSamples), b.MinTime)
		return nil
	}
	block, release, err := b.open(ctx)
	if err != nil {
		return err
	}
	defer release()
	errEnough := errors.New("enough are counted")
	within := tsblock.Selection{From: e.span.From, To: e.span.To, Choose: func(own labels.Labels) (labels.Labels, bool) { return own, true }}
	err = tsblock.Group{block}.Read(ctx, tsblock.Slice{Count: 1}, within, func(s *frame.Series) error {
		if e.samples >= enoughExcess {
			return errEnough
		}
		return e.Add(s)
	})
	if errors.Is(err, errEnough) {
		e.isLeast = true
		e.oldest = min(e.oldest, max(b.MinTime, e.span.From))
		return nil
	}
	return err
}
