package cli

import (
	"fmt"
	"net/http"
	"time"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

const initPoll = 250 * time.Millisecond

type initCmd struct {
	remote
	Wait duration `default:"2m" help:"How long to wait for the members to start, and then for the cluster to be ready."`
}

func (cmd initCmd) Run(c console) error {
	deadline := time.Now().Add(time.Duration(cmd.Wait))
	var founding controlapi.Founding
	err := retryRefused(c, deadline, func() error {
		_, err := cmd.fetch(c, http.MethodPost, "/api/v1/admin/init", nil, &founding)
		return err
	})
	if err != nil {
		return err
	}
	if !founding.New {
		return cmd.print(c, founding, func(s *sheet) { s.line("Cluster %s exists already, and is unchanged.", founding.Cluster) })
	}

	err = retryRefused(c, deadline, func() error {
		ready, err := cmd.do(c, http.MethodGet, "/-/ready", nil)
		if err != nil {
			return fault.Refused("cluster %s is founded, but not ready yet", founding.Cluster)
		}
		return ready.Body.Close()
	})
	if err != nil {
		return err
	}
	return cmd.print(c, founding, func(s *sheet) { s.line("Cluster %s is founded, and ready at %s.", founding.Cluster, cmd.base()) })
}

// retryRefused repeats try until it is not refused or the deadline has passed, and prints each new reason for waiting.
func retryRefused(c console, deadline time.Time, try func() error) error {
	var lastReason string
	for {
		err := try()
		if fault.KindOf(err) != fault.KindRefused || time.Now().After(deadline) {
			return err
		}
		if reason := printable(err.Error()); reason != lastReason {
			fmt.Fprintf(c.err, "waiting: %s\n", reason)
			lastReason = reason
		}
		if !pulse.Sleep(c, initPoll) {
			return err
		}
	}
}
