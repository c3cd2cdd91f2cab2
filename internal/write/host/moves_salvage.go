package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
)

// salvagePause comes before a salvage repeats a call. It may wait for hours, and each call is a log entry.
const salvagePause = time.Second

func paceSalvage(ctx context.Context, c widen.Call, results []widen.Result) {
	repeats := func(r widen.Result) bool { return r.Pending || (c.Action == widen.Copy && !r.OK) }
	if c.Move.Salvages && slices.ContainsFunc(results, repeats) {
		pulse.Sleep(ctx, salvagePause)
	}
}

// salvageWaits is the part of Waits about salvages.
func (h *Host) salvageWaits() (waits []string) {
	var metrics []string
	for _, s := range h.led() {
		if sh := s.held.Load(); sh != nil {
			metrics = append(metrics, sh.Moves().Salvaging()...)
		}
	}
	slices.Sort(metrics)
	for _, metric := range slices.Compact(metrics) {
		text := fmt.Sprintf("after a loss, queries of %s wait while its history is copied from shards that it has left", metric)
		if cause := h.MoveWaits(metric); cause != "" {
			text += fmt.Sprintf(" (%s); mend that, or give the rest of that history up with `tidemark widen %s --cancel --yes`", cause, metric)
		}
		waits = append(waits, text)
	}
	return waits
}

// appendPredated adds the deletions that shards lack because a metric had left them by then. d was sent to that metric's later shards.
func appendPredated(deletions map[cluster.ShardID][][]byte, m *cluster.Map, ends map[cluster.ShardID]cluster.Repair,
	held func(cluster.ShardID) *store.Shard, d batch.Missed,
) error {
	var b batch.Batch
	if err := b.Decode(d.Entry); err != nil || len(b.Deletion.Pins) == 0 {
		return err
	}
	for id, repair := range ends {
		isFormer := slices.Contains(d.Former, id)
		sh := held(id)
		if sh == nil || sh.Position().Index < repair.End.Index {
			return fmt.Errorf("shard %d has yet to apply its log", id)
		}
		deletions[id] = append(deletions[id], b.Deletion.Predated(id, sh.Moves(), m.Directory(), isFormer)...)
	}
	return nil
}
