// Package fault sorts errors by what the client should do about them. A kind survives wrapping and rpc, and the HTTP
// API turns it into a status code.
package fault

import (
	"errors"
	"fmt"
)

// Kind says whose fault an error is. The values travel in rpc frames.
type Kind uint8

const (
	// KindOther is any error that was not made here.
	KindOther Kind = iota
	// KindRefused is a passing fault or overload: the same request may succeed later.
	KindRefused
	// KindInvalid is a request that can never succeed.
	KindInvalid
	// KindLimit is a valid request that needs more than a stated limit allows.
	KindLimit
)

type kinded struct {
	kind Kind
	error
}

func (e kinded) Unwrap() error { return e.error }

// New formats an error of the given kind, as fmt.Errorf does.
func New(kind Kind, format string, args ...any) error {
	return kinded{kind, fmt.Errorf(format, args...)}
}

// Refused formats an error of KindRefused.
func Refused(format string, args ...any) error { return New(KindRefused, format, args...) }

// Invalid formats an error of KindInvalid.
func Invalid(format string, args ...any) error { return New(KindInvalid, format, args...) }

// Limit formats an error of KindLimit.
func Limit(format string, args ...any) error { return New(KindLimit, format, args...) }

// KindOf returns the outermost kind in err's chain.
func KindOf(err error) Kind {
	e, _ := errors.AsType[kinded](err)
	return e.kind
}
