package planner

import (
	"math/bits"
	"time"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
)

// usage is what this leader knows of one summary.
type usage struct {
	tally
	changed bool // a node has reported a change of its holding since the last census asked

	born, used, drained time.Time     // born is when it became active
	gap                 time.Duration // the longest recent pause between two uses
	gapGuessed          bool          // gap is a guess, since it was admitted on too few requests, and no pause has been as long since
	removals            int           // of earlier summaries of its shape
	hits                int64
	users               demand.Use
	saved               fading           // samples that the exact path would have read
	estimate            telemetry.Budget // on which it was admitted; zero if by another leader
	guess               int64            // estimate.Bytes before any correction
	known               int64            // its bytes when it last served everywhere, or about what the last leader took them for
	evicted             bool             // its room is needed, so it goes as soon as every member knows
	succeeded           bool             // it has been warm everywhere, and what it replaces has been drained

	breadth   demand.Breadth // of its queries since reviewed
	reviewed  time.Time
	shrinking bool // it drains so that its few queries get small summaries of their own
}

func (pl *Planner) usageOf(id plan.ID, now time.Time) *usage {
	u := pl.usage[id]
	if u == nil {
		u = &usage{born: now, used: now, reviewed: now, gap: MinLife}
		pl.usage[id] = u
	}
	return u
}

func (u *usage) use(dashboards []string, work int64, now time.Time) {
	if pause := now.Sub(u.used); pause > 0 {
		faded := u.gap - pause/4
		if u.gapGuessed { // Each use that comes sooner tells against the guess.
			faded = u.gap * 3 / 4
		}
		u.used, u.gap, u.gapGuessed = now, max(pause, faded), u.gapGuessed && pause < faded
	}
	u.users.Add(demand.Use{Dashboards: dashboards})
	u.saved.add(float64(work), u.used)
}

func (u *usage) savesPerSecond(now time.Time) float64 {
	return u.saved.perSecond(now, max(now.Sub(u.born), time.Minute))
}

// unused reports whether it has been idle for clearly longer than it usually is.
func (u *usage) unused(now time.Time) bool {
	return now.Sub(u.used) > max(30*time.Second, u.gap*3/2+5*time.Second)
}

// overran reports whether it costs several times what it was admitted on.
func (r *planRound) overran(u *usage) bool {
	const factor = 4
	return u.estimate.Bytes > 0 && r.share(u.cost()) > factor*max(r.share(u.estimate), 1.0/MaxSummaries)
}

// oversized reports whether only a few narrow queries use the summary, and their own summaries would together cost under an
// eighth as much.
func (u *usage) oversized(copies int64) bool {
	const fewVariants, overhead = 12, 64
	variants := int64(bits.OnesCount64(u.breadth.Variants))
	return variants > 0 && variants <= fewVariants && 8*variants*(u.breadth.Series+overhead) < u.total().Series/copies
}
