package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// saveEvery is far shorter than the nodes' own period, so that faults meet their saving.
const saveEvery = 10 * time.Second

func (f *fleet) syncBucket(ctx context.Context) error {
	_, err := f.all(gateway)[0].client.Do(ctx, http.MethodPost, "/api/v1/admin/bucket/sync")
	return err
}

// keepSaving has the nodes save until ctx ends. Under faults they may fail.
func (f *fleet) keepSaving(ctx context.Context) {
	for client.SleepUntil(ctx, time.Now().Add(saveEvery)) {
		_ = f.syncBucket(ctx)
	}
}

// auditBucket ends the cluster for good just after a sync, restores its bucket into a new one, and reads everything back there.
func (c *conductor) auditBucket(ctx context.Context) error {
	if err := errors.Join(c.startStopped(), await(ctx, c.whole), await(ctx, c.syncBucket)); err != nil {
		return err
	}
	var remote float64
	for _, m := range c.all(node) {
		n, _ := m.metric(ctx, "tidemark_store_remote_samples") // It is only for the log.
		remote += n
	}
	stop(syscall.SIGKILL, c.all()...)
	c.mu.Lock()
	c.members = nil // The new ones get other names, and so other folders.
	c.mu.Unlock()
	c.logf("restore into a new cluster; %.0f samples had left the nodes, copies included", remote)
	if err := c.found(ctx); err != nil {
		return err
	}
	if err := await(ctx, c.restored); err != nil {
		return err
	}
	return c.audit(ctx, "all, restored from the bucket")
}

// restored begins the restore, and holds once it is done.
func (f *fleet) restored(ctx context.Context) error {
	var progress map[string]any
	err := f.all(gateway)[0].client.Post(ctx, "/api/v1/admin/bucket/restore", url.Values{"url": {f.cfg.Bucket}}, &progress)
	if err == nil && progress["done"] != true {
		return fmt.Errorf("the restore is not done: %v", progress)
	}
	return err
}
