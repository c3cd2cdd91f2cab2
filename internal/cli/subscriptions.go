package cli

import (
	"strconv"

	"harborline.example/tidemark/internal/read/gather"
)

// subscriptionFlags must be the same on every node and gateway.
type subscriptionFlags struct {
	Subscriptions  string `hidden:"" enum:",push,notice" default:"" help:"For measuring subscriptions: push changed results, or only a notice."`
	SubscribeAfter int    `hidden:"" default:"1" help:"Refreshes within a minute that start a subscription."`
}

func (f subscriptionFlags) subscriptions() gather.Subscriptions {
	return gather.Subscriptions{Mode: f.Subscriptions, After: f.SubscribeAfter}
}

func (f subscriptionFlags) subscriptionArgs() []string {
	return []string{"--subscriptions=" + f.Subscriptions, "--subscribe-after=" + strconv.Itoa(f.SubscribeAfter)}
}
