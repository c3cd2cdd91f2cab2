package otlp

import (
	"net"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
)

// Some resources had another instance in 0.2.0. Their points end those series, which queries would find for five more minutes.

// formerName is the zero value for a resource that has kept its instance.
type formerName struct {
	instance string
	inUse    bool // other resources still get that instance
}

// formerNameOf must come before identify.
func formerNameOf(resource pcommon.Map) formerName {
	id := text(resource, serviceInstance)
	if !isLoopback(id) || placeOf(resource) == "" {
		return formerName{}
	}
	if host, _, err := net.SplitHostPort(id); err != nil || (host != "localhost" && net.ParseIP(host) == nil) { // 0.2.0 did not know it for a loopback address
		return formerName{id, true}
	}
	if isScraped(resource) && hasSDKs(resource) {
		return formerName{instance: placeOf(resource) + "-" + digest(resource)}
	}
	return formerName{}
}

// endFormer ends the series that a sample would have been in.
func (a *appender) endFormer(name formerName, lset labels.Labels, t int64) {
	if name.instance != "" && a.writer.FollowsRelease(t) {
		a.req.End(labels.NewBuilder(lset).Set(model.InstanceLabel, name.instance).Labels(), t, name.inUse)
	}
}
